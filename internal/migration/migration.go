// Package migration upgrades a database to codec.FormatVersion. Its table lists every change that an upgrade makes.
//
// Invariants:
//   - A step starts only when its stage is stored, and a stage is stored only when the steps of all lower stages have succeeded.
//   - Every step is idempotent, and safe beside commits and beside other runs of any step. A repeated call therefore resumes an upgrade.
package migration

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// step is one migration.
type step struct {
	// version is the format that introduced the step, or everyFormat. Only an upgrade that passes that format runs it.
	version     int
	stage       directory.Stage
	description string
	run         func(*upgrade, context.Context) error
}

// everyFormat is the version of the steps that each upgrade runs.
const everyFormat = 0

// steps is ordered by stage. A standby runs those of format 4 too, and can commit no transaction.
var steps = []step{
	{2, directory.StagePending, "revoke the exports of format 1", (*upgrade).revokeExports},
	{codec.Format4, directory.StageMigrating, "add the cursor key", (*upgrade).addCursorKey},
	{everyFormat, directory.StageMigrating, "rewrite the registry", (*upgrade).rewriteRegistry},
	{everyFormat, directory.StageMigrating, "rewrite the roster", (*upgrade).rewriteRoster},
	{everyFormat, directory.StageMigrating, "rewrite the heads", (*upgrade).rewriteHeads},
	{everyFormat, directory.StageMigrating, "rewrite the merged heads", (*upgrade).rewriteMergedHeads},
	{everyFormat, directory.StageMigrating, "resolve the earlier intents", (*upgrade).resolveEarlierIntents},
	{codec.Format3, directory.StageMigrating, "add the floor of a restore by version 0.1", (*upgrade).addRestoreFloor},
	{codec.Format3, directory.StageMigrating, "record the last timestamp without schema versions", (*upgrade).storeLegacyTimestamp},
	{everyFormat, directory.StageActivating, "raise the format fence", (*upgrade).raiseFormatFence},
	{codec.Format4, directory.StageActivating, "erase the values of dropped indexes", (*upgrade).scrubManifests},
	{codec.Format4, directory.StageActivating, "wait for the cached heads to expire", (*upgrade).waitForCachedHeads},
}

// upgrade is one call of FinalizeUpgrade.
type upgrade struct {
	engine     *engine.Engine
	partitions *partition.Manager
	format     *directory.Format
	// target is the format that the running steps produce.
	target   int
	position *Position
}

// Position is how far an upgrade has come. It is safe for concurrent use.
type Position struct {
	// Step describes the running step. It is nil before the first, and in the final wait, which has no progress.
	Step atomic.Pointer[string]
	// HeadCount counts the heads that Step has finished.
	HeadCount atomic.Int64
}

// FinalizeUpgrade runs the steps that the database of e still needs, and updates position. It cannot be undone.
func FinalizeUpgrade(ctx context.Context, e *engine.Engine, position *Position) error {
	partitions := e.GetResolver().Partitions
	u := &upgrade{engine: e, partitions: partitions, format: partitions.Directory.Format, position: position}
	if err := u.runStep(ctx, u.format.ReloadMarker); err != nil {
		return err
	}
	// An upgrade that an earlier release has begun ends first, so that the active format never decreases.
	for u.format.GetVersion() < codec.FormatVersion {
		if err := u.runUpgrade(ctx, directory.Upgrade{Target: u.format.GetUpgrade().Target, Stage: directory.StageComplete}); err != nil {
			return err
		}
	}
	return nil
}

// UpgradeStandby runs the steps up to those of last in the standby that e has opened. If that is promoted before StageComplete, FinalizeUpgrade runs the rest.
func UpgradeStandby(ctx context.Context, e *engine.Engine, last directory.Upgrade) error {
	partitions := e.GetResolver().Partitions
	return (&upgrade{engine: e, partitions: partitions, format: partitions.Directory.Format, position: new(Position)}).runUpgrade(ctx, last)
}

func (u *upgrade) runUpgrade(ctx context.Context, last directory.Upgrade) error {
	target := last.Target
	u.target = target
	for _, next := range steps {
		progress := directory.Upgrade{Target: target, Stage: next.stage}
		if next.version != everyFormat && (next.version <= u.format.GetVersion() || next.version > target) || progress.IsBefore(u.format.GetUpgrade()) || last.IsBefore(progress) {
			continue
		}
		u.position.HeadCount.Store(0)
		u.position.Step.Store(&next.description)
		if err := u.advanceStage(ctx, progress); err != nil {
			return err
		}
		if err := next.run(u, ctx); err != nil {
			return fmt.Errorf("%s: %w", next.description, err)
		}
	}
	return u.advanceStage(ctx, last)
}

func (u *upgrade) advanceStage(ctx context.Context, progress directory.Upgrade) error {
	if !u.format.GetUpgrade().IsBefore(progress) {
		return nil
	}
	return u.runStep(ctx, func(ctx context.Context) error { return u.format.AdvanceStage(ctx, progress) })
}

func (u *upgrade) scrubManifests(ctx context.Context) error {
	return schema.ScrubAllManifests(ctx, u.engine)
}

// waitForCachedHeads returns when each listing reads a rewritten head, from which its instance learns of the cursor key.
func (u *upgrade) waitForCachedHeads(ctx context.Context) error {
	u.position.Step.Store(nil)
	return background.SleepFor(ctx, u.partitions.Settings.ReclaimDelay)
}

func (u *upgrade) storeLegacyTimestamp(ctx context.Context) error {
	return catalog.StoreLegacyTimestamp(ctx, u.engine)
}

// runStep calls run with the instance's timeout, and again after a retryable error.
func (u *upgrade) runStep(ctx context.Context, run func(context.Context) error) error {
	return u.engine.RunStep(ctx, "finalize_upgrade", run)
}
