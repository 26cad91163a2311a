package tlsnet

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

const (
	// maxHandshakeCount bounds unauthenticated connections. A new one displaces the oldest, so that idle ones cannot lock members out.
	maxHandshakeCount = 1024
	acceptRetryDelay  = 20 * time.Millisecond
)

// ServeRequests implements transport.Transport. It closes the listener.
func (t *Transport) ServeRequests(ctx context.Context, server transport.Server) {
	t.server.Store(&server)
	defer t.signals.Close()
	defer t.handlers.Close()
	defer t.tasks.Close(ctx)
	defer t.listener.Close()
	defer context.AfterFunc(ctx, func() { t.listener.Close() })()
	handshakes, _ := lru.NewWithEvict(maxHandshakeCount, func(_ int, cancel context.CancelFunc) { cancel() }) // The size is valid.
	for index := 0; ctx.Err() == nil; index++ {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			_ = background.SleepFor(ctx, acceptRetryDelay) // The loop condition checks ctx.
			continue
		}
		handshakeCtx, cancelHandshake := context.WithTimeout(ctx, handshakeTimeout)
		handshakes.Add(index, cancelHandshake)
		t.tasks.StartGoroutine(func(context.Context) {
			defer handshakes.Remove(index)
			stream := tls.Server(configureSocket(socket), t.buildTLSConfig())
			key, err := runHandshake(handshakeCtx, stream)
			if err != nil || !server.AuthorizeKey(handshakeCtx, key) {
				socket.Close()
				return
			}
			t.addCaller(t.newConnection(ctx, key), stream)
		})
	}
	<-ctx.Done()
}

// addCaller replaces the previous connection that the peer has dialed.
func (t *Transport) addCaller(c *connection, stream *tls.Conn) {
	t.mutex.Lock()
	previous := t.callers[c.peerKey]
	t.callers[c.peerKey], c.isAccepted = c, true
	c.startReading(stream)
	t.mutex.Unlock()
	if previous != nil {
		previous.release()
	}
}

// sendReply sends a refusal if reply is empty.
func (c *connection) sendReply(callTag tag, reply []byte, mayBlock bool) {
	if len(reply) == 0 {
		callTag |= refusalFlag
	}
	c.mutex.Lock()
	mayBlock = c.countMessageLocked(reply) || mayBlock
	c.mutex.Unlock()
	if c.writer.sendMessage(callTag, reply, mayBlock) != nil {
		_ = c.writer.sendMessage(callTag, nil, mayBlock) // It fails only if it has closed the socket.
	}
}
