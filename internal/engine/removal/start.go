package removal

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

type startTimeKey struct{}

// WithStartTime makes a removal, tenant import or tenant restore under the result count as called at startedAt.
// It is for a caller that sends store requests first, because those can stall until after a repetition.
func WithStartTime(ctx context.Context, startedAt time.Time) context.Context {
	return context.WithValue(ctx, startTimeKey{}, startedAt)
}

// GetStartTime returns the argument of WithStartTime or, without one, engine.GetOperationStartTime.
func GetStartTime(ctx context.Context) time.Time {
	if startedAt, isSet := ctx.Value(startTimeKey{}).(time.Time); isSet {
		return startedAt
	}
	return engine.GetOperationStartTime(ctx)
}

// Start is the instant at which a call began. The call stores nothing before its first read, so only time shows whether that
// read has followed a repetition. Every call therefore commits only after WaitForEarlierCalls, which gives two invariants:
//   - A first read that ends within policy.RemovalStartTimeout precedes all commits of a repetition, at any clock offset.
//   - Otherwise, those commits are above StartBounds.Min.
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

// StartBounds has the timestamp up to which commits precede a call.
type StartBounds struct {
	// Min holds even if the instance's clock is ahead. It applies if another removal may have committed above it, and otherwise Max does.
	Min, Max uint64
}

// LoadBounds returns bounds up to observedTimestamp, which is from the first read of the call. It must directly follow that read.
func (s Start) LoadBounds(ctx context.Context, observedTimestamp uint64) (StartBounds, error) {
	if s.getElapsedTime() <= policy.RemovalStartTimeout {
		return StartBounds{observedTimestamp, observedTimestamp}, nil
	}
	store, names := s.remover.partitions.Store, s.remover.partitions.Directory.Names
	minTime, maxTimestamp := s.estimateStart(observedTimestamp)
	if _, hasStoreTime := store.GetConfirmedTime(); !hasStoreTime {
		return StartBounds{min(1, maxTimestamp), maxTimestamp}, nil
	}
	if convertToTimestamp(minTime, maxTimestamp) < maxTimestamp {
		store.ProbeStoreTime(ctx, names)
	}
	var reports clock.Reports
	err := s.remover.runStep(ctx, func(ctx context.Context) (err error) {
		reports, err = store.LoadClockReports(ctx, names)
		return err
	})
	minTime, maxTimestamp = s.estimateStart(observedTimestamp)
	return StartBounds{convertToTimestamp(reports.AdjustCutoff(minTime), maxTimestamp), maxTimestamp}, err
}

// LimitTimestamp returns StartBounds.Max for a later read, without a request.
func (s Start) LimitTimestamp(observedTimestamp uint64) uint64 {
	if s.getElapsedTime() <= policy.RemovalStartTimeout {
		return observedTimestamp
	}
	_, maxTimestamp := s.estimateStart(observedTimestamp)
	return maxTimestamp
}

// estimateStart subtracts the elapsed time from the current readings, because replies may have corrected the clock since RecordStart.
func (s Start) estimateStart(observedTimestamp uint64) (minTime time.Time, maxTimestamp uint64) {
	wallTime := s.remover.partitions.Settings.GetWallTime().Add(-s.getElapsedTime())
	return wallTime.Add(-s.getExcessLead()), min(observedTimestamp, s.timestamp-(s.wallMicros-convertToTimestamp(wallTime, s.wallMicros)))
}

func convertToTimestamp(instant time.Time, maxTimestamp uint64) uint64 {
	return min(uint64(max(instant.UnixMicro(), 1)), maxTimestamp)
}

// getExcessLead returns the part of the clock's possible lead over the store's that WaitForEarlierCalls does not cover.
func (s Start) getExcessLead() time.Duration {
	maxLead, _ := s.remover.partitions.Store.GetClockSkew()
	return max(maxLead-policy.RemovalStartTimeout, 0)
}

// WaitForEarlierCalls must precede the first commit of the call. It returns when the instance's
// clock is more than policy.RemovalStartTimeout past both its own time and the store's time at s.
func (s Start) WaitForEarlierCalls(ctx context.Context) error {
	_, maxLag := s.remover.partitions.Store.GetClockSkew()
	return background.SleepFor(ctx, policy.RemovalStartTimeout+time.Millisecond+min(max(maxLag, 0), policy.MaxRemovalSkewDelay)-time.Since(s.startedAt))
}

// WaitForStoreClock ends a successful call. It returns when the call's commits are at most the StartBounds.Min of a later one.
func (s Start) WaitForStoreClock(ctx context.Context) {
	_ = background.SleepFor(ctx, min(s.getExcessLead(), policy.MaxRemovalSkewDelay)) // A shorter wait risks only a refusal of that call.
}

// getElapsedTime also uses the wall clock, because the monotonic clock stops while the machine is suspended.
func (s Start) getElapsedTime() time.Duration {
	return max(time.Since(s.startedAt), time.Since(s.startedAt.Round(0)))
}

// LoadMaxCommitTimestamp returns a timestamp at or above every acknowledged commit and history floor in keys.
// It loads no tree node and writes nothing, so it is the first read of a call, which Start.LoadBounds times.
func (r Remover) LoadMaxCommitTimestamp(ctx context.Context, keys keyrange.Set) (uint64, error) {
	var maxTimestamp atomicmax.Uint64
	err := r.runStep(ctx, func(ctx context.Context) error {
		return r.partitions.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
			timestamp, err := r.engine.GetReader().FindMaxCommitTimestamp(ctx, partition.Segment{Keys: part.GetSpan(), View: view})
			maxTimestamp.RaiseValue(timestamp)
			return view, err
		})
	})
	return maxTimestamp.GetValue(), err
}
