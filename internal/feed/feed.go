// Package feed implements change feeds. A feed has a frontier: for each of its keys, the timestamp up to which
// it has the changes. Each round starts workers that read some heads and raise their part of the frontier.
//
// Invariants:
//   - The frontier of a key rises to t only from a revision whose clock is at least t, after each intent there
//     that could commit at or below t is final or has been pushed past t. So no commit can appear behind it.
//   - It names no head and no revision, so it outlasts splits, merges and flushes.
//   - A cursor is the frontier of the delivered changes, and a checkpoint is its lowest timestamp.
//
// Subscriptions, ages and wall clocks decide only when a head is read, and up to which timestamp.
package feed

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Selection is the keys of a feed.
type Selection struct {
	// Keys are bounded.
	Keys keyrange.Set
	// Name distinguishes selections with the same Keys and other functions.
	Name       string
	SelectsKey func(key string) bool
	// SelectsFloor returns false only if floor applies to no key that SelectsKey accepts.
	SelectsFloor func(floor head.HistoryFloor) bool
}

// Options is convertible from ledger.FeedOptions.
type Options[Timestamp ~uint64] struct {
	Cursor             string
	After              Timestamp
	StartsNow          bool
	Until              Timestamp
	IsOrdered          bool
	CheckpointInterval time.Duration
	AcceptsRemovals    bool
	MaxChangeCount     int
	SplitsTransactions bool
	Name               string
}

// Batch is a ledger.FeedBatch with internal keys.
type Batch struct {
	Changes    []tree.Entry
	Gaps       []Gap
	Checkpoint uint64
	Cursor     string
}

// Gap says that changes of Keys up to Timestamp may be missing.
type Gap struct {
	Keys      keyrange.Range
	Timestamp uint64
}

// GetUserKeys returns the bounds of a gap in keyrange.UserNamespace as those of a ledger.KeyRange.
func (g Gap) GetUserKeys() (start, end string) {
	return strings.Clone(cmp.Or(g.Keys.Start[len(keyrange.UserNamespace):], "\x00")), strings.Clone(g.Keys.End[len(keyrange.UserNamespace):])
}

// follower is one running feed. Its workers use only the fields above segments.
type follower struct {
	reader    read.Reader
	selection Selection
	options   Options[uint64]
	// The feed takes no change above ceiling, and advances the clocks of its heads to getRequiredTimestamp.
	ceiling          atomic.Uint64
	required         atomicmax.Uint64
	requiredWallTime atomic.Uint64
	// available is the highest timestamp up to which any head could be read.
	available            atomicmax.Uint64
	chunks               chan chunk
	viewBytes, scanSlots *semaphore.Weighted
	// refreshes is the last result of planRefreshes.
	refreshes      atomic.Pointer[[]position]
	lastProtection atomic.Pointer[protectionRequest]

	segments    []*segment
	workers     sync.WaitGroup
	workerCount int
	id          identity
	yield       func(Batch) bool
	// buffered has the changes between the frontiers delivered and scanned.
	scanned, delivered frontier
	buffered           []tree.Entry
	bufferedSize       int
	bufferedReads      []bufferedRead
	deliveredAt        time.Time
	// retainedSize is the bufferedSize that dropLaterChanges has left.
	retainedSize int
	// largeCommits has the transactions above the checkpoint that exceed getLargeTransactionSize.
	largeCommits map[commitID]bool
	// firstWholeAppends has the lowest key that a transaction that stays in one batch appends. sortForDelivery sets it.
	firstWholeAppends map[appendGroup]string
	// largeTimestamp is the last timestamp of a direct load whose small transactions have exceeded getLargeTimestampSize.
	largeTimestamp uint64
	// lastSampled keeps markLargeTimestamp from reading the same keys for each change of a batch.
	lastSampled sampleSource
	// findLastLoadedTimestamp is bulk.FindLastTimestamp for this database. Only its first call sends requests.
	findLastLoadedTimestamp func() (uint64, error)
	// gaps has those that delivered has not passed. Each batch repeats them, because its changes may precede the missing ones.
	gaps    []Gap
	planner ceilingPlanner
	// newest is the highest timestamp of a change. pending has been due as the next checkpoint since pendingAt.
	newest, pending uint64
	pendingAt       time.Time
	protectionID    uint64
	protectedAt     time.Time
	// protectsBacklog means that the protection is the feed's own, and not that which current feeds share.
	protectsBacklog bool
	lag             lagGauge
}

var errStopped = errors.New("the consumer has stopped the feed")

