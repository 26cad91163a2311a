package partition

import (
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// replyCacheRatio is the cache size divided by the bytes of the last replies of owners.
	replyCacheRatio = 32
	// maxObservationCount observations of a head span the duration of most read transactions.
	maxObservationCount = 8
)

// replyHistory is what an owner's replies have shown of one head. Manager.mutex guards it.
type replyHistory struct {
	// view has the highest revision so far, and no Sequence.
	view       View
	receivedAt time.Time
	// observations are at least policy.ObservationInterval apart, oldest first.
	observations []observation
	observedAt   time.Time
}

// observation records that a revision was stored before a point in the instance's sequence.
type observation struct{ revision, sequence uint64 }

func (h *replyHistory) GetMemorySize() int {
	const fixedSize = 2048
	return 2*h.view.MemorySize + fixedSize
}

func (m *Manager) recordReply(view *View) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := &replyHistory{view: *view, receivedAt: time.Now()}
	previous, found := m.replies.getValue(view.Keys.Start)
	if found && previous.view.Revision > view.Revision {
		return
	}
	if found && previous.view.Keys.ContainsRange(view.Keys) { // The revisions before a merge say nothing about the absorbed keys.
		next.observations, next.observedAt = previous.observations, previous.observedAt
	}
	if time.Since(next.observedAt) >= m.Store.GetDelay(policy.ObservationInterval) {
		next.observations = next.observations[max(len(next.observations)+1-maxObservationCount, 0):]
		next.observations, next.observedAt = append(next.observations, observation{view.Revision, m.GetSequence()}), next.receivedAt
	}
	m.replies.setValue(strings.Clone(view.Keys.Start), next)
}

// findRecentExcerpt returns the last excerpt of the head at start if it is younger than maxAge and shows no contention, or nil.
func (m *Manager) findRecentExcerpt(start string, maxAge time.Duration) *View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	history, found := m.replies.getValue(start)
	if !found || history.view.Excerpt == nil || len(history.view.Intents) > 0 || time.Since(history.receivedAt) >= maxAge {
		return nil
	}
	if cached, found := m.views.getValue(start); found && cached.Revision > history.view.Revision {
		return nil
	}
	return &history.view
}

// FindRevisionBefore returns a revision of the head at keys.Start that owned all of keys, and was stored before sequence.
func (m *Manager) FindRevisionBefore(keys keyrange.Range, sequence uint64) (revision uint64, found bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if history, found := m.replies.getValue(keys.Start); found && history.view.Keys.ContainsRange(keys) {
		for _, observed := range slices.Backward(history.observations) {
			if observed.sequence < sequence {
				return observed.revision, true
			}
		}
	}
	return 0, false
}
