package layout

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

const (
	// MaxPieceCount bounds the pieces of a split.
	MaxPieceCount = 64
	// Every piece inherits all results, and the PUT of a split holds all pieces.
	maxInheritedResultCount = 32768
	// A piece holds at least SplitEntryCount divided by one of these ratios. The second applies where inserts
	// will soon fill it, or owners will merge it again.
	pieceEntryRatio, growingEntryRatio = 4, 32
	// A mean demand above bulkDemand means that large transactions dominate a head. They slow every
	// PUT of its other tenants, so its credit is at most a quarter of a layout window.
	bulkDemand = 1.5
)

// AdvanceWindow returns the Window and the PeakDemand for h, a revision that is about to be stored and has no maintenance running,
// unless MayAdvanceDuringFlush is true.
//
// A head earns credit for the time that its rate is below the threshold of a split, and spends it while the rate is above.
// A burst or the backlog of an outage therefore splits nothing, and a new head splits at once. Once the credit is spent,
// the transactions of one window propose separators. Those of a later window select the ones that still
// gain, which none does if the load moves through the key space.
func (c *Conditions) AdvanceWindow(h *head.Head) (head.Window, uint64) {
	window, settings := h.Load.Window, c.Settings
	next := head.Window{StartedAt: c.WallTime, SampleRevision: h.Revision}
	if window.StartedAt == 0 {
		return next, h.Load.PeakDemand
	}
	elapsed, rate, minRequestCount := c.getTimeSince(window.StartedAt), c.getWindowRate(h, 0), c.getMinRequestCount(h)
	threshold, isSaturated := c.getThreshold(h), c.isSaturated(h, rate)
	if rate <= threshold && !isSaturated {
		if elapsed < min(max(window.Credit/creditWindowCount, 2*settings.SplitWindow, head.CreditUnit), settings.LayoutWindow) || elapsed.Seconds()*threshold < float64(minRequestCount) {
			return window, h.Load.PeakDemand
		}
		next.Credit = min(window.Credit+elapsed, c.getMaxCredit())
		return next, roundDemand(max(c.GetPeakDemand(h), c.getWindowRate(h, settings.LayoutWindow/creditWindowCount)), h.Revision)
	}
	if elapsed < settings.SplitWindow || window.RequestCount < minRequestCount {
		return window, h.Load.PeakDemand
	}
	spent := max(elapsed, head.CreditUnit)
	switch {
	case isSaturated && len(window.Separators) > 0:
		spent *= 2
	// An overloaded owner refuses writes long before its buffers are that full.
	case isSaturated && c.getBufferShare(h) >= urgentBufferShare, c.IsOverloaded && c.exceedsOwnerCapacity(rate):
		spent *= 2 * creditWindowCount
	case c.HasOwners && c.getBufferShare(h) >= slowBufferShare:
		spent *= 2
	case !isSaturated && rate < splitRatio*threshold && window.RequestCount > 2*minRequestCount:
		spent = min(spent, max(2*settings.SplitWindow, head.CreditUnit)) // A long window whose mean has just crossed the threshold was mostly below it.
	}
	// The idle time of a database that has hardly been written says nothing about its load.
	credit := min(window.Credit, c.getMaxCredit(), time.Duration(min(h.Revision, math.MaxUint16))*c.SlowRoundTrip)
	if len(window.Separators) > 0 {
		credit = window.Credit
	} else if maxCredit := settings.LayoutWindow / 4; credit > maxCredit && c.HasOwners && c.delaysOtherTenants(h, rate) {
		credit = maxCredit
	}
	if next.Generation = window.Generation; credit-spent >= head.CreditUnit {
		next.Credit, next.Separators = credit-spent, window.Separators
		return next, h.Load.PeakDemand
	}
	transactions := c.listTransactions(h)
	fresh := slices.DeleteFunc(slices.Clone(transactions), func(sampled *transaction) bool { return sampled.revision <= window.SampleRevision })
	requestShare := 1 / getMeanDemand(h, transactions)
	if uint64(len(fresh)) < min(uint64(requestShare*float64(window.RequestCount)), maxSampleCount)/2 && elapsed < settings.LayoutWindow && h.PlanFlush(settings).IsEmpty() {
		return window, h.Load.PeakDemand // A flush has just taken most of the sample.
	}
	c.decideSplit(&next, splitter{c, h, transactions, fresh, c.listRangeReads(h.Keys, requestShare*rate), rate, isSaturated})
	return next, uint64(max(c.GetPeakDemand(h), rate))
}

// MayAdvanceDuringFlush reports whether h takes the steps toward a split beside its running maintenance. The split
// itself follows that. A flush of a saturated owner can take seconds, and each step would otherwise wait for the end of one.
func (c *Conditions) MayAdvanceDuringFlush(h *head.Head) bool {
	return c.exceedsOwnerCapacity(c.getWindowRate(h, c.Settings.SplitWindow)) && h.IsActive() && !h.HasFrozenNeighbor && len(h.GetDueSeparators()) == 0
}

