package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/migration"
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
	// IsPrimaryFenced means that the primary is read-only, and refuses the promotion of its other standbys.
	// After a forced promotion, only the result of [PromoteStandby] has it.
	IsPrimaryFenced bool `json:"is_primary_fenced"`
	// IsSealed means that a promotion has fixed the last checkpoint, so that replication has ended. OnStatus never reports it.
	IsSealed bool `json:"is_sealed"`
	// HasPendingRemovals means that the standby still stores versions that an erasure or a retention policy had removed by CurrentAt.
	HasPendingRemovals bool `json:"has_pending_removals"`
	// HasNoncurrentVersions is the ledger.ErrVersionedBucket of the standby's erasures: old object versions in its bucket hold erased values. OnStatus never reports it.
	HasNoncurrentVersions bool `json:"has_noncurrent_versions,omitempty"`
}

func convertCheckpoint(c directory.Checkpoint) StandbyStatus {
	return StandbyStatus{c.Location, ledger.Timestamp(c.Timestamp), time.UnixMicro(int64(c.CurrentAt)).UTC(), c.IsPromoted, c.IsLossless, c.IsLossless, c.IsPromoted, c.HasPurges, false}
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
		if err == nil {
			status.HasNoncurrentVersions, err = standby.CheckHasNoncurrentVersions(ctx, e)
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
		if err := dir.Format.RequireFormat(ctx, codec.Format3); err != nil {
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
	replica, err := standby.OpenReplica(e, func(ctx context.Context, upgrade directory.Upgrade) error {
		return migration.UpgradeStandby(ctx, e, upgrade)
	})
	if err != nil {
		return err
	}
	return e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error { return run(ctx, replica) })
}
