package head

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Load holds hints about a head's traffic. They decide when to combine, split
// and flush, and never affect a result. Times are in microseconds, by the convergent clocks of the writers.
type Load struct {
	// MeanInterval is a moving average of the time between write requests, the
	// last of which was applied at UpdatedAt. It is 0 before the first.
	MeanInterval, UpdatedAt uint64
	// ConflictScore is the count of PUTs until the last lost race is forgotten.
	ConflictScore uint64
	// SharedScore rises with read-only requests and falls with writes.
	SharedScore uint64
	// Group is the combiner group that writes the head, or 0 if writers do so themselves.
	// LastGroup is the one that it last left.
	Group, LastGroup uint64
	// OwnerScore is the count of PUTs by others until the head's owner is forgotten. If
	// SlotCount is not 0, the owner applies the requests in that many slots of its mailbox.
	OwnerScore, SlotCount uint64

	// IsCoarse selects the Shape. A split without an owner makes its pieces fine, and their next flush then rewrites every buffer.
	IsCoarse bool
	// PeakDemand is the highest recent rate of requests, as of Window.StartedAt. See package layout.
	PeakDemand uint64

	Window

	// ClaimedAt is when an instance took on the next flush or split, which it
	// plans from ClaimRevision. ClaimCount counts claims since the last success.
	ClaimedAt, ClaimRevision, ClaimCount uint64
	// ClaimTimeout replaces MinClaimTimeout if it is longer. It is not stored: the writer of a revision sets it for its store.
	ClaimTimeout time.Duration
}

const (
	microsPerSecond = float64(time.Second / time.Microsecond)

	maxInterval        = uint64(10 * microsPerSecond)
	intervalSmoothing  = 8
	conflictMemory     = 96
	combineConflicts   = 3
	maxClaimDoublings  = 4
	maxSplitClaimCount = 3
	sharedThreshold    = 16
	maxSharedScore     = 48
	sharedWritePenalty = 4

	// contendedIntentCount is the count of intents from which read locks raise SharedScore
	// although ConflictScore is 0, as it is in a head that only its owner writes.
	contendedIntentCount = 16

	// MinClaimTimeout is how long a first claim lasts on the reference store.
	MinClaimTimeout = 2 * time.Second

	// SharedClockHeadroom is the count of timestamps that a shared head reserves above a new version.
	SharedClockHeadroom = 5000
)

// GetRate returns the write requests per second.
func (l *Load) GetRate() float64 {
	if l.MeanInterval == 0 {
		return 0
	}
	return microsPerSecond / float64(l.MeanInterval)
}

// GetLatestWriteTime returns the latest time at which h is known to have been written.
func (h *Head) GetLatestWriteTime() uint64 {
	if count := len(h.Checkpoints); count > 0 {
		return max(h.Load.UpdatedAt, h.Checkpoints[count-1].WallTime)
	}
	return h.Load.UpdatedAt
}

// IsShared reports whether transactions mostly read this head without writing
// it, so that their read locks would be most of its load.
func (l *Load) IsShared() bool { return l.SharedScore >= sharedThreshold }

func (l *Load) addSharedScore(delta int64) {
	l.SharedScore = uint64(min(max(int64(l.SharedScore)+delta, 0), maxSharedScore))
}

// recordLoad counts a Prewrite or Commit that is about to take effect.
func (h *Head) recordLoad(r *Request, environment *Environment) {
	load := &h.Load
	switch {
	case len(r.Writes) > 0:
		load.addSharedScore(-sharedWritePenalty)
	case r.Kind == KindPrewrite && len(r.Reads) > 0 && (load.ConflictScore > 0 || len(h.Intents) >= contendedIntentCount):
		load.addSharedScore(1)
	}
	if len(r.Locks) > 0 || h.IsSerialUpdate(r) {
		return
	}
	interval := min(GetDistance(environment.WallTime, load.UpdatedAt), maxInterval)
	if load.MeanInterval == 0 {
		load.MeanInterval = interval
	}
	load.MeanInterval = max((load.MeanInterval*(intervalSmoothing-1)+interval)/intervalSmoothing, 1)
	load.UpdatedAt = environment.WallTime
	if len(r.Writes) > 0 || r.Kind == KindCommit && !h.HasWritesOf(r.Owner.ID) {
		load.countRequest(r)
	}
}

// IsSerialUpdate reports whether r reads the head's newest version, and rewrites its key or a range that it has scanned.
// Such requests cannot share a PUT, so they are no reason to combine or split.
func (h *Contents) IsSerialUpdate(r *Request) bool {
	reads := readKeys{reads: r.Reads}
	isNewestRewrite := func(entry tree.Entry) bool {
		return entry.Timestamp == h.MaxCommitTimestamp && entry.Flags&FlagReadModifyWrite != 0
	}
	hasScan := slices.ContainsFunc(r.Reads, func(read Read) bool { return !read.Keys.IsSingleKey() })
	if hasScan && slices.ContainsFunc(r.Writes, func(write Write) bool { return reads.containsKey(write.Key) }) {
		return slices.ContainsFunc(r.Reads, func(read Read) bool {
			return slices.ContainsFunc(tree.SelectEntries(h.Live, read.Keys), isNewestRewrite)
		})
	}
	return len(r.Reads) > 0 && slices.ContainsFunc(r.Writes, func(write Write) bool {
		entry, found := h.FindBufferedVersion(write.Key)
		return found && isNewestRewrite(entry) && reads.containsKey(write.Key)
	})
}

