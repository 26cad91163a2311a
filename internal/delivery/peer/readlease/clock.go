package readlease

import (
	"cmp"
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

	// Only MakeReadCheck sets clock and madeAt. They are not sent.
	clock  *memberClock
	madeAt time.Duration
}

// PutClockCheck appends check.
func PutClockCheck(e *codec.Encoder, check ClockCheck) {
	e.PutUint(uint64(check.Member))
	e.PutInt(int64(check.Reading))
	e.PutInt(int64(check.Elapsed))
}

// GetClockCheck reads what PutClockCheck wrote.
func GetClockCheck(d *codec.Decoder) ClockCheck {
	return ClockCheck{Member: mesh.MemberID(d.GetUint()), Reading: time.Duration(d.GetInt()), Elapsed: time.Duration(d.GetInt())}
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
	s.PutReading(e)
	return d.FinishDecoding()
}

// PutReading appends the time of this instance. Each reply under a lease has it: separate calls would grow with the square of the fleet.
func (s *Service) PutReading(e *codec.Encoder) { e.PutInt(int64(s.getOwnTime())) }

// FinishRead follows the reply to a read with check, which is from MakeReadCheck. With isLeased, it reads what PutReading wrote.
func (s *Service) FinishRead(check ClockCheck, d *codec.Decoder, isLeased bool) {
	const maxLatencyDivisor = 16 // The latency shortens each lease, and that of a separate call is lower.
	var memberTime time.Duration
	if isLeased {
		memberTime = time.Duration(d.GetInt())
	}
	c := check.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.nextReadingAt) {
		return
	}
	if now := s.getOwnTime(); isLeased && now-check.madeAt <= s.Settings.ReadLeaseDuration/maxLatencyDivisor {
		c.addReadingLocked(&reading{c.latest.machineID, memberTime, check.madeAt, now})
	} else {
		s.startReadingLocked(c, check.Member)
	}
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

// findReading returns the earlier reading of member's clock, or nil. It starts the next one when that is due, unless FinishRead will.
func (s *Service) findReading(member mesh.MemberID, isForRead bool) (*reading, *memberClock) {
	c := getOrAdd(s.clocks, member)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (!isForRead || c.earlier == nil) && !time.Now().Before(c.nextReadingAt) {
		s.startReadingLocked(c, member)
	}
	return c.earlier, c
}

func (s *Service) startReadingLocked(c *memberClock, member mesh.MemberID) {
	if c.nextReadingAt = time.Now().Add(s.Settings.ReadLeaseDuration); s.Overload.IsShortOfCPU() {
		return // The reading would be late, and its repetitions would take the time of the calls.
	}
	s.Tasks.StartGoroutine(func(ctx context.Context) {
		if added := s.readClock(ctx, member); added != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.addReadingLocked(added)
		}
	})
}

func (c *memberClock) addReadingLocked(added *reading) {
	c.earlier, c.latest, c.nextReadingAt = cmp.Or(c.latest, added), added, time.Now().Add(readingInterval)
}

// MakeClockCheck returns the check for a call to the owner of unit. If that shares the machine of this instance, it calls a witness.
func (s *Service) MakeClockCheck(ctx context.Context, unit uint64) ClockCheck {
	check, _ := s.makeCheck(ctx, unit, false)
	return check
}

// MakeReadCheck is MakeClockCheck for a call whose reply is passed to FinishRead.
func (s *Service) MakeReadCheck(ctx context.Context, unit uint64) ClockCheck {
	check, c := s.makeCheck(ctx, unit, true)
	check.clock, check.madeAt = c, s.getOwnTime()
	return check
}

func (s *Service) makeCheck(ctx context.Context, unit uint64, isForRead bool) (ClockCheck, *memberClock) {
	member, found := s.mesh.FindOwner(unit)
	if !found {
		return ClockCheck{}, nil
	}
	first, c := s.findReading(member, isForRead)
	if first == nil {
		return ClockCheck{}, nil
	}
	if first.machineID == s.machineID {
		if witness := s.findWitness(); witness != s.mesh.GetSelf() {
			return s.checkWithWitness(ctx, member, first, witness), c
		}
	}
	return ClockCheck{Member: member, Reading: first.memberTime, Elapsed: s.getOwnTime() - first.sentAt}, c
}

// checkWithWitness measures the interval on the clock of witness. That starts at its earlier reading, which local converts to the clock of member.
func (s *Service) checkWithWitness(ctx context.Context, member mesh.MemberID, local *reading, witness mesh.MemberID) ClockCheck {
	if witness == 0 {
		return ClockCheck{}
	}
	if first, _ := s.findReading(witness, false); first != nil {
		if last := s.readClock(ctx, witness); last != nil {
			return ClockCheck{Member: member, Reading: local.memberTime + first.receivedAt - local.sentAt, Elapsed: last.memberTime - first.memberTime}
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
