package chaos

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// instance is one instance slot, which a succession of processes serves.
type instance struct {
	proxy       *proxy
	process     atomic.Pointer[instanceProcess]
	clockOffset atomic.Int64
}

// instanceProcess is a child that runs ServeInstance.
type instanceProcess struct {
	command  *exec.Cmd
	encoder  *gob.Encoder
	exited   chan struct{}
	isKilled atomic.Bool
	clockID  int
	// responses maps the ID of a running request to its chan checker.Response.
	responses sync.Map
}

// startInstanceProcess calls reportCrash if the process exits before killProcess.
// The child exits when this process does. Its own process group makes the kernel
// resume it then if it is stopped, and keeps Ctrl-C from reaching it.
func startInstanceProcess(
	commandLine, environment []string, settings instanceSettings, forwardedCount *atomic.Uint64, reportCrash func(message string),
) (*instanceProcess, error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		return nil, err
	}
	p := &instanceProcess{command: command, encoder: gob.NewEncoder(stdin), exited: make(chan struct{}), clockID: rand.Int()}
	go func() {
		defer close(p.exited)
		decoder := gob.NewDecoder(stdout)
		for {
			var message responseMessage
			if decoder.Decode(&message) != nil {
				break
			}
			forwardedCount.Add(message.ForwardedCount)
			if responses, isRunning := p.responses.LoadAndDelete(message.RequestID); isRunning {
				responses.(chan checker.Response) <- message.Response
			}
		}
		_ = command.Wait() // ProcessState describes the exit.
		if !p.isKilled.Load() {
			reportCrash(fmt.Sprintf("instance %d ended with %s: %s", settings.InstanceIndex, command.ProcessState, &stderr))
		}
	}()
	return p, p.encoder.Encode(settings)
}

// hangTimeout is how long after its own timeout a call counts as hung. It exceeds
// openTimeout, because a new process opens the database first.
const hangTimeout = openTimeout + time.Minute

func (p *instanceProcess) executeRequest(request *checker.Request, clockOffset time.Duration) checker.Response {
	responses := make(chan checker.Response, 1)
	p.responses.Store(request.ID, responses)
	_ = p.encoder.Encode(requestMessage{Request: request, ClockOffset: clockOffset}) // It fails only if the process has exited.
	select {
	case response := <-responses:
		response.ClockID = p.clockID
		return response
	case <-p.exited:
		return checker.Response{Status: checker.StatusLost}
	case <-time.After(request.Timeout + hangTimeout):
		return checker.Response{Status: checker.StatusUnexpectedError, Error: "the call ignored the deadline of its context"}
	}
}

func (p *instanceProcess) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}

func (p *instanceProcess) killProcess() {
	p.isKilled.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}
