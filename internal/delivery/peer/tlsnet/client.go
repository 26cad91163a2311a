package tlsnet

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/handoff"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

type callResult struct {
	reply []byte
	err   error
}

// pendingCall has its result once isFinished is set.
type pendingCall struct {
	callResult
	isFinished atomic.Bool
	signal     *handoff.Signal
}

func (p *pendingCall) setResult(result callResult) {
	p.callResult = result
	p.isFinished.Store(true)
	p.signal.HandOff()
}

// SendRequest implements transport.Transport.
func (t *Transport) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	c := t.getClient(target)
	if !background.IsClosed(c.connected) { // ctx.Done allocates a channel.
		select {
		case <-c.connected:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if err := cmp.Or(c.dialError, ctx.Err()); err != nil {
		return nil, err
	}
	call := &pendingCall{signal: t.signals.TakeSignal()}
	defer call.signal.ReleaseSignal()
	callTag, err := c.startCall(transport.NewHeader(ctx), request, call)
	if err != nil {
		return nil, err
	}
	for !call.isFinished.Load() {
		if ctx.Err() != nil {
			if c.cancelCall(callTag) > progressTimeout {
				c.release() // TCP takes minutes to give up on a path that drops packets.
			}
			return nil, ctx.Err()
		}
		call.signal.WaitForSignal(ctx)
	}
	return call.reply, call.err
}

func (c *connection) startCall(header transport.Header, request []byte, call *pendingCall) (tag, error) {
	c.mutex.Lock()
	switch unansweredCount := c.callCount - c.replyCount; {
	case c.readError != nil || unansweredCount >= maxCallCount:
		defer c.mutex.Unlock()
		return 0, cmp.Or(c.readError, transport.ErrUnsent)
	case unansweredCount == 0:
		c.readSize, c.progressAt = c.requestedSize, time.Now()
	}
	c.callCount++
	callTag, mayBlock := newTag(c.callCount, header), c.countMessageLocked(request)
	if c.isAccepted {
		callTag |= reverseFlag
	}
	c.calls[callTag], c.requestedSize = call, c.sentSize
	c.mutex.Unlock()
	if c.writer.sendMessage(callTag, request, mayBlock) != nil {
		c.finishCall(callTag, callResult{err: transport.ErrUnsent})
	}
	return callTag, nil
}

// cancelCall returns the time since progressAt. The call counts as unanswered until its reply arrives.
func (c *connection) cancelCall(callTag tag) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.calls, callTag)
	return time.Since(c.progressAt)
}

func (c *connection) finishCall(callTag tag, result callResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progressAt = time.Now()
	if c.replyCount++; c.calls[callTag] != nil {
		c.calls[callTag].setResult(result)
		delete(c.calls, callTag)
	}
}

func (c *connection) receiveReply(replyTag tag, reply []byte) {
	result := callResult{reply: reply}
	if replyTag&refusalFlag != 0 {
		result.err = transport.ErrRefused
	} else if len(reply) == 0 {
		result.err = transport.ErrOverloaded
	}
	c.finishCall(replyTag&^refusalFlag, result)
}

func (c *connection) failCalls(err error) {
	c.release()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range c.calls {
		call.setResult(callResult{err: err})
	}
	c.calls, c.readError = nil, err
}

// getClient returns the connection for calls to target. It dials unless there is one, in either direction.
func (t *Transport) getClient(target transport.Endpoint) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.clients[target.Key]; c != nil {
		return c
	}
	if c := t.callers[target.Key]; c != nil {
		return c
	}
	return t.startClientLocked(target)
}

func (t *Transport) startClientLocked(target transport.Endpoint) *connection {
	c := t.newConnection(t.tasks.GetContext(), target.Key)
	t.clients[target.Key] = c
	t.tasks.StartGoroutine(func(context.Context) {
		stream, err := t.dialPeer(c.ctx, target)
		if err == nil {
			c.startReading(stream)
			return
		}
		c.dialError = err
		c.release()
		close(c.connected)
	})
	return c
}

// CheckAddress returns an error unless a connection to the advertised address reaches t.
func (t *Transport) CheckAddress(ctx context.Context) error {
	stream, err := t.dialPeer(ctx, t.GetEndpoint())
	if err == nil {
		stream.NetConn().Close()
	}
	return err
}

func (t *Transport) dialPeer(ctx context.Context, target transport.Endpoint) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return nil, err
	}
	stream := tls.Client(configureSocket(socket), t.buildTLSConfig())
	key, err := runHandshake(ctx, stream)
	if key != target.Key {
		socket.Close()
		return nil, cmp.Or(err, fmt.Errorf("the key of %s differs from its key in the roster", target.Address))
	}
	return stream, err
}
