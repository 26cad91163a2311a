package layout

import (
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// A head splits above splitRatio times the target, into pieces of about pieceRatio times the target.
	splitRatio, pieceRatio = 1.5, 0.75
	// newPieceRatio replaces splitRatio for a new piece of an owned head, whose share the sample may have underestimated.
	newPieceRatio = 1.2
	// onlyHeadRatio replaces it for the only head of a namespace, if its writer is overloaded.
	onlyHeadRatio = 0.075
	// At saturationRatio times the target, an owner needs most of a core.
	saturationRatio = 3
	// racingDelayRate is the delayRate of racing writers on the reference store.
	racingDelayRate = 4
	// creditWindowCount layout windows bound the credit of a head. See AdvanceWindow.
	creditWindowCount = 4
	// From backlogBufferShare of its size limit, a head has a flush backlog. From urgentBufferShare, its credit lasts half a layout window.
	backlogBufferShare, urgentBufferShare = 0.25, 0.6
	// From slowBufferShare, the size of an owned head slows its PUTs, and its credit lasts half as long.
	slowBufferShare = 1.0 / 16
	// The peak demand of a head falls by TargetDemand in peakWindowCount layout windows. A fault lowers the demand for a shorter time.
	peakWindowCount = 48
)

// Conditions is what the instance that applies the rule knows besides the heads.
type Conditions struct {
	Settings *config.Config
	// WallTime is the convergent clock, in microseconds.
	WallTime uint64
	// SlowRoundTrip is the 97th percentile of the store's latency.
	SlowRoundTrip time.Duration
	// HasOwners means that each head has one writer, in peer mode.
	HasOwners bool
	// IsOverloaded means that this instance cannot keep up with its work.
	IsOverloaded bool
	// Calls has this instance's latest calls.
	Calls *CallSample
	// Flushed has the transactions of the flushes that this instance has run.
	Flushed *FlushSample
}

// getCapacity returns the capacity of the writers of h. An owner is limited by its CPU, and racing writers by their lost
// races. The requests of a lone writer share PUTs and its CPU whatever the layout, so no rate is too high for its head.
//
// A flush takes a fixed count of round trips, so the byte target is lower on a slow store.
func (c *Conditions) getCapacity(h *head.Head) capacity {
	byteTarget := policy.ScaleRate(c.Settings.TargetDemand*head.DemandUnitSize, max(c.SlowRoundTrip, policy.ReferenceRoundTrip))
	switch {
	case c.HasOwners || h.Load.OwnerScore > 0:
		return capacity{c.Settings.TargetDemand, c.Settings.TargetDemand, byteTarget, true}
	case h.Load.ConflictScore > 0:
		return capacity{c.Settings.SplitRate / splitRatio, policy.ScaleRate(racingDelayRate, c.SlowRoundTrip), byteTarget, false}
	}
	return capacity{math.Inf(1), c.Settings.TargetDemand, math.Inf(1), false}
}

// getThreshold returns the rate above which h should split.
func (c *Conditions) getThreshold(h *head.Head) float64 {
	if c.HasOwners && h.Load.Generation > 0 {
		return newPieceRatio * c.Settings.TargetDemand
	}
	return splitRatio * c.getCapacity(h).target
}

// isSaturated reports whether h is at the limit of its writer. rate is then only a lower bound of its demand.
//
// An overload counts only if h can be its cause. More heads would add work to a fleet that is overloaded as a
// whole. The only head of a namespace can have any demand, however little it completes.
func (c *Conditions) isSaturated(h *head.Head, rate float64) bool {
	mayCauseOverload := c.HasOwners && rate > c.getThreshold(h)
	if max(len(h.Keys.Start), len(h.Keys.End)) == len(keyrange.UserNamespace) && (c.HasOwners || h.Load.ConflictScore > 0) {
		mayCauseOverload = rate > min(onlyHeadRatio*c.Settings.TargetDemand, c.getCapacity(h).delayRate)
	}
	return c.hasFlushBacklog(h) && c.isFilling(h) && rate > c.Settings.SplitRate || c.refusesLargeWrites(h) ||
		c.IsOverloaded && mayCauseOverload || c.exceedsOwnerCapacity(rate)
}

func (c *Conditions) exceedsOwnerCapacity(rate float64) bool {
	return c.HasOwners && rate > saturationRatio*c.Settings.TargetDemand
}

// hasFlushBacklog reports whether the writes of h outpace its flushes, of which one runs at a time.
func (c *Conditions) hasFlushBacklog(h *head.Head) bool {
	return c.getBufferShare(h) >= backlogBufferShare
}

// getBufferShare returns the size of the buffers of h, relative to that at which it refuses writes.
func (c *Conditions) getBufferShare(h *head.Head) float64 {
	return float64(head.GetEntriesSize(h.Live)+head.GetEntriesSize(h.History)) / float64(h.GetShape(c.Settings).MaxHeadSize)
}

// isFilling reports whether the open window of h has added enough for a flush. The backlog of an earlier burst needs no split.
func (c *Conditions) isFilling(h *head.Head) bool {
	size := 0
	for _, buffer := range [][]tree.Entry{h.Live, h.History} {
		for index := range buffer {
			if entry := &buffer[index]; entry.Revision > h.Load.SampleRevision || entry.Revision == 0 && entry.EndTimestamp > h.Load.StartedAt {
				size += entry.GetSize()
			}
		}
	}
	return size >= h.GetShape(c.Settings).FlushSize
}

func (c *Conditions) getMaxCredit() time.Duration { return creditWindowCount * c.Settings.LayoutWindow }

func (c *Conditions) getTimeSince(wallTime uint64) time.Duration {
	return time.Duration(min(head.GetDistance(c.WallTime, wallTime), math.MaxInt64/2000)) * time.Microsecond
}

// getWindowRate returns the requests per second in the open window of h, over at least minDuration.
func (c *Conditions) getWindowRate(h *head.Head, minDuration time.Duration) float64 {
	return float64(h.Load.RequestCount) / max(c.getTimeSince(h.Load.StartedAt), minDuration, time.Millisecond).Seconds()
}

// GetPeakDemand returns the highest recent rate that h has sustained.
func (c *Conditions) GetPeakDemand(h *head.Head) float64 {
	decay := c.Settings.TargetDemand * c.getTimeSince(h.Load.StartedAt).Seconds() / (peakWindowCount * c.Settings.LayoutWindow.Seconds())
	return max(float64(h.Load.PeakDemand)-decay, c.getWindowRate(h, c.Settings.LayoutWindow))
}
