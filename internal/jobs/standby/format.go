package standby

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// A standby has the storage format of its primary, so that the primary's instances can fail over to it. Its upgrade begins before a
// pass with versions of the later format is staged. It is complete only once a pass has all that the primary's upgrade has committed.

// FormatUpgrader brings the standby to an upgrade, whose stage is at least StageMigrating.
type FormatUpgrader func(context.Context, directory.Upgrade) error

// loadPrimaryFormat returns the last format whose upgrade is complete in primary. It sends no request unless the standby can still follow one.
func (r *Replica) loadPrimaryFormat(ctx context.Context, primary *engine.Engine) (version int, err error) {
	format := primary.GetReader().Partitions.Directory.Format
	if max(format.GetVersion(), r.partitions.Directory.Format.GetVersion()) < codec.FormatVersion {
		err = format.ReloadMarker(ctx)
	}
	return format.GetVersion(), err
}

// prepareFormat precedes the staging of c.next. A scrub must be in the pass with the version of the catalog that records it, so the
// standby activates format 4 for it. No step of the stages that this ends commits a transaction, so the standby then lacks none of their work.
func (c *capture) prepareFormat(ctx context.Context) error {
	if c.hasScrub {
		if err := c.followUpgrade(ctx, directory.Upgrade{Target: codec.Format4, Stage: directory.StageActivating}); err != nil {
			return err
		}
	}
	return c.followUpgrade(ctx, directory.Upgrade{Target: int(c.formatVersion.GetValue()), Stage: directory.StageMigrating})
}

func (r *Replica) followUpgrade(ctx context.Context, upgrade directory.Upgrade) error {
	if upgrade.Target <= r.partitions.Directory.Format.GetVersion() || !r.upgrade.IsBefore(upgrade) {
		return nil
	}
	err := r.upgradeFormat(ctx, upgrade)
	if err == nil {
		r.upgrade = upgrade
	}
	return err
}
