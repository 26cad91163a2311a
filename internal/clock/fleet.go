package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// ReferenceCount is the count of members whose clocks define the fleet's time. All members measure the same ones.
	ReferenceCount = 5
	// UpdateInterval is the longest time between two calls of UpdateEstimate.
	UpdateInterval = time.Second

	// A call to a reference asks for a reading if the last one is older than minSampleInterval. Without calls, a reference gets
	// a ping after idleSampleInterval, or after UpdateInterval while the step of one clock could change the median.
	minSampleInterval, idleSampleInterval = 250 * time.Millisecond, 10 * time.Second
	// sampleIntervalPerMember limits these pings to 800 per second at each reference, in a fleet of any size.
	sampleIntervalPerMember = 1250 * time.Microsecond
	// Version 0.5 compatibility: earlierIntervalPerMember is that version's sampleIntervalPerMember.
	earlierIntervalPerMember = 10 * time.Millisecond
	// sampleTimeout is how long a selection waits for a reference.
	sampleTimeout = 1500 * time.Millisecond
	// maxBurstSampleCount bounds the consecutive pings for a precise sample. The first one may include a handshake.
	maxBurstSampleCount = 4
	// holdoverTimeout is how long the only member of the roster keeps the fleet's time.
	holdoverTimeout = 10 * time.Minute
	// minLoggedCorrection is the change of the correction that causes a warning.
	minLoggedCorrection = 100 * time.Millisecond
)

// Fleet measures the clocks of the references, as NTP does, and selects their median. It sends no message itself.
type Fleet struct {
	clock           *Clock
	estimate        atomic.Pointer[estimate]
	updateRequested chan struct{}
	isInUse         atomic.Bool
	// isIsolated is set by each attempt at the first selection in which none of the other members is reachable.
	isIsolated atomic.Bool
	// firstSelection ends with the first selection.
	firstSelection context.Context
	endFirstWait   context.CancelFunc

	mutex      sync.Mutex // Guards the fields below.
	references []*reference
	// wallOrigin is that of the local wall clock since its last step.
	wallOrigin time.Time
	// selected is closed by the next selection, or is nil. Nobody waits for it beyond the uptime selectionDeadline.
	selected          chan struct{}
	selectionDeadline time.Duration
	loggedCorrection  time.Duration
	// holdoverEnd is the uptime until which the estimate stays without the vote of another member.
	holdoverEnd time.Duration
}

// reference is the measurement of one member's clock. Its times are uptimes.
type reference struct {
	id uint64
	// vote is nil until the member has sent a Reading.
	vote *vote
	// sampleCount counts the replies since the last step of either clock. The last one arrived at sampledAt.
	sampleCount int
	sampledAt   time.Duration
	// timeoutAt is the end of the wait for a requested sample, or 0. hasTimedOut lasts until the next reply.
	timeoutAt   time.Duration
	hasTimedOut bool
}

func (r *reference) isMeasured() bool {
	return r.sampleCount >= maxBurstSampleCount || r.sampleCount > 0 && (r.vote == nil || getWidth(r.vote.origin) <= fleetTolerance)
}

// Membership is the input of UpdateEstimate.
type Membership struct {
	// ReferenceIDs has at most ReferenceCount reachable members, which may include SelfID, in an order that all members share.
	ReferenceIDs []uint64
	SelfID       uint64
	MemberCount  int
	// HasSilentMembers means that members are unreachable, but may be running. It matters only until IsInUse.
	HasSilentMembers bool
	// HasOnlyCurrentMembers means that no member of version 0.5 can commit.
	HasOnlyCurrentMembers bool
}

func (m Membership) getSampleInterval(intervalPerMember time.Duration) time.Duration {
	return max(UpdateInterval, time.Duration(m.MemberCount)*intervalPerMember)
}

// getTransitionTime returns the time within which every member notices a change of the fleet's time. Commits wait meanwhile.
func (m Membership) getTransitionTime() time.Duration {
	intervalPerMember := earlierIntervalPerMember
	if m.HasOnlyCurrentMembers {
		intervalPerMember = sampleIntervalPerMember
	}
	return 2*m.getSampleInterval(intervalPerMember) + UpdateInterval
}

