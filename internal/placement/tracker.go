package placement

import (
	"maps"
	"slices"
	"time"
)

const (
	// reportLifetimeRatio is for how many report intervals a report counts.
	reportLifetimeRatio = 3
	// minReadyDelay is how long a member must have been running, and fit, before it gets a unit. It connects to its peers meanwhile.
	minReadyDelay = 3 * time.Second
)

// Observation is what the coordinator knows about a worker without its reports.
type Observation struct {
	ID MemberID
	// Host is equal for members that share a machine.
	Host string
	// Health is Down once the member has been unreachable for long enough to lose its units.
	Health Health
	// IsSuspected means that the roster lists the member as a suspect.
	IsSuspected bool
}

// MemberState is the input of PlanAssignment for one worker.
type MemberState struct {
	Observation
	// IsReporting means that the member has a recent report. The fields below are set only then.
	IsReporting bool
	MeanLag     time.Duration
	// IsBusy means that it waits much longer for a CPU than its peers do. IsReady means that it may get further units.
	IsBusy, IsReady bool
	// IsLeaving means that it is about to close, and serves its units until they have moved.
	IsLeaving bool
	// HasSpareCPU is false in most members during an overload of the fleet.
	HasSpareCPU bool
	// IsSlowOwner means that it has a busy head or a replica with criticalLoad, and performs clearly worse than the owners of busy heads.
	IsSlowOwner bool
	// IsSlow means that it is too slow for any unit.
	IsSlow bool
	// HasLateReads means that it answers reads far later than the other replicas of its heads.
	HasLateReads bool
	// Slowdown is the lag of the member and its machine, divided by that of the median member.
	Slowdown float64
	// ExpectedSlowdown is the higher of Slowdown and its mean over the last minutes.
	ExpectedSlowdown float64
	// IsOnSlowHost means that all members of its machine lag, so that none of its units is the cause.
	IsOnSlowHost bool
	StartedAt    time.Time
}

// Snapshot is the state of a fleet.
type Snapshot struct {
	Members []MemberState
	// Loads has the sum of all reports for each unit, in order of unit.
	Loads []UnitLoad
	// Staying has the units that have moved too recently to leave a slow owner.
	Staying map[uint64]bool
	// HasNewSlowOwner means that a member has IsSlowOwner, and did not in the previous Snapshot.
	HasNewSlowOwner bool
	// IsStoreRefusing means that the store refuses the coordinator's requests. Heads then grow, which
	// makes their owners lag, and the destination of a move would need further GETs to fill its cache.
	IsStoreRefusing bool
}

func (s *Snapshot) findLoad(unit uint64) (load float64, isFound bool) {
	if index, isFound := slices.BinarySearchFunc(s.Loads, UnitLoad{Unit: unit}, compareUnitLoads); isFound {
		return s.Loads[index].Load, true
	}
	return 0, false
}

// HasQuorum reports whether enough workers report to this coordinator. Otherwise it may be the one that is cut off.
// Suspects do not count toward the majority, as they are half of the roster after a restart of all members.
// But a minority can mark the others as suspects, so two workers, and two fifths of all, are required too.
func (s *Snapshot) HasQuorum() bool {
	reporterCount, voterCount := 0, 0
	for _, member := range s.Members {
		isReporter := member.IsReporting && member.Health != Down
		if isReporter {
			reporterCount++
		}
		if isReporter || !member.IsSuspected {
			voterCount++
		}
	}
	return 2*reporterCount > voterCount && 5*reporterCount > 2*len(s.Members) && reporterCount >= min(len(s.Members), 2)
}

// Tracker keeps the reports that a coordinator receives. It is not safe for concurrent use.
type Tracker struct {
	members map[MemberID]*trackedMember
	// stays has the units that have moved lately, without their loads.
	stays map[UnitLoad]stay
	// decayedAt is the time of the members' slowdown.
	decayedAt time.Time
}

type trackedMember struct {
	report                *Report
	reportedAt, startedAt time.Time
	// slowSince is the time of a report since which markSlowMembers has found the member slow in each snapshot, or zero.
	slowSince time.Time
	// lateSince is the time since which markLateReplicas has found its reads late, or zero.
	lateSince                           time.Time
	slowdown                            movingMean
	isLeaving, isUnhealthy, isSlowOwner bool
	backoff                             Backoff
}

