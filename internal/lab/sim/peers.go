package sim

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// counterTwoOwners counts the PUTs of a head for which several processes accept forwarded requests.
const counterTwoOwners = "peers/two_owners"

// counterCoarseTree counts the PUTs of a head that has the coarse shape and inner nodes.
const counterCoarseTree = "peers/coarse_tree"

// counterSlots counts the PUTs of a head whose owner polls slots for store-only instances.
const counterSlots = "peers/slots"

// peerFaults is the faults of one seed's network.
type peerFaults struct {
	conditions memnet.Conditions
	// The rates are per store call of a peer. A link cut affects one other peer, and an isolation all.
	linkCutRate, isolationRate float64
}

func drawPeerFaults(r workload.Random) peerFaults {
	const millisecond = time.Millisecond
	return peerFaults{
		conditions: memnet.Conditions{
			Delay:     r.DrawDuration(millisecond/20, 2*millisecond),
			Jitter:    workload.DrawElement(r, millisecond/10, millisecond, 10*millisecond, 100*millisecond),
			LossRatio: r.DrawRate(0.05), DuplicateRatio: r.DrawRate(0.4),
			DuplicateDelay: workload.DrawElement(r, 10*millisecond, 300*millisecond, 5*time.Second),
		},
		linkCutRate: r.DrawRate(0.04), isolationRate: r.DrawRate(0.01),
	}
}

// getPeerService returns nil unless p is a running peer.
func (p *process) getPeerService() *peer.Service {
	if p == nil || p.lifetime.Err() != nil || !background.IsClosed(p.opened) || p.openErr != nil {
		return nil
	}
	return engine.UnwrapHandle(p.db).GetResolver().Partitions.Peers
}

// waitUntilJoined returns when each peer has all peers in its roster, or after a timeout.
func (s *simulation) waitUntilJoined() {
	const joinTimeout, pollInterval = 10 * time.Second, 50 * time.Millisecond
	s.mutex.Lock()
	peers := s.listPeersLocked()
	s.mutex.Unlock()
	isJoining := func(p *process) bool {
		service := p.getPeerService()
		return service == nil || service.Mesh.GetMemberCount() < len(peers)
	}
	for startTime := time.Now(); slices.ContainsFunc(peers, isJoining) && time.Since(startTime) < joinTimeout; {
		time.Sleep(pollInterval)
	}
}

// pauseProcessLocked holds back the store calls and the messages of p.
func (p *process) pauseProcessLocked(duration time.Duration) {
	if p.pauseEnd = time.Now().Add(duration); p.node != nil {
		p.node.SetPaused(true)
		time.AfterFunc(duration, func() { p.node.SetPaused(false) })
	}
}

// injectNetworkFaultLocked may cut links of p, in one direction or both.
func (p *process) injectNetworkFaultLocked(r workload.Random) {
	s, duration := p.simulation, p.simulation.faults.drawDelay(r)
	other := s.processes[r.IntN(len(s.processes)-1)].node
	isInboundCut := r.DrawBool(2.0 / 3)
	isOutboundCut := !isInboundCut || r.DrawBool(0.5)
	var setCut func(isInboundCut, isOutboundCut bool)
	switch {
	case s.drawFaultLocked(r, s.peerFaults.isolationRate/2, "peer_isolation"):
		setCut = p.node.SetCut
	case s.drawFaultLocked(r, s.peerFaults.isolationRate/4, "peer_cut"):
		setCut, duration = s.prepareCutOfAllPeersLocked(), min(3*time.Second+duration, 10*time.Second)
	case other != nil && other != p.node && s.drawFaultLocked(r, s.peerFaults.linkCutRate/2, "peer_link_cut"):
		setCut = func(isInboundCut, isOutboundCut bool) {
			s.network.SetLinkCut(other, p.node, isInboundCut)
			s.network.SetLinkCut(p.node, other, isOutboundCut)
		}
	default:
		return
	}
	setCut(isInboundCut, isOutboundCut)
	time.AfterFunc(duration, func() { setCut(false, false) })
}

// prepareCutOfAllPeersLocked returns the memnet.Node.SetCut of all current peers.
func (s *simulation) prepareCutOfAllPeersLocked() func(isInboundCut, isOutboundCut bool) {
	peers := s.listPeersLocked()
	return func(isInboundCut, isOutboundCut bool) {
		for _, p := range peers {
			p.node.SetCut(isInboundCut, isOutboundCut)
		}
	}
}

func (s *simulation) listPeersLocked() []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p == nil || p.node == nil })
}

// countOwnedStates records the states of peer mode that a stored head is in.
func (s *simulation) countOwnedStates(h *head.Head) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h.Load.IsCoarse && h.LiveRoot.GetDepth() > 1 {
		s.counters[counterCoarseTree]++
	}
	if h.Load.SlotCount > 0 {
		s.counters[counterSlots]++
	}
	ownerCount := 0
	for _, p := range s.processes {
		if service := p.getPeerService(); service != nil && service.Owner.IsActingOwner(h.Keys.Start) {
			ownerCount++
		}
	}
	if ownerCount > 1 {
		s.counters[counterTwoOwners]++
	}
}