// IsInUse reports whether the instance has selected its time, or has stopped waiting for that.
func (f *Fleet) IsInUse() bool { return f.isInUse.Load() }

// GetUpdateRequests returns a channel that has a value when UpdateEstimate is due early.
func (f *Fleet) GetUpdateRequests() <-chan struct{} { return f.updateRequested }

// GetMachineID returns the Reading.MachineID of this instance.
func (f *Fleet) GetMachineID() uint64 { return f.clock.getClockID() }

// ReadClock returns the Reading for the reply to a request that arrived at receivedAt, a result of time.Now.
func (f *Fleet) ReadClock(receivedAt time.Time) Reading {
	handlingTime := time.Since(receivedAt)
	local, hasStoreTime := f.clock.sampleLocalClocks()
	f.holdWallTime(local)
	reading := f.newReading(local, hasStoreTime)
	reading.HandlingTime = handlingTime.Microseconds()
	return reading
}

// holdWallTime makes the wall time of local the estimate, if there is none. Other members may have
// adopted that time, so only a selection may change it, and no step of the wall clock.
func (f *Fleet) holdWallTime(local clockSample) {
	if f.estimate.Load() == nil {
		f.estimate.CompareAndSwap(nil, newEstimate(newExactBounds(local.getWallOrigin()), local))
	}
}

func (f *Fleet) newReading(local clockSample, hasStoreTime bool) Reading {
	reading := Reading{MachineID: f.clock.getClockID(), WallTime: local.wallTime.UnixMicro(), StoreOffset: local.getWallOffset().Microseconds(), Correction: noCorrection}
	current := f.estimate.Load()
	if f.isInUse.Load() {
		reading.Correction = current.correctWallTime(local, hasStoreTime).Sub(local.wallTime).Microseconds()
	}
	if current != nil && local.uptime < current.transition.endsAt {
		t, wallOrigin := current.transition, local.getWallOrigin()
		reading.TransitionTime = (t.endsAt - local.uptime).Microseconds()
		reading.MinCorrection, reading.MaxCorrection = t.origins.Earliest.Sub(wallOrigin).Microseconds(), t.origins.Latest.Sub(wallOrigin).Microseconds()
	}
	return reading
}

func (f *Fleet) findReferenceLocked(id uint64) *reference {
	if index := slices.IndexFunc(f.references, func(r *reference) bool { return r.id == id }); index >= 0 {
		return f.references[index]
	}
	return nil
}

// NeedsReading reports whether a request to the member id should ask for a Reading.
func (f *Fleet) NeedsReading(id uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r := f.findReferenceLocked(id)
	return r != nil && (r.timeoutAt != 0 || f.clock.environment.GetUptime()-r.sampledAt >= minSampleInterval)
}

// RecordReading records the reply, just received, to such a request, which was sent at sentAt. reading is nil if the reply has none.
func (f *Fleet) RecordReading(id uint64, sentAt time.Time, reading *Reading) {
	uptime := f.clock.environment.GetUptime()
	roundTrip := time.Since(sentAt)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r := f.findReferenceLocked(id)
	if r == nil {
		return
	}
	if reading != nil {
		earliest := time.UnixMicro(reading.WallTime).Add(-uptime)
		origin := timeBounds{Earliest: earliest, Latest: earliest.Add(max(roundTrip-toDuration(reading.HandlingTime), 0) + time.Microsecond)}
		r.vote = &vote{r.narrowOrigin(origin, uptime), *reading}
	}
	if r.timeoutAt != 0 || r.sampleCount == 0 {
		background.NotifyChannel(f.updateRequested)
	}
	r.sampleCount, r.sampledAt, r.timeoutAt, r.hasTimedOut = r.sampleCount+1, uptime, 0, false
}

