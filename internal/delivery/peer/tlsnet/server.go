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
		lifetime, cancel := context.WithCancel(ctx)
		context.AfterFunc(lifetime, func() { socket.Close() })
		handshakeCtx, cancelHandshake := context.WithTimeout(lifetime, handshakeTimeout)
		handshakes.Add(index, cancelHandshake)
		t.tasks.StartGoroutine(func(context.Context) {
			defer handshakes.Remove(index)
			connection := tls.Server(configureSocket(socket), t.buildTLSConfig())
			key, err := runHandshake(handshakeCtx, connection)
			if err != nil || !server.AuthorizeKey(handshakeCtx, key) {
				cancel()
				return
			}
			s := &session{ctx: lifetime, cancel: cancel, server: server, key: key}
			s.link = t.newLink(connection, s)
			// A new goroutine does not have the large stack of the handshake.
			t.tasks.StartGoroutine(func(context.Context) { t.serveSession(s) })
		})
	}
	<-ctx.Done()
}

// serveSession replaces the caller's previous connection.
func (t *Transport) serveSession(s *session) {
	t.mutex.Lock()
	previous := t.callers[s.key]
	t.callers[s.key] = s
	t.mutex.Unlock()
	if previous != nil {
		previous.cancel()
	}
	t.receiveRequests(s)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callers[s.key] == s {
		delete(t.callers, s.key)
	}
}

// session is a connection from one authenticated peer.
type session struct {
	*link
	ctx context.Context
	// cancel closes the socket.
	cancel context.CancelFunc
	server transport.Server
	key    transport.Key
}

func (s *session) reserveMessage(callTag tag, size int) bool {
	return s.server.ReserveHandler(callTag.getHeader().Priority, size)
}

func (s *session) releaseMessage(size int) { s.server.ReleaseHandler(size) }

// receiveRequests runs until the connection fails. A refused request gets neither a buffer nor a goroutine.
func (t *Transport) receiveRequests(s *session) {
	defer s.cancel()
	for {
		callTag, request, err := s.reader.readMessage()
		if err != nil {
			return
		}
		if request == nil {
			s.sendReply(callTag, nil)
			continue
		}
		t.handlers.StartJob(receivedCall{transport.Call{Header: callTag.getHeader(), Caller: s.key, Request: request, ReceivedAt: time.Now()}, s, callTag})
	}
}

// sendReply sends a refusal if reply is empty.
func (s *session) sendReply(callTag tag, reply []byte) {
	if len(reply) == 0 {
		callTag = callTag.getRefusal()
	}
	if s.writer.sendMessage(callTag, reply, true) != nil {
		_ = s.writer.sendMessage(callTag, nil, true) // It fails only if it has closed the socket.
	}
}