// delaysOtherTenants reports whether large transactions or one tenant dominate h.
func (c *Conditions) delaysOtherTenants(h *head.Head, rate float64) bool {
	transactions := c.listTransactions(h)
	return c.refusesLargeWrites(h) || getMeanDemand(h, transactions) > bulkDemand ||
		rate > saturationRatio*c.Settings.TargetDemand && len(c.findHeavyTenant(h, transactions, rate).bounds) > 0
}

// CountOwnedHeads returns the count of heads into which owners split a range that takes rate requests per second.
func CountOwnedHeads(rate float64, settings *config.Config) int {
	return max(int(rate/settings.TargetDemand/pieceRatio), 1)
}

// roundDemand rounds up or down by revision, so that a slow decay neither stalls nor accelerates.
func roundDemand(demand float64, revision uint64) uint64 {
	_, offset := math.Modf(float64(revision) * math.Phi)
	return uint64(demand + offset)
}

// decideSplit sets the separators of next, and the credit that delays the following step. Without credit, the split is due.
func (c *Conditions) decideSplit(next *head.Window, s splitter) {
	tenant := c.findHeavyTenant(s.head, s.transactions, s.rate)
	if proposed := s.head.Load.Separators; len(proposed) > 0 && s.head.Load.Credit > 0 {
		if next.Separators = s.confirmSeparators(proposed); len(tenant.bounds) > 0 && tenant.writesIn(s.fresh) {
			next.Separators = s.isolateTenant(tenant, next.Separators)
			return
		}
		if count := len(next.Separators); count == len(proposed) || count > 0 && !s.mayHaveMoved(proposed) {
			next.Separators = s.separateUnwrittenIndexes(next.Separators)
			return
		}
		next.Generation++
	} else {
		next.Separators = s.isolateTenant(tenant, s.proposeSeparators())
	}
	// The delay grows until it exceeds the time by which ascending keys arrive out of order.
	windowCount := 2.0
	if len(next.Separators) > 0 {
		windowCount += math.Pow(float64(min(next.Generation, MaxPieceCount)), 2) / 2
	}
	next.Credit = max(min(time.Duration(windowCount*float64(c.Settings.SplitWindow)), c.getMaxCredit()), head.CreditUnit)
}

// getMinRequestCount returns the requests that one window of h needs. A split takes two windows.
func (c *Conditions) getMinRequestCount(h *head.Head) uint64 {
	divisor := uint64(2)
	switch {
	case h.HasWideLocks() && h.Load.Generation == 0: // Each lost race delays all partitions of such an attempt.
		divisor = 8
	case isGrowing(h):
		divisor = 4
	}
	return max(c.Settings.SplitRequestCount/divisor, 2)
}

// isGrowing reports whether h results from a split, and mostly takes new keys.
func isGrowing(h *head.Head) bool {
	return (h.Parent != h.Keys.Start || len(h.Links) > 0) && takesNewKeys(h)
}

func takesNewKeys(h *head.Head) bool { return 3*h.Load.InsertCount >= 2*h.Load.RequestCount }

// splitter plans the split of a head that takes rate requests per second.
type splitter struct {
	*Conditions
	head *head.Head
	// fresh has those of transactions that are from the last window.
	transactions, fresh []*transaction
	rangeReads          []RangeRead
	rate                float64
	isSaturated         bool
}

// estimateCapacity is getCapacity with a lower byte target for a head that refuses large writes, whose demand is unknown.
func (s splitter) estimateCapacity() capacity {
	const minPieceCount = 4
	current := s.getCapacity(s.head)
	if s.refusesLargeWrites(s.head) {
		current.byteTarget = min(current.byteTarget, getByteRate(s.listOperations(s.transactions))/minPieceCount)
	}
	return current
}

// listCapacities returns the capacities at which to look for a gain, in order. That of
// a saturated head is unknown, but below its rate, so it is halved until a plan gains.
func (s splitter) listCapacities() []capacity {
	current := s.estimateCapacity()
	switch {
	case s.refusesLargeWrites(s.head):
		return []capacity{current} // Only its bytes are at their limit.
	case s.isSaturated:
	case s.hasSharedParticipant(s.head.Keys) && getByteRate(s.listOperations(s.transactions)) <= current.byteTarget:
		return nil // The transactions would wait for that head as before, and its readers for more status objects.
	default:
		return []capacity{current}
	}
	var capacities []capacity
	for limit := min(current.target, s.rate); len(capacities) == 0 || limit*MaxPieceCount >= s.rate; limit /= 2 {
		capacities = append(capacities, capacity{limit, min(current.delayRate, limit), current.byteTarget, current.hasOwner})
	}
	return capacities
}

