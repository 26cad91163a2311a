package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// StandbyStatus describes a database that [ReplicateDatabase] has created.
type StandbyStatus struct {
	// PrimaryLocation is ReplicateOptions.PrimaryLocation.
	PrimaryLocation string `json:"primary_location"`
	// Checkpoint is the timestamp of the state that reads see, or at which the database was promoted.
	Checkpoint ledger.Timestamp `json:"checkpoint"`
	// CurrentAt is a time by the clock of a replicator. The checkpoint has every commit that was acknowledged before it.
	CurrentAt  time.Time `json:"current_at"`
	IsPromoted bool      `json:"is_promoted"`
	// IsLossless means that the promotion has stopped the primary, and has copied all its commits.
	IsLossless bool `json:"is_lossless"`
	// IsSealed means that a promotion has fixed the last checkpoint, so that replication has ended. OnStatus never reports it.
	IsSealed bool `json:"is_sealed"`
	// HasPendingRemovals means that the standby still stores versions that an erasure or a retention policy had removed by CurrentAt.
	HasPendingRemovals bool `json:"has_pending_removals"`
}

func convertCheckpoint(c directory.Checkpoint) StandbyStatus {
	return StandbyStatus{c.Location, ledger.Timestamp(c.Timestamp), time.UnixMicro(int64(c.CurrentAt)).UTC(), c.IsPromoted, c.IsLossless, c.IsPromoted, c.HasPurges}
}

// GetStandbyStatus returns ledger.ErrInvalidArgument if db never was a standby.
func GetStandbyStatus(ctx context.Context, db *ledger.DB) (status StandbyStatus, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "get_standby_status", func(ctx context.Context) error {
		checkpoint, err := directory.LoadCheckpoint(ctx, e.GetReader().Store, e.GetReader().Partitions.Directory.Names)
		if status = convertCheckpoint(checkpoint); err == nil && checkpoint.Timestamp == 0 {
			err = fmt.Errorf("%w: the database is not a standby", ledger.ErrInvalidArgument)
		}
		if err == nil && !status.IsPromoted {
			status.IsSealed, err = standby.CheckIsSealed(ctx, e)
		}
		return err
	})
	return status, err
}

// ReplicateOptions configure [ReplicateDatabase].
type ReplicateOptions struct {
	// PrimaryLocation, such as a URL, is stored with a new standby. "ledger promote" opens it.
	PrimaryLocation string
	// OnProgress reports the first copy. OnStatus is then called about four times a second, and must not block.
	OnProgress ProgressFunc
	OnStatus   func(StandbyStatus)
	// DatabaseOptions configure the instance of the standby. They must be the same in all processes.
	DatabaseOptions []ledger.Option
}

// ReplicateDatabase keeps a standby of primary in store, and creates that first if store is empty. The standby gets all
// versions with their timestamps and transaction IDs, and all removals. An instance that opens it reads one consistent
// checkpoint, usually a few seconds old. Its transactions, waits and feeds get ledger.ErrReadOnly.
//
// The call returns the error of ctx, or nil once [PromoteStandby] has begun. Once the standby exists, it outlasts outages of either store.
// Any number of processes may call it at once, and each may be killed or paused. They share the first copy. Afterwards one works, and the others take over within seconds.
func ReplicateDatabase(ctx context.Context, store objectstore.Store, primary *ledger.DB, options ReplicateOptions) error {
	source := engine.UnwrapHandle(primary)
	return source.RunUnboundedOperation(ctx, "replicate", func(ctx context.Context) error {
		dir := source.GetReader().Partitions.Directory
		if dir.Standby != nil {
			return fmt.Errorf("%w: the primary is a standby itself", ledger.ErrInvalidArgument)
		}
		if err := dir.Format.RequireCurrentFormat(ctx); err != nil {
			return err
		}
		err := storeio.UseClient(ctx, store, options.DatabaseOptions, func(client *storeio.Client) error { return seedStandby(ctx, store, client, source, options) })
		if err != nil {
			return err
		}
		db, err := ledger.OpenDatabase(ctx, store, append([]ledger.Option{ledger.WithoutCreate()}, options.DatabaseOptions...)...)
		if err != nil {
			return err
		}
		defer db.Close(ctx) // Other processes finish its background work.
		return runOnReplica(ctx, db, "replicate", func(ctx context.Context, replica *standby.Replica) error {
			if err := replica.CheckPrimary(ctx, source); err != nil {
				return err
			}
			if err := replica.ScrubSeed(ctx); err != nil {
				return err
			}
			return replica.FollowPrimary(ctx, source, func(checkpoint directory.Checkpoint) {
				if options.OnStatus != nil {
					options.OnStatus(convertCheckpoint(checkpoint))
				}
			})
		})
	})
}

func runOnReplica(ctx context.Context, db *ledger.DB, name string, run func(context.Context, *standby.Replica) error) error {
	e := engine.UnwrapHandle(db)
	replica, err := standby.OpenReplica(e)
	if err != nil {
		return err
	}
	return e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error { return run(ctx, replica) })
}

// ErrOtherStandbyPromoted is the ErrInvalidArgument of [PromoteStandby] once the promotion of another standby
// has stopped the same primary. If that promotion will never finish, [SetReadOnly] with false releases the primary.
var ErrOtherStandbyPromoted = standby.ErrOtherSuccessor

// PromoteOptions configure [PromoteStandby]. Exactly one field must be set.
type PromoteOptions struct {
	// Primary is made read-only, and the standby then gets all its commits.
	Primary *ledger.DB
	// Force is for an unreachable primary. The database keeps the whole transactions up to the returned checkpoint, and lacks
	// all later ones. Nothing stops the primary: its instances keep acknowledging commits until you fence it.
	Force bool
}

// PromoteStandby turns the standby db into an ordinary database. No replicator can add a version afterwards. Idempotency keys, job IDs and
// feed cursors of the primary keep working. Every instance, db included, must open the database again. After an error, call it again.
// With Primary, it returns ledger.ErrInvalidArgument once a forced promotion has begun, and [ErrOtherStandbyPromoted] for a second standby.
func PromoteStandby(ctx context.Context, db *ledger.DB, options PromoteOptions) (StandbyStatus, error) {
	if (options.Primary != nil) == options.Force {
		return StandbyStatus{}, fmt.Errorf("%w: a promotion needs either Primary or Force", ledger.ErrInvalidArgument)
	}
	status, err := GetStandbyStatus(ctx, db)
	if err == nil && engine.UnwrapHandle(db).GetReader().Partitions.Directory.Standby != nil {
		if err = runPromotion(ctx, db, options, status.IsSealed); err == nil {
			status, err = GetStandbyStatus(ctx, db)
		}
	}
	if err == nil && !options.Force && !status.IsLossless {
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
