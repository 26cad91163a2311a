package overload

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// rampDoublingCount is how often the admitted share of reads doubles, each time after signalMemory at most.
const rampDoublingCount = 5

// ReadRamp admits reads gradually after an isolation in which they were refused. The application's retries would otherwise
// arrive as several times the load, while the members connect again and the last commits are in flight. The zero value admits all.
type ReadRamp struct {
	refusals atomic.Pointer[refusalPeriod]
}

type refusalPeriod struct{ startedAt, endedAt time.Time }

// getProgress returns the elapsed part of the ramp, which lasts a quarter of the period.
func (p *refusalPeriod) getProgress() float64 {
	return float64(time.Since(p.endedAt)+1) / float64(min(p.endedAt.Sub(p.startedAt)/4, rampDoublingCount*signalMemory)+1)
}

// RecordRefusal reports a read that the fallback budget of an isolated instance has refused.
func (r *ReadRamp) RecordRefusal() {
	next := refusalPeriod{time.Now(), time.Now()}
	if last := r.refusals.Load(); last != nil && time.Since(last.endedAt) < signalMemory {
		next.startedAt = last.startedAt
	}
	r.refusals.Store(&next)
}

// ShouldShed reports whether a call with ctx gets ErrShed in an instance that is not isolated. drawFraction returns a random number in [0, 1).
func (r *ReadRamp) ShouldShed(ctx context.Context, drawFraction func() float64) bool {
	last := r.refusals.Load()
	return last != nil && last.getProgress() < 1 && isRefusableRead(ctx) && drawFraction() >= math.Exp2(rampDoublingCount*(last.getProgress()-1))
}

func isRefusableRead(ctx context.Context) bool {
	_, hasDeadline := ctx.Deadline()
	return hasDeadline && GetPriority(ctx) == PriorityRead
}
