package bench

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/handoff"
)

// maxPendingRequestCount bounds the memory and the goroutines of an overloaded
// instance. It exceeds 5 s of operations at five times an instance's rate in fleet.
// The waits of agents do not count.
const maxPendingRequestCount = 4096

var errPipeClosed = errors.New("the pipe to the instance is closed")

// requestMessage is a Request on a pipe.
type requestMessage struct {
	Sequence  uint64
	Operation operation
	// Deadline is in nanoseconds since the Unix epoch, so that the time in the pipe counts.
	Deadline int64
}

// responseMessage is a Response on a pipe.
type responseMessage struct {
	Sequence uint64
	Response Response
}

// writeRequests encodes messages until stop is closed or output fails. Messages
// that wait together share one write.
func writeRequests(output io.Writer, messages <-chan *requestMessage, stop <-chan struct{}) error {
	buffered := bufio.NewWriter(output)
	encoder := gob.NewEncoder(buffered)
	for {
		select {
		case <-stop:
			return nil
		case message := <-messages:
			err := encoder.Encode(message)
			if err == nil && len(messages) == 0 {
				err = buffered.Flush()
			}
			if err != nil {
				return err
			}
		}
	}
}

// pipeClient sends requests to serveRequests. It never blocks on the pipe, so a
// stalled instance cannot delay the driver.
type pipeClient struct {
	waitCount atomic.Int64
	requests  chan *requestMessage
	// closed is closed when the responses have ended.
	closed chan struct{}

	mutex        sync.Mutex
	lastSequence uint64
	pending      map[uint64]chan *Response
}

// startPipeClient returns a client that works until input ends. It closes both pipes then.
func startPipeClient(input io.Reader, output io.Writer, closePipes func()) *pipeClient {
	c := &pipeClient{
		requests: make(chan *requestMessage, maxPendingRequestCount), closed: make(chan struct{}), pending: map[uint64]chan *Response{},
	}
	go func() {
		defer closePipes()
		_ = writeRequests(output, c.requests, c.closed) // The instance has exited, or does so at the end of its input.
	}()
	go func() {
		defer close(c.closed)
		for decoder := gob.NewDecoder(input); ; {
			var message responseMessage
			if decoder.Decode(&message) != nil {
				return
			}
			if responses := c.removeRequest(message.Sequence); responses != nil {
				responses <- &message.Response
			}
		}
	}()
	return c
}

func (c *pipeClient) sendRequest(ctx context.Context, request Request) (Response, error) {
	message := &requestMessage{Operation: request.Operation, Deadline: time.Now().Add(request.Timeout).UnixNano()}
	if _, isWait := request.Operation.(watchOperation); isWait {
		c.waitCount.Add(1)
		defer c.waitCount.Add(-1)
	}
	responses := c.addRequest(message)
	if responses == nil {
		return Response{ErrorClass: classNoInstance, ErrorText: "the instance has too many pending requests"}, nil
	}
	select {
	case response := <-responses:
		return *response, nil
	case <-ctx.Done():
		c.removeRequest(message.Sequence)
		return Response{}, ctx.Err()
	case <-c.closed:
		if len(responses) > 0 {
			return *<-responses, nil
		}
		return Response{}, errPipeClosed
	}
}

// addRequest queues message and returns the channel of its response, or nil at the limit.
func (c *pipeClient) addRequest(message *requestMessage) chan *Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if max(len(c.pending)-int(c.waitCount.Load()), len(c.requests)) >= maxPendingRequestCount {
		return nil
	}
	c.lastSequence++
	message.Sequence, c.pending[c.lastSequence] = c.lastSequence, make(chan *Response, 1)
	c.requests <- message
	return c.pending[c.lastSequence]
}

func (c *pipeClient) removeRequest(sequence uint64) chan *Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer delete(c.pending, sequence)
	return c.pending[sequence]
}

// responseWriter lets each handler write its own response, as an HTTP server does. Responses that wait together share one write.
type responseWriter struct {
	waitingCount atomic.Int64
	firstError   atomic.Pointer[error]
	mutex        sync.Mutex
	buffer       *bufio.Writer
	encoder      *gob.Encoder
}

func (w *responseWriter) writeResponse(message *responseMessage) {
	w.waitingCount.Add(1)
	w.writeCountedResponse(message)
}

func (w *responseWriter) writeCountedResponse(message *responseMessage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.encoder.Encode(message)
	if w.waitingCount.Add(-1) == 0 && err == nil {
		err = w.buffer.Flush()
	}
	if err != nil {
		w.firstError.CompareAndSwap(nil, new(err))
	}
}

func (m *requestMessage) runHandler(ctx context.Context, handle func(context.Context, Request, *Response)) *responseMessage {
	response := &responseMessage{Sequence: m.Sequence}
	handle(ctx, Request{Operation: m.Operation, Timeout: time.Until(time.Unix(0, m.Deadline))}, &response.Response)
	return response
}

// serveRequests calls handle for each request, concurrently, until input ends or output fails. It then cancels the
// calls and waits for them. As on a persistent HTTP connection, a request needs neither a new goroutine nor a second thread.
// A wait gets a new goroutine, and another one encodes its response, so that thousands of them do not keep grown stacks.
func serveRequests(ctx context.Context, input io.Reader, output io.Writer, signals *handoff.Pool, handle func(context.Context, Request, *Response)) error {
	ctx, cancel := context.WithCancel(ctx)
	responses := &responseWriter{buffer: bufio.NewWriter(output)}
	responses.encoder = gob.NewEncoder(responses.buffer)
	handlers := handoff.NewWorkers(signals, func(message requestMessage) {
		if response := message.runHandler(ctx, handle); ctx.Err() == nil {
			responses.writeResponse(response)
		}
	})
	writers := handoff.NewWorkers(new(handoff.Pool), responses.writeCountedResponse)
	var waits sync.WaitGroup
	defer writers.Close()
	defer waits.Wait()
	defer handlers.Close()
	defer cancel()
	for decoder := gob.NewDecoder(input); responses.firstError.Load() == nil; {
		var message requestMessage
		if err := decoder.Decode(&message); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, isWait := message.Operation.(watchOperation); !isWait {
			handlers.StartJob(message)
			continue
		}
		waits.Go(func() {
			if response := message.runHandler(ctx, handle); ctx.Err() == nil {
				responses.waitingCount.Add(1)
				writers.StartJob(response)
			}
		})
	}
	return *responses.firstError.Load()
}
