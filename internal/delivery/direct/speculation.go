package direct

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Extra requests shorten a transaction, and are spent on those that are about to be
// among the slowest percent. See journal/combined-commit-latency.md and journal/lost-races.md.

const (
	// A transaction that writes its heads itself has usually ended at minDirectLateAge.
	minDirectLateAge = 190 * time.Millisecond
	// probeRate is the request rate from which a contended head is read again during a PUT.
	probeRate = 1
	// On a quiet head, a rival's PUT has usually landed before the own one is sent, so the probe can be earlier.
	earlyProbeDivisor = 5
)

// canRecover reports whether p can still end soon after a lost race. A request that has
// reads may be one of many closures on one key, which lose most races and then start over.
func (r *route) canRecover(p *delivery.Pending) bool {
	isForeground := p.Request.Kind == head.KindCommit || p.Request.Kind == head.KindPrewrite
	return isForeground && (len(p.Request.Reads) == 0 || p.IsLatencyCritical) && p.HasAgeFrom(r.store, 0)
}

// planSwap returns the PUT that replaces view by next, with the extra requests that the applied requests justify.
func (r *route) planSwap(view *delivery.View, next *head.Head, applied []*delivery.Pending, isWide bool) storeio.Swap {
	swap := storeio.Swap{Name: r.host.GetHeadName(r.start), Body: head.EncodeHead(next), ExpectedETag: view.ETag}
	isDirect, isCritical, isDelayed := view.Load.Group == 0, false, false
	for _, p := range applied {
		isCritical = isCritical || p.IsLatencyCritical
		if isDirect && !isWide && r.canRecover(p) {
			swap.DuplicatesGet = true
			isDelayed = isDelayed || r.getState(p).conflictCount > 0 || p.HasAgeFrom(r.store, minDirectLateAge)
		}
	}
	swap.DuplicatesPut = !isDirect && slices.ContainsFunc(applied, func(p *delivery.Pending) bool { return p.IsLateCommit(r.store) })
	switch {
	case isCritical && isWide || isDelayed:
		// The slowest PUTs have usually lost a race or their reply, at any point of the round trip.
		swap.ProbeDelay, swap.ProbeInterval = r.Settings.ProbeDelay/earlyProbeDivisor, r.Settings.ProbeDelay
	case isWide || next.Load.ConflictScore > 0 && isDirect && next.Load.GetRate() >= probeRate:
		swap.ProbeDelay = r.Settings.ProbeDelay
	case isCritical:
		swap.ProbeDelay = r.Settings.ProbeDelay / earlyProbeDivisor
	}
	return swap
}
