package audit

import (
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// process is the parent's handle on a client process.
type process struct {
	*os.Process
	encoder *gob.Encoder
	// cancel kills the process, and hasExited is closed after its last response.
	cancel    context.CancelFunc
	hasExited chan struct{}

	mutex     sync.Mutex
	responses map[int]chan Response
	// counters is the last report of the process. It is final once hasExited is closed.
	counters map[string]uint64
}

// startProcess starts a client process that lasts until ctx ends. It calls reportCrash if the process exits by itself.
func startProcess(ctx context.Context, commandLine, environment []string, settings clientSettings, reportCrash func(message string)) (*process, error) {
	p := &process{hasExited: make(chan struct{}), responses: map[int]chan Response{}}
	ctx, p.cancel = context.WithCancel(ctx)
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	// The kernel can send SIGHUP to an orphaned process group that has a paused member.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var stderr strings.Builder
	command.Env, command.Stderr = append(os.Environ(), environment...), &stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p.Process, p.encoder = command.Process, gob.NewEncoder(input)
	go func() {
		defer close(p.hasExited)
		p.receiveResponses(gob.NewDecoder(output))
		if err := command.Wait(); ctx.Err() == nil {
			reportCrash(fmt.Sprintf("process %d exited with %v: %s", p.Pid, err, &stderr))
		}
	}()
	return p, p.encoder.Encode(settings)
}

func (p *process) receiveResponses(decoder *gob.Decoder) {
	for {
		var response Response
		if decoder.Decode(&response) != nil {
			return
		}
		if response.Counters != nil {
			p.mutex.Lock()
			p.counters = response.Counters
			p.mutex.Unlock()
			continue
		}
		p.mutex.Lock()
		p.responses[response.ID] <- response
		delete(p.responses, response.ID)
		p.mutex.Unlock()
	}
}

func (p *process) getCounter(name string) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counters[name]
}

func (p *process) sendMessage(message clientMessage) {
	_ = p.encoder.Encode(message) // It fails only if the process has exited.
}

func (p *process) executeRequest(request *Request) Response {
	responses := make(chan Response, 1)
	p.mutex.Lock()
	p.responses[request.ID] = responses
	p.mutex.Unlock()
	p.sendMessage(clientMessage{Request: request})
	select {
	case response := <-responses:
		return response
	case <-p.hasExited:
		return Response{Status: statusUnknown, Error: "the process has exited"}
	case <-time.After(request.Timeout + recoveryTimeout):
		return Response{Status: statusUnexpected, Error: fmt.Sprintf("the call has not returned %v after its deadline", recoveryTimeout)}
	}
}

func (p *process) killProcess() {
	p.cancel()
	<-p.hasExited
}
