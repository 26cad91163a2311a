package layout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	// minEvidenceCount divided transactions or crossing range reads must be in the sample of a boundary that counts as a loss.
	minEvidenceCount = 8
	// Neighbors merge for cost up to mergeRatio times TargetDemand. Merges of pairs then end at about the mean rate of new pieces.
	mergeRatio = 1.15
	// maxMergedRatio times TargetDemand is about what one process can apply to a head.
	maxMergedRatio = 4
	// A boundary is removed if it loses minLoss round trips per transaction, beyond the sampling error. That is maxLossError for a sample of one.
	minLoss, maxLossError = 0.4, 2.5
	// The rate of a steady head exceeds its PeakDemand by at most maxSteadyRiseRatio times TargetDemand.
	maxSteadyRiseRatio = 0.1
	// minSavedPutShare is the part of a busy head's PUTs that its merge must save.
	minSavedPutShare = 0.05
)

// MergeReason says why two neighbors should be one head.
type MergeReason int

// Reasons for a merge.
const (
	NoMerge MergeReason = iota
	// MergeForCost means that the requests of both would share PUTs, and stay well below the threshold of a split.
	MergeForCost
	// MergeForLatency means that their boundary loses more than it gains.
	MergeForLatency
	// NeedsSample means that a flush has left too few transactions in the buffers of busy heads.
	NeedsSample
)

// PaysToMerge reports whether a database with totalDemand would share store requests if it had one head.
func (c *Conditions) PaysToMerge(totalDemand float64) bool {
	return totalDemand*c.SlowRoundTrip.Seconds() >= 0.5
}

// IsIdle reports whether h has had no write for so long that its boundary needs no further check.
func (c *Conditions) IsIdle(h *head.Head) bool {
	return c.getTimeSince(h.GetLatestWriteTime()) > 2*c.getMaxCredit()
}

// DecideMerge judges the boundary between two complete, adjacent heads.
func (c *Conditions) DecideMerge(lower, upper *head.Head) MergeReason {
	rate := c.getRecentRate(lower) + c.getRecentRate(upper)
	if c.hasFlushBacklog(lower) || c.hasFlushBacklog(upper) {
		return NoMerge
	}
	operations, dividedCount := sampleNeighbors(lower, upper, rate)
	switch isRateLow := rate <= maxMergedRatio*c.Settings.TargetDemand; {
	case isRateLow && c.isBoundaryLoss(lower, upper, workload{operations, c.listRangeReads(lower.Keys.ExtendRange(upper.Keys), rate)}, dividedCount):
		return MergeForLatency
	case isRateLow && c.HasOwners && c.isSteady(lower) && c.isSteady(upper) && c.savesPuts(c.GetPeakDemand(lower), c.GetPeakDemand(upper)):
		return MergeForCost
	case len(operations) < minEvidenceCount && rate*c.Settings.SplitWindow.Seconds() >= minEvidenceCount:
		return NeedsSample
	}
	return NoMerge
}

// getRecentRate returns the requests per second of h, also if its window has just begun, as those of
// a busy head always have. PeakDemand is only an upper bound: it includes the bursts of the last minutes.
func (c *Conditions) getRecentRate(h *head.Head) float64 {
	if c.getTimeSince(h.Load.StartedAt) < c.Settings.SplitWindow {
		return max(min(float64(h.Load.PeakDemand), c.getSampleRate(h)), c.getWindowRate(h, c.Settings.SplitWindow))
	}
	return c.getWindowRate(h, 0)
}

// getSampleRate returns the transactions per second in the newest part of the sample of h that
// has SplitWindow and minEvidenceCount transactions, or else in all of it. It returns +Inf if the sample has no duration.
func (c *Conditions) getSampleRate(h *head.Head) float64 {
	rate, transactions := math.Inf(1), sampleTransactions(h)
	for index, sampled := range transactions {
		seconds := float64(transactions[0].timestamp-sampled.timestamp) * time.Microsecond.Seconds()
		if seconds > 0 {
			rate = float64(index) / seconds
		}
		if seconds >= c.Settings.SplitWindow.Seconds() && index >= minEvidenceCount {
			break
		}
	}
	return rate
}

