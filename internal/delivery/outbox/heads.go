package outbox

import (
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	maxCombinedHeadCount = 512
	// maxExtrapolationAge is the age of a CombinedHead up to which its revision can be extrapolated.
	maxExtrapolationAge = time.Duration(delivery.MaxRevisionLead/maxPutRate) * time.Second
	// maxPutRate is above the PUTs per second that one object takes at 50 ms each.
	maxPutRate = 24
)

// CombinedHead is what an instance remembers of a head that a combiner writes.
// One of hundreds of instances reads such a head too rarely to keep it cached.
type CombinedHead struct {
	service         *Service
	keys            keyrange.Range
	group, revision uint64
	requestRate     float64
	requestedAt     time.Time
}

// GetKeys implements delivery.IndirectHead.
func (h CombinedHead) GetKeys() keyrange.Range { return h.keys }

// EstimateRevision implements delivery.IndirectHead.
func (h CombinedHead) EstimateRevision() uint64 {
	return h.revision + uint64(min(time.Since(h.requestedAt), maxExtrapolationAge).Seconds()*min(1.5*h.requestRate+2, maxPutRate))
}

// NoticeHead records whether view's head is combined, and has its owner poll its slots.
func (s *Service) NoticeHead(view *delivery.View) {
	s.pollNamedSlots(view)
	if view.Load.Group == 0 || !view.IsActive() || s.Settings.CombineRate == 0 {
		s.combinedHeads.Remove(view.Keys.Start)
		return
	}
	keys := keyrange.Range{Start: strings.Clone(view.Keys.Start), End: strings.Clone(view.Keys.End)} // Not a part of the payload.
	s.combinedHeads.Add(keys.Start, CombinedHead{s, keys, view.Load.Group, view.Revision, view.Load.GetRate(), view.RequestedAt})
}

// FindCombinedHead reports whether another instance probably combines the head at start, and there is spare capacity for the polls of a conditional Commit.
func (s *Service) FindCombinedHead(start string) (CombinedHead, bool) {
	combined, found := s.combinedHeads.Get(start)
	return combined, found && combined.isRecent() && s.getCombinerState(combined.group) == combinerIsRemote &&
		s.getCombinerLag(combined.group) <= s.Settings.MaxSchedulingDelay && !s.Overload.IsOverloaded() &&
		!s.isLate(s.EstimateDelay(combined.group)/2)
}

// GetCombineRate returns the requests per second from which h is combined, or 0 if it never is.
func (s *Service) GetCombineRate(h *head.Head) float64 {
	hasActiveGroup := h.Load.Group != 0 || h.Load.ConflictScore > 0 && slices.ContainsFunc(s.combinedHeads.Values(), CombinedHead.isRecent)
	return policy.GetCombineRate(s.Settings, s.store.GetUsualRoundTrip(), hasActiveGroup)
}

func (h CombinedHead) isRecent() bool { return time.Since(h.requestedAt) < maxExtrapolationAge }
