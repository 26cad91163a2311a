package mesh

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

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
	hasEnded atomic.Bool

	mutex sync.Mutex
	// calls has the cancel function of each running call.
	calls map[*context.CancelFunc]struct{}
}

// addCall makes the end of t call cancel, until removeCall.
func (t *term) addCall(cancel *context.CancelFunc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.calls[cancel] = (struct{}{}); t.hasEnded.Load() {
		(*cancel)()
	}
}

func (t *term) removeCall(cancel *context.CancelFunc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.calls, cancel)
}

// cancelCalls follows the change of hasEnded.
func (t *term) cancelCalls() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for cancel := range t.calls {
		(*cancel)()
	}
}

func (s *service) beginTerm() {
	s.term.Store(&term{calls: map[*context.CancelFunc]struct{}{}})
}

// server implements transport.Server.
type server struct {
	*Topology
	table       *peerTable
	pings       *pingMonitor
	caller      *Caller
	roster      *rosterFollower
	membership  *membership
	coordinator *coordinator
	fitness     *fitnessMonitor

	handlers [256]Handler
}

// AuthorizeKey accepts the keys in the roster, which only a writer of the store can add.
func (s *server) AuthorizeKey(ctx context.Context, key transport.Key) bool {
	return s.view.Load().hasKey(key) || s.roster.refreshView(ctx).hasKey(key)
}

func (s *server) ReserveHandler(priority overload.Priority, size int) bool {
	return s.Overload.ReserveHandler(priority, size)
}

func (s *server) ReleaseHandler(size int) { s.Overload.ReleaseHandler(size) }

func (s *server) HandleMessage(ctx context.Context, cancel context.CancelFunc, caller transport.Key, encoded []byte) []byte {
	if s.Overload.IsTooLate(ctx, s.Overload.GetCurrentLag()) {
		return nil
	}
	receivedAt := time.Now()
	request, err := s.caller.receiveMessage(encoded)
	if err == nil {
		s.table.recordRequest(caller, request)
	}
	reply := message{kind: kindRefused}
	switch {
	case err != nil:
	case request.kind == kindCall:
		ctx, releaseReply := s.Overload.TrackReply(ctx)
		defer releaseReply()
		if reply = s.serveCall(ctx, cancel, request); reply.isUnhandled {
			return nil
		}
	case request.kind == kindControl:
		reply = s.serveControl(ctx, request)
	case request.kind == kindPing || request.kind == kindStateChange:
		reply.kind = kindSuccess
	}
	if request.flags&flagFollowsAssignment != 0 {
		reply.assignmentVersion = s.getTable().Version
	}
	if request.flags&flagClock != 0 {
		reply.clockReading = new(s.store.GetFleetClock().ReadClock(receivedAt))
	}
	return s.caller.prepareMessage(reply)
}

// serveCall calls cancel, which ends ctx, if the instance resigns. ctx has the timeout of the caller's sendCall.
func (s *server) serveCall(ctx context.Context, cancel context.CancelFunc, request message) message {
	current, handler := s.service.term.Load(), s.handlers[request.method]
	defer s.Tasks.EndTask()
	if !s.Tasks.BeginTask() || !s.isServing() {
		return message{kind: kindRefused}
	}
	if handler == nil {
		return message{kind: kindFailure, payload: fmt.Appendf(nil, "method %d has no handler", request.method)}
	}
	current.addCall(&cancel)
	defer current.removeCall(&cancel)
	defer s.delayCloseForReply()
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
func (s *server) delayCloseForReply() {
	if s.Tasks.IsDraining() {
		s.Tasks.StartTask(s.pings.getPingTimeout(), func(ctx context.Context) { <-ctx.Done() })
	}
}
