package partition

import (
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// This file has what the write path needs to know of routes and speculative requests.

// NewAttemptSubmission is NewSubmission for a request of an attempt whose status object is status.
func (m *Manager) NewAttemptSubmission(request *head.Request, freshness Freshness, status *View) *Submission {
	submission := m.NewSubmission(request, freshness)
	submission.AcceptPartialView()
	// Commits to an indirect head are the slowest, and other transactions wait for a Hold or an Abort.
	if request.Owner.IsWide() || request.Kind != head.KindCommit && (request.Kind != head.KindPrewrite || m.Planner.IsIndirect(status)) {
		submission.MarkLatencyCritical()
	}
	return submission
}
