package peer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// A head and its upper nodes are a thousand times the size of a partial view. Callers that read them from
// the store because an owner is slow would make it slower still. So only a member that considers itself
// the owner reads them: others relay to it, and a caller uses the store only if it reaches no member.

// ErrNoOwner means that the caller has to use the store itself.
var ErrNoOwner = errors.New("no owner has answered")

// relayedMethodFlag is added to the method of a relayed call, which is not relayed again.
const relayedMethodFlag mesh.Method = 128

// Endpoint sends and receives the calls of one instance. All parts of a Service share it.
type Endpoint struct {
	instance.Services
	Mesh   *mesh.Mesh
	Leases *readlease.Service

	store     *storeio.Client
	host      Host
	writers   Writers
	turns     *turn.Table
	nodes     Nodes
	nodeParts *partCache
	revisions *revisionCache
	handlers  map[mesh.Method]mesh.Handler
	mailboxes *mailbox.Service

	// mailboxUsedAt is the uptime at which this instance last found a mailbox open, or received a call in one.
	mailboxUsedAt atomic.Int64
	// answeredAt is the uptime at the last reply of another member.
	answeredAt atomic.Int64
	// unjoinedCallCount counts the calls before the instance has joined.
	unjoinedCallCount atomic.Int64
}

// Handler appends to e the reply to the request in d.
type Handler func(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error

// HandleMethod registers serve. If that fails before its context ends, the reply is
// empty: the caller then uses the store, and so gets the error with all its details.
func (p *Endpoint) HandleMethod(method mesh.Method, spanName string, serve Handler) {
	p.registerHandler(method, func(ctx context.Context, payload []byte) ([]byte, error) {
		e := codec.Encoder{Bytes: make([]byte, 0, 512)}
		err := p.Telemetry.TracePeerCall(ctx, spanName, func(ctx context.Context) error { return serve(ctx, codec.TakeBytes(payload), &e) })
		switch {
		case errors.Is(err, mesh.ErrUnavailable):
			return nil, err
		case errors.Is(err, overload.ErrBacklog):
			return nil, transport.ErrRefused
		case errors.Is(err, overload.ErrShed):
			return nil, mesh.ErrOverloaded
		case err != nil:
			return nil, ctx.Err()
		}
		return e.Bytes, nil
	})
}

func (p *Endpoint) registerHandler(method mesh.Method, handler mesh.Handler) {
	p.handlers[method] = handler
	p.Mesh.HandleMethod(method, handler)
}

// handleHeadMethod is HandleMethod for requests that begin with the start key of a head. It
// relays those of a caller that cannot reach the owner, or does not know it yet.
func (p *Endpoint) handleHeadMethod(method mesh.Method, spanName string, serve Handler) {
	p.HandleMethod(method|relayedMethodFlag, spanName, func(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
		if p.Mesh.HasGivenUpWork() {
			return mesh.ErrUnavailable
		}
		return serve(ctx, d, e)
	})
	serveLocally := p.handlers[method|relayedMethodFlag]
	p.registerHandler(method, func(ctx context.Context, payload []byte) ([]byte, error) {
		owner, found := p.Mesh.FindOwner(HashHead(codec.TakeBytes(payload).GetString()))
		if !found || owner == p.Mesh.GetSelf() || p.Mesh.HasGivenUpWork() {
			return serveLocally(ctx, payload)
		}
		p.Telemetry.CountEvent(telemetry.OwnerRelayed)
		p.Mesh.CheckSilentMember(owner, policy.MinPingTimeout) // The caller may have been the first to notice a failure.
		reply, err := p.Mesh.CallMember(ctx, owner, method|relayedMethodFlag, payload)
		if errors.Is(err, mesh.ErrUnavailable) {
			if reply, err = serveLocally(ctx, payload); errors.Is(err, transport.ErrRefused) {
				return nil, mesh.ErrOverloaded // The owner may have handled its copy.
			}
		}
		return reply, err
	})
}

// CallMember returns the reply of member, which may be this instance.
func (p *Endpoint) CallMember(ctx context.Context, member mesh.MemberID, method mesh.Method, payload []byte) (_ *codec.Decoder, err error) {
	var reply []byte
	if member == p.Mesh.GetSelf() {
		reply, err = p.handlers[method](ctx, payload)
	} else if reply, err = p.Mesh.CallMember(ctx, member, method, payload); err == nil {
		p.answeredAt.Store(int64(p.store.GetUptime()))
	}
	if err == nil && len(reply) > 0 {
		return codec.TakeBytes(reply), nil
	}
	return nil, explainFailure(ctx, err)
}

// explainFailure returns the error of a call without a reply. cause may be nil.
func explainFailure(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(ErrNoOwner, cause)
}

// CallOwner is CallMember for the first available owner of hash. It repeats a call that an overloaded owner refuses, or
// returns overload.ErrShed. That error also matches transport.ErrRefused if no member has handled the call, or ever will.
func (p *Endpoint) CallOwner(ctx context.Context, hash uint64, method mesh.Method, payload []byte) (*codec.Decoder, error) {
	var backoff overload.Backoff
	for failedCount, mayBeHandled := 0, false; failedCount < policy.MaxOwnerCount; {
		owner, found := p.Mesh.FindOwner(hash)
		if !found && p.waitUntilJoined(ctx) {
			continue
		}
		if mayBeHandled && overload.GetPriority(ctx) == overload.PriorityRunningCommit {
			ctx = overload.WithPriority(ctx, overload.PriorityInDoubt)
		}
		var reply *codec.Decoder
		var err error
		if found {
			reply, err = p.callUnlessThrottled(ctx, owner, hash, method, payload)
		} else {
			reply, err = p.callMailbox(ctx, method, payload)
		}
		if mayBeHandled = mayBeHandled || !errors.Is(err, transport.ErrRefused); errors.Is(err, mesh.ErrUnavailable) {
			failedCount++
			continue
		} else if !errors.Is(err, mesh.ErrOverloaded) {
			return reply, err
		}
		if err := p.WaitForRetry(ctx, &backoff); err != nil && mayBeHandled {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", err, transport.ErrRefused)
		}
	}
	return nil, ErrNoOwner
}

// callUnlessThrottled is CallMember for the owner of unit.
func (p *Endpoint) callUnlessThrottled(ctx context.Context, owner mesh.MemberID, unit uint64, method mesh.Method, payload []byte) (*codec.Decoder, error) {
	target := overload.ThrottleTarget{Unit: unit, Priority: overload.GetPriority(ctx)}
	if deadline, _ := ctx.Deadline(); p.Overload.Units.IsTooLate(target, deadline) || !p.Overload.Units.ShouldSend(target, p.Settings.GetRandomFraction) {
		return nil, transport.ErrUnsent
	}
	reply, err := p.CallMember(ctx, owner, method, payload)
	if isRefused := errors.Is(err, mesh.ErrOverloaded); isRefused || err == nil {
		p.Overload.Units.RecordReply(target, isRefused)
	}
	return reply, err
}

// WaitForRetry is overload.State.WaitForRetry for a call that has failed with mesh.ErrOverloaded.
func (p *Endpoint) WaitForRetry(ctx context.Context, backoff *overload.Backoff) error {
	return p.Overload.WaitForRetry(ctx, backoff, p.Settings.AddJitter(p.store.GetDelay(policy.Timeout(policy.ReferenceRoundTrip))))
}

// waitUntilJoined reports whether it has waited for the instance to join. The first calls of a new instance
// do not wait. If all used the store, a fleet that restarts under load would overload that, and so join late.
//
// After a long wait the calls continue newest first, at the rate at which they arrived. The load of the instance then only doubles.
// An instance that is closing has left the roster for good, so its calls do not wait.
func (p *Endpoint) waitUntilJoined(ctx context.Context) bool {
	isJoining := func() bool {
		elapsed, isOutside := p.Mesh.GetTimeOutsideRoster()
		return isOutside && !p.Tasks.IsDraining() && elapsed < p.store.GetDelay(policy.JoinTimeout)
	}
	if !isJoining() || p.unjoinedCallCount.Add(1) <= policy.MaxUnjoinedCallCount {
		return false
	}
	startedAt := time.Now()
	for isJoining() {
		if background.SleepFor(ctx, p.store.GetRoundTrip()) != nil {
			return false
		}
	}
	return p.Mesh.GetMemberCount() == 0 ||
		background.SleepUnless(ctx, min(time.Since(startedAt)-p.store.GetDelay(policy.RosterChangeTimeout), p.store.GetDelay(policy.JoinTimeout)), p.Tasks.GetDraining()) == nil
}

// GetTimeWithoutOwner returns the time since the last reply of another member or use of a mailbox, or since the start.
func (p *Endpoint) GetTimeWithoutOwner() time.Duration {
	return p.store.GetUptime() - time.Duration(max(p.answeredAt.Load(), p.mailboxUsedAt.Load()))
}
