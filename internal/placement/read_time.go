package placement

import (
	"cmp"
	"time"
)

// A replica can answer late without any lag, as when its connection to the validator or its requests for nodes are stuck.
// The other replicas of its head show whether the member or the head is the cause.

const (
	// minComparedReplicaCount members must have measured the reads of a head.
	minComparedReplicaCount = 3
	// minLateReadTime outlasts a cold cache, and the time in which all replicas report a delay of their head.
	minLateReadTime = loadWindow
)

// markLateReplicas sets HasLateReads. reports has the order of states, and nil for a member without a recent report.
func (t *Tracker) markLateReplicas(states []MemberState, reports []*Report, now time.Time) {
	readTimes, medians := map[uint64][]time.Duration{}, map[uint64]time.Duration{}
	for _, report := range reports {
		for _, head := range report.listReadHeads() {
			readTimes[head] = append(readTimes[head], report.ReadTime)
		}
	}
	for head, times := range readTimes {
		if len(times) >= minComparedReplicaCount {
			medians[head] = GetMedian(times)
		}
	}
	for index, report := range reports {
		heads := report.listReadHeads()
		isLate := len(heads) > 0
		for _, head := range heads {
			median, isKnown := medians[head]
			isLate = isLate && isKnown && report.ReadTime > GetMaxStoreDelay(median, report.MeanLag)
		}
		if member := t.members[states[index].ID]; isLate {
			member.lateSince = cmp.Or(member.lateSince, now)
			states[index].HasLateReads = member.reportedAt.Sub(member.lateSince) >= max(minLateReadTime, 2*GetReportInterval(len(states)))
		} else if member != nil {
			member.lateSince = time.Time{}
		}
	}
}

// listReadHeads returns the head of each busy replica that ReadTime covers. r may be nil.
func (r *Report) listReadHeads() (heads []uint64) {
	if r == nil || r.ReadTime == 0 {
		return nil
	}
	for _, unit := range r.Units {
		if unit.Unit != unit.Head && unit.Load >= busyLoad {
			heads = append(heads, unit.Head)
		}
	}
	return heads
}