// narrowOrigin intersects origin with the earlier samples, so that a slow reply costs no precision. It discards those that origin contradicts.
func (r *reference) narrowOrigin(origin timeBounds, uptime time.Duration) timeBounds {
	if r.vote == nil || r.sampleCount == 0 {
		return origin
	}
	maxDrift := (uptime - r.sampledAt).Abs() / clockDriftDivisor
	overlap := timeBounds{
		Earliest: getLaterTime(origin.Earliest, r.vote.origin.Earliest.Add(-maxDrift)), Latest: getEarlierTime(origin.Latest, r.vote.origin.Latest.Add(maxDrift)),
	}
	if getWidth(overlap) < 0 {
		r.sampleCount = 0
		return origin
	}
	return overlap
}

// UpdateEstimate selects the fleet's time, unless samples that could change it are outstanding. It returns the members that need a ping.
func (f *Fleet) UpdateEstimate(membership Membership) (dueIDs []uint64, isComplete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	local, hasStoreTime := f.detectStepLocked()
	if membership.MemberCount > 1 {
		if f.holdoverEnd = local.uptime + holdoverTimeout; len(membership.ReferenceIDs) > 0 {
			f.holdWallTime(local)
		}
	}
	own := vote{newExactBounds(local.getWallOrigin()), f.newReading(local, hasStoreTime)}
	votes, pendingCount := f.collectVotesLocked(membership, own, local.uptime)
	machineVotes := selectVotePerMachine(votes)
	supportCount := len(selectVotesNear(machineVotes, selectOrigin(votes), 2*fleetTolerance))
	interval := membership.getSampleInterval(sampleIntervalPerMember)
	isComplete = pendingCount == 0 || 2*supportCount > len(machineVotes)+pendingCount
	if isComplete && !f.isInUse.Load() && f.isIsolatedLocked(membership) {
		isComplete = false
		f.isIsolated.Store(true)
	}
	if isComplete {
		f.publishEstimateLocked(local, hasStoreTime, votes, membership.getTransitionTime())
		f.endWaitLocked()
	}
	if supportCount == len(machineVotes) || 2*(supportCount-1) > len(machineVotes) {
		interval = max(interval, idleSampleInterval)
	}
	for _, r := range f.references {
		if local.uptime >= r.timeoutAt && (!r.isMeasured() || local.uptime-r.sampledAt >= interval) {
			dueIDs, r.timeoutAt = append(dueIDs, r.id), local.uptime+sampleTimeout
			if r.hasTimedOut {
				r.timeoutAt += interval // It is probably overloaded.
			}
		}
	}
	return dueIDs, isComplete
}

// isIsolatedLocked reports whether other members may be running, of which none has replied.
func (f *Fleet) isIsolatedLocked(membership Membership) bool {
	return (len(f.references) > 0 || membership.HasSilentMembers) && !slices.ContainsFunc(f.references, func(r *reference) bool { return r.sampleCount > 0 })
}

// collectVotesLocked replaces the references, and returns at least one vote. pendingCount references may still add theirs.
func (f *Fleet) collectVotesLocked(membership Membership, own vote, uptime time.Duration) (votes []vote, pendingCount int) {
	var references []*reference
	for _, id := range membership.ReferenceIDs {
		if id == membership.SelfID {
			votes = append(votes, own)
			continue
		}
		r := f.findReferenceLocked(id)
		if r == nil {
			r = &reference{id: id}
		}
		references, r.hasTimedOut = append(references, r), r.hasTimedOut || r.timeoutAt != 0 && uptime >= r.timeoutAt
		switch {
		case !r.isMeasured() && !r.hasTimedOut:
			pendingCount++
		case r.sampleCount > 0 && r.vote != nil:
			votes = append(votes, *r.vote)
		}
	}
	if f.references = references; len(votes) <= ReferenceCount/2 && !slices.Contains(membership.ReferenceIDs, membership.SelfID) {
		votes = append(votes, own) // One wrong clock must not be a majority.
	}
	return votes, pendingCount
}

