package mailbox

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A refusal by the owner costs the store as much as a served call, and leaves a Commit in doubt. So the callers refuse.
// Each meets a head too rarely to measure it, so the owner measures all calls and publishes their mean time.

// getUsualCallTime returns the time within which most calls have a reply if nothing is queued: the GET and the PUT of a slot, its poll, two PUTs and a poll.
func (s *Service) getUsualCallTime() time.Duration {
	return 3*s.getPollInterval() + 6*s.store.GetRoundTrip()
}

// EstimateCallTime returns the time within which most calls to the head at start have a reply.
func (s *Service) EstimateCallTime(start string) time.Duration {
	known, _ := s.statuses.Get(start)
	return policy.EstimateMailboxCallTime(known.callTime, s.getUsualCallTime())
}

// AdmitTransaction returns overload.ErrShed if the mailbox of the head at start has no capacity for a transaction that has sent nothing.
// It waits first, because each retry reads the reply object. Work that an overload must not end is only delayed.
func (s *Service) AdmitTransaction(ctx context.Context, start string) error {
	known, _ := s.statuses.Get(start)
	interval, remaining := s.store.GetDelay(policy.SlotMemory), time.Duration(math.MaxInt64)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	share := policy.GetAdmittedShare(known.callTime, s.getUsualCallTime(), remaining)
	if share == 1 || !s.IsKnownOpen(start) || s.admission.getFraction(interval, s.Settings.GetRandomFraction) < share {
		return nil
	}
	s.Telemetry.CountEvent(telemetry.CommitOverloaded)
	if err := background.SleepFor(ctx, min(s.Settings.AddJitter(interval), remaining/2)); err != nil || !overload.MayShed(ctx) {
		return err
	}
	return overload.ErrShed
}

// admissionDraw is the random number of all of an instance's decisions in one interval. The checks of a transaction's reads and heads then agree.
type admissionDraw struct {
	mutex    sync.Mutex
	fraction float64
	drawnAt  time.Time
}

func (d *admissionDraw) getFraction(interval time.Duration, drawFraction func() float64) float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.drawnAt) >= interval {
		d.fraction, d.drawnAt = drawFraction(), time.Now()
	}
	return d.fraction
}

// callTimeMeter is the mean time of the calls that an owner has lately answered. It falls to 0 without calls.
type callTimeMeter struct {
	totalSeconds, count float64
	updatedAt           time.Time
}

func (m *callTimeMeter) decaySamples() {
	const window = 500 * time.Millisecond
	weight := math.Exp(-float64(time.Since(m.updatedAt)) / float64(window))
	m.totalSeconds, m.count, m.updatedAt = weight*m.totalSeconds, weight*m.count, time.Now()
}

func (m *callTimeMeter) addSample(callTime time.Duration) {
	m.decaySamples()
	m.totalSeconds, m.count = m.totalSeconds+callTime.Seconds(), m.count+1
}

// getMean counts the ages of the late calls that are still running too. A few slow calls are no overload, so they are averaged with zeros.
func (m *callTimeMeter) getMean(runningAges []time.Duration) time.Duration {
	const zeroCount = 4
	m.decaySamples()
	totalSeconds := m.totalSeconds
	for _, age := range runningAges {
		totalSeconds += age.Seconds()
	}
	return time.Duration(totalSeconds / (m.count + float64(len(runningAges)) + zeroCount) * float64(time.Second))
}