// FollowChanges passes batches to yield until that returns false, or options.Until is reached.
func FollowChanges[Timestamp ~uint64](ctx context.Context, reader read.Reader, selection Selection, options Options[Timestamp], yield func(Batch) bool) error {
	if err := reader.Partitions.Directory.RefuseStandby(); err != nil {
		return err
	}
	until := cmp.Or(uint64(options.Until), head.MaxTimestamp)
	f := &follower{reader: reader, selection: selection, yield: yield, planner: ceilingPlanner{span: head.MaxTimestamp}, options: Options[uint64]{
		options.Cursor, uint64(options.After), options.StartsNow, until, options.IsOrdered, options.CheckpointInterval, options.AcceptsRemovals,
		cmp.Or(options.MaxChangeCount, defaultMaxChangeCount), options.SplitsTransactions || !options.IsOrdered, options.Name,
	}}
	f.chunks, f.viewBytes, f.scanSlots = make(chan chunk), semaphore.NewWeighted(viewBudget), semaphore.NewWeighted(maxScanCount)
	f.largeCommits = map[commitID]bool{}
	f.ceiling.Store(until)
	f.refreshes.Store(new([]position))
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		f.workers.Wait()
		for _, s := range f.segments {
			s.watch.Cancel()
		}
	}()
	f.findLastLoadedTimestamp = sync.OnceValues(func() (uint64, error) {
		return bulk.FindLastTimestamp(ctx, reader.Store, reader.Partitions.Directory.Names)
	})
	f.recordBatchLag(nil)
	defer reader.Telemetry.ObserveGauge(telemetry.FeedLag, options.Name, f.getLagSeconds)()
	err := f.startFeed(ctx)
	for err == nil && f.delivered.getMinTimestamp() < until {
		err = f.runRound(ctx)
	}
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// startFeed delivers the first batch, which has only the starting position.
func (f *follower) startFeed(ctx context.Context) (err error) {
	var e codec.Encoder
	e.PutString(f.selection.Name)
	codec.PutList(&e, f.selection.Keys, (*codec.Encoder).PutRange)
	digest := sha256.Sum256(e.Bytes)
	f.id = identity{f.reader.Partitions.Directory.Names.ID, [8]byte(digest[:])}
	if f.delivered, err = f.findStart(ctx); err != nil {
		return err
	}
	if until := f.options.Until; until != head.MaxTimestamp {
		if err := f.reader.Partitions.WaitUntilReached(ctx, until); err != nil {
			return fmt.Errorf("FeedOptions.Until: %w", err)
		}
		f.required.RaiseValue(until)
	}
	f.scanned, f.newest = slices.Clone(f.delivered), f.delivered.getMaxTimestamp()
	partitions, err := f.scanned.listPartitions(ctx, f.reader.Partitions.Directory)
	if err != nil {
		return err
	}
	for _, keys := range partitions {
		f.segments = append(f.segments, &segment{keys: keys})
	}
	f.planProtection()(ctx)
	f.reader.Tasks.StartGoroutine(func(instanceContext context.Context) { f.repeatProtection(instanceContext, ctx.Done()) })
	return f.deliverBatch(ctx, nil)
}

func (f *follower) findStart(ctx context.Context) (start frontier, err error) {
	switch options := &f.options; {
	case len(f.selection.Keys) == 0:
		return nil, fmt.Errorf("%w: the query of the feed selects no key", failure.ErrInvalidArgument)
	case options.After > options.Until:
		return nil, fmt.Errorf("%w: FeedOptions.After is %d, above the last timestamp %d", failure.ErrInvalidArgument, options.After, options.Until)
	case options.StartsNow && options.After != 0:
		return nil, fmt.Errorf("%w: FeedOptions has both StartsNow and After", failure.ErrInvalidArgument)
	case options.CheckpointInterval < 0:
		return nil, fmt.Errorf("%w: FeedOptions.CheckpointInterval %v is negative", failure.ErrInvalidArgument, options.CheckpointInterval)
	case options.MaxChangeCount < 0:
		return nil, fmt.Errorf("%w: FeedOptions.MaxChangeCount %d is negative", failure.ErrInvalidArgument, options.MaxChangeCount)
	case options.Cursor != "":
		id, start, err := adoptCursor(ctx, f.reader.Partitions, options.Cursor, false)
		if err != nil {
			return nil, err
		}
		if id != f.id || slices.ContainsFunc(start, func(p position) bool { return !slices.Contains(f.selection.Keys.IntersectRange(p.keys), p.keys) }) {
			return nil, errForeignCursor
		}
		return start, f.checkCursorIsReached(ctx, start)
	case options.StartsNow:
		options.After, err = f.openSnapshot(ctx)
	default:
		if err = f.advanceFirstClock(ctx, options.After); err != nil {
			err = fmt.Errorf("FeedOptions.After: %w", err)
		}
	}
	for _, keys := range f.selection.Keys {
		start = append(start, position{keys, f.options.After})
	}
	return start, err
}