// FitsOneHead reports whether owned heads whose peak demands sum to demand may merge for cost.
func (c *Conditions) FitsOneHead(demand float64) bool {
	return demand < mergeRatio*c.Settings.TargetDemand
}

// savesPuts reports whether two heads with these demands fit in one that is cheaper, or closer to sharing
// its PUTs. A merge of a busy head with an idle one would only interrupt the former.
func (c *Conditions) savesPuts(lowerDemand, upperDemand float64) bool {
	roundTrip := c.SlowRoundTrip.Seconds()
	return c.FitsOneHead(lowerDemand+upperDemand) &&
		(min(lowerDemand, upperDemand)*roundTrip >= minSavedPutShare || max(lowerDemand, upperDemand)*roundTrip < 1)
}

// isSteady reports whether the peak demand of h predicts its load. That of a head without all
// credit may still be rising, and so may one whose present rate exceeds all its earlier windows.
func (c *Conditions) isSteady(h *head.Head) bool {
	elapsed, rate := c.getTimeSince(h.Load.StartedAt), c.getWindowRate(h, 0)
	if elapsed < c.Settings.SplitWindow {
		rate = c.getSampleRate(h)
	}
	return h.Load.Credit+elapsed >= c.getMaxCredit() && rate <= float64(h.Load.PeakDemand)+maxSteadyRiseRatio*c.Settings.TargetDemand
}

func (c *Conditions) isBoundaryLoss(lower, upper *head.Head, sample workload, dividedCount int) bool {
	operations, evidenceCount := sample.operations, dividedCount
	for _, read := range sample.rangeReads {
		if read.crossesBoundary(upper.Keys.Start) {
			evidenceCount++
		}
	}
	if evidenceCount < minEvidenceCount || len(operations) < minEvidenceCount || operations[0].Rate == 0 {
		return false
	}
	limits := c.getCapacity(upper)
	limits.delayRate = min(limits.delayRate, c.getCapacity(lower).delayRate)
	p := newPlan(sample, limits, []string{upper.Keys.Start})
	count := float64(len(operations))
	return -p.getGain(p.newJoin(1))/(count*operations[0].Rate) > minLoss+maxLossError/math.Sqrt(count)
}

// sampleNeighbors returns the transactions from the time that the buffers of both heads cover, and how
// many of them are in both. rate is the sum of the heads' requests per second.
func sampleNeighbors(lower, upper *head.Head, rate float64) (operations []Operation, dividedCount int) {
	var parts []*transaction
	minTimestamp := uint64(0)
	for _, h := range []*head.Head{lower, upper} {
		sampled := sampleTransactions(h)
		if minTimestamp = max(minTimestamp, h.LiveRoot.GetSummary().MaxTimestamp, h.HistoryRoot.GetSummary().MaxTimestamp); len(sampled) >= maxSampleCount {
			minTimestamp = max(minTimestamp, sampled[len(sampled)-1].timestamp)
		}
		parts = append(parts, sampled...)
	}
	parts = slices.DeleteFunc(parts, func(part *transaction) bool { return part.timestamp <= minTimestamp }) // Its other part may be flushed.
	for _, part := range parts {
		if in := cmp.Or(lower.FindIntent(part.id), upper.FindIntent(part.id)); in != nil && len(in.Writes) > 0 {
			parts = append(parts, &transaction{Operation: Operation{Keys: []string{in.Writes[0].Key}, Sizes: []int{in.GetSize()}}, id: part.id})
		}
	}
	var transactions []*transaction
	demand := getMeanDemand(upper, parts) * float64(len(parts))
	byID := map[tree.TransactionID]*transaction{}
	for _, part := range parts {
		if whole := byID[part.id]; whole != nil {
			whole.Keys, whole.Sizes, whole.MayConflict = slices.Concat(whole.Keys, part.Keys), slices.Concat(whole.Sizes, part.Sizes), whole.MayConflict || part.MayConflict
			whole.IsContended = whole.IsContended || part.IsContended
			whole.sampleKeys()
		} else {
			byID[part.id], transactions = part, append(transactions, part)
		}
	}
	return listOperations(transactions, rate*float64(len(transactions))/max(demand, 1)), len(parts) - len(transactions)
}
