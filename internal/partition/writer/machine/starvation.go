package machine

import (
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A writer turns combining on with a PUT that wins. One whose PUTs take longer than the gaps between
// another's, over a slow link or with a large request, never wins. It writes the head's contention
// marker instead, which busy writers read now and then. They turn combining on for it.

// detectStarvation counts the revisions that requests have missed.
func (m *Machine) detectStarvation(view *delivery.View, requests []*delivery.Pending) {
	isStarving := false
	for _, p := range requests {
		if state := m.getState(p); !state.isWatched || view.Revision >= state.watchedRevision+policy.StarvationRevisionCount {
			isStarving = isStarving || state.isWatched && view.Head.FindOutcome(p.Request).Code != head.CodeDone
			state.isWatched, state.watchedRevision = true, view.Revision
		}
	}
	if isStarving && m.mayStartCombining(view) {
		m.effects = append(m.effects, WriteContentionMarker{view})
	}
}

// pollContentionMarker reads the marker after some of the revisions that this instance writes in quick succession.
func (m *Machine) pollContentionMarker(view *delivery.View) {
	if m.mayStartCombining(view) && policy.ShouldReadContentionMarker(view.Revision, view.Load.GetRate(), m.env.Settings.CombineRate) {
		m.effects = append(m.effects, ReadContentionMarker{view})
	}
}

// NoticeContentionMarker reports that another writer of the head is starving.
func (m *Machine) NoticeContentionMarker() { m.hasContentionMarker = true }

func (m *Machine) mayStartCombining(view *delivery.View) bool {
	return view.Load.Group == 0 && m.env.Settings.CombineRate != 0
}
