package direct

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// planSwap returns the PUT that replaces view by next. It spends extra requests on pushes, and on transactions
// that are about to be among the slowest percent. journal/heuristics.md has the gain of each.
func (r *route) planSwap(view *delivery.View, next *head.Head, applied []*delivery.Pending, isWide bool) storeio.Swap {
	swap := storeio.Swap{Name: r.host.GetHeadName(r.start), Body: head.EncodeHead(next), ExpectedETag: view.ETag}
	for _, p := range applied {
		swap.IsShared = swap.IsShared || p.IsUnattended
		swap.PollsObject = swap.PollsObject || p.IsLatencyCritical
		switch kind := p.Request.Kind; {
		case view.Load.Group != 0:
			swap.DuplicatesPut = swap.DuplicatesPut || kind == head.KindCommit && r.hasTailAge(p, policy.TailAge)
		case kind == head.KindAdvanceClock:
			// An owner cannot tell a push from another advance.
			swap.PollsObject = swap.PollsObject || p.IsForwarded
		case (kind == head.KindCommit || kind == head.KindPrewrite) && len(p.Request.Reads) == 0 && !isWide:
			// A request that has reads may be one of many closures on one key, which lose most races and then start over.
			swap.DuplicatesGet = swap.DuplicatesGet || r.hasTailAge(p, 0)
			minAge := policy.TailAge
			if p.LostRaceCount > 0 || next.Load.ConflictScore > 0 && next.Load.GetRate() >= policy.ScaleRate(policy.ContendedRate, r.store.GetSlowRoundTrip()) {
				minAge = 0
			}
			swap.PollsObject = swap.PollsObject || r.hasTailAge(p, minAge)
		}
	}
	return swap
}

// hasTailAge reports whether the age of p's transaction is between minAge and policy.DeliveryTimeout.
func (r *route) hasTailAge(p *delivery.Pending, minAge policy.Timeout) bool {
	age := time.Duration(r.store.GetConvergentMicros()-p.Request.Owner.Priority) * time.Microsecond
	return age >= r.store.GetDelay(minAge) && age < r.store.GetDelay(policy.DeliveryTimeout)
}
