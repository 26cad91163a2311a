package read

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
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

	// A round ends soon after its first participant has fenced its heads. The readers whose pass takes at least
	// minSlowPassDuration therefore share one only with those that expect to finish at the same time.
	minSlowPassDuration = 500 * time.Millisecond
	// maxPassGrowth bounds the effect of one round on the estimate of a pass. One fence may have lost races for seconds.
	maxPassGrowth = 2
)

// SelectPresent returns a timestamp of at least minTimestamp that stands for one instant during the call, at any clock offset. Each
// commit in keys at or below it has begun before that instant, and each one above it flips afterwards. A higher timestamp
// lacks that property. The clocks of the heads have reached the result. It retains no head.
func (r Reader) SelectPresent(ctx context.Context, keys keyrange.Set, minTimestamp uint64) (uint64, error) {
	if r.isStandby() {
		timestamp, err := r.Partitions.Directory.Standby.LoadTimestamp(ctx)
		return max(timestamp, minTimestamp), err
	}
	startedAt := time.Now()
	first, err := r.scanCommits(ctx, keys, nil)
	if err != nil {
		return 0, err
	}
	passDuration := time.Since(startedAt)
	timestamp := max(first.last.GetValue(), minTimestamp)
	if err := r.Partitions.WaitUntilReached(ctx, minTimestamp); err != nil {
		return 0, err
	}
	if err := r.confirmLastCommit(ctx, keys, first, timestamp); !errors.Is(err, errChanged) {
		return timestamp, err
	}
	for roundIndex, ownRoundCount := 0, 0; ownRoundCount < maxOracleRoundCount; roundIndex++ {
		options := roundOptions{lifetime: (minRoundLifetime + roundLifetimeFactor*passDuration) << ownRoundCount, isRetry: roundIndex > 0}
		if options.isShared = roundIndex < r.Partitions.Oracle.MaxSharedRoundCount; !options.isShared {
			ownRoundCount++
		} else if passDuration >= minSlowPassDuration {
			options.group, options.groupEnd = r.selectRoundGroup(passDuration)
		}
		selected, err := r.runOracleRound(ctx, keys, timestamp, options, &passDuration)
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
	// group names a shared round. Its participants have until groupEnd to fence their heads. Both are zero for fast readers.
	group    uint64
	groupEnd time.Time
}

// selectRoundGroup returns a wall time by which the reader will have fenced its heads, which takes a GET and a PUT
// of each. It is a multiple of a power of two above passDuration, so that readers with similar passes agree on it.
func (r Reader) selectRoundGroup(passDuration time.Duration) (group uint64, end time.Time) {
	wallTime, passTime := r.Settings.GetWallMicros(), uint64(passDuration.Microseconds())
	interval := uint64(1) << bits.Len64(passTime)
	group = ((wallTime+2*passTime)/interval + 1) * interval
	return group, time.Now().Add(time.Duration(group-wallTime) * time.Microsecond)
}

// runOracleRound is the reader's part in the protocol of package oracle. It raises passDuration toward half of the time that the fences take.
func (r Reader) runOracleRound(ctx context.Context, keys keyrange.Set, minTimestamp uint64, options roundOptions, passDuration *time.Duration) (timestamp uint64, err error) {
	var round oracle.Round
	startedAt, startTimestamp := time.Now(), max(minTimestamp, r.Settings.GetWallMicros())
	if options.isShared {
		round, err = r.Partitions.Oracle.JoinRound(ctx, options.group, startTimestamp, options.lifetime)
	} else {
		round, err = r.Partitions.Oracle.BeginRound(ctx, startTimestamp, options.lifetime)
	}
	if err != nil {
		r.abandonOracleRound(round)
		return 0, err
	}
	fenced, err := r.scanCommits(ctx, keys, []head.Fence{head.NewOracleFence(round.Version)})
	if err == nil {
		err = r.reloadPending(ctx, fenced)
	}
	*passDuration = min(max(*passDuration, time.Since(startedAt)/2), maxPassGrowth*max(*passDuration, minSlowPassDuration))
	if err == nil && options.group != 0 {
		err = background.SleepFor(ctx, time.Until(options.groupEnd))
	}
	var proposed uint64
	switch minTimestamp = max(minTimestamp, fenced.last.GetValue()); {
	case options.isShared && (options.isRetry || options.group != 0 || len(fenced.pending) > 0):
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
			// The fence may win the race against an earlier snapshot's AdvanceClock. With this timestamp, it replaces that request.
			timestamp := min(r.Partitions.Oracle.GetCeiling(), r.Settings.GetWallMicros())
			request := &head.Request{Kind: head.KindRaiseFence, RoutingKey: part[0].Start, Fences: fences, Timestamp: timestamp}
			result, err := r.Partitions.SubmitRequest(ctx, view, request)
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
