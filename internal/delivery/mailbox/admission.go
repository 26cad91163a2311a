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
// A queue in the store delays that figure too, so a caller also goes by the duration of its own GETs of it.

// GetUsualCallTime returns the time within which most calls have a reply if nothing is queued: the GET and the PUT of a slot, its poll, two PUTs and a poll.
func (s *Service) GetUsualCallTime() time.Duration { return s.computeCallTime(s.store.GetRoundTrip()) }

func (s *Service) computeCallTime(roundTrip time.Duration) time.Duration {
	return 3*s.getPollInterval() + 6*roundTrip
}

// estimateCallTime returns the time within which most calls to the head at start have a reply.
func (s *Service) estimateCallTime(start string) time.Duration {
	known, _ := s.statuses.Get(start)
	return max(policy.EstimateMailboxCallTime(known.callTime, s.GetUsualCallTime()), s.computeCallTime(known.confirmedGetTime))
}

// answeredCall is the last call of an instance to one mailbox that has had a reply.
type answeredCall struct {
	duration time.Duration
	endedAt  time.Time
}

// HasTimeForCall reports whether a call to the head at start will probably have a reply by the deadline of ctx.
// The published time lags behind a growing queue, so a call that has just ended counts too.
func (s *Service) HasTimeForCall(ctx context.Context, start string) bool {
	required := s.estimateCallTime(start)
	if last, _ := s.lastCalls.Get(start); time.Since(last.endedAt) < time.Duration(policy.SlotMemory) {
		required = max(required, min(last.duration, s.store.GetDelay(policy.MailboxTimeout))*5/4)
	}
	deadline, hasDeadline := ctx.Deadline()
	return !hasDeadline || time.Until(deadline) >= required
}

// AdmitTransaction returns overload.ErrShed if the mailbox of the head at start has no capacity for a transaction that has sent nothing.
// It waits first, because each retry reads the reply object. Work that an overload must not end is only delayed.
func (s *Service) AdmitTransaction(ctx context.Context, start string) error {
	known, _ := s.statuses.Get(start)
	interval, remaining := s.store.GetDelay(policy.SlotMemory), time.Duration(math.MaxInt64)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	// A transaction needs two calls. A single slow GET is no queue.
	isTooSlow := func(getTime time.Duration) bool {
		return getTime > 2*policy.ReferenceRoundTrip && remaining < 2*s.computeCallTime(getTime)
	}
	if isTooSlow(known.getTime) && !isTooSlow(known.confirmedGetTime) {
		if _, err := s.LoadView(ctx, start, policy.Interval(0)); ctx.Err() != nil {
			return err // The transaction's next request reports any other.
		}
		known, _ = s.statuses.Get(start)
	}
	share := policy.GetAdmittedShare(known.callTime, s.GetUsualCallTime(), remaining)
	if isTooSlow(known.confirmedGetTime) {
		share = 0
	}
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
