package policy

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The direct route.
const (
	// HeadRecheckInterval is between the reloads of a head whose requests cannot be applied yet.
	HeadRecheckInterval = Interval(100 * time.Millisecond)
	// IgnoredWideConflictCount lost races start neither backoff nor combining on a head of a wide
	// attempt. One of its many heads loses that many by chance, and the slowest sets its latency.
	IgnoredWideConflictCount = 5
	// From ContendedRate requests per second, the first PUT of a head that has had races is polled too.
	ContendedRate = 1

	// A transaction is about to be among the slowest percent from DirectTailAge, or from
	// CombinedTailAge if it has a combiner. From MaxTailAge it waits for something else than a PUT.
	DirectTailAge   = Timeout(190 * time.Millisecond)
	CombinedTailAge = Timeout(215 * time.Millisecond)
	MaxTailAge      = Timeout(450 * time.Millisecond)
)

// GetPutBackoff returns the mean wait of a writer that has lost conflictCount races for a head.
func GetPutBackoff(conflictCount int) Interval {
	const immediateRetryCount, maxDoublingCount = 3, 3
	if conflictCount <= immediateRetryCount {
		return 0
	}
	return Interval(25*time.Millisecond) << min(conflictCount-immediateRetryCount-1, maxDoublingCount)
}

// The sender of a posted request.
const (
	// FirstPollDelay is the time before which a posted request is rarely applied.
	FirstPollDelay = Interval(115 * time.Millisecond)
	// ConditionalCommitLead is how much sooner the result of a conditional Commit can appear.
	ConditionalCommitLead = Interval(25 * time.Millisecond)
	// MergeFunctionTimeout is the wait after which the combiner probably lacks a request's merge function.
	MergeFunctionTimeout = Timeout(500 * time.Millisecond)
	// NoCombinerMemory is how long an instance that declines the role writes heads itself after it found no combiner.
	NoCombinerMemory = Timeout(500 * time.Millisecond)
	// OutboxSlotExpiry is the age of its last PUT at which a slot counts as free.
	OutboxSlotExpiry = 5 * time.Minute
	// OutboxWriteTimeout bounds the search for a slot and its PUT.
	OutboxWriteTimeout = Timeout(5 * time.Second)
)

// GetResultPollInterval returns the time between the GETs of a head by a sender that has waited for
// elapsed. It never falls as elapsed rises, so a slow combiner gets fewer polls per waiting request.
func GetResultPollInterval(elapsed, roundTrip time.Duration) time.Duration {
	const usualWait, minInterval, maxInterval = Interval(200 * time.Millisecond), Interval(25 * time.Millisecond), Timeout(60 * time.Millisecond)
	return min(max((elapsed-usualWait.GetDuration(roundTrip))/4, minInterval.GetDuration(roundTrip)), maxInterval.GetDuration(roundTrip))
}

// GetRepostTimeout returns how long after its posting a head must still lack a request, for the request to count as lost.
func GetRepostTimeout(repostCount int) Timeout {
	return Timeout(700*time.Millisecond) << min(repostCount, 3)
}

// GetBypassTimeout returns how long a combined head must stay unchanged before senders write it themselves.
// If the store refuses requests for the head, it delays the combiner too, and their PUTs would add to that.
func GetBypassTimeout(isCongested bool) Timeout {
	if isCongested {
		return Timeout(10 * time.Second)
	}
	return Timeout(1200 * time.Millisecond)
}

