package read

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/oracle"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// A round of the oracle lasts for minRoundLifetime plus roundLifetimeFactor passes over its heads, and twice as long after each loss.
	minRoundLifetime    = 10 * time.Second
	roundLifetimeFactor = 8
	maxOracleRoundCount = 6

	// A faster reader can end a shared round too early. A call therefore tries at most maxSharedRoundCount of them before its own rounds,
	// and only while sharedRoundPassCount more passes over its heads would end within sharedRoundTimeout of its start.
	maxSharedRoundCount  = 6
	sharedRoundPassCount = 4
	sharedRoundTimeout   = 15 * time.Second
)

// SelectPresent returns a timestamp of at least minTimestamp that stands for one instant during the call, at any clock offset. Each
// commit in keys at or below it has begun before that instant, and each one above it flips afterwards. A higher timestamp
// lacks that property. The clocks of the heads have reached the result. It retains no head.
func (r Reader) SelectPresent(ctx context.Context, keys keyrange.Set, minTimestamp uint64) (uint64, error) {
	startedAt := time.Now()
	first, err := r.scanCommits(ctx, keys, nil)
	if err != nil {
		return 0, err
	}
	passDuration := time.Since(startedAt)
	timestamp, lifetime := max(first.last.GetValue(), minTimestamp), minRoundLifetime+roundLifetimeFactor*passDuration
	if err := r.Partitions.WaitUntilReached(ctx, minTimestamp); err != nil {
		return 0, err
	}
	if err := r.confirmLastCommit(ctx, keys, first, timestamp); !errors.Is(err, errChanged) {
		return timestamp, err
	}
	for roundIndex, ownRoundCount := 0, 0; ownRoundCount < maxOracleRoundCount; roundIndex++ {
		options := roundOptions{lifetime: lifetime << ownRoundCount, isRetry: roundIndex > 0}
		options.isShared = roundIndex < maxSharedRoundCount && time.Since(startedAt)+sharedRoundPassCount*passDuration < sharedRoundTimeout
		if !options.isShared {
			ownRoundCount++
		}
		selected, err := r.runOracleRound(ctx, keys, timestamp, options)
		if err == nil {
			r.Partitions.RecordReachedTimestamp(selected)
			return selected, r.Partitions.VisitCachedHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
				return r.Partitions.AdvanceClock(ctx, view, part[0].Start, selected)
			})
		}
		if !errors.Is(err, oracle.ErrRoundLost) && !errors.Is(err, errChanged) {
			return 0, err
		}
	}
	return 0, fmt.Errorf("%w: commits have overtaken %d attempts to open a snapshot", failure.ErrRetryable, maxOracleRoundCount)
}

// confirmLastCommit advances the clocks of keys to timestamp. It returns errChanged unless no commit is above it after that.
func (r Reader) confirmLastCommit(ctx context.Context, keys keyrange.Set, first *commitScan, timestamp uint64) error {
	visitHead := func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		view, err := r.Partitions.AdvanceClock(ctx, view, part[0].Start, timestamp)
		if err != nil {
			return nil, err
		}
		last, err := r.FindMaxCommitTimestamp(ctx, partition.Segment{Keys: part.GetSpan(), View: view})
		if last > timestamp {
			return nil, errChanged
		}
		return view, err
	}
	if first.minClock < timestamp {
		if err := r.Partitions.VisitCachedHeads(ctx, keys, visitHead); err != nil {
			return err
		}
	} else if first.headCount <= 1 {
		return nil // The instant is that of the only GET.
	}
	return r.Partitions.VisitHeads(ctx, keys, visitHead)
}

type roundOptions struct {
	lifetime          time.Duration
	isShared, isRetry bool
}

// runOracleRound is the reader's part in the protocol of package oracle.
func (r Reader) runOracleRound(ctx context.Context, keys keyrange.Set, minTimestamp uint64, options roundOptions) (timestamp uint64, err error) {
	openRound := r.Partitions.Oracle.BeginRound
	if options.isShared {
		openRound = r.Partitions.Oracle.JoinRound
	}
	round, err := openRound(ctx, max(minTimestamp, r.Settings.GetWallMicros()), options.lifetime)
	if err != nil {
		r.abandonOracleRound(round)
		return 0, err
	}
	fenced, err := r.scanCommits(ctx, keys, []head.Fence{head.NewOracleFence(round.Version)})
	if err == nil {
		err = r.reloadPending(ctx, fenced)
	}
	var proposed uint64
	switch minTimestamp = max(minTimestamp, fenced.last.GetValue()); {
	case options.isShared && (options.isRetry || len(fenced.pending) > 0):
		proposed = r.getSharedRoundEnd()
	case len(fenced.pending) > 0:
		lead := min(uint64(r.Store.GetDelay(policy.RecentCommitAge).Microseconds()), partition.MaxClockLead/2)
		minTimestamp = max(minTimestamp, r.Settings.GetWallMicros()+lead)
	}
	if err == nil {
		timestamp, err = r.endOracleRound(ctx, round, minTimestamp, proposed)
	}
	if err != nil {
		if !errors.Is(err, oracle.ErrRoundLost) {
			r.abandonOracleRound(round)
		}
		return 0, err
	}
	// An attempt whose intents precede the fence knows no ceiling, and may have flipped before the end of the round.
	if err = r.reloadPending(ctx, fenced); err == nil && fenced.last.GetValue() > timestamp {
		err = errChanged
	}
	return timestamp, err
}

