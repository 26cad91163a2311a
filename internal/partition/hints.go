package partition

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

const (
	maxHintCount = 512
	// maxHintAge is the age of a hint up to which its revision can be extrapolated.
	maxHintAge = 30 * time.Second
	// maxPutRate is above the PUTs per second that one object takes at 50 ms each.
	maxPutRate = 24
	// MaxRevisionLead is how far an extrapolated base revision can be above the head's revision.
	MaxRevisionLead = uint64(maxHintAge/time.Second) * maxPutRate
)

// CombinedHead is what an instance remembers of a head that a combiner writes.
// One of hundreds of instances reads such a head too rarely to keep it cached.
type CombinedHead struct {
	Keys  keyrange.Range
	Group uint64

	revision    uint64
	requestRate float64
	requestedAt time.Time
}

// EstimateRevision returns a number that is probably a little above the head's current revision. Any
// base revision is safe: one that is too low is refused, and one that is too high is remembered longer.
func (h CombinedHead) EstimateRevision() uint64 {
	return h.revision + uint64(min(time.Since(h.requestedAt), maxHintAge).Seconds()*min(1.5*h.requestRate+2, maxPutRate))
}

// updateHint records whether view's head is combined.
func (m *Manager) updateHint(view *View) {
	if view.Load.Group == 0 || !view.IsActive() || m.Settings.CombineRate == 0 {
		m.hints.Remove(view.Keys.Start)
		return
	}
	keys := keyrange.Range{Start: strings.Clone(view.Keys.Start), End: strings.Clone(view.Keys.End)} // Not a part of the payload.
	m.hints.Add(keys.Start, CombinedHead{keys, view.Load.Group, view.Revision, view.Load.GetRate(), view.RequestedAt})
	m.combiner.NoticeGroup(view.Load.Group)
}

// FindCombinedHead reports whether another instance probably combines the head of key.
func (m *Manager) FindCombinedHead(ctx context.Context, key string) (hint CombinedHead, found bool) {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return hint, false
	}
	hint, found = m.hints.Get(start)
	return hint, found && hint.Keys.ContainsKey(key) && time.Since(hint.requestedAt) < maxHintAge && m.combiner.GetRoute(hint.Group) == outbox.RouteOutbox
}
