package machine

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

// WithdrawRequest ends p with err if no copy of it has left this instance, and reports whether it has. Its
// submitter then knows that p never applies, although the store may not answer the PUT that p is queued behind.
func (m *Machine) WithdrawRequest(p *delivery.Pending, err error) bool {
	if m.isActionUsingQueue || !slices.Contains(m.queue, p) || m.batch != nil && slices.Contains(m.batch.Plan.Requests, p) {
		return false
	}
	if p.IsFinished || p.HasLeftInstance() {
		return false
	}
	p.SetError(err)
	m.requestRound()
	return true
}
