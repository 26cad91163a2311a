// Package standby keeps a database in a second store current, and promotes it. A pass copies one increment
// of the primary: it captures that as requests for the standby's heads, stages them, applies them and publishes a checkpoint.
//
// Invariants:
//   - One conditional PUT stages a pass. It succeeds only if the previous pass is completely applied and no promotion has sealed that.
//   - Only staged requests reach the heads, and each takes effect once. Any process can therefore finish any pass, at any later time.
//   - A checkpoint is published only when all heads have its versions and history floors. Readers see no later version.
//   - By then, no tree has a version that the primary had erased, or that precedes one which it has removed before it was copied.
//   - Each pass has the unfinished purges of its predecessor.
//   - A promotion seals the last staged pass and finishes it, with its purges. A paused process can then only repeat what has been applied.
//   - A planned promotion seals only the standby that the primary stores as the successor for the version of its read-only fence.
//   - A promotion that reaches the primary makes its claim there final before the standby accepts a write.
//
// None of them depends on a clock, or on which process is active.
package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// passInterval is the time from the start of a pass to that of the next. Each reads every head of the primary.
	passInterval = time.Second
	// A passive process takes over once the checkpoint has not changed for takeoverTimeout.
	takeoverTimeout = 2500 * time.Millisecond
	// protectionInterval is how often a process moves its protection against retention policies up to the checkpoint.
	protectionInterval = time.Minute
	// maxCaptureCount bounds the captures of one pass that removals overtake.
	maxCaptureCount = 32
	stepName        = "standby_step"
)

// copiedKeys are all keys but those of dedicated status objects.
var copiedKeys = keyrange.Range{Start: keyrange.ErasureNamespace}

// errPassLost means that another process has staged or sealed a pass first.
var errPassLost = errors.New("another process has changed the pass")

// Replica is one process's access to a standby. It is not safe for concurrent use.
type Replica struct {
	engine     *engine.Engine
	partitions *partition.Manager
	// pass is the staged pass as it was last read or written.
	pass stagedPass
	// purges are those of pass, once that is applied. runs has their attempts, by ID.
	purges     block
	runs       map[uint64]*purgeRun
	hints      *purgeHints
	goroutines sync.WaitGroup
	// primaryLayout is that of the last capture. It is empty before the first.
	primaryLayout primaryLayout
	// inherited is the last state that was read from the primary.
	inherited *inherit.State
	// missesNoPurge means that the stored state has had noMissedPurge.
	missesNoPurge bool
	// upgrade is the last argument with which upgradeFormat has succeeded.
	upgradeFormat FormatUpgrader
	upgrade       directory.Upgrade
}

// OpenReplica returns failure.ErrInvalidArgument unless the database of e is a standby.
func OpenReplica(e *engine.Engine, upgradeFormat FormatUpgrader) (*Replica, error) {
	partitions := e.GetReader().Partitions
	if partitions.Directory.Standby == nil {
		return nil, fmt.Errorf("%w: the store holds a database that is not a standby, or has been promoted", failure.ErrInvalidArgument)
	}
	return &Replica{engine: e, partitions: partitions, upgradeFormat: upgradeFormat, hints: &purgeHints{byID: map[uint64]purgeHint{}}}, nil
}

// PrepareDatabase makes load a standby. It must precede the creation of the database. startTimestamp is that of the first pass of the loaded backup.
func PrepareDatabase(ctx context.Context, load bulk.Load, primary *engine.Engine, first directory.Checkpoint, startTimestamp uint64) error {
	state, err := inherit.LoadState(ctx, primary.GetReader().Partitions, nil)
	if err == nil {
		err = updateState(ctx, load.Client, load.GetNames(), storedState{inherited: state.EncodeState(), timestamp: first.Timestamp, purgeClock: startTimestamp})
	}
	var promotion directory.Checkpoint
	if partitions := primary.GetReader().Partitions; err == nil {
		promotion, err = directory.LoadCheckpoint(ctx, partitions.Store, partitions.Directory.Names)
	}
	if first.StoppedAncestors = promotion.ListStoppedAncestors(); err == nil {
		// If the object exists, another process has stored an equivalent pass.
		_, _, err = load.Client.SwapObject(ctx, storeio.Swap{Name: getPassName(load.GetNames()), Body: stagedPass{Timestamp: first.Timestamp, settings: selectSettings(state)}.encodePass()})
	}
	if err != nil {
		return err
	}
	_, err = directory.GetCheckpointObject(load.Client, load.GetNames()).UpdateItems(ctx, func(stored []directory.Checkpoint) []directory.Checkpoint {
		return append(stored, first)[:1]
	})
	return err
}

