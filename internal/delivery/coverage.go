package delivery

import "github.com/nuvola-fleet/ledger/internal/format/head"

// These methods say what a view proves, so that its readers need not know where it came from.

// ProvesUnapplied reports whether v shows that its revision has no result for request, and can still apply it.
func (v *View) ProvesUnapplied(request *head.Request) bool {
	return !v.IsPartial() && v.Head.FindOutcome(request).Code == head.CodeNotApplied
}
