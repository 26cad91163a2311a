package partition

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Extra requests shorten a transaction, and are spent on those that are about to be
// among the slowest percent. See journal/combined-commit-latency.md and journal/lost-races.md.

const (
	// A combined Commit is late between these ages. An older transaction waits for something else.
	minLateAge, maxLateAge = 215 * time.Millisecond, 450 * time.Millisecond
	// A transaction that writes its heads itself has usually ended at minDirectLateAge.
	minDirectLateAge = 190 * time.Millisecond
	// probeRate is the request rate from which a contended head is read again during a PUT.
	probeRate = 1
	// On a quiet head, a rival's PUT has usually landed before the own one is sent, so the probe can be earlier.
	urgentProbeDivisor = 5
)

func (q *queue) hasAgeFrom(t *ticket, minAge time.Duration) bool {
	age := time.Duration(q.Store.GetHintMicros()-t.request.Owner.Priority) * time.Microsecond
	return age >= q.Store.ScaleDelay(minAge) && age < q.Store.ScaleDelay(maxLateAge)
}

func (q *queue) isLate(t *ticket) bool {
	return t.request.Kind == head.KindCommit && q.hasAgeFrom(t, minLateAge)
}

// canRecover reports whether t can still end soon after a lost race. A request that has
// reads may be one of many closures on one key, which lose most races and then start over.
func (q *queue) canRecover(t *ticket) bool {
	isForeground := t.request.Kind == head.KindCommit || t.request.Kind == head.KindPrewrite
	return isForeground && (len(t.request.Reads) == 0 || t.isUrgent) && q.hasAgeFrom(t, 0)
}

// planSwap returns the PUT that replaces view by next, with the extra requests that the applied tickets justify.
func (q *queue) planSwap(view *View, next *head.Head, applied []*ticket, isWide bool) storeio.Swap {
	swap := storeio.Swap{Name: q.GetHeadName(q.start), Body: head.EncodeHead(next), ExpectedETag: view.ETag}
	isDirect, isUrgent, isDelayed := view.Load.Group == 0, false, false
	for _, t := range applied {
		isUrgent = isUrgent || t.isUrgent
		if isDirect && !isWide && q.canRecover(t) {
			swap.DuplicatesGet = true
			isDelayed = isDelayed || t.conflictCount > 0 || q.hasAgeFrom(t, minDirectLateAge)
		}
	}
	swap.DuplicatesPut = !isDirect && slices.ContainsFunc(applied, q.isLate)
	switch {
	case isUrgent && isWide || isDelayed:
		// The slowest PUTs have usually lost a race or their reply, at any point of the round trip.
		swap.ProbeDelay, swap.ProbeInterval = q.Settings.ProbeDelay/urgentProbeDivisor, q.Settings.ProbeDelay
	case isWide || next.Load.ConflictScore > 0 && isDirect && next.Load.GetRate() >= probeRate:
		swap.ProbeDelay = q.Settings.ProbeDelay
	case isUrgent:
		swap.ProbeDelay = q.Settings.ProbeDelay / urgentProbeDivisor
	}
	return swap
}
