package tlsnet

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// maxUnansweredTime is how long a request can wait, with no reply to any request, before its
// cancellation closes the connection. TCP takes minutes to give up on a path that drops packets.
const maxUnansweredTime = 1500 * time.Millisecond

// maxNonBlockingSize is how many bytes a socket accepts at once even if its peer is paused. A
// caller writes a request itself only within that size, because a write ignores its context.
const maxNonBlockingSize = socketBufferSize / 16

// client is a connection to one peer. It implements rpc.ClientCodec.
type client struct {
	*link
	// connected is closed when either err, or link and calls, are set.
	connected chan struct{}
	err       error
	calls     *rpc.Client
	// release removes the client from its Transport and closes its socket.
	release               context.CancelFunc
	callCount, replyCount atomic.Int64
	// maxUnreadSize counts the bytes sent since every request had a reply. net/rpc serializes its use.
	maxUnreadSize int64
}

// SendRequest implements transport.Transport.
func (t *Transport) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	c := t.getClient(target)
	select {
	case <-c.connected:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.err != nil {
		return nil, c.err
	}
	var reply []byte
	sentAt, replyCount := time.Now(), c.replyCount.Load()
	select {
	case call := <-c.calls.Go(serviceMethod, request, &reply, make(chan *rpc.Call, 1)).Done:
		if call.Error == nil && len(reply) == 0 {
			return nil, transport.ErrOverloaded
		}
		return reply, call.Error
	case <-ctx.Done():
		if time.Since(sentAt) > maxUnansweredTime && c.replyCount.Load() == replyCount {
			c.release()
		}
		return nil, ctx.Err()
	}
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
	c := &client{connected: make(chan struct{})}
	c.release = sync.OnceFunc(func() {
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.clients, target)
	})
	t.clients[target] = c
	t.tasks.StartGoroutine(func(context.Context) {
		defer close(c.connected)
		if c.link, c.err = t.dialPeer(lifetime, target); c.err != nil {
			c.release()
		} else {
			c.calls = rpc.NewClientWithCodec(c)
		}
	})
	return c
}

// dialPeer returns a link that closes when lifetime ends.
func (t *Transport) dialPeer(lifetime context.Context, target transport.Endpoint) (*link, error) {
	ctx, cancel := context.WithTimeout(lifetime, handshakeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", target.Address)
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
	return t.newLink(connection), nil
}

func (c *client) WriteRequest(header *rpc.Request, body any) error {
	switch unansweredCount := c.callCount.Load() - c.replyCount.Load(); {
	case unansweredCount >= maxCallCount:
		return transport.ErrOverloaded
	case unansweredCount == 0:
		c.maxUnreadSize = 0
	}
	request := body.([]byte)
	c.maxUnreadSize += int64(frameHeaderSize + len(request))
	err := c.writer.sendMessage(header.Seq, request, c.maxUnreadSize <= maxNonBlockingSize)
	if err == nil {
		c.callCount.Add(1)
	}
	return err
}

func (c *client) ReadResponseHeader(header *rpc.Response) (err error) {
	if header.Seq, c.received, err = c.reader.readMessage(); err != nil {
		c.release()
	}
	c.replyCount.Add(1)
	return err
}

func (c *client) ReadResponseBody(destination any) error { return c.takeBody(destination) }
