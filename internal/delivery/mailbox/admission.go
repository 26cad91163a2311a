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

// estimateCallTime returns the mean time of a call to the head at start. The owner's figure ends with the PUT of the reply.
func (s *Service) estimateCallTime(start string) time.Duration {
	known, _ := s.statuses.Get(start)
	return max(known.callTime+s.getPollInterval()/2+2*s.store.GetRoundTrip(), s.GetUsualCallTime()*2/3, s.computeCallTime(known.confirmedGetTime)/2)
}

// answeredCall is the last call of an instance that has had a reply. It shows the delays that no owner has published, such as the instance's lag.
type answeredCall struct {
	duration time.Duration
	endedAt  time.Time
}

// getPostingDeadline returns the time after which a call with ctx to the head at start might have no reply by the deadline of ctx.
// It is zero for a call that is sent regardless.
func (s *Service) getPostingDeadline(ctx context.Context, start string) time.Time {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || overload.GetPriority(ctx) == overload.PriorityInDoubt {
		return time.Time{}
	}
	allowance := policy.GetReplyAllowance(s.estimateCallTime(start))
	if last := s.lastCall.Load(); last != nil && time.Since(last.endedAt) < time.Duration(policy.SlotMemory) {
		allowance = max(allowance, min(last.duration, s.store.GetDelay(policy.MailboxTimeout)))
	}
	return deadline.Add(-allowance)
}

// refreshPostingDeadline is getPostingDeadline that first reads the status again if that deadline is near. The status of a
// Commit dates from the plan of its transaction, and a slow Prewrite suggests that the calls have become slower since.
func (s *Service) refreshPostingDeadline(ctx context.Context, start string) time.Time {
	deadline := s.getPostingDeadline(ctx, start)
	if deadline.IsZero() || time.Until(deadline) > 3*s.GetUsualCallTime() {
		return deadline
	}
	statusContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if _, err := s.LoadView(statusContext, start, policy.SlotMemory/2); err != nil {
		return deadline // It has passed, or the posting reports the error.
	}
	return s.getPostingDeadline(ctx, start)
}

// AdmitTransaction returns overload.ErrShed if the mailboxes of the heads at starts have no capacity for a transaction that has sent nothing.
// The last takes its Commit. A refusal waits first, so that retries add little load. Work that an overload must not end is only delayed.
func (s *Service) AdmitTransaction(ctx context.Context, starts ...string) error {
	interval, remaining := s.store.GetDelay(policy.SlotMemory), time.Duration(math.MaxInt64)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	var maxCallTime, commitTime time.Duration
	for _, start := range starts {
		if err := s.confirmSlowGet(ctx, start); err != nil {
			return err
		}
		if s.IsKnownOpen(start) {
			commitTime = s.estimateCallTime(start)
			maxCallTime = max(maxCallTime, commitTime)
		}
	}
	share := policy.GetAdmittedShare(maxCallTime, commitTime, s.GetUsualCallTime(), remaining)
	if share == 1 || s.admission.getFraction(interval, s.Settings.GetRandomFraction) < share {
		return nil
	}
	s.Telemetry.CountEvent(telemetry.CommitOverloaded)
	if err := background.SleepFor(ctx, min(s.Settings.AddJitter(interval), remaining/2)); err != nil || !overload.MayShed(ctx) {
		return err
	}
	return overload.ErrShed
}

// confirmSlowGet repeats the last GET of the status of the head at start if only that one was slow. A single slow GET is no queue.
func (s *Service) confirmSlowGet(ctx context.Context, start string) error {
	const maxGetTime = 6 * policy.ReferenceRoundTrip
	if known, _ := s.statuses.Get(start); known.getTime > maxGetTime && known.confirmedGetTime <= maxGetTime {
		_, _ = s.LoadView(ctx, start, policy.Interval(0)) // The transaction's next request reports a lasting error.
	}
	return ctx.Err()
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

// slowAverage follows the mean call time within seconds as that rises, and far more slowly as it falls. The load of an admitted transaction
// lasts for about 3 s, so callers that went by the current time alone would admit all and none in turn.
type slowAverage struct {
	value     time.Duration
	updatedAt time.Time
}

// raiseToAverage adds current as a sample, and returns the higher of it and the average. Only an overload has a queue that fewer calls would
// shorten, so no other sample causes a refusal. The average alone never refuses over two thirds of the transactions with a timeout of 5 s.
func (a *slowAverage) raiseToAverage(current time.Duration, isOverloaded bool) time.Duration {
	const riseWindow, fallWindow = 3 * time.Second, 20 * time.Second
	maxSample := time.Second
	if isOverloaded {
		maxSample = 1500 * time.Millisecond
	}
	change, window := min(current, maxSample)-a.value, riseWindow
	if change < 0 {
		window = fallWindow
	}
	a.value += time.Duration(float64(change) * float64(min(time.Since(a.updatedAt), time.Second)) / float64(window))
	a.updatedAt = time.Now()
	return max(current, a.value)
}