func (r *Replica) getNames() storeio.Names { return r.partitions.Directory.Names }

// LoadCheckpoint returns the stored checkpoint.
func (r *Replica) LoadCheckpoint(ctx context.Context) (directory.Checkpoint, error) {
	return directory.LoadCheckpoint(ctx, r.partitions.Store, r.getNames())
}

func (r *Replica) updateCheckpoint(ctx context.Context, change func(*directory.Checkpoint)) error {
	_, err := directory.GetCheckpointObject(r.partitions.Store, r.getNames()).UpdateItems(ctx, func(stored []directory.Checkpoint) []directory.Checkpoint {
		changed := slices.Clone(stored)
		if len(changed) > 0 && !changed[0].IsPromoted {
			change(&changed[0])
		}
		return changed
	})
	return err
}

// CheckPrimary returns failure.ErrInvalidArgument unless the standby is a copy of primary.
func (r *Replica) CheckPrimary(ctx context.Context, primary *engine.Engine) error {
	checkpoint, err := r.LoadCheckpoint(ctx)
	if id := primary.GetReader().Partitions.Directory.Names.ID; err == nil && id != checkpoint.Primary {
		err = fmt.Errorf("%w: the standby is a copy of database %x, and the primary is database %x", failure.ErrInvalidArgument, checkpoint.Primary, id)
	}
	return err
}

// FollowPrimary runs passes until ctx ends, or until a promotion, which gives nil. It retries after transient errors.
func (r *Replica) FollowPrimary(ctx context.Context, primary *engine.Engine, onCheckpoint func(directory.Checkpoint)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	f := &follower{Replica: r, primary: primary}
	defer r.partitions.Telemetry.ObserveGauge(telemetry.StandbyLag, "", f.getLagSeconds)()
	r.goroutines.Go(func() { cancel(f.watchCheckpoint(ctx, onCheckpoint)) })
	r.goroutines.Go(func() { r.hints.watchLog(ctx, primary) })
	cancel(f.runPasses(ctx))
	if r.goroutines.Wait(); errors.Is(context.Cause(ctx), directory.ErrPromoted) {
		return nil
	}
	return context.Cause(ctx)
}

// follower is one call of FollowPrimary.
type follower struct {
	*Replica
	primary *engine.Engine
	// currentAt is the highest Checkpoint.CurrentAt that was read.
	currentAt atomicmax.Uint64
	// releaseProtection is nil without a protection.
	releaseProtection func(context.Context)
	protectedAt       time.Time
}

func (f *follower) getLagSeconds() float64 {
	now := f.partitions.Settings.GetWallMicros()
	if currentAt := f.currentAt.GetValue(); currentAt != 0 && currentAt < now {
		return float64(now-currentAt) / 1e6
	}
	return 0
}

// watchCheckpoint notices a promotion even while a pass waits for an unreachable primary.
func (f *follower) watchCheckpoint(ctx context.Context, onCheckpoint func(directory.Checkpoint)) (err error) {
	for ; err == nil; err = background.SleepFor(ctx, passInterval/4) {
		checkpoint, err := f.LoadCheckpoint(ctx)
		if checkpoint.IsPromoted {
			return directory.ErrPromoted
		}
		if f.currentAt.RaiseValue(checkpoint.CurrentAt); err == nil && onCheckpoint != nil {
			onCheckpoint(checkpoint)
		}
	}
	return err
}

func (f *follower) runPasses(ctx context.Context) (err error) {
	defer f.replaceProtection(ctx, nil)
	for isFinished := false; ctx.Err() == nil; isFinished = err == nil {
		startedAt := time.Now()
		if !isFinished {
			err = f.finishStagedPass(ctx)
		}
		if err == nil && f.pass.IsSealed {
			return directory.ErrPromoted
		}
		if err == nil {
			err = f.moveProtection(ctx)
		}
		if err == nil {
			err = f.runPass(ctx, f.primary)
		}
		switch {
		case errors.Is(err, errPassLost):
			f.waitUntilStalled(ctx)
		case errors.Is(err, failure.ErrRetryable):
			f.partitions.Telemetry.ReportFailure(ctx, "replicate", err)
		case err != nil:
			return err
		}
		_ = background.SleepFor(ctx, passInterval-time.Since(startedAt)) // The loop ends with ctx.
	}
	return ctx.Err()
}

