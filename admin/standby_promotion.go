package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// A forced promotion waits claimTimeout for the primary to store its claim. If it has, it waits fenceTimeout for all heads.
const claimTimeout, fenceTimeout = 10 * time.Second, time.Minute

// ErrOtherStandbyPromoted is the ErrInvalidArgument of [PromoteStandby] once the promotion of another standby
// has stopped the same primary. If that promotion will never finish, [SetReadOnly] with false releases the primary.
var ErrOtherStandbyPromoted = standby.ErrOtherSuccessor

// PromoteOptions configure [PromoteStandby]. At least one field must be set.
type PromoteOptions struct {
	// Primary is made read-only. Without Force, the standby then gets all its commits.
	Primary *ledger.DB
	// Force is for an unreachable or damaged primary. The database keeps the whole transactions up to the returned checkpoint, and lacks
	// all later ones. Set Primary too if you can open it: it is fenced as far as it answers, which StandbyStatus.IsPrimaryFenced reports.
	// Otherwise its instances keep acknowledging commits until you repeat the call with Primary.
	Force bool
}

// PromoteStandby turns the standby db into an ordinary database. No replicator can add a version afterwards. Idempotency keys, job IDs and
// feed cursors of the primary keep working. Every instance, db included, must open the database again. After an error, call it again.
// With Primary, it returns [ErrOtherStandbyPromoted] for a second standby. Without Force, it returns ledger.ErrInvalidArgument once a forced promotion has begun.
func PromoteStandby(ctx context.Context, db *ledger.DB, options PromoteOptions) (StandbyStatus, error) {
	if options.Primary == nil && !options.Force {
		return StandbyStatus{}, fmt.Errorf("%w: a promotion needs Primary or Force", ledger.ErrInvalidArgument)
	}
	status, err := GetStandbyStatus(ctx, db)
	isFenced := false
	if err == nil && options.Force && options.Primary != nil {
		isFenced, err = fencePrimary(ctx, db, options.Primary)
	}
	if err == nil && engine.UnwrapHandle(db).GetReader().Partitions.Directory.Standby != nil {
		if err = runPromotion(ctx, db, options, status.IsSealed); err == nil {
			status, err = GetStandbyStatus(ctx, db)
		}
	}
	if status.IsPrimaryFenced = status.IsPrimaryFenced || isFenced; err == nil && !options.Force && !status.IsLossless {
		err = standby.ErrForced
	}
	return status, err
}

func runPromotion(ctx context.Context, db *ledger.DB, options PromoteOptions, isSealed bool) error {
	return runOnReplica(ctx, db, "promote", func(ctx context.Context, replica *standby.Replica) error {
		if options.Force {
			return replica.Promote(ctx, nil)
		}
		primary := engine.UnwrapHandle(options.Primary)
		if err := replica.CheckPrimary(ctx, primary); err != nil {
			return err
		}
		if !isSealed {
			if err := SetReadOnly(ctx, options.Primary, true); err != nil {
				return fmt.Errorf("stop the writes of the primary: %w", err)
			}
		}
		return replica.Promote(ctx, &standby.Primary{Engine: primary, LoadFence: func(ctx context.Context) (uint64, error) {
			state, err := GetReadOnlyState(ctx, options.Primary)
			if state.WritablePartitionCount > 0 {
				return 0, err
			}
			return state.maxVersion, err
		}})
	})
}

// fencePrimary precedes the forced promotion of db. It logs a failure of the primary, and returns only its refusal or a failure of db.
func fencePrimary(ctx context.Context, db, primary *ledger.DB) (isFenced bool, err error) {
	partitions, source := engine.UnwrapHandle(db).GetReader().Partitions, engine.UnwrapHandle(primary)
	checkpoint, err := directory.LoadCheckpoint(ctx, partitions.Store, partitions.Directory.Names)
	if err != nil {
		return false, err
	}
	if id := source.GetReader().Partitions.Directory.Names.ID; id != checkpoint.Primary {
		partitions.Settings.Logger.WarnContext(ctx, "ledger: the given primary is another database, so the forced promotion leaves it unchanged", "id", fmt.Sprintf("%x", id))
		return false, nil
	}
	claimErr := runWithTimeout(ctx, claimTimeout, func(ctx context.Context) error {
		err := standby.ForceSuccession(ctx, source, partitions.Directory.Names.ID, 0)
		if errors.Is(err, ErrOtherStandbyPromoted) {
			// Version 0.5 ends a claim only by a later fence.
			state, _ := GetReadOnlyState(ctx, primary)
			if retryErr := standby.ForceSuccession(ctx, source, partitions.Directory.Names.ID, state.maxVersion); retryErr == nil {
				return nil
			}
		}
		return err
	})
	if errors.Is(claimErr, ErrOtherStandbyPromoted) {
		return false, claimErr
	}
	timeout := fenceTimeout
	if claimErr != nil {
		timeout = claimTimeout / 2
	}
	fenceErr := runWithTimeout(ctx, timeout, func(ctx context.Context) error {
		// SetReadOnly stops at the first head that is damaged or does not answer.
		return errors.Join(runWithTimeout(ctx, timeout/2, func(ctx context.Context) error { return fenceAvailableHeads(ctx, source) }), SetReadOnly(ctx, primary, true))
	})
	if err := cmp.Or(claimErr, fenceErr); err != nil {
		partitions.Settings.Logger.WarnContext(ctx, "ledger: the forced promotion has not fenced all of the primary", "error", failure.FormatForLog(err))
		return false, ctx.Err()
	}
	return true, nil
}

func runWithTimeout(ctx context.Context, timeout time.Duration, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return run(ctx)
}

// fenceAvailableHeads makes each listed head read-only, whatever becomes of the others. It reports no failure of a head.
func fenceAvailableHeads(ctx context.Context, e *engine.Engine) error {
	partitions := e.GetReader().Partitions
	starts, err := partitions.Directory.ListStarts(ctx, keyrange.Range{})
	if err != nil {
		return err
	}
	_ = background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		if view, err := partitions.LoadHead(ctx, starts[index], partitions.RequireFresh()); err == nil && !view.IsReadOnly() {
			fence := head.NewReadOnlyFence(head.Fence{Version: view.GetReadOnlyVersion() / 2}, true)
			_, _ = partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindRaiseFence, RoutingKey: starts[index], Fences: []head.Fence{fence}})
		}
		return nil
	})
	return nil
}
