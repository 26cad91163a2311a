package mesh

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// service is the state of the instance as a callee.
type service struct {
	term         atomic.Pointer[term]
	isCPULimited atomic.Bool
}

// term lasts until the instance resigns.
type term struct {
	ctx      context.Context
	cancel   context.CancelFunc
	hasEnded atomic.Bool
}

func (s *service) beginTerm() {
	ctx, cancel := context.WithCancel(context.Background())
	s.term.Store(&term{ctx: ctx, cancel: cancel})
}

func (m *Mesh) isServing() bool {
	return !m.service.term.Load().hasEnded.Load() && !m.Tasks.IsDraining()
}

// server implements transport.Server.
type server Mesh

// AuthorizeKey accepts the keys in the roster, which only a writer of the store can add.
func (s *server) AuthorizeKey(ctx context.Context, key transport.Key) bool {
	m := (*Mesh)(s)
	return m.view.Load().hasKey(key) || m.refreshView(ctx).hasKey(key)
}

func (s *server) ReserveHandler(priority overload.Priority, size int) bool {
	return s.Overload.ReserveHandler(priority, size)
}

func (s *server) ReleaseHandler(size int) { s.Overload.ReleaseHandler(size) }

func (s *server) HandleMessage(ctx context.Context, caller transport.Key, encoded []byte) []byte {
	m := (*Mesh)(s)
	if m.Overload.IsTooLate(ctx, m.Overload.GetCurrentLag()) {
		return nil
	}
	request, err := m.receiveMessage(encoded)
	if err == nil {
		m.recordRequest(caller, request)
	}
	reply := message{kind: kindRefused}
	switch {
	case err != nil:
	case request.kind == kindCall:
		ctx, releaseReply := m.Overload.TrackReply(ctx)
		defer releaseReply()
		if reply = m.serveCall(ctx, request); reply.isUnhandled {
			return nil
		}
	case request.kind == kindControl:
		reply = m.serveControl(ctx, request)
	case request.kind == kindPing || request.kind == kindStateChange:
		reply.kind = kindSuccess
	}
	if request.flags&flagFollowsAssignment != 0 {
		reply.assignmentVersion = m.getTable().Version
	}
	return m.prepareMessage(reply)
}

func (m *Mesh) serveCall(ctx context.Context, request message) message {
	current, handler := m.service.term.Load(), m.handlers[request.method]
	defer m.Tasks.EndTask()
	if !m.Tasks.BeginTask() || !m.isServing() {
		return message{kind: kindRefused}
	}
	if handler == nil {
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "method %d has no handler", request.method)}
	}
	ctx, cancel := context.WithTimeout(ctx, m.getCallTimeout())
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	defer m.delayCloseForReply()
	if request.span.IsValid() {
		ctx = trace.ContextWithRemoteSpanContext(ctx, request.span)
	}
	switch payload, err := handler(ctx, request.payload); {
	case err == nil && len(payload) > MaxPayloadSize:
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "reply size %d exceeds %d bytes", len(payload), MaxPayloadSize)}
	case err == nil:
		return message{kind: kindSuccess, payload: payload}
	case errors.Is(err, ErrOverloaded):
		return message{kind: kindOverloaded, isUnhandled: errors.Is(err, transport.ErrRefused)}
	case errors.Is(err, ErrUnavailable) || current.hasEnded.Load() || ctx.Err() != nil:
		return message{kind: kindRefused}
	default:
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "%.1000s", err)}
	}
}

// delayCloseForReply keeps the transport open for the time that it takes to send a reply.
func (m *Mesh) delayCloseForReply() {
	if m.Tasks.IsDraining() {
		m.Tasks.StartTask(m.getPingTimeout(), func(ctx context.Context) { <-ctx.Done() })
	}
}