// waitUntilStalled leaves the work to the process that has won a pass, for as long as that publishes checkpoints.
func (f *follower) waitUntilStalled(ctx context.Context) {
	f.replaceProtection(ctx, nil)
	for seen, seenAt := f.currentAt.GetValue(), time.Now(); time.Since(seenAt) < takeoverTimeout && background.SleepFor(ctx, passInterval/4) == nil; {
		if current := f.currentAt.GetValue(); current != seen {
			seen, seenAt = current, time.Now()
		}
	}
}

// moveProtection keeps the primary's retention policies from removing versions that the standby still lacks.
func (f *follower) moveProtection(ctx context.Context) error {
	if f.releaseProtection != nil && time.Since(f.protectedAt) < protectionInterval {
		return nil
	}
	next, err := removal.NewRemover(f.primary).ProtectTimestamp(ctx, keyrange.Set{copiedKeys}, f.pass.Timestamp)
	if err == nil {
		f.replaceProtection(ctx, next)
	}
	return err
}

// replaceProtection ends next after policy.MaxRemovalDelay, because a pass waits for an unreachable standby without a limit.
func (f *follower) replaceProtection(ctx context.Context, next *removal.Protection) {
	if f.releaseProtection != nil {
		f.releaseProtection(ctx)
	}
	if f.releaseProtection, f.protectedAt = nil, time.Now(); next != nil {
		timer := time.AfterFunc(policy.MaxRemovalDelay, func() { next.Release(ctx) })
		f.releaseProtection = func(ctx context.Context) {
			if timer.Stop() {
				next.Release(ctx)
			}
		}
	}
}

// runPass copies the changes since r.pass, which must be applied.
func (r *Replica) runPass(ctx context.Context, primary *engine.Engine) (err error) {
	purgeClock, err := r.loadPurgeClock(ctx)
	if err != nil {
		return err
	}
	completeVersion, err := r.loadPrimaryFormat(ctx, primary)
	if err != nil {
		return err
	}
	var last *capture
	isComplete, err := removal.NewRemover(primary).RepeatPass(ctx, 0, maxCaptureCount, func() (bool, error) {
		last = &capture{Replica: r, primary: primary, source: primary.GetReader(), since: r.pass.Timestamp, purgeClock: purgeClock}
		if err := last.capturePass(ctx); !errors.Is(err, errOvertaken) {
			return true, err
		}
		return false, nil
	})
	if err != nil {
		return err
	} else if !isComplete {
		return fmt.Errorf("%w: removals have overtaken %d captures of the primary", failure.ErrRetryable, maxCaptureCount)
	}
	if err := last.prepareFormat(ctx); err != nil {
		return err
	}
	if err := r.stageAndApplyPass(ctx, last.next); err != nil {
		return err
	}
	return errors.Join(r.recordComparedPurges(ctx), r.followUpgrade(ctx, directory.Upgrade{Target: completeVersion, Stage: directory.StageComplete}))
}

func (r *Replica) stageAndApplyPass(ctx context.Context, next stagedPass) error {
	if next.Timestamp == r.pass.Timestamp {
		return r.finishIdlePass(ctx, next)
	}
	if err := r.storePass(ctx, next); err != nil {
		if errors.Is(err, errPassLost) && next.BlockCount > 0 {
			err = errors.Join(err, r.scrubScratch(ctx))
		}
		return err
	}
	return r.applyPass(ctx)
}

// finishIdlePass follows a capture that has found no commit. The next pass may be far away, and finished purges name erased keys.
func (r *Replica) finishIdlePass(ctx context.Context, idle stagedPass) error {
	err := r.startPurges(ctx, r.purges)
	if err == nil && (len(r.listUnfinishedPurges()) < len(r.purges) || !idle.equalsSettings(r.pass.settings)) {
		err = r.clearPass(ctx, idle.settings)
	}
	if err != nil {
		return err
	}
	return r.publishCheckpoint(ctx, idle, len(r.purges) > 0)
}

func (r *Replica) publishCheckpoint(ctx context.Context, applied stagedPass, hasPurges bool) error {
	return r.updateCheckpoint(ctx, func(c *directory.Checkpoint) {
		if applied.Timestamp >= c.Timestamp {
			c.Timestamp, c.CurrentAt, c.HasPurges = applied.Timestamp, max(c.CurrentAt, applied.CurrentAt), hasPurges
		}
	})
}

// finishStagedPass loads the staged pass, and applies it.
func (r *Replica) finishStagedPass(ctx context.Context) error {
	if err := r.loadPass(ctx); err != nil {
		return err
	}
	return r.applyPass(ctx)
}

