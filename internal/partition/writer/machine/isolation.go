package machine

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

// isolateLargeRequests removes from requests those whose keys are being split off, so that other tenants' PUTs do not carry them.
func (m *Machine) isolateLargeRequests(view *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	return slices.DeleteFunc(requests, func(p *delivery.Pending) bool {
		state := m.getState(p)
		if state.isolation == delayNotStarted {
			if separators := view.PlanIsolation(p.Request, m.env.Settings); len(separators) > 0 {
				state.isolation = delayRunning
				m.effects = append(m.effects, SplitHead{view, p, separators})
			}
		}
		return state.isolation == delayRunning
	})
}

// NoticeSplit reports the end of the SplitHead for p.
func (m *Machine) NoticeSplit(p *delivery.Pending) {
	if state := m.states[p]; state != nil {
		state.isolation, m.hasNewInput = delayEnded, true
	}
}
