package mesh

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxDeferralTime is how late a call that is usually fast may notice the end of the application's context.
const maxDeferralTime = 2 * policy.MinPingTimeout

// Caller sends the messages of this instance.
type Caller struct {
	*Topology
	table       *peerTable
	pings       *pingMonitor
	server      *server
	roster      *rosterFollower
	coordinator *coordinator
	fitness     *fitnessMonitor

	// callTimes is indexed by Method, and measured over all members.
	callTimes [256]durationEstimator
}

// CallMember runs the handler of method in the member id, which may be this instance. It does not
// retain payload. The error is that of ctx, ErrUnavailable, ErrOverloaded (possibly transport.ErrRefused) or a RemoteError; or
// ErrInvalidArgument if payload exceeds MaxPayloadSize.
func (c *Caller) CallMember(ctx context.Context, id MemberID, method Method, payload []byte) ([]byte, error) {
	if len(payload) > MaxPayloadSize {
		return nil, fmt.Errorf("%w: payload size %d exceeds %d bytes", failure.ErrInvalidArgument, len(payload), MaxPayloadSize)
	}
	request := message{kind: kindCall, method: method, payload: payload}
	var reply message
	var err error
	if id == c.self.ID && id != 0 {
		request.payload = bytes.Clone(payload)
		scope := &background.Scope{Parent: ctx, ExpiresAt: time.Now().Add(c.getCallTimeout())}
		reply = c.server.serveCall(scope, scope.Cancel, request)
		scope.Cancel()
	} else {
		reply, err = c.sendCall(ctx, id, request)
	}
	switch {
	case reply.kind == kindSuccess:
		c.Telemetry.CountEvent(telemetry.PeerCallSucceeded)
		c.Overload.RecordAnswer(false)
		return reply.payload, nil
	case background.CheckDeadline(ctx) != nil: // The handler has the same deadline.
		return nil, ctx.Err()
	case reply.kind == kindFailure:
		c.Telemetry.CountEvent(telemetry.PeerCallFailed)
		return nil, RemoteError(reply.payload)
	case reply.kind == kindOverloaded || errors.Is(err, ErrOverloaded):
		c.Telemetry.CountEvent(telemetry.PeerCallOverloaded)
		return nil, cmp.Or(err, ErrOverloaded)
	default:
		c.Telemetry.CountEvent(telemetry.PeerCallUnavailable)
		return nil, ErrUnavailable
	}
}

func (c *Caller) sendCall(ctx context.Context, id MemberID, request message) (message, error) {
	if span := c.Telemetry.StartClientSpan(ctx); span != nil {
		defer span.End()
		request.span = span.SpanContext()
	}
	call := &pendingCall{startedAt: time.Now(), pingDelay: c.getPingDelay(request), isControl: request.kind == kindControl}
	call.scope.Parent, call.scope.ExpiresAt, ctx = ctx, call.startedAt.Add(c.getCallTimeout()), &call.scope
	defer call.scope.Cancel()
	call.checkDelay = call.pingDelay
	if deadline, _ := ctx.Deadline(); c.callTimes[request.method].getBound(0) < maxDeferralTime/4 && deadline.Sub(call.startedAt) > 2*maxDeferralTime && call.scope.DeferWaits() {
		call.checkDelay = min(call.pingDelay, maxDeferralTime)
	}
	p := c.table.beginCall(id, call)
	if p == nil {
		return message{}, ErrUnavailable
	}
	defer c.table.endCall(p, call)
	if c.Overload.IsTooLate(ctx, call.peerLag) {
		return message{}, transport.ErrRefused
	}
	step := telemetry.GetOpenStep(ctx).BeginStep(telemetry.StepPeerCall, "")
	defer step.EndStep()
	step.SetMember(p.endpoint.Address)
	reply, err := c.exchangeMessages(ctx, p, request)
	if reply.kind == kindSuccess && !call.isControl {
		c.callTimes[request.method].addSample(time.Since(call.startedAt))
	}
	return reply, err
}

// exchangeMessages sends request, and records what the outcome shows about the health of p.
func (c *Caller) exchangeMessages(ctx context.Context, p *peer, request message) (reply message, err error) {
	sentAt, fleetClock := time.Now(), c.store.GetFleetClock()
	if fleetClock.NeedsReading(uint64(p.id)) {
		request.flags |= flagClock
	}
	encoded, err := c.Settings.Peers.SendRequest(ctx, p.endpoint, c.prepareMessage(request))
	if err == nil {
		reply, err = c.receiveMessage(encoded)
	}
	switch {
	case err == nil:
		if request.flags&flagClock != 0 {
			fleetClock.RecordReading(uint64(p.id), sentAt, reply.clockReading)
		}
		c.table.recordReply(p, reply, sentAt)
		c.coordinator.observeAssignment(p.id, reply.assignmentVersion)
	case errors.Is(err, transport.ErrRefused) && !errors.Is(err, transport.ErrUnsent):
		c.recordRefusal(p)
	case ctx.Err() == nil && !errors.Is(err, ErrOverloaded):
		c.table.markUnreachable(p, err)
	}
	return reply, err
}

// prepareMessage encodes outgoing with the state that every message spreads.
func (c *Caller) prepareMessage(outgoing message) []byte {
	outgoing.rosterVersion, outgoing.lag, outgoing.flags = c.view.Load().version, c.getLag(), outgoing.flags|flagFollowsAssignment
	outgoing.formatVersion = codec.FormatVersion
	if outgoing.lag >= c.Settings.MaxSchedulingDelay && c.self.ID.IsWorker() {
		c.fitness.checkCPU()
	}
	if !c.isServing() {
		outgoing.flags |= flagResigned
	}
	if c.isDegraded() {
		outgoing.flags |= flagCPULimited
	}
	if c.Tasks.IsDraining() {
		outgoing.flags |= flagLeaving
	}
	encoded := encodeMessage(outgoing)
	c.Telemetry.AddCount(telemetry.PeerBytesSent, len(encoded))
	return encoded
}

func (c *Caller) receiveMessage(encoded []byte) (message, error) {
	c.Telemetry.AddCount(telemetry.PeerBytesReceived, len(encoded))
	incoming, err := decodeMessage(encoded)
	c.roster.observeVersion(incoming.rosterVersion)
	// A fenced member would keep its heads, and answer from revisions that it can never reload.
	if err == nil && max(incoming.formatVersion, codec.BaseVersion) < c.view.Load().formatVersion {
		return message{}, errFencedMember
	}
	return incoming, err
}

// recordRefusal keeps an overloaded member from counting as unreachable.
func (c *Caller) recordRefusal(p *peer) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	p.repliedAt = time.Now()
}