// The combiner.
const (
	// The combiner rewrites its lease LeaseRenewalPause after each reply. A sender
	// takes over a lease that it has seen unchanged for LeaseTimeout.
	LeaseRenewalPause = 20 * time.Millisecond
	LeaseTimeout      = Timeout(220 * time.Millisecond)
	// MinLeaseReadInterval is between two GETs of a lease by one sender.
	MinLeaseReadInterval = Interval(40 * time.Millisecond)
	// CombinerRequestTimeout bounds a request for a lease, and a combiner's read of outboxes.
	CombinerRequestTimeout = Timeout(2 * time.Second)

	// A group that has not been worth its cost for GroupReleaseDelay returns its heads
	// to their writers. After CombinerIdleDelay its combiner resigns.
	GroupReleaseDelay = Interval(1500 * time.Millisecond)
	CombinerIdleDelay = Interval(2500 * time.Millisecond)
	// HeadRateMemory is how long after its last PUT a head counts toward its group's rate.
	HeadRateMemory = Interval(2 * time.Second)

	// A handover delays requests, so a combiner that is short of CPU resigns only after MinCombinerDuration.
	MinCombinerDuration = 15 * time.Second
	// ResignationMemory is how long it then leaves a free lease to others.
	ResignationMemory = time.Minute

	// The combiner polls the Prewrite of a conditional Commit, first at PrerequisitePollInterval.
	PrerequisitePollInterval = Interval(22 * time.Millisecond)
	PrerequisiteTimeout      = Timeout(500 * time.Millisecond)
)

// GetMinGroupRate returns the requests per second below which a group is not worth its cost:
// its LISTs and lease renewals cost as much as 45 PUTs per second, whatever its rate.
func GetMinGroupRate(settings *config.Config, roundTrip time.Duration) float64 {
	return ScaleRate(2*settings.CombineRate, roundTrip)
}

// GetCombineRate returns the requests per second from which a contended head is combined,
// or 0 if none is. It is higher for a head that would have a group to itself.
func GetCombineRate(settings *config.Config, roundTrip time.Duration, hasActiveGroup bool) float64 {
	if hasActiveGroup {
		return ScaleRate(settings.CombineRate, roundTrip)
	}
	return 1.5 * GetMinGroupRate(settings, roundTrip)
}

// GetListInterval returns the time between the LISTs of a group with rate requests per second. A LIST costs as much as a PUT.
func GetListInterval(rate float64, roundTrip time.Duration) time.Duration {
	const listsPerRequest, minInterval, maxInterval = 0.6, Interval(12 * time.Millisecond), Interval(33 * time.Millisecond)
	interval := time.Duration(float64(time.Second) / max(rate*listsPerRequest, 1))
	return min(max(interval, minInterval.GetDuration(roundTrip)), maxInterval.GetDuration(roundTrip))
}

// GroupMember describes a head and its combiner group.
type GroupMember struct {
	Group uint64
	// GroupRate is the requests per second of the group's HeadCount heads.
	GroupRate float64
	HeadCount int
	// IsNew means that the head has not been in the group before. Otherwise it has been for Duration.
	IsNew    bool
	Duration time.Duration
}

// SelectGroup returns the next group of a head. Groups form a binary tree: one above
// settings.GroupRate passes heads to its two children, and one far below returns them to its parent.
func SelectGroup(settings *config.Config, member GroupMember) uint64 {
	const maxGroup, minDuration = 63, 30 * time.Second
	limit := settings.GroupRate
	if !member.IsNew {
		limit *= 1.75 // A move delays the requests that are on their way.
	}
	switch {
	case member.GroupRate > limit && member.HeadCount > 1 && 2*member.Group <= maxGroup:
		return 2*member.Group + settings.GetRandom()%2
	case member.GroupRate < settings.GroupRate/3 && member.Group > 1 && member.Duration > minDuration:
		return member.Group / 2
	}
	return member.Group
}

// The queue of a head.
const (
	// MaxWriteBaseAge is the age of a view up to which a PUT is tried on it.
	MaxWriteBaseAge = 200 * time.Millisecond
	// RoundTimeout bounds one PUT or GET, so that a queue notices cancelled requests.
	RoundTimeout = 10 * time.Second
)

// The LISTs of a combiner.
const (
	// MaxListCount bounds the outstanding LISTs.
	MaxListCount = 10
)
