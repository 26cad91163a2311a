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
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// getCallTimeout bounds a call to a member that still answers pings.
func (m *Mesh) getCallTimeout() time.Duration { return m.store.GetDelay(policy.PeerCallTimeout) }

// CallMember runs the handler of method in the member id, which may be this instance. It does not
// retain payload. The error is that of ctx, ErrUnavailable, ErrOverloaded (possibly transport.ErrRefused) or a RemoteError; or
// ErrInvalidArgument if payload exceeds MaxPayloadSize.
func (m *Mesh) CallMember(ctx context.Context, id MemberID, method Method, payload []byte) ([]byte, error) {
	if len(payload) > MaxPayloadSize {
		return nil, fmt.Errorf("%w: payload size %d exceeds %d bytes", failure.ErrInvalidArgument, len(payload), MaxPayloadSize)
	}
	request := message{kind: kindCall, method: method, payload: payload}
	var reply message
	var err error
	if id == m.self.ID && id != 0 {
		request.payload = bytes.Clone(payload)
		reply = m.serveCall(ctx, request)
	} else {
		reply, err = m.sendCall(ctx, id, request)
	}
	switch {
	case reply.kind == kindSuccess:
		m.Telemetry.CountEvent(telemetry.PeerCallSucceeded)
		m.Overload.RecordAnswer(false)
		return reply.payload, nil
	case background.CheckDeadline(ctx) != nil: // The handler has the same deadline.
		return nil, ctx.Err()
	case reply.kind == kindFailure:
		m.Telemetry.CountEvent(telemetry.PeerCallFailed)
		return nil, RemoteError(reply.payload)
	case reply.kind == kindOverloaded || errors.Is(err, ErrOverloaded):
		m.Telemetry.CountEvent(telemetry.PeerCallOverloaded)
		return nil, cmp.Or(err, ErrOverloaded)
	default:
		m.Telemetry.CountEvent(telemetry.PeerCallUnavailable)
		return nil, ErrUnavailable
	}
}

func (m *Mesh) sendCall(ctx context.Context, id MemberID, request message) (message, error) {
	if span := m.Telemetry.StartClientSpan(ctx); span != nil {
		defer span.End()
		request.span = span.SpanContext()
	}
	ctx, cancel := context.WithTimeout(ctx, m.getCallTimeout())
	defer cancel()
	call := &pendingCall{startedAt: time.Now(), pingDelay: m.getPingDelay(request), cancel: cancel, isControl: request.kind == kindControl}
	p := m.beginCall(id, call)
	if p == nil {
		return message{}, ErrUnavailable
	}
	defer m.endCall(p, call)
	if m.Overload.IsTooLate(ctx, call.peerLag) {
		return message{}, transport.ErrRefused
	}
	step := telemetry.GetOpenStep(ctx).BeginStep(telemetry.StepPeerCall, "")
	defer step.EndStep()
	step.SetMember(p.endpoint.Address)
	reply, err := m.exchangeMessages(ctx, p, request)
	if reply.kind == kindSuccess && !call.isControl {
		m.callTimes[request.method].addSample(time.Since(call.startedAt))
	}
	return reply, err
}

// exchangeMessages sends request, and records what the outcome shows about the health of p.
func (m *Mesh) exchangeMessages(ctx context.Context, p *peer, request message) (reply message, err error) {
	sentAt := time.Now()
	encoded, err := m.Settings.Peers.SendRequest(ctx, p.endpoint, m.prepareMessage(request))
	if err == nil {
		reply, err = m.receiveMessage(encoded)
	}
	switch {
	case err == nil:
		m.recordReply(p, reply, sentAt)
		m.observeAssignment(p.id, reply.assignmentVersion)
	case errors.Is(err, transport.ErrRefused) && !errors.Is(err, transport.ErrUnsent):
		m.recordRefusal(p)
	case ctx.Err() == nil && !errors.Is(err, ErrOverloaded):
		m.markUnreachable(p, err)
	}
	return reply, err
}

// prepareMessage encodes outgoing with the state that every message spreads.
func (m *Mesh) prepareMessage(outgoing message) []byte {
	outgoing.rosterVersion, outgoing.lag, outgoing.flags = m.view.Load().version, m.getLag(), flagFollowsAssignment
	if outgoing.lag >= m.Settings.MaxSchedulingDelay && m.self.ID.IsWorker() {
		m.checkCPU()
	}
	if !m.isServing() {
		outgoing.flags |= flagResigned
	}
	if table := m.getTable(); m.isDegraded() || table.HasLegacyMembers() && (m.self.ID.IsClient() || table.IsDrained(m.self.ID)) {
		outgoing.flags |= flagCPULimited
	}
	if m.Tasks.IsDraining() {
		outgoing.flags |= flagLeaving
	}
	encoded := encodeMessage(outgoing)
	m.Telemetry.AddCount(telemetry.PeerBytesSent, len(encoded))
	return encoded
}

func (m *Mesh) receiveMessage(encoded []byte) (message, error) {
	m.Telemetry.AddCount(telemetry.PeerBytesReceived, len(encoded))
	incoming, err := decodeMessage(encoded)
	m.observeVersion(incoming.rosterVersion)
	return incoming, err
}

// recordRefusal keeps an overloaded member from counting as unreachable.
func (m *Mesh) recordRefusal(p *peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p.repliedAt = time.Now()
}
