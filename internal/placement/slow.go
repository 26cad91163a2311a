package placement

import (
	"cmp"
	"math"
	"time"
)

// Machines of one type differ widely when their hosts take CPU time from them. An owner does several times
// the work of a replica, and every commit of its head waits for it, so heads seek the members that perform best.

const (
	// minComparedOwnerCount owners are needed for a median.
	minComparedOwnerCount = 4
	// An owner is slow if its mean lag is slowLagRatio times that of the median owner. With
	// slowWriteRatio times the median's write time, a lag that is as many times higher suffices.
	slowLagRatio   = 2.0
	slowWriteRatio = 1.3
	// From slowMemberRatio, the Slowdown of a member takes all its units. A machine is slow if the lags of all its members reach slowLagRatio.
	slowMemberRatio = 3.0
	// slowdownHalfLife is that of a member's mean Slowdown. A host takes CPU time in bursts, and the same hosts do so for minutes.
	slowdownHalfLife = time.Minute
	// lagResolution is added to lags before they are compared. Timers are not more precise.
	lagResolution = time.Millisecond
)

func getLagRatio(lag, referenceLag time.Duration) float64 {
	return float64(lag+lagResolution) / float64(referenceLag+lagResolution)
}

// isSlowerThan compares r with a member that has lag and writeTime, which is 0 if that writes no head.
func (r *Report) isSlowerThan(lag, writeTime time.Duration) bool {
	ratio := getLagRatio(r.MeanLag, lag)
	return ratio >= slowLagRatio || ratio >= slowWriteRatio && writeTime > 0 && float64(r.WriteTime) >= slowWriteRatio*float64(writeTime)
}

// markSlowMembers sets IsSlowOwner, IsSlow, IsOnSlowHost and Slowdown. reports has the order of members, and nil for one without a recent report.
func markSlowMembers(members []MemberState, reports []*Report) {
	var lags, ownerLags, writeTimes []time.Duration
	hostLags := map[string][]time.Duration{}
	for index, report := range reports {
		if report == nil {
			continue
		}
		lags, hostLags[members[index].Host] = append(lags, report.MeanLag), append(hostLags[members[index].Host], report.MeanLag)
		if report.HasBusyHead() {
			ownerLags, writeTimes = append(ownerLags, report.MeanLag), append(writeTimes, report.WriteTime)
		}
	}
	medianHostLags := make(map[string]time.Duration, len(hostLags))
	for host, lags := range hostLags {
		medianHostLags[host] = GetMedian(lags)
	}
	medianLag, ownerLag, writeTime := GetMedian(lags), GetMedian(ownerLags), GetMedian(writeTimes)
	for index, report := range reports {
		if report == nil {
			continue
		}
		members[index].Slowdown = getLagRatio((report.MeanLag+medianHostLags[members[index].Host])/2, medianLag)
		sortedLags := hostLags[members[index].Host]
		members[index].IsOnSlowHost = len(sortedLags) > 1 && getLagRatio(sortedLags[0], medianLag) >= slowLagRatio
		members[index].IsSlow = members[index].Slowdown >= slowMemberRatio && (!members[index].HasSpareCPU || members[index].IsOnSlowHost)
		members[index].IsSlowOwner = len(ownerLags) >= minComparedOwnerCount && report.hasCriticalUnit() && report.isSlowerThan(ownerLag, writeTime)
	}
}

// updateExpectedSlowdowns sets ExpectedSlowdown, after markSlowMembers.
func (t *Tracker) updateExpectedSlowdowns(states []MemberState, now time.Time) {
	decay := math.Exp2(-float64(min(max(now.Sub(t.decayedAt), time.Millisecond), loadWindow)) / float64(slowdownHalfLife))
	t.decayedAt = now
	for index := range states {
		if state := &states[index]; state.IsReporting {
			mean, slowdown := &t.members[state.ID].slowdown, min(state.Slowdown, 2*slowMemberRatio)
			mean.sum, mean.count = mean.sum*decay+slowdown*(1-decay), mean.count*decay+1-decay
			state.ExpectedSlowdown = max(mean.sum/mean.count, state.Slowdown)
		}
	}
}

// confirmSlowMembers clears IsSlowOwner and IsSlow until later reports of comparable members contrast with those of
// the slow one. The first reports of a common overload look the same. It reports whether an owner is newly confirmed.
func (t *Tracker) confirmSlowMembers(states []MemberState) (hasNewSlowOwner bool) {
	var members, owners []*trackedMember
	for _, state := range states {
		if member := t.members[state.ID]; state.IsReporting {
			if members = append(members, member); member.report.HasBusyHead() {
				owners = append(owners, member)
			}
		}
	}
	for index := range states {
		state, member := &states[index], t.members[states[index].ID]
		if member == nil {
			continue
		}
		if !state.IsSlowOwner && !state.IsSlow {
			member.slowSince, member.isSlowOwner = time.Time{}, false
			continue
		}
		member.slowSince = cmp.Or(member.slowSince, member.reportedAt)
		state.IsSlow = state.IsSlow && member.isSlowerThan(members)
		state.IsSlowOwner = state.IsSlowOwner && member.isSlowerThan(owners)
		hasNewSlowOwner, member.isSlowOwner = hasNewSlowOwner || state.IsSlowOwner && !member.isSlowOwner, member.isSlowOwner || state.IsSlowOwner
	}
	return hasNewSlowOwner
}

// isSlowerThan reports whether m is slower than most of the peers that have reported since m.slowSince, and than enough of them.
func (m *trackedMember) isSlowerThan(peers []*trackedMember) bool {
	laterCount, fasterCount := 0, 0
	for _, peer := range peers {
		if peer != m && peer.reportedAt.After(m.slowSince) {
			if laterCount++; m.report.isSlowerThan(peer.report.MeanLag, peer.report.WriteTime) {
				fasterCount++
			}
		}
	}
	return 2*fasterCount > laterCount && fasterCount >= min(len(peers)/2, minComparedOwnerCount)
}