// openSnapshot returns a timestamp between the earlier and the later commits of the feed, whatever their clocks. It retains no head.
func (f *follower) openSnapshot(ctx context.Context) (uint64, error) {
	timestamp, err := f.reader.FindLastCommit(ctx, f.selection.Keys)
	if err != nil {
		return 0, err
	}
	return timestamp, f.reader.Partitions.VisitHeads(ctx, f.selection.Keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		return f.reader.Partitions.AdvanceClock(ctx, view, part[0].Start, timestamp)
	})
}

// runRound starts the reads that are due, delivers the changes that arrive, and waits for the next round.
func (f *follower) runRound(ctx context.Context) error {
	startedAt, interval := time.Now(), f.reader.Settings.PollInterval
	if ceiling := f.ceiling.Load(); f.available.GetValue() >= ceiling {
		f.required.RaiseValue(ceiling)
	}
	if f.renewProtection(); f.shouldRoll() {
		f.startWorkers(ctx, f.listOldestSegments(), true)
	} else {
		f.planCheckpoint(f.scanned.getMinTimestamp())
		f.startWorkers(ctx, f.listDueSegments(), false)
	}
	if err := f.receiveChunks(ctx, interval); err != nil {
		return err
	}
	f.replaceSegments()
	if err := f.deliverChanges(ctx, f.options.IsOrdered); err != nil {
		return err
	}
	f.recordRoundLag()
	if checkpoint := f.scanned.getMinTimestamp(); checkpoint >= f.ceiling.Load() {
		f.ceiling.Store(min(f.planner.planCeiling(checkpoint, f.getBufferSize()), f.options.Until))
		return nil
	}
	return background.SleepFor(ctx, interval-time.Since(startedAt))
}

// waitForRetry returns nil after a delay if err is retryable, and err otherwise.
func (f *follower) waitForRetry(ctx context.Context, err error) error {
	if !errors.Is(err, failure.ErrRetryable) {
		return err
	}
	f.reader.Telemetry.ReportFailure(ctx, "read changes", err)
	return background.SleepFor(ctx, f.reader.Settings.PollInterval)
}

// planCheckpoint decides when the heads that have not passed a change by themselves get a PUT.
func (f *follower) planCheckpoint(checkpoint uint64) {
	if checkpoint < f.getRequiredTimestamp() {
		return // While one head stalls, further PUTs in the others would gain nothing.
	}
	if interval := f.options.CheckpointInterval; f.pending > checkpoint || interval > 0 {
		// The same PUTs cover the later changes too, as far as the busy heads have passed those.
		delay := f.reader.Store.GetDelay(policy.FeedSettleDelay)
		settled := f.getWallTimestamp(-delay)
		if headCount := f.countSegmentsBelow(max(f.pending, settled)); f.options.IsOrdered {
			delay = max(delay, time.Duration(headCount)*policy.OrderedFeedPutInterval)
		} else {
			delay += policy.GetCheckpointDelay(headCount)
		}
		if time.Since(f.pendingAt) < cmp.Or(interval, delay) {
			return
		}
		f.required.RaiseValue(f.pending)
		f.requiredWallTime.Store(settled)
	}
	f.pending, f.pendingAt = f.newest, time.Now()
	if f.options.IsOrdered && time.Since(f.deliveredAt) >= policy.ProtectionRenewalInterval {
		// An ordered cursor is the checkpoint. Retention cannot pass it, so it must follow the commits of other keys too.
		f.pending = max(f.pending, f.scanned.getMaxTimestamp())
	}
}

// getRequiredTimestamp returns the next checkpoint. The wall clock may have stepped back since that was planned.
func (f *follower) getRequiredTimestamp() uint64 {
	return min(max(f.required.GetValue(), min(f.requiredWallTime.Load(), f.reader.Settings.GetWallMicros())), f.ceiling.Load())
}

func (f *follower) countSegmentsBelow(timestamp uint64) (segmentCount int) {
	for _, s := range f.segments {
		if s.timestamp < timestamp {
			segmentCount++
		}
	}
	return segmentCount
}
