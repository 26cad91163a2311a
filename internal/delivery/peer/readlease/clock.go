package readlease

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// A paused virtual machine can resume with a clock that has not counted the pause. Each request that may use a lease
// therefore has a ClockCheck, in which another machine's clock has measured an interval that contains the lease's age.

// readingInterval is between two readings of a member's clock. After a pause, its leases are unused for up to twice as long.
const readingInterval = 5 * time.Second

// ClockCheck states that at most Elapsed has passed between the Reading of Member's clock and the start of a read.
// The zero value permits no lease.
type ClockCheck struct {
	Member           mesh.MemberID
	Reading, Elapsed time.Duration
}

// PutClockCheck appends check.
func PutClockCheck(e *codec.Encoder, check ClockCheck) {
	e.PutUint(uint64(check.Member))
	e.PutInt(int64(check.Reading))
	e.PutInt(int64(check.Elapsed))
}

// GetClockCheck reads what PutClockCheck wrote.
func GetClockCheck(d *codec.Decoder) ClockCheck {
	return ClockCheck{mesh.MemberID(d.GetUint()), time.Duration(d.GetInt()), time.Duration(d.GetInt())}
}

// reading is the result of a call that lasted from sentAt to receivedAt on the caller's clock.
type reading struct {
	machineID                      uint64
	memberTime, sentAt, receivedAt time.Duration
}

// memberClock has two readings, because a check is valid only for a lease that was renewed after its reading.
type memberClock struct {
	mutex           sync.Mutex
	earlier, latest *reading
	nextReadingAt   time.Time
}

func (s *Service) getOwnTime() time.Duration { return s.Settings.GetElapsedTime(s.origin) }

// ServeClock serves MethodReadClock.
func (s *Service) ServeClock(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	e.PutUint(s.machineID)
	e.PutInt(int64(s.getOwnTime()))
	return d.FinishDecoding()
}

// readClock returns nil unless member replies within a quarter of a lease. The latency would shorten each lease.
func (s *Service) readClock(ctx context.Context, member mesh.MemberID) *reading {
	ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), s.Settings.ReadLeaseDuration/4)
	defer cancel()
	sentAt := s.getOwnTime()
	d, err := s.host.CallMember(ctx, member, MethodReadClock, nil)
	if err != nil {
		return nil
	}
	if result := (&reading{d.GetUint(), time.Duration(d.GetInt()), sentAt, s.getOwnTime()}); d.FinishDecoding() == nil {
		return result
	}
	return nil
}

// findReading returns the earlier reading of member's clock, or nil. It starts the next one when that is due.
func (s *Service) findReading(member mesh.MemberID) *reading {
	c := getOrAdd(s.clocks, member)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !now.Before(c.nextReadingAt) {
		c.nextReadingAt = now.Add(s.Settings.ReadLeaseDuration)
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			if added := s.readClock(ctx, member); added != nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if c.earlier = c.latest; c.earlier == nil {
					c.earlier = added
				}
				c.latest, c.nextReadingAt = added, time.Now().Add(readingInterval)
			}
		})
	}
	return c.earlier
}

// MakeClockCheck returns the check for a call to the owner of unit. If that shares the machine of this instance, it calls a witness.
func (s *Service) MakeClockCheck(ctx context.Context, unit uint64) ClockCheck {
	member, found := s.mesh.FindOwner(unit)
	if !found {
		return ClockCheck{}
	}
	first := s.findReading(member)
	if first == nil {
		return ClockCheck{}
	}
	if first.machineID == s.machineID {
		if witness := s.findWitness(); witness != s.mesh.GetSelf() {
			return s.checkWithWitness(ctx, member, first, witness)
		}
	}
	return ClockCheck{member, first.memberTime, s.getOwnTime() - first.sentAt}
}

// checkWithWitness measures the interval on the clock of witness. That starts at its earlier reading, which local converts to the clock of member.
func (s *Service) checkWithWitness(ctx context.Context, member mesh.MemberID, local *reading, witness mesh.MemberID) ClockCheck {
	if witness == 0 {
		return ClockCheck{}
	}
	if first := s.findReading(witness); first != nil {
		if last := s.readClock(ctx, witness); last != nil {
			return ClockCheck{member, local.memberTime + first.receivedAt - local.sentAt, last.memberTime - first.memberTime}
		}
	}
	return ClockCheck{}
}

// getRemainingTime returns how much of duration since renewedAt is left on both clocks. It is not positive if check does not cover renewedAt.
func (s *Service) getRemainingTime(renewedAt time.Time, duration time.Duration, check ClockCheck) time.Duration {
	readingAge, age := s.getOwnTime()-check.Reading, s.Settings.GetElapsedTime(renewedAt)
	if check.Member != s.mesh.GetSelf() || readingAge < age {
		return 0
	}
	uncountedTime := max(check.Elapsed-readingAge, 0)
	return duration - age - uncountedTime
}