// publishEstimateLocked makes the instance use the time of votes. Every member notices a change of that within transitionTime.
func (f *Fleet) publishEstimateLocked(local clockSample, hasStoreTime bool, votes []vote, transitionTime time.Duration) {
	previous := f.estimate.Load()
	if isAlone := len(votes) == 1; isAlone {
		if previous != nil && local.uptime > max(f.holdoverEnd, previous.selectedAt+holdoverTimeout) {
			f.estimate.Store(nil)
		}
		return
	}
	next := newEstimate(selectOrigin(votes), local)
	next.isConfirmed = hasSeveralMachines(selectVotesNear(votes, next.origin, clockTolerance))
	usedTime := previous.correctWallTime(local, hasStoreTime)
	usedOrigin := newExactBounds(usedTime.Add(-local.uptime))
	change := getDistance(usedOrigin, next.origin)
	if previous != nil && change <= MaxLead && local.uptime < previous.transition.endsAt+MaxLead {
		next.floor, next.transition = previous.floor, previous.transition
	}
	if f.isInUse.Load() && next.addTransition(usedOrigin, local.uptime+transitionTime) {
		next.floor = usedTime
	}
	for _, r := range f.references {
		if r.sampleCount > 0 && r.vote != nil {
			r.addTransitions(next, transitionTime)
		}
	}
	if f.estimate.Store(next); change > clockTolerance/2 {
		f.clock.resetArbiter()
	}
	if correction := -getOffset(next.wallOrigin, next.origin); (correction - f.loggedCorrection).Abs() >= minLoggedCorrection {
		f.loggedCorrection = correction
		f.clock.environment.Settings.Logger.Warn("the offset of the wall clock from the fleet's time has changed", "offset", -correction)
	}
}

// addTransitions adds to next the time that the member uses, and the transition that it reports.
func (r *reference) addTransitions(next *estimate, transitionTime time.Duration) {
	if origin, isSelected := r.vote.getUsedOrigin(); isSelected {
		next.addTransition(origin, r.sampledAt+transitionTime)
	}
	for _, correction := range []int64{r.vote.reading.MinCorrection, r.vote.reading.MaxCorrection} {
		next.addTransition(shiftBounds(r.vote.origin, toDuration(correction)), r.sampledAt+toDuration(r.vote.reading.TransitionTime))
	}
}

// detectStepLocked samples the local clocks. If they have diverged, it discards all samples, because the monotonic clock may be the one that has stopped.
func (f *Fleet) detectStepLocked() (local clockSample, hasStoreTime bool) {
	for range 2 { // The process may be paused between the two clocks.
		if local, hasStoreTime = f.clock.sampleLocalClocks(); !local.hasSteppedFrom(f.wallOrigin) {
			return local, hasStoreTime
		}
	}
	f.wallOrigin = local.getWallOrigin()
	for _, r := range f.references {
		r.sampleCount = 0
		f.beginWaitLocked(local.uptime + sampleTimeout)
	}
	return local, hasStoreTime
}

func (f *Fleet) beginWaitLocked(deadline time.Duration) {
	if f.selectionDeadline = max(f.selectionDeadline, deadline); f.selected == nil {
		f.selected = make(chan struct{})
		background.NotifyChannel(f.updateRequested)
	}
}

func (f *Fleet) endWaitLocked() {
	f.isInUse.Store(true)
	if f.endFirstWait(); f.selected != nil {
		close(f.selected)
		f.selected, f.selectionDeadline = nil, 0
	}
}

// waitForSelection returns at once, except after a step of the wall clock.
func (f *Fleet) waitForSelection(ctx context.Context) error {
	f.mutex.Lock()
	local, _ := f.detectStepLocked()
	selected, timeout := f.selected, f.selectionDeadline-local.uptime
	f.mutex.Unlock()
	if timeout <= 0 {
		return nil
	}
	return background.SleepUnless(ctx, timeout, selected)
}

// getMargins is estimate.getMargins for the present.
func (f *Fleet) getMargins() (lead, lag time.Duration) {
	if current := f.estimate.Load(); current != nil {
		return current.getMargins(f.clock.sampleLocalClocks())
	}
	return 0, 0
}

// isConfirmed reports whether two machines have the time that the instance uses.
func (f *Fleet) isConfirmed() bool {
	current := f.estimate.Load()
	return current != nil && current.isConfirmed
}
