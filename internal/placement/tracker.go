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

// TakeSnapshot combines the reports with observations, which lists all workers. No lag below minLag makes a member busy.
func (t *Tracker) TakeSnapshot(observations []Observation, minLag time.Duration, now time.Time) *Snapshot {
	expiredAt := now.Add(-reportLifetimeRatio * GetReportInterval(len(observations)))
	maps.DeleteFunc(t.members, func(_ MemberID, member *trackedMember) bool { return expiredAt.Sub(member.reportedAt) > maxHoldTime })
	snapshot, medianLag := t.sumReports(expiredAt)
	for _, observation := range observations {
		state := MemberState{Observation: observation}
		if member := t.members[state.ID]; member != nil {
			state.IsReporting, state.StartedAt = member.reportedAt.After(expiredAt), member.startedAt
			state.IsBusy = state.IsReporting && isLagging(member.lag, medianLag, minLag)
			isHeld := member.hold.UpdateHold(state.Health != Healthy || state.IsBusy, minReadyDelay, now)
			state.IsReady = state.IsReporting && !isHeld && now.Sub(member.startedAt) >= minReadyDelay
		}
		snapshot.Members = append(snapshot.Members, state)
	}
	return snapshot
}

// sumReports returns a Snapshot with only the Loads.
func (t *Tracker) sumReports(expiredAt time.Time) (_ *Snapshot, medianLag time.Duration) {
	var lags []time.Duration
	loads := map[uint64]UnitLoad{}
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
