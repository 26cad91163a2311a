package cache

import (
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const (
	// replyCacheRatio is the cache size divided by the bytes of the last replies of owners.
	replyCacheRatio = 32
	// maxObservationCount observations of a head span the duration of most read transactions.
	maxObservationCount = 8
)

// replyHistory is what an owner's replies have shown of one head.
type replyHistory struct {
	// view has the highest revision so far, and no Sequence.
	view       delivery.View
	receivedAt time.Time
	// observations are at least a round trip apart, oldest first.
	observations []observation
	observedAt   time.Time
}

// observation records that a revision was stored before a point in the instance's sequence.
type observation struct{ revision, sequence uint64 }

func (h *replyHistory) GetMemorySize() int {
	const fixedSize = 2048
	return 2*h.view.MemorySize + fixedSize
}

// Replies has what other members have reported of each head.
type Replies struct {
	heads *Heads
	// A stored replyHistory is never modified.
	histories *Cache[string, *replyHistory]
}

// NewReplies returns an empty Replies for the instance of heads.
func NewReplies(heads *Heads) *Replies {
	return &Replies{heads: heads, histories: NewCache[string, *replyHistory](heads.store.Settings.CacheSize / replyCacheRatio)}
}

// RecordReply remembers view, unless a later revision is known.
func (r *Replies) RecordReply(view *delivery.View) {
	r.histories.UpdateValue(strings.Clone(view.Keys.Start), func(previous *replyHistory, found bool) (*replyHistory, bool) {
		if found && previous.view.Revision > view.Revision {
			return nil, false
		}
		next := &replyHistory{view: *view, receivedAt: time.Now()}
		if found && previous.view.Keys.ContainsRange(view.Keys) { // The revisions before a merge say nothing about the absorbed keys.
			next.observations, next.observedAt = previous.observations, previous.observedAt
		}
		if time.Since(next.observedAt) >= r.heads.store.GetSlowRoundTrip() {
			next.observations = next.observations[max(len(next.observations)+1-maxObservationCount, 0):]
			next.observations, next.observedAt = append(next.observations, observation{view.Revision, r.heads.GetSequence()}), next.receivedAt
		}
		return next, true
	})
}

// FindRecentPartialView returns the last partial view of the head at start if it is younger than maxAge and shows no contention, or nil.
func (r *Replies) FindRecentPartialView(start string, maxAge time.Duration) *delivery.View {
	history, found := r.histories.GetValue(start)
	if !found || !history.view.IsPartial() || len(history.view.Intents) > 0 || time.Since(history.receivedAt) >= maxAge {
		return nil
	}
	if cached, found := r.heads.views.GetValue(start); found && cached.Revision > history.view.Revision {
		return nil
	}
	return &history.view
}

// FindRevisionBefore returns a revision of the head at keys.Start that owned all of keys, and was stored before sequence.
func (r *Replies) FindRevisionBefore(keys keyrange.Range, sequence uint64) (revision uint64, found bool) {
	if history, found := r.histories.GetValue(keys.Start); found && history.view.Keys.ContainsRange(keys) {
		for _, observed := range slices.Backward(history.observations) {
			if observed.sequence < sequence {
				return observed.revision, true
			}
		}
	}
	return 0, false
}
