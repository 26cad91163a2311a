package read

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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
	maxLifetimeGrowth   = 32
	maxOracleRoundCount = 12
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
	rounds := oracleRounds{Reader: r, keys: keys, minTimestamp: timestamp, lifetime: minRoundLifetime + roundLifetimeFactor*passDuration, scan: first}
	maxLifetime := maxLifetimeGrowth * rounds.lifetime
	for roundIndex := range maxOracleRoundCount {
		selected, err := rounds.runRound(ctx, roundIndex > 0)
		if err == nil {
			r.Partitions.RecordReachedTimestamp(selected)
			return selected, r.Partitions.VisitCachedHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
				return r.Partitions.AdvanceClock(ctx, view, part[0].Start, selected)
			})
		}
		if errors.Is(err, oracle.ErrRoundLost) {
			rounds.lifetime = min(2*rounds.lifetime, maxLifetime)
		} else if !errors.Is(err, errChanged) {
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

// oracleRounds is the reader's part in the protocol of package oracle.
type oracleRounds struct {
	Reader
	keys         keyrange.Set
	minTimestamp uint64
	lifetime     time.Duration
	// scan is the last pass over the heads, or nil. It serves each round whose version it has found in all of them.
	scan *commitScan
}

func (r *oracleRounds) runRound(ctx context.Context, isRetry bool) (timestamp uint64, err error) {
	round, err := r.Partitions.Oracle.BeginRound(ctx, max(r.minTimestamp, r.Settings.GetWallMicros()), r.lifetime)
	if err == nil && (r.scan == nil || r.scan.minOracleVersion < round.Version) {
		r.scan, err = r.scanCommits(ctx, r.keys, []head.Fence{head.NewOracleFence(round.Version)})
	}
	if err == nil {
		err = r.updateScan(ctx)
	}
	if err == nil {
		timestamp, err = r.endRound(ctx, round, isRetry)
	}
	if err != nil {
		if !round.IsShared() && !errors.Is(err, oracle.ErrRoundLost) {
			// Writers then stop reading the oracle. After a failure the round expires.
			r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) { _ = r.Partitions.Oracle.EndRound(ctx, round) })
		}
		return 0, err
	}
	// An attempt whose intents precede the fence knows no ceiling, and may have flipped before the end of the round.
	if err = r.updateScan(ctx); err == nil && r.scan.last.GetValue() > timestamp {
		err = errChanged
	}
	return timestamp, err
}

// updateScan discards a scan whose pending attempts have an unknown outcome.
func (r *oracleRounds) updateScan(ctx context.Context) (err error) {
	if err = r.reloadPending(ctx, r.scan); err != nil {
		r.scan = nil
	}
	return err
}

// endRound returns the timestamp of the snapshot. It stores no floor in the future, for which writers would wait.
func (r *oracleRounds) endRound(ctx context.Context, round oracle.Round, isRetry bool) (uint64, error) {
	minTimestamp := max(r.minTimestamp, r.scan.last.GetValue())
	if err := r.Partitions.WaitForOracleFloor(ctx, minTimestamp); err != nil {
		return 0, err
	}
	var proposed uint64
	if round.IsShared() || isRetry || len(r.scan.pending) > 0 {
		// Pending attempts get time to commit, and concurrent snapshots share the two PUTs of one timestamp.
		proposed = r.Settings.GetWallMicros() + min(uint64(r.Store.GetDelay(policy.RecentCommitAge).Microseconds()), partition.MaxClockLead/2)
	}
	selected, err := r.Partitions.Oracle.SelectTimestamp(ctx, round, minTimestamp, proposed)
	if err != nil {
		return 0, err
	}
	if err := r.Partitions.WaitForOracleFloor(ctx, selected.GetTimestamp()); err != nil {
		return 0, err
	}
	return selected.GetTimestamp(), r.Partitions.Oracle.EndRound(ctx, selected)
}

// commitScan is what one pass has found in the heads of some keys.
type commitScan struct {
	// last is at or above every commit that had flipped when its head was read.
	last atomicmax.Uint64

	mutex sync.Mutex
	// pending has the owners of the intents that are not known to be final.
	pending                    map[head.Attempt]bool
	minClock, minOracleVersion uint64
	headCount                  int
}

// scanCommits reads each head of keys, after raising fences there.
func (r Reader) scanCommits(ctx context.Context, keys keyrange.Set, fences []head.Fence) (*commitScan, error) {
	scan := &commitScan{pending: map[head.Attempt]bool{}, minClock: head.MaxTimestamp, minOracleVersion: math.MaxUint64}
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
	s.minOracleVersion = min(s.minOracleVersion, segment.View.GetOracleVersion())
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
