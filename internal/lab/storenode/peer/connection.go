package peer

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"sync"
)

const (
	sendQueueLength = 16384
	bufferSize      = 128 << 10
	// A send queue accepts a payload while it holds less than maxConnectionQueuedBytes,
	// and all queues of the node hold less than maxTransportQueuedBytes.
	maxConnectionQueuedBytes = 32 << 20
	maxTransportQueuedBytes  = 128 << 20
)

// frame has at most one of its pointers set. An empty frame is a ping.
type frame[Message any, Request, Response Payload] struct {
	CallID   uint64
	Message  *Message
	Request  *Request
	Response *Response
	// IsOverloaded replaces a Response that exceeded the limits of the send queue.
	IsOverloaded bool
	payloadSize  int
}

type connection[Message any, Request, Response Payload] struct {
	transport *Transport[Message, Request, Response]
	stream    io.ReadWriteCloser
	sendQueue chan *frame[Message, Request, Response]
	closed    chan struct{}

	mutex        sync.Mutex
	isClosed     bool
	queuedBytes  int
	lastCallID   uint64
	pendingCalls map[uint64]chan *Response
	liveness
}

func newConnection[Message any, Request, Response Payload](
	transport *Transport[Message, Request, Response], stream io.ReadWriteCloser,
) *connection[Message, Request, Response] {
	return &connection[Message, Request, Response]{
		transport:    transport,
		stream:       stream,
		sendQueue:    make(chan *frame[Message, Request, Response], sendQueueLength),
		closed:       make(chan struct{}),
		pendingCalls: map[uint64]chan *Response{},
	}
}

// serveFrames returns when the connection has failed.
func (c *connection[Message, Request, Response]) serveFrames() {
	defer c.closeQueue()
	defer c.closeStream()
	go c.writeFrames()
	decoder := gob.NewDecoder(bufio.NewReaderSize(c, bufferSize))
	for {
		var received frame[Message, Request, Response]
		if decoder.Decode(&received) != nil {
			return
		}
		switch {
		case c.transport.isIsolated.Load():
		case received.Message != nil:
			c.transport.handler.HandleMessage(received.Message)
		case received.Request != nil:
			go c.answerRequest(received.CallID, received.Request)
		case received.Response != nil || received.IsOverloaded:
			if responses := c.removeCall(received.CallID); responses != nil {
				responses <- received.Response
			}
		}
	}
}

func (c *connection[Message, Request, Response]) answerRequest(callID uint64, request *Request) {
	response := c.transport.handler.HandleRequest(request)
	err := c.queueFrame(&frame[Message, Request, Response]{CallID: callID, Response: response, payloadSize: (*response).GetPayloadSize()})
	if errors.Is(err, ErrOverloaded) {
		_ = c.queueFrame(&frame[Message, Request, Response]{CallID: callID, IsOverloaded: true}) // Otherwise the caller times out.
	}
}

// writeFrames flushes only when the queue is empty, so that frames share writes.
func (c *connection[Message, Request, Response]) writeFrames() {
	defer c.closeStream()
	writer := bufio.NewWriterSize(c.stream, bufferSize)
	encoder := gob.NewEncoder(writer)
	for {
		select {
		case <-c.closed:
			return
		case queued := <-c.sendQueue:
			if c.releaseFrame(queued) && !c.transport.isIsolated.Load() && encoder.Encode(queued) != nil {
				return
			}
			if len(c.sendQueue) == 0 && writer.Flush() != nil {
				return
			}
		}
	}
}

// closeStream makes serveFrames return. It may be called repeatedly.
func (c *connection[Message, Request, Response]) closeStream() { _ = c.stream.Close() }

// queueFrame returns ErrOverloaded if the frame has a payload and a byte limit is
// reached, and ErrNotSent if c is nil or closed or has sendQueueLength frames.
func (c *connection[Message, Request, Response]) queueFrame(queued *frame[Message, Request, Response]) error {
	if c == nil {
		return ErrNotSent
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return ErrNotSent
	}
	if queued.payloadSize > 0 && (c.queuedBytes >= maxConnectionQueuedBytes || c.transport.queuedBytes.Load() >= maxTransportQueuedBytes) {
		return ErrOverloaded
	}
	select {
	case c.sendQueue <- queued:
		c.addQueuedBytesLocked(queued.payloadSize)
		c.awaitInputLocked()
		return nil
	default:
		return ErrNotSent
	}
}

func (c *connection[Message, Request, Response]) addQueuedBytesLocked(size int) {
	c.queuedBytes += size
	c.transport.queuedBytes.Add(int64(size))
}

// releaseFrame accounts for a frame that left sendQueue, and reports whether to
// send it. A request whose caller has timed out is not sent.
func (c *connection[Message, Request, Response]) releaseFrame(queued *frame[Message, Request, Response]) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return false
	}
	c.addQueuedBytesLocked(-queued.payloadSize)
	return queued.Request == nil || c.pendingCalls[queued.CallID] != nil
}

// closeQueue ends all calls, and returns the bytes of unsent frames to the transport.
func (c *connection[Message, Request, Response]) closeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.addQueuedBytesLocked(-c.queuedBytes)
	close(c.closed)
}

func (c *connection[Message, Request, Response]) sendRequest(ctx context.Context, request *Request) (*Response, error) {
	responses := make(chan *Response, 1)
	c.mutex.Lock()
	c.lastCallID++
	callID := c.lastCallID
	c.pendingCalls[callID] = responses
	c.mutex.Unlock()
	defer c.removeCall(callID)
	queued := &frame[Message, Request, Response]{CallID: callID, Request: request, payloadSize: (*request).GetPayloadSize()}
	if err := c.queueFrame(queued); err != nil {
		return nil, err
	}
	select {
	case response := <-responses:
		if response == nil {
			return nil, ErrOverloaded
		}
		return response, nil
	case <-c.closed:
	case <-ctx.Done():
	}
	return nil, ErrNoResponse
}

func (c *connection[Message, Request, Response]) removeCall(callID uint64) chan *Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	responses := c.pendingCalls[callID]
	delete(c.pendingCalls, callID)
	return responses
}
