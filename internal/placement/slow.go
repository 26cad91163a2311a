package placement

import (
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
	// peakHalfLife is that of a member's peak lag. A host takes CPU time in bursts, and a member without units lags less.
	peakHalfLife = 15 * time.Second
	// lagResolution is added to lags before they are compared. Timers are not more precise.
	lagResolution = time.Millisecond
	// A head that makes every owner slow stays for minStayTime after its first move, and for backoffFactor times longer after each further one.
	minStayTime, maxStayTime = 8 * time.Second, 10 * time.Minute
)

func getLagRatio(lag, referenceLag time.Duration) float64 {
	return float64(lag+lagResolution) / float64(referenceLag+lagResolution)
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
		ratio := getLagRatio(report.MeanLag, ownerLag)
		members[index].IsSlowOwner = len(ownerLags) >= minComparedOwnerCount && report.HasBusyHead() &&
			(ratio >= slowLagRatio || ratio >= slowWriteRatio && float64(report.WriteTime) >= slowWriteRatio*float64(writeTime))
	}
}

// updatePeakSlowdowns sets PeakSlowdown, after markSlowMembers.
func (t *Tracker) updatePeakSlowdowns(states []MemberState, now time.Time) {
	decay := math.Exp2(-float64(now.Sub(t.decayedAt)) / float64(peakHalfLife))
	t.decayedAt = now
	for index := range states {
		if member := t.members[states[index].ID]; member != nil {
			member.peakSlowdown = max(member.peakSlowdown*decay, min(states[index].Slowdown, 2*slowMemberRatio))
			states[index].PeakSlowdown = member.peakSlowdown
		}
	}
}

// stay is the time for which a head remains with a slow owner, because it may be the cause.
type stay struct {
	movedAt  time.Time
	duration time.Duration
	// sourceLag is that of the slow member that the head has left.
	sourceLag time.Duration
}

// extendStay returns the stay after a move from source, which may be nil. Neither a failover nor a
// move that evens out the load shows that the unit slows its member.
func (s stay) extendStay(source *trackedMember, now time.Time) stay {
	if source == nil || source.isLeaving || source.isUnhealthy || source.slowSince.IsZero() {
		return stay{movedAt: now, duration: minStayTime}
	}
	return stay{now, min(max(backoffFactor*s.duration, minStayTime), maxStayTime), source.report.MeanLag}
}

// isExceededBy reports whether the head does not explain the lag of its owner, which is far above that of the previous one.
func (s stay) isExceededBy(lag time.Duration, now time.Time) bool {
	return now.Sub(s.movedAt) >= minStayTime && getLagRatio(lag, s.sourceLag) >= slowLagRatio
}
