// Package migration upgrades a database to codec.FormatVersion. Its table lists every change that an upgrade makes.
//
// Invariants:
//   - A step starts only when its stage is stored, and a stage is stored only when the steps of all lower stages have succeeded.
//   - Every step is idempotent, and safe beside commits and beside other runs of any step. A repeated call therefore resumes an upgrade.
package migration

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// step is one migration.
type step struct {
	// version is the format that introduced the step. A database of that format or a later one skips it.
	version     int
	stage       directory.Stage
	description string
	run         func(*upgrade, context.Context) error
}

// steps is ordered by stage.
var steps = []step{
	{2, directory.StagePending, "revoke the exports of format 1", (*upgrade).revokeExports},
	{3, directory.StageMigrating, "rewrite the registry", (*upgrade).rewriteRegistry},
	{3, directory.StageMigrating, "rewrite the roster", (*upgrade).rewriteRoster},
	{3, directory.StageMigrating, "rewrite the heads", (*upgrade).rewriteHeads},
	{3, directory.StageMigrating, "rewrite the merged heads", (*upgrade).rewriteMergedHeads},
	{3, directory.StageMigrating, "resolve the earlier intents", (*upgrade).resolveEarlierIntents},
	{3, directory.StageMigrating, "add the floor of a restore by version 0.1", (*upgrade).addRestoreFloor},
	{3, directory.StageActivating, "raise the format fence", (*upgrade).raiseFormatFence},
}

// upgrade is one call of FinalizeUpgrade.
type upgrade struct {
	engine     *engine.Engine
	partitions *partition.Manager
	format     *directory.Format
}

// FinalizeUpgrade runs the steps that the database of e still needs. It cannot be undone.
func FinalizeUpgrade(ctx context.Context, e *engine.Engine) error {
	partitions := e.GetResolver().Partitions
	u := &upgrade{engine: e, partitions: partitions, format: partitions.Directory.Format}
	if err := u.runStep(ctx, u.format.ReloadMarker); err != nil {
		return err
	}
	for _, next := range steps {
		if u.format.GetVersion() >= next.version || u.format.GetStage() > next.stage {
			continue
		}
		if err := u.advanceStage(ctx, next.stage); err != nil {
			return err
		}
		if err := next.run(u, ctx); err != nil {
			return fmt.Errorf("%s: %w", next.description, err)
		}
	}
	return u.advanceStage(ctx, directory.StageComplete)
}

func (u *upgrade) advanceStage(ctx context.Context, stage directory.Stage) error {
	if u.format.GetStage() >= stage {
		return nil
	}
	return u.runStep(ctx, func(ctx context.Context) error { return u.format.AdvanceStage(ctx, stage) })
}

// runStep calls run with the instance's timeout, and again after a retryable error.
func (u *upgrade) runStep(ctx context.Context, run func(context.Context) error) error {
	return u.engine.RunStep(ctx, "finalize_upgrade", run)
}