// RecordLostRace makes the head count as contended.
func (l *Load) RecordLostRace() { l.ConflictScore = conflictMemory }

// RecordPut updates the hints for a PUT whose requests lost conflictCount races.
// It moves the head into a combiner group from combineRate requests per second, and out of it below half of that.
func (l *Load) RecordPut(settings *config.Config, combineRate float64, wallTime uint64, conflictCount int) {
	if conflictCount > 0 || l.Group != 0 {
		l.RecordLostRace()
	} else if l.ConflictScore > 0 {
		l.ConflictScore--
	}
	if combineRate == 0 {
		l.Group = 0
		return
	}
	entryInterval := uint64(microsPerSecond / combineRate)
	isIdle := GetDistance(wallTime, l.UpdatedAt) > 8*entryInterval
	switch {
	case l.Group != 0 && (l.MeanInterval > 2*entryInterval || isIdle):
		l.Group, l.LastGroup = 0, l.Group
	case l.Group == 0 && !settings.DeclineCombinerRole && (conflictCount >= combineConflicts || conflictCount > 0 && !isIdle && l.MeanInterval <= entryInterval):
		l.Group, l.MeanInterval, l.UpdatedAt = max(l.LastGroup, 1), min(l.MeanInterval, entryInterval), wallTime
	}
}

// getLoadShare returns the hints of the piece of a split of h that owns keys.
func (h *Contents) getLoadShare(keys keyrange.Range, pieceCount int, environment *Environment) Load {
	// One more entry per piece stands for those that are flushed.
	fraction := float64(len(tree.SelectEntries(h.Live, keys))+1) / float64(len(h.Live)+pieceCount)
	share := h.Load
	share.IsCoarse, share.PeakDemand = h.Load.IsCoarse && h.Load.OwnerScore > 0, uint64(fraction*float64(h.Load.PeakDemand))
	if h.Load.OwnerScore > 0 { // A split of a busy head is uneven, and its small pieces would merge again at the same load.
		share.PeakDemand = max(share.PeakDemand, min(h.Load.PeakDemand, uint64(environment.Settings.TargetDemand)))
	}
	if h.Load.PeakDemand > 0 { // The moving average is of few requests, which may all be from one PUT.
		share.MeanInterval = uint64(microsPerSecond) / h.Load.PeakDemand
	}
	share.MeanInterval = min(uint64(float64(share.MeanInterval)/fraction), maxInterval)
	share.Window = Window{StartedAt: environment.WallTime, SampleRevision: h.Revision, Generation: h.Load.Generation + 1}
	if share.GetRate() < environment.Settings.CombineRate/2 {
		share.Group = 0
	}
	return share
}

func (l *Load) isClaimed(wallTime uint64) bool {
	return l.ClaimCount > 0 && GetDistance(wallTime, l.ClaimedAt) < uint64(max(l.ClaimTimeout, MinClaimTimeout).Microseconds())<<min(l.ClaimCount-1, maxClaimDoublings)
}

func (l *Load) releaseClaim() { l.ClaimedAt, l.ClaimRevision, l.ClaimCount = 0, 0, 0 }

// ClaimMaintenance reports whether the writer of this revision has to flush,
// split, or finish a split or a merge, and if so records that, so that others do not.
func (h *Head) ClaimMaintenance(settings *config.Config, wallTime uint64) bool {
	if !h.IsActive() || h.Load.isClaimed(wallTime) {
		return false
	}
	if len(h.GetDueSeparators()) == 0 && !h.HasFrozenNeighbor && !h.NeedsCompaction() && len(h.GetUncreatedLinks()) == 0 && h.PlanFlush(settings).IsEmpty() {
		h.Load.releaseClaim()
		return false
	}
	h.Load.ClaimedAt, h.Load.ClaimRevision = wallTime, h.Revision
	h.Load.ClaimCount++
	return true
}

// RenewClaim extends an expired claim whose work is still running in the writer of this revision. A new claim would start that
// work a second time, and let the watermark pass the first. Work that outlasts maxSplitClaimCount claims is probably stuck.
func (h *Head) RenewClaim(wallTime uint64) {
	if l := &h.Load; l.ClaimCount > 0 && l.ClaimCount < maxSplitClaimCount && !l.isClaimed(wallTime) {
		l.ClaimedAt = wallTime
		l.ClaimCount++
	}
}

// CanChangeMaintenance reports whether a new decision about a split would interfere with no running work.
// A due split stays due for maxSplitClaimCount claims, because a flush would make a slow one fail.
func (h *Contents) CanChangeMaintenance(wallTime uint64) bool {
	return h.IsActive() && !h.Load.isClaimed(wallTime) && (len(h.GetDueSeparators()) == 0 || h.Load.ClaimCount >= maxSplitClaimCount)
}

// PostponeMaintenance claims h for a split or a merge that is already running.
func (h *Head) PostponeMaintenance(wallTime uint64) {
	if !h.HasFrozenNeighbor && !h.Load.isClaimed(wallTime) {
		h.Load.ClaimedAt, h.Load.ClaimRevision, h.Load.ClaimCount = wallTime, h.LowWatermark, 1
	}
}

// GetUncreatedLinks returns the links that still hold an initial state.
func (h *Contents) GetUncreatedLinks() []Link {
	return slices.DeleteFunc(slices.Clone(h.Links), func(link Link) bool { return link.InitialState == "" })
}
