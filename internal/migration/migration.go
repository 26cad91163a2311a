// Package migration upgrades a database to codec.FormatVersion. Its table lists every change that an upgrade makes.
//
// Invariants:
//   - A step starts only when its stage is stored, and a stage is stored only when the steps of all lower stages have succeeded.
//   - Every step is idempotent, and safe beside commits and beside other runs of any step. A repeated call therefore resumes an upgrade.
package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/objectstore"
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
	{3, directory.StageMigrating, "rewrite the heads", (*upgrade).rewriteHeads},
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
	if err := u.format.ReloadMarker(ctx); err != nil {
		return err
	}
	for _, next := range steps {
		if u.format.GetVersion() >= next.version || u.format.GetStage() > next.stage {
			continue
		}
		if err := u.format.AdvanceStage(ctx, next.stage); err != nil {
			return err
		}
		if err := next.run(u, ctx); err != nil {
			return fmt.Errorf("%s: %w", next.description, err)
		}
	}
	return u.format.AdvanceStage(ctx, directory.StageComplete)
}

// revokeExports keeps increments from continuing the exports that version 0.3 took of format 1. The heads have not stored their timestamps.
func (u *upgrade) revokeExports(ctx context.Context) error {
	exports, err := u.partitions.Store.ListObjects(ctx, u.partitions.Directory.Names.GetExportPrefix())
	if err == nil {
		err = u.format.ReloadMarker(ctx) // After the listing, so that the listed exports precede the upgrade.
	}
	if err != nil || u.format.IsWritable() {
		return err
	}
	for _, export := range exports {
		_, err := u.partitions.Store.PutIdempotently(ctx, export.Name, codec.SealEnvelope(codec.KindProbe, nil), export.ETag)
		if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
	return nil
}

// rewriteHeads upgrades the head of every key.
func (u *upgrade) rewriteHeads(ctx context.Context) error {
	return u.partitions.VisitHeads(ctx, keyrange.Set{{}}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		result, err := u.partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindUpgradeFormat, RoutingKey: part[0].Start, Edit: &head.Edit{}})
		return result.View, err
	})
}
