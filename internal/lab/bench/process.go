package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strconv"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/handoff"
	"github.com/nuvola-fleet/ledger/internal/base/rawio"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/tlsnet"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/storerouter"
)

// InstanceCommand is the subcommand of `ledger bench` that calls ServeInstance.
const InstanceCommand = "instance"

// closeTimeout bounds the background work that an instance finishes at its end.
const closeTimeout = 2 * time.Second

const roleCheckInterval = 500 * time.Millisecond

// processInstance is a child process that serves requests on its standard input
// and output. It exits when its input closes, however the parent ends.
type processInstance struct {
	*pipeClient
	command *exec.Cmd
	input   *os.File
	exited  chan struct{}
}

// openOperation opens the database. It is the first request to an instance process.
type openOperation struct {
	StoreURL, ProfileDirectory string
	Settings                   InstanceSettings
	CombinerCPUCount           int
}

// processLauncher starts instances by executing the ledger binary.
type processLauncher struct {
	binaryPath string
	options    *Options
	storeURL   string
}

func (l *processLauncher) startInstance(ctx context.Context, settings InstanceSettings) (instance, error) {
	command := exec.Command(l.binaryPath, "bench", InstanceCommand)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(l.options.InstanceCPUCount))
	if limit := l.options.InstanceMemoryMiB; limit > 0 {
		command.Env = append(command.Env, fmt.Sprintf("GOMEMLIMIT=%dMiB", limit))
	}
	command.Stderr = os.Stderr
	// In its own process group, the instance does not receive the terminal's Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	childInput, input, inputErr := os.Pipe()
	output, childOutput, outputErr := os.Pipe()
	// Close accepts a nil file, and fails only on a repeated call.
	closePipes := func() { _, _ = input.Close(), output.Close() }
	command.Stdin, command.Stdout = childInput, childOutput
	err := errors.Join(inputErr, outputErr)
	if err == nil {
		err = command.Start()
	}
	if err = errors.Join(err, childInput.Close(), childOutput.Close()); err != nil {
		closePipes()
		return nil, err
	}
	process := &processInstance{
		pipeClient: startPipeClient(rawio.NewStream(output), rawio.NewStream(input), closePipes),
		command:    command, input: input, exited: make(chan struct{}),
	}
	go func() {
		defer close(process.exited)
		_ = command.Wait() // The instance has printed the cause of a failure.
	}()
	open := openOperation{StoreURL: l.storeURL, ProfileDirectory: l.options.ProfileDirectory, Settings: settings, CombinerCPUCount: l.options.CombinerCPUCount}
	if _, err := sendSetupRequest(ctx, process, open); err != nil {
		process.killInstance()
		return nil, err
	}
	return process, nil
}

func (p *processInstance) getExitChannel() <-chan struct{} { return p.exited }

func (p *processInstance) setPaused(isPaused bool) {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

func (p *processInstance) killInstance() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}

func (p *processInstance) stopInstance() {
	_ = p.input.Close() // It fails only if the process has exited.
	select {
	case <-p.exited:
	case <-time.After(5 * closeTimeout):
		p.killInstance()
	}
}

// ServeInstance runs one instance of a benchmark until the standard input ends.
func ServeInstance(ctx context.Context) error {
	// A blocking read would hold a thread, and cost a hand-over between threads for each request.
	if err := errors.Join(syscall.SetNonblock(syscall.Stdin, true), syscall.SetNonblock(syscall.Stdout, true)); err != nil {
		return err
	}
	input, output := os.NewFile(uintptr(syscall.Stdin), "requests"), os.NewFile(uintptr(syscall.Stdout), "responses")
	registerOperations()
	s := &server{host: processHost{}}
	err := serveRequests(ctx, rawio.NewStream(input), rawio.NewStream(output), handoff.NewPool(), s.handleRequest)
	if s.profileDirectory != "" {
		pprof.StopCPUProfile()
		err = errors.Join(err, createProfile(s.profileDirectory, "heap", pprof.WriteHeapProfile))
	}
	if s.db != nil {
		closeDatabase(ctx, s.db)
	}
	if errors.Is(err, syscall.EPIPE) {
		return nil // The driver has exited.
	}
	return err
}

func (o openOperation) executeOperation(ctx context.Context, s *server, _ *Response) error {
	if s.profileDirectory = o.ProfileDirectory; o.ProfileDirectory != "" {
		if err := createProfile(o.ProfileDirectory, "pprof", pprof.StartCPUProfile); err != nil {
			return err
		}
	}
	store, err := storerouter.OpenStore(ctx, o.StoreURL)
	if err != nil {
		return err
	}
	if err := s.connectServer(ctx, store, dataset.NewDataset(o.Settings.Dataset), o.Settings); err != nil {
		return err
	}
	if o.CombinerCPUCount > runtime.GOMAXPROCS(0) {
		go adjustCPUCount(s.db, o.CombinerCPUCount)
	}
	return nil
}

// adjustCPUCount raises GOMAXPROCS to combinerCPUCount while db is a combiner. A
// mostly idle instance is cheapest with one CPU, but a combiner would queue on it.
func adjustCPUCount(db *ledger.DB, combinerCPUCount int) {
	cpuCount := runtime.GOMAXPROCS(0)
	for range time.Tick(roleCheckInterval) {
		if db.GetStats().IsCombiner {
			runtime.GOMAXPROCS(combinerCPUCount)
		} else {
			runtime.GOMAXPROCS(cpuCount)
		}
	}
}

// createProfile passes a new file to write. The file stays open until the process exits.
func createProfile(directory, extension string, write func(io.Writer) error) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("instance-%d.%s", os.Getpid(), extension)))
	if err != nil {
		return err
	}
	return write(file)
}

// processHost is the current process.
type processHost struct{}

func (processHost) listenForPeers(host string) (transport.Transport, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, err
	}
	return tlsnet.NewTransport(listener, "")
}

func (processHost) configureCPU(*config.Config) {}

func (processHost) crashInstance() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
	select {}
}

// getResourceUsage takes the peak RSS from /proc, because that of getrusage
// includes the parent's at the time of the fork. It is 0 without /proc.
func (processHost) getResourceUsage() (cpuSeconds float64, peakRSSBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kibibytes int64
	_, _ = fmt.Sscan(string(peak), &kibibytes)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), kibibytes << 10
}
