package storecluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxLogTailSize bounds the part of a node's log that its exit error quotes.
	maxLogTailSize = 8 << 10
	// maxThreadCount keeps the idle threads of a node from spinning on cores that
	// it shares with other nodes and with clients.
	maxThreadCount = 8
)

var errNotRunning = errors.New("process is not running")

// nodeProcess is one run of `ledger store node`.
type nodeProcess struct {
	command *exec.Cmd
	// listening is closed when the node has printed its first line.
	listening chan struct{}
	// exited is closed after exitError is set.
	exited    chan struct{}
	exitError error
	isKilled  atomic.Bool
	isPaused  bool
}

// startProcess calls reportFailure if the process exits before killProcess.
//
// The node exits when its stdin closes, which happens however this process
// ends. It has its own process group, so that the kernel sends SIGHUP and
// SIGCONT to a paused node that is orphaned, and Ctrl-C reaches only the parent.
func startProcess(
	binaryPath string, arguments, environment []string, stderr io.Writer, reportFailure func(error),
) (*nodeProcess, error) {
	command := exec.Command(binaryPath, arguments...)
	threadLimit := "GOMAXPROCS=" + strconv.Itoa(min(runtime.GOMAXPROCS(0), maxThreadCount))
	command.Env = slices.Concat(os.Environ(), []string{threadLimit}, environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	log := &logTail{}
	command.Stderr = log
	if stderr != nil {
		command.Stderr = io.MultiWriter(log, stderr)
	}
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &nodeProcess{command: command, listening: make(chan struct{}), exited: make(chan struct{})}
	go func() {
		defer close(process.exited)
		if bufio.NewScanner(stdout).Scan() {
			close(process.listening)
		}
		_ = command.Wait() // ProcessState describes the exit.
		process.exitError = fmt.Errorf("process ended with %s: %s", command.ProcessState, strings.TrimSpace(string(log.data)))
		if !process.isKilled.Load() {
			reportFailure(process.exitError)
		}
	}()
	return process, nil
}

func (p *nodeProcess) killProcess() {
	p.isKilled.Store(true)
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}

func (p *nodeProcess) sendSignal(signal syscall.Signal) error {
	if p == nil {
		return errNotRunning
	}
	p.isPaused = signal == syscall.SIGSTOP
	return p.command.Process.Signal(signal)
}

// ThrottleProcess stops process for 70 ms of every 100 ms, until ctx ends.
func ThrottleProcess(ctx context.Context, process *os.Process) error {
	const stoppedTime, runningTime = 70 * time.Millisecond, 30 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(runningTime) {
		stopErr := process.Signal(syscall.SIGSTOP)
		time.Sleep(stoppedTime)
		if err := errors.Join(stopErr, process.Signal(syscall.SIGCONT)); err != nil {
			return err
		}
	}
	return nil
}

// logTail keeps the last maxLogTailSize bytes written to it.
type logTail struct{ data []byte }

func (t *logTail) Write(data []byte) (int, error) {
	t.data = append(t.data, data...)
	t.data = t.data[max(0, len(t.data)-maxLogTailSize):]
	return len(data), nil
}
