package placement

import "time"

const (
	// A unit that makes every member slow stays for minStayTime after its first move, and for backoffFactor times longer after each further one.
	minStayTime, maxStayTime = 8 * time.Second, 10 * time.Minute
	// A move has helped if the source's lag was reliefRatio times that of the destination after minStayTime.
	reliefRatio = 1.5
)

// stay is the time for which a unit remains with a slow member, because it may be the cause.
type stay struct {
	movedAt  time.Time
	duration time.Duration
	// sourceLag is that of the slow member that the unit has left.
	sourceLag   time.Duration
	destination MemberID
}

// extendStay returns the stay after a move from source, which may be nil. Neither a failover nor a
// move that evens out the load shows that the unit slows its member.
func (s stay) extendStay(source *trackedMember, destination MemberID, now time.Time) stay {
	if source == nil || source.isLeaving || source.isUnhealthy || source.slowSince.IsZero() && source.lateSince.IsZero() {
		return stay{movedAt: now, duration: minStayTime, destination: destination}
	}
	return stay{now, min(max(backoffFactor*s.duration, minStayTime), maxStayTime), source.report.MeanLag, destination}
}

// isRelievedBy reports whether a member with lag has shown that the unit does not slow every member.
func (s stay) isRelievedBy(lag time.Duration, now time.Time) bool {
	return now.Sub(s.movedAt) >= minStayTime && getLagRatio(s.sourceLag, lag) >= reliefRatio
}

// isExceededBy reports whether the unit does not explain the lag of member, which is far above that of the previous one.
// The lag that a unit causes takes minStayTime to show in full. It causes no pauses, and seldom slows a whole machine.
func (s stay) isExceededBy(member *MemberState, now time.Time) bool {
	return getLagRatio(member.MeanLag, s.sourceLag) >= slowLagRatio && (now.Sub(s.movedAt) >= minStayTime || member.IsOnSlowHost || member.MeanLag > maxLagSample)
}

// updateStays ends the stays of the units whose moves have helped, and returns Snapshot.Staying.
func (t *Tracker) updateStays(states []MemberState, reports []*Report, now time.Time) map[uint64]bool {
	staying := map[uint64]bool{}
	for key, s := range t.stays {
		staying[key.Unit] = now.Sub(s.movedAt) < s.duration
	}
	for index, report := range reports {
		if report == nil {
			continue
		}
		for _, unit := range report.Units {
			key := UnitLoad{Unit: unit.Unit, Head: unit.Head}
			// The reports of the former member list the unit for many seconds.
			if s, hasStay := t.stays[key]; hasStay && s.destination == report.Member {
				if s.isRelievedBy(report.MeanLag, now) {
					s.duration = 0
					t.stays[key] = s
				}
				staying[unit.Unit] = now.Sub(s.movedAt) < s.duration && !s.isExceededBy(&states[index], now)
			}
		}
	}
	return staying
}