// proposeSeparators returns candidates of which some gain on the sample that they come from. It
// includes spare ones, because that sample misjudges the load of each piece.
func (s splitter) proposeSeparators() []string {
	const spareRatio = 3
	operations := s.listOperations(s.transactions)
	maxCount := min(MaxPieceCount, 2+maxInheritedResultCount/(len(s.head.Results)+1))
	byteCandidates := findByteCandidates(s.head, operations, s.estimateCapacity(), maxCount/2)
	maxCount = min(maxCount-len(byteCandidates), len(operations))
	for _, assumed := range s.listCapacities() {
		candidates := findCandidates(operations, assumed, int(min(spareRatio*s.rate/assumed.target/pieceRatio, float64(maxCount))))
		candidates = slices.Compact(slices.Sorted(slices.Values(append(candidates, byteCandidates...))))
		if len(s.selectSeparators(operations, assumed, candidates)) > 0 {
			return candidates
		}
	}
	return nil
}

// confirmSeparators returns the proposed separators that gain on the fresh transactions. If many do, the load
// is stationary, and the whole sample gives the more accurate selection.
func (s splitter) confirmSeparators(proposed []string) []string {
	const minConfirmedRatio = 3
	for _, assumed := range s.listCapacities() {
		if confirmed := s.selectSeparators(s.listOperations(s.fresh), assumed, proposed); len(confirmed) > 0 {
			if selected := s.selectSeparators(s.listOperations(s.transactions), assumed, proposed); len(selected) <= minConfirmedRatio*len(confirmed) {
				return selected
			}
			return confirmed
		}
	}
	return nil
}

// separateUnwrittenIndexes adds a boundary below the indexes, if those would stay in a busy piece without
// being written. It divides no transaction, and their readers then need not follow that piece's revisions.
func (s splitter) separateUnwrittenIndexes(separators []string) []string {
	const start = head.IndexEntryPrefix
	if !s.head.Keys.ContainsKey(start) || separators[len(separators)-1] >= start ||
		slices.ContainsFunc(s.transactions, func(sampled *transaction) bool { return sampled.Keys[len(sampled.Keys)-1] >= start }) {
		return separators
	}
	return append(separators, start)
}

// mayHaveMoved reports whether most fresh transactions are beyond all of proposed. Late commits of
// ascending keys may then be all that confirms a separator, so that needs another confirmation.
func (s splitter) mayHaveMoved(proposed []string) bool {
	var lowerCount, upperCount int
	for _, sampled := range s.fresh {
		if sampled.Keys[0] >= proposed[len(proposed)-1] {
			upperCount++
		} else if sampled.Keys[len(sampled.Keys)-1] < proposed[0] {
			lowerCount++
		}
	}
	return 2*max(lowerCount, upperCount) > len(s.fresh)
}

// hasWideRewrites reports whether a wide attempt holds locks in the head, and most transactions rewrite a key that they have read.
// Wide attempts that only insert, like those of an index build, do not wait for each other, and would pay a PUT for each new piece.
func (s splitter) hasWideRewrites() bool {
	rewriteCount := 0
	for _, sampled := range s.transactions {
		if sampled.MayConflict {
			rewriteCount++
		}
	}
	return s.head.HasWideLocks() && 2*rewriteCount > len(s.transactions)
}

// listOperations treats the keys of wide rewrites as independent. Those span many heads in any layout, and wait for the slowest.
func (s splitter) listOperations(transactions []*transaction) (independent []Operation) {
	operations := listOperations(transactions, s.rate/getMeanDemand(s.head, transactions))
	if !s.hasWideRewrites() {
		addReadKeys(operations, &s.head.Load.Window)
		return operations
	}
	for _, operation := range operations {
		for _, key := range operation.Keys {
			independent = append(independent, Operation{Keys: []string{key}, Rate: operation.Rate / float64(len(operation.Keys))})
		}
	}
	return independent
}

func (s splitter) selectSeparators(operations []Operation, assumed capacity, candidates []string) []string {
	p, totalCount := newPlan(workload{operations, s.rangeReads}, assumed, candidates), 0.0
	for index, count := range estimateEntryCounts(s.head, candidates) {
		p.pieces[index].entryCount, totalCount = count, totalCount+count
	}
	splitEntryCount := float64(s.Settings.SplitEntryCount)
	switch {
	case isGrowing(s.head) || s.isSaturated || s.HasOwners:
		return p.selectSeparators(splitEntryCount / growingEntryRatio)
	case totalCount < splitEntryCount:
		return nil
	case s.hasWideRewrites():
		return p.selectSeparators(1)
	case takesNewKeys(s.head):
		return p.selectSeparators(splitEntryCount / pieceEntryRatio / 2)
	}
	return p.selectSeparators(splitEntryCount / pieceEntryRatio)
}