// Primary is a primary that a promotion has made read-only.
type Primary struct {
	Engine *engine.Engine
	// LoadFence returns the version of the read-only fence, which changes with each change of the mode, or 0 if a partition is writable.
	LoadFence func(context.Context) (uint64, error)
}

// ErrForced refuses a planned promotion that cannot copy the primary's last commits.
var ErrForced = fmt.Errorf("%w: a forced promotion has ended the replication, so the standby may lack commits and the primary may be writable; replicate to a new standby, or force the promotion", failure.ErrInvalidArgument)

var errPrimaryChanged = fmt.Errorf("%w: the primary's read-only mode has been turned off since the promotion began, so the standby may lack commits; replicate to a new standby, or force the promotion", failure.ErrInvalidArgument)

// Promote makes the standby an ordinary database. primary must refuse all writes, and loses no commit then.
// If it is nil, the database keeps the last staged pass. A repetition finishes an interrupted call.
func (r *Replica) Promote(ctx context.Context, primary *Primary) error {
	ctx, cancel := context.WithCancel(ctx)
	defer r.goroutines.Wait()
	defer cancel()
	err := errPassLost
	for errors.Is(err, errPassLost) {
		if err = r.sealPass(ctx, primary); err == nil {
			if primary != nil && r.pass.PrimaryFence == 0 {
				return ErrForced
			}
			err = r.applyPass(ctx)
		}
	}
	if err != nil {
		return err
	}
	checkpoint, err := r.LoadCheckpoint(ctx)
	if err != nil {
		return err
	}
	client, timestamp := r.partitions.Store, r.pass.Timestamp
	steps := []func(context.Context) error{
		func(ctx context.Context) error {
			minClock := timestamp
			if primary == nil { // Later commits must also follow the lost ones, whose timestamps may be fencing tokens.
				if err := client.WaitForEarlierTimestamps(ctx); err != nil {
					return err
				}
				minClock = max(minClock, r.partitions.Settings.GetWallMicros())
			}
			return jobs.AdvanceClocks(ctx, r.engine, keyrange.Set{{}}, minClock)
		},
		func(ctx context.Context) error {
			return directory.StoreOrigin(ctx, client, r.getNames(), directory.Origin{DatabaseID: checkpoint.Primary, Timestamp: timestamp})
		},
		func(ctx context.Context) error {
			// Erasures and sweeps then reclaim what a paused process still uploads.
			return errors.Join(bulk.RegisterAbandonedLoad(ctx, client, r.getNames().GetScratchNames().ID), r.scrubScratch(ctx))
		},
	}
	if !checkpoint.IsPromoted {
		steps = append(steps, r.applyInheritedState)
	}
	if err := background.RunParallel(ctx, len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) }); err != nil {
		return err
	}
	// An operator can return to the primary while this call is paused, or before its repetition.
	isLossless := primary != nil
	if isLossless && !checkpoint.IsPromoted {
		if fence, err := primary.LoadFence(ctx); err != nil {
			return err
		} else if fence != r.pass.PrimaryFence {
			return errPrimaryChanged
		}
		if err := primary.confirmSuccession(ctx, r.getNames().ID, r.pass.PrimaryFence); err != nil {
			return err
		}
	}
	if err := r.updateCheckpoint(ctx, func(c *directory.Checkpoint) {
		if !c.IsPromoted {
			c.IsPromoted, c.IsLossless, c.HasPurges = true, isLossless, false
		}
	}); err != nil {
		return err
	}
	return r.partitions.Directory.Standby.RecordPromotion(ctx)
}

// sealPass first catches up with primary, unless that is nil.
func (r *Replica) sealPass(ctx context.Context, primary *Primary) error {
	if err := r.loadPass(ctx); err != nil || r.pass.IsSealed {
		return err
	}
	var fence uint64
	if primary != nil {
		var err error
		if fence, err = primary.LoadFence(ctx); err != nil {
			return err
		} else if fence == 0 {
			return errPrimaryChanged
		}
		if err := primary.claimSuccession(ctx, r.getNames().ID, fence); err != nil {
			return err
		}
		if err = r.applyPass(ctx); err == nil {
			err = r.runPass(ctx, primary.Engine)
		}
		if err != nil {
			return err
		}
	}
	sealed := r.pass
	sealed.IsSealed, sealed.PrimaryFence = true, fence
	return r.storePass(ctx, sealed)
}

// CheckIsSealed reports whether a promotion has fixed the last pass of the standby that e has opened.
func CheckIsSealed(ctx context.Context, e *engine.Engine) (bool, error) {
	r := &Replica{partitions: e.GetReader().Partitions}
	err := r.loadPass(ctx)
	return r.pass.IsSealed, err
}