// RecordReport replaces the earlier report of the same member.
func (t *Tracker) RecordReport(report *Report, now time.Time) {
	member := t.members[report.Member]
	if member == nil {
		if t.members == nil {
			t.members = map[MemberID]*trackedMember{}
		}
		member = &trackedMember{}
		t.members[report.Member] = member
	}
	if joinedAt := now.Add(-report.Uptime); joinedAt.After(member.reportedAt) {
		member.startedAt = joinedAt
	}
	member.report, member.reportedAt = report, now
}

// RecordLeave sets MemberState.IsLeaving for a member that has reported before.
func (t *Tracker) RecordLeave(id MemberID) {
	if member := t.members[id]; member != nil {
		member.isLeaving = true
	}
}

// RecordMoves keeps units in Snapshot.Loads until their new members can have reported them.
func (t *Tracker) RecordMoves(moves []Move, now time.Time) {
	if t.stays == nil {
		t.stays = map[UnitLoad]stay{}
	}
	for _, move := range moves {
		key := UnitLoad{Unit: move.ID, Head: move.Head}
		t.stays[key] = t.stays[key].extendStay(t.members[move.Member], move.Destination, now)
	}
}

// TakeSnapshot combines the reports with observations, which lists all workers. No lag below minLag makes a member busy.
func (t *Tracker) TakeSnapshot(observations []Observation, minLag time.Duration, now time.Time) *Snapshot {
	expiredAt := now.Add(-reportLifetimeRatio * GetReportInterval(len(observations)))
	maps.DeleteFunc(t.members, func(_ MemberID, member *trackedMember) bool { return expiredAt.Sub(member.reportedAt) > maxBackoff })
	maps.DeleteFunc(t.stays, func(_ UnitLoad, s stay) bool { return now.Sub(s.movedAt) > s.duration+maxBackoff })
	snapshot, medianLag := t.sumReports(expiredAt)
	reporterDelays := []time.Duration{0}
	readyDelays, reports := make([]time.Duration, len(observations)), make([]*Report, len(observations))
	for index, observation := range observations {
		state := MemberState{Observation: observation}
		if member := t.members[state.ID]; member != nil {
			state.IsReporting, state.StartedAt, state.IsLeaving = member.reportedAt.After(expiredAt), member.startedAt, member.isLeaving
			if state.IsReporting {
				reports[index], state.IsBusy = member.report, isLagging(member.report.MeanLag, medianLag, minLag)
				state.MeanLag, state.HasSpareCPU = member.report.MeanLag, member.report.MeanLag < minLag
			}
			member.isUnhealthy = state.Health != Healthy
			isFit := state.Health == Healthy && !state.IsBusy && member.lateSince.IsZero()
			member.backoff.UpdateBackoff(!isFit, minReadyDelay, now)
			readyDelays[index] = max(member.backoff.getRemainingTime(now), minReadyDelay-now.Sub(member.startedAt).Truncate(minReadyDelay))
			if state.IsReady = state.IsReporting && isFit && !state.IsLeaving; state.IsReporting {
				reporterDelays = append(reporterDelays, readyDelays[index])
			}
		}
		snapshot.Members = append(snapshot.Members, state)
	}
	markSlowMembers(snapshot.Members, reports)
	t.markLateReplicas(snapshot.Members, reports, now)
	t.updateExpectedSlowdowns(snapshot.Members, now)
	snapshot.HasNewSlowOwner, snapshot.Staying = t.confirmSlowMembers(snapshot.Members), t.updateStays(snapshot.Members, reports, now)
	// If most members have just started, or pause now and then, the better half must still take work.
	medianDelay := GetMedian(reporterDelays)
	for index := range snapshot.Members {
		snapshot.Members[index].IsReady = snapshot.Members[index].IsReady && readyDelays[index] <= medianDelay
	}
	return snapshot
}

// sumReports returns a Snapshot with only Loads.
func (t *Tracker) sumReports(expiredAt time.Time) (_ *Snapshot, medianLag time.Duration) {
	var lags []time.Duration
	loads := map[uint64]UnitLoad{}
	for unit, s := range t.stays {
		if expiredAt.Sub(s.movedAt) < loadWindow {
			loads[unit.Unit] = unit
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.members)) {
		if member := t.members[id]; member.reportedAt.After(expiredAt) {
			lags = append(lags, member.report.MeanLag)
			for _, unit := range member.report.Units {
				unit.Load += loads[unit.Unit].Load
				loads[unit.Unit] = unit
			}
		}
	}
	return &Snapshot{Loads: slices.SortedFunc(maps.Values(loads), compareUnitLoads)}, GetMedian(lags)
}
