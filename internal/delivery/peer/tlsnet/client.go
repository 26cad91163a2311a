package tlsnet

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/handoff"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// maxNonBlockingSize is how many bytes a socket accepts at once even if its peer is paused. A
// caller writes a request itself only within that size, because a write ignores its context.
const maxNonBlockingSize = socketBufferSize / 16

// client is a connection to one peer.
type client struct {
	*link
	receiveBudget *byteBudget
	// connected is closed when either dialError or link is set.
	connected chan struct{}
	dialError error
	// release removes the client from its Transport and closes its socket.
	release context.CancelFunc

	mutex sync.Mutex
	// calls has the calls that wait for a reply. It is nil once the connection has failed with readError.
	calls                 map[tag]*pendingCall
	readError             error
	callCount, replyCount uint64
	// maxUnreadSize counts the bytes sent since every request had a reply.
	maxUnreadSize int
	// progressAt is the time of the last reply, or of the first request since every request had one.
	progressAt time.Time
}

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
	select {
	case <-c.connected:
	case <-ctx.Done():
		return nil, ctx.Err()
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

func (c *client) startCall(header transport.Header, request []byte, call *pendingCall) (tag, error) {
	c.mutex.Lock()
	switch unansweredCount := c.callCount - c.replyCount; {
	case c.readError != nil || unansweredCount >= maxCallCount:
		defer c.mutex.Unlock()
		return 0, cmp.Or(c.readError, transport.ErrUnsent)
	case unansweredCount == 0:
		c.maxUnreadSize, c.progressAt = 0, time.Now()
	}
	c.callCount++
	c.maxUnreadSize += frameHeaderSize + len(request)
	callTag, mayBlock := newTag(c.callCount, header), c.maxUnreadSize <= maxNonBlockingSize
	c.calls[callTag] = call
	c.mutex.Unlock()
	if c.writer.sendMessage(callTag, request, mayBlock) != nil {
		c.finishCall(callTag, callResult{err: transport.ErrUnsent})
	}
	return callTag, nil
}

// cancelCall returns the time since progressAt. The call counts as unanswered until its reply arrives.
func (c *client) cancelCall(callTag tag) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.calls, callTag)
	return time.Since(c.progressAt)
}

func (c *client) finishCall(callTag tag, result callResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progressAt = time.Now()
	if c.replyCount++; c.calls[callTag] != nil {
		c.calls[callTag].setResult(result)
		delete(c.calls, callTag)
	}
}

// reserveMessage refuses the reply to a cancelled call.
func (c *client) reserveMessage(callTag tag, size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls[callTag] != nil && c.receiveBudget.reserveBytes(size)
}

func (c *client) releaseMessage(size int) { c.receiveBudget.releaseBytes(size) }

// receiveReplies runs until the connection fails, and then fails the calls.
func (c *client) receiveReplies(context.Context) {
	for {
		replyTag, reply, err := c.reader.readMessage()
		switch c.releaseMessage(len(reply)); {
		case err != nil:
			c.failCalls(err)
			return
		case replyTag&refusalFlag != 0:
			err = transport.ErrRefused
		case len(reply) == 0:
			err = transport.ErrOverloaded
		}
		c.finishCall(replyTag&^refusalFlag, callResult{reply, err})
	}
}

func (c *client) failCalls(err error) {
	c.release()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, call := range c.calls {
		call.setResult(callResult{err: err})
	}
	c.calls, c.readError = nil, err
}

func (t *Transport) getClient(target transport.Endpoint) *client {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.clients[target]; c != nil {
		return c
	}
	return t.startClientLocked(target)
}

func (t *Transport) startClientLocked(target transport.Endpoint) *client {
	lifetime, cancel := context.WithCancel(t.tasks.GetContext())
	c := &client{receiveBudget: &t.receiveBudget, connected: make(chan struct{})}
	c.release = sync.OnceFunc(func() {
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.clients, target)
	})
	t.clients[target] = c
	t.tasks.StartGoroutine(func(context.Context) {
		defer close(c.connected)
		connection, err := t.dialPeer(lifetime, target)
		if c.dialError = err; err != nil {
			c.release()
			return
		}
		c.link, c.calls = t.newLink(connection, c), map[tag]*pendingCall{}
		t.tasks.StartGoroutine(c.receiveReplies) // A new goroutine does not have the large stack of the handshake.
	})
	return c
}

// dialPeer returns a connection that closes when lifetime ends.
func (t *Transport) dialPeer(lifetime context.Context, target transport.Endpoint) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(lifetime, handshakeTimeout)
	defer cancel()
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(lifetime, func() { socket.Close() })
	connection := tls.Client(configureSocket(socket), t.buildTLSConfig())
	key, err := runHandshake(ctx, connection)
	if err != nil {
		return nil, err
	}
	if key != target.Key {
		return nil, fmt.Errorf("the key of %s differs from its key in the roster", target.Address)
	}
	return connection, nil
}
