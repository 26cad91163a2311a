package tlsnet

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

const (
	serviceName   = "Peer"
	serviceMethod = serviceName + ".HandleRequest"
	// maxHandshakeCount bounds unauthenticated connections. A new one displaces the oldest, so that idle ones cannot lock members out.
	maxHandshakeCount = 1024
	acceptRetryDelay  = 20 * time.Millisecond
)

// ServeRequests implements transport.Transport. It closes the listener.
func (t *Transport) ServeRequests(ctx context.Context, server transport.Server) {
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
			s := &session{link: t.newLink(connection), ctx: lifetime, cancel: cancel, server: server, key: key}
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
		previous.Close()
	}
	dispatcher := rpc.NewServer()
	_ = dispatcher.RegisterName(serviceName, s) // It fails only for a type without a suitable method.
	dispatcher.ServeCodec(s)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callers[s.key] == s {
		delete(t.callers, s.key)
	}
}

// session is a connection from one authenticated peer. It implements rpc.ServerCodec.
type session struct {
	*link
	ctx          context.Context
	cancel       context.CancelFunc
	server       transport.Server
	key          transport.Key
	runningCount atomic.Int64
	// replyMutex is held while a reply is sent. Other replies then wait outside the budget, so no new handler starts.
	replyMutex sync.Mutex
}

// growStack gives a new goroutine the stack that a handler needs in one step, while it has few frames to copy. index is 0.
//
//go:noinline
func growStack(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}

// HandleRequest checks the key again, because its member may have been evicted.
func (s *session) HandleRequest(request []byte, reply *[]byte) error {
	growStack(0)
	if !s.server.AuthorizeKey(s.ctx, s.key) {
		return s.Close()
	}
	if len(request) > 0 {
		*reply = s.server.HandleMessage(s.ctx, s.key, request)
	}
	return nil
}

func (s *session) ReadRequestHeader(header *rpc.Request) (err error) {
	header.ServiceMethod = serviceMethod
	if header.Seq, s.received, err = s.reader.readMessage(); err == nil && s.runningCount.Add(1) > maxCallCount {
		s.reader.discardMessages()
		err = errTooManyCalls
	}
	if err != nil {
		s.cancel()
	}
	return err
}

func (s *session) ReadRequestBody(destination any) error {
	s.replyMutex.Lock()
	defer s.replyMutex.Unlock()
	return s.takeBody(destination)
}

func (s *session) WriteResponse(header *rpc.Response, body any) error {
	s.replyMutex.Lock()
	defer s.replyMutex.Unlock()
	s.runningCount.Add(-1)
	if reply, isReply := body.(*[]byte); isReply && s.writer.sendMessage(header.Seq, *reply, true) == nil {
		return nil
	}
	return s.writer.sendMessage(header.Seq, nil, true)
}
