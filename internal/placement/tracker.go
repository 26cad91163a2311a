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
	// IsBusy means that it waits much longer for a CPU than its peers do. IsReady means that it may get further units.
	IsBusy, IsReady bool
	StartedAt       time.Time
}

// Snapshot is the state of a fleet.
type Snapshot struct {
	Members []MemberState
	// Loads has the sum of all reports for each unit, in order of unit.
	Loads []UnitLoad
}

// HasQuorum reports whether enough workers report to this coordinator. Otherwise it may be the one that is cut off.
// Suspects do not count toward the majority, as they are half of the roster after a restart of all members.
// But a minority can mark the others as suspects, so two fifths of all workers are required too.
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
	return 2*reporterCount > voterCount && 5*reporterCount > 2*len(s.Members)
}

// Tracker keeps the reports that a coordinator receives. It is not safe for concurrent use.
type Tracker struct {
	members map[MemberID]*trackedMember
	// movedAt has the units that have moved lately. They are not idle only because their new members have yet to report them.
	movedAt map[UnitLoad]time.Time
}

type trackedMember struct {
	report                *Report
	reportedAt, startedAt time.Time
	// lag is the lower of the last two reports, so that one pause does not make a member busy.
	lag  time.Duration
	hold Hold
}

// RecordReport replaces the earlier report of the same member.
func (t *Tracker) RecordReport(report *Report, now time.Time) {
	member := t.members[report.Member]
	if member == nil {
		if t.members == nil {
			t.members = map[MemberID]*trackedMember{}
		}
		member = &trackedMember{report: &Report{}, startedAt: now.Add(-report.Uptime)}
		t.members[report.Member] = member
	}
	member.lag, member.report, member.reportedAt = min(member.report.Lag, report.Lag), report, now
}

// RecordMoves keeps units in Snapshot.Loads until their new members can have reported them.
func (t *Tracker) RecordMoves(units []Unit, now time.Time) {
	if t.movedAt == nil {
		t.movedAt = map[UnitLoad]time.Time{}
	}
	for _, unit := range units {
		t.movedAt[UnitLoad{Unit: unit.ID, Head: unit.Head}] = now
	}
}

// TakeSnapshot combines the reports with observations, which lists all workers. No lag below minLag makes a member busy.
func (t *Tracker) TakeSnapshot(observations []Observation, minLag time.Duration, now time.Time) *Snapshot {
	expiredAt := now.Add(-reportLifetimeRatio * GetReportInterval(len(observations)))
	maps.DeleteFunc(t.members, func(_ MemberID, member *trackedMember) bool { return expiredAt.Sub(member.reportedAt) > maxHoldTime })
	maps.DeleteFunc(t.movedAt, func(_ UnitLoad, movedAt time.Time) bool { return expiredAt.Sub(movedAt) > loadWindow })
	snapshot, medianLag := t.sumReports(expiredAt)
	holdTimes := make([]time.Duration, len(observations))
	for index, observation := range observations {
		state := MemberState{Observation: observation}
		if member := t.members[state.ID]; member != nil {
			state.IsReporting, state.StartedAt = member.reportedAt.After(expiredAt), member.startedAt
			state.IsBusy = state.IsReporting && isLagging(member.lag, medianLag, minLag)
			isFit := state.Health == Healthy && !state.IsBusy
			member.hold.UpdateHold(!isFit, minReadyDelay, now)
			holdTimes[index] = member.hold.getRemainingTime(now)
			state.IsReady = state.IsReporting && isFit && now.Sub(member.startedAt) >= minReadyDelay
		}
		snapshot.Members = append(snapshot.Members, state)
	}
	// If most members pause now and then, the better half must still take work.
	medianHoldTime := GetMedian(append([]time.Duration{0}, holdTimes...))
	for index := range snapshot.Members {
		snapshot.Members[index].IsReady = snapshot.Members[index].IsReady && holdTimes[index] <= medianHoldTime
	}
	return snapshot
}

// sumReports returns a Snapshot with only the Loads.
func (t *Tracker) sumReports(expiredAt time.Time) (_ *Snapshot, medianLag time.Duration) {
	var lags []time.Duration
	loads := map[uint64]UnitLoad{}
	for unit := range t.movedAt {
		loads[unit.Unit] = unit
	}
	for _, id := range slices.Sorted(maps.Keys(t.members)) {
		if member := t.members[id]; member.reportedAt.After(expiredAt) {
			lags = append(lags, member.report.Lag)
			for _, unit := range member.report.Units {
				unit.Load += loads[unit.Unit].Load
				loads[unit.Unit] = unit
			}
		}
	}
	return &Snapshot{Loads: slices.SortedFunc(maps.Values(loads), compareUnitLoads)}, GetMedian(lags)
}
