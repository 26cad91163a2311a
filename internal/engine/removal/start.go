package removal

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

type startTimeKey struct{}

// WithStartTime makes a removal, tenant import or tenant restore under the result count as called at startedAt.
// It is for a caller that sends store requests first, because those can stall until after a repetition.
func WithStartTime(ctx context.Context, startedAt time.Time) context.Context {
	return context.WithValue(ctx, startTimeKey{}, startedAt)
}

// GetStartTime returns the argument of WithStartTime or, without one, the current time.
func GetStartTime(ctx context.Context) time.Time {
	if startedAt, isSet := ctx.Value(startTimeKey{}).(time.Time); isSet {
		return startedAt
	}
	return time.Now()
}

// Start is the instant at which a call began.
type Start struct {
	remover   Remover
	startedAt time.Time
	// These are the instance's timestamp and wall time in RecordStart.
	timestamp, wallMicros uint64
}

// RecordStart must precede every store request of its call, unless ctx has a start time.
func (r Remover) RecordStart(ctx context.Context) Start {
	return Start{r, GetStartTime(ctx), r.engine.GetRunner().GetTimestamp(), r.partitions.Settings.GetWallMicros()}
}

// LimitTimestamp returns observedTimestamp, which is from the first read of the call, unless that read may have followed
// a repetition. Only a clock can then tell which commits precede the call, and the result is at most the timestamp of s.
func (s Start) LimitTimestamp(ctx context.Context, observedTimestamp uint64) uint64 {
	if s.getElapsedTime() <= policy.RemovalStartTimeout {
		return observedTimestamp
	}
	partitions := s.remover.partitions
	wallTime := partitions.Store.LoadCappedWallTime(ctx, partitions.Directory.Names, time.UnixMicro(int64(observedTimestamp)).Add(s.getElapsedTime()))
	// The replies may have corrected the wall time since RecordStart.
	startMicros := min(uint64(max(wallTime.Add(-s.getElapsedTime()).UnixMicro(), 1)), s.wallMicros)
	return min(observedTimestamp, s.timestamp-(s.wallMicros-startMicros))
}

// getElapsedTime also uses the wall clock, because the monotonic clock stops while the machine is suspended.
func (s Start) getElapsedTime() time.Duration {
	return max(time.Since(s.startedAt), time.Since(s.startedAt.Round(0)))
}
