package transport

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// Header is what a Transport carries from the context of a caller to that of its handler.
type Header struct {
	Priority overload.Priority
	// Timeout is the time that the caller had left when it sent the request, or 0 without a deadline. It needs no common clock.
	Timeout time.Duration
}

// NewHeader returns the Header of a request that is sent now.
func NewHeader(ctx context.Context) Header {
	header := Header{Priority: overload.GetPriority(ctx)}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header.Timeout = max(time.Until(deadline), 1)
	}
	return header
}

// NewContext returns the context of the handler of a request that has arrived at receivedAt.
func (h Header) NewContext(ctx context.Context, receivedAt time.Time) (context.Context, context.CancelFunc) {
	scope := &background.Scope{Parent: overload.WithPriority(ctx, h.Priority)}
	if h.Timeout != 0 {
		scope.ExpiresAt = receivedAt.Add(h.Timeout)
	}
	return scope, scope.Cancel
}

// Call is a received request, for which Server.ReserveHandler has succeeded.
type Call struct {
	Header
	Caller     Key
	Request    []byte
	ReceivedAt time.Time
}

// RunHandler returns the reply to c, and releases its reservation. An empty reply is a refusal. A call that has expired is not handled.
func (c *Call) RunHandler(ctx context.Context, server Server) (reply []byte, isAuthorized bool) {
	defer server.ReleaseHandler(len(c.Request))
	if !server.AuthorizeKey(ctx, c.Caller) { // The member may have been evicted since it connected.
		return nil, false
	}
	ctx, cancel := c.NewContext(ctx, c.ReceivedAt)
	defer cancel()
	if ctx.Err() != nil {
		return nil, true
	}
	return server.HandleMessage(ctx, cancel, c.Caller, c.Request), true
}