// getSharedRoundEnd returns a timestamp that leaves time for pending attempts to commit, and for other participants to fence their heads.
func (r Reader) getSharedRoundEnd() uint64 {
	return r.Settings.GetWallMicros() + min(2*uint64(r.Store.GetDelay(policy.RecentCommitAge).Microseconds()), partition.MaxClockLead*3/4)
}

// abandonOracleRound ends round in the background, so that writers stop reading the oracle. A
// shared round may have other participants, so it only gets a timestamp. The next higher ceiling ends it.
func (r Reader) abandonOracleRound(round oracle.Round) {
	r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		// After a failure the round expires.
		if round.IsShared() {
			_, _ = r.Partitions.Oracle.ProposeTimestamp(ctx, round, 0, r.getSharedRoundEnd())
		} else {
			_ = r.Partitions.Oracle.EndRound(ctx, round)
		}
	})
}

// endOracleRound returns the timestamp of the snapshot. It stores no floor in the future, for which writers would wait.
func (r Reader) endOracleRound(ctx context.Context, round oracle.Round, minTimestamp, proposed uint64) (uint64, error) {
	if err := r.Partitions.WaitForOracleFloor(ctx, minTimestamp); err != nil {
		return 0, err
	}
	timestamp, err := r.Partitions.Oracle.ProposeTimestamp(ctx, round, minTimestamp, proposed)
	if err != nil {
		return 0, err
	}
	if err := r.Partitions.WaitForOracleFloor(ctx, timestamp); err != nil {
		return 0, err
	}
	return timestamp, r.Partitions.Oracle.EndRound(ctx, round)
}

// commitScan is what one pass has found in the heads of some keys.
type commitScan struct {
	// last is at or above every commit that had flipped when its head was read.
	last atomicmax.Uint64

	mutex sync.Mutex
	// pending has the owners of the intents that are not known to be final.
	pending   map[head.Attempt]bool
	minClock  uint64
	headCount int
}

// scanCommits reads each head of keys, after raising fences there.
func (r Reader) scanCommits(ctx context.Context, keys keyrange.Set, fences []head.Fence) (*commitScan, error) {
	scan := &commitScan{pending: map[head.Attempt]bool{}, minClock: head.MaxTimestamp}
	return scan, r.Partitions.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		if len(fences) > 0 {
			result, err := r.Partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindRaiseFence, RoutingKey: part[0].Start, Fences: fences})
			if err != nil {
				return nil, err
			}
			view = result.View
		}
		segment := partition.Segment{Keys: part.GetSpan(), View: view}
		last, err := r.FindMaxCommitTimestamp(ctx, segment)
		scan.addSegment(segment, last)
		return view, err
	})
}

func (s *commitScan) addSegment(segment partition.Segment, last uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last.RaiseValue(last)
	s.minClock, s.headCount = min(s.minClock, segment.View.Clock), s.headCount+1
	for _, in := range selectIntents(segment.View, segment.Keys) {
		attempt := in.Attempt
		attempt.PrimaryKey = strings.Clone(attempt.PrimaryKey) // Not a part of a head's payload.
		s.pending[attempt] = true
	}
}

func (s *commitScan) addStatus(attempt head.Attempt, status head.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status.State == head.StateCommitted {
		s.last.RaiseValue(status.Timestamp)
	}
	if status.State != head.StatePending {
		delete(s.pending, attempt)
	}
}

// reloadPending looks up the pending attempts of scan again. It returns errChanged if a purge may have removed the commit record of one.
func (r Reader) reloadPending(ctx context.Context, scan *commitScan) error {
	attempts := slices.Collect(maps.Keys(scan.pending))
	return background.RunParallel(ctx, len(attempts), func(ctx context.Context, index int) error {
		status, err := r.Resolver.LoadCurrentStatus(ctx, attempts[index])
		if scan.addStatus(attempts[index], status); status.IsPresumed {
			return errChanged
		}
		return err
	})
}
