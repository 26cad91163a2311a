package sim

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

const (
	// maxRemergeCount bounds the cost of one seed.
	maxRemergeCount = 12
	remergeTimeout  = 5 * time.Second
	// shortTimeout is below the delay after which a writer takes over a merge, and
	// allows at least 30 round trips at a mean latency of lowLatency.
	shortTimeout = 250 * time.Millisecond
	lowLatency   = 5 * time.Millisecond
)

// decodeHead returns the head in the body of a PUT, or nil for any other object.
func decodeHead(name string, body []byte) *head.Head {
	if !strings.Contains(name, "/heads/") {
		return nil
	}
	h, err := head.DecodeAnyHead(body)
	if err != nil {
		panic(fmt.Sprintf("the PUT of %s has an invalid head: %v", name, err))
	}
	return h
}

// injectRemerge may hold a PUT of h, and all other calls of p for that object, while another
// instance merges the partition with a neighbor and splits it again. The requests in the PUT
// then continue in a new head, after readers have seen the merged one.
func (p *process) injectRemerge(name string, h *head.Head) {
	s, r := p.simulation, workload.NewRandom(p.seed, p.getRandom())
	boundary := workload.DrawElement(r, h.Keys.Start, h.Keys.Start, h.Keys.End)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isInjectingFaults || !h.IsActive() || s.profile.NeedsRemerges && len(h.Intents) == 0 ||
		len(boundary) <= len(keyrange.UserNamespace) || s.blockedObject != nil ||
		s.counters[counterFaultPrefix+"remerge"] == maxRemergeCount || !s.drawFaultLocked(r, s.faults.remergeRate, "remerge") {
		return
	}
	blocked := &blockedObject{p, name, make(chan struct{})}
	s.blockedObject = blocked
	instanceIndex := (p.instanceIndex + r.DrawInt(1, s.instanceCount-1)) % s.instanceCount
	s.remerges.Go(func() {
		s.driver.RunRequest(instanceIndex, checker.Request{Kind: checker.KindMerge, SplitKey: boundary, Timeout: remergeTimeout})
		time.Sleep(r.DrawDuration(10*time.Millisecond, 500*time.Millisecond))
		s.driver.RunRequest(instanceIndex, checker.Request{
			Kind: checker.KindSplit, SplitKey: getPrecedingKey(boundary), IsExactSplit: true, Timeout: remergeTimeout,
		})
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.blockedObject = nil
		close(blocked.released)
	})
}

// getPrecedingKey returns a separator just below key, because no start key is used twice.
func getPrecedingKey(key string) string {
	prefix, lastByte := key[:len(key)-1], key[len(key)-1]
	if lastByte == 0 {
		return prefix
	}
	return prefix + string([]byte{lastByte - 1, math.MaxUint8})
}

// blockedObject is an object for which the calls of one process wait until released is closed.
type blockedObject struct {
	process  *process
	name     string
	released chan struct{}
}

func (p *process) waitWhileBlocked(ctx context.Context, name string) error {
	p.simulation.mutex.Lock()
	blocked := p.simulation.blockedObject
	p.simulation.mutex.Unlock()
	if blocked == nil || blocked.process != p || blocked.name != name {
		return nil
	}
	select {
	case <-blocked.released:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func isAbsorb(h *head.Head) bool {
	return slices.ContainsFunc(h.MergeBoundaries, func(boundary head.MergeBoundary) bool { return boundary.Revision == h.Revision })
}

// injectMergerKill may kill the process whose PUT of h has taken a step of a merge.
func (p *process) injectMergerKill(h *head.Head) {
	fault := "kill_after_absorb"
	if h.Phase == head.PhaseFrozen {
		fault = "kill_after_freeze"
	} else if !isAbsorb(h) {
		return
	}
	s, r := p.simulation, workload.NewRandom(p.seed, p.getRandom())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.lifetime.Err() == nil && s.drawFaultLocked(r, s.faults.mergerKillRate, fault) {
		s.replaceProcessLocked(p)
	}
}

// checkAbandonedMerge kills a merger after its Freeze, with no other fault or client. A writer
// whose every call has shortTimeout, besides the commit wait, must then get past the frozen head.
func (s *simulation) checkAbandonedMerge(r workload.Random) {
	setConditions := func(mergerKillRate float64, latencyLimit time.Duration) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.faults.mergerKillRate, s.latencyLimit = mergerKillRate, latencyLimit
	}
	key := s.profile.DrawRegister(r)
	setConditions(1, lowLatency)
	s.driver.RunRequest(r.IntN(s.instanceCount), checker.Request{Kind: checker.KindMerge, SplitKey: keyrange.UserNamespace + key, Timeout: remergeTimeout})
	setConditions(0, lowLatency)
	s.driver.RunRequiredRequest(r.IntN(s.instanceCount), checker.Request{
		Kind: checker.KindTransaction, Steps: []checker.Step{{Action: checker.ActionPut, Key: key}}, Timeout: shortTimeout + s.storedClockOffset,
	})
	setConditions(0, maxLatency)
}

// inspectStoredHead checks the invariants that no client can observe, and counts the kinds of merge.
func (s *simulation) inspectStoredHead(h *head.Head) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h.Phase == head.PhaseFrozen && len(h.Live)+len(h.LiveRoot) > 0 {
		s.counters[counterFrozenWithValues]++
	} else if isAbsorb(h) && len(h.Intents) > 0 {
		s.counters[counterAbsorberWithIntents]++
	}
	if isAbsorb(h) && slices.ContainsFunc(h.Intents, func(in head.Intent) bool { return len(in.MergeBoundaryKeys) > 0 }) {
		s.counters["merge:united_intents"]++
	}
	for _, root := range []tree.Root{h.LiveRoot, h.HistoryRoot} {
		// A cut keeps the depth, so the bound follows the largest tree so far.
		s.maxEntryCount = max(s.maxEntryCount, root.GetEntryCount())
		if maxDepth := 1 + bits.Len64(s.maxEntryCount); root.GetDepth() > maxDepth && len(s.violations) == 0 {
			s.violations = append(s.violations, checker.Violation{Rule: ruleTreeDepth, Message: fmt.Sprintf(
				"revision %d of head %q has a tree of depth %d, expected at most %d for up to %d entries",
				h.Revision, h.Keys.Start, root.GetDepth(), maxDepth, s.maxEntryCount)})
		}
	}
}
