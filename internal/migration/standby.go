package migration

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// UpgradeStandby runs the steps of every format, up to those of progress, in the standby that e has opened.
// The other steps change versions, which it copies. If it is promoted before StageComplete, FinalizeUpgrade runs them.
func UpgradeStandby(ctx context.Context, e *engine.Engine, progress directory.Upgrade) error {
	partitions := e.GetResolver().Partitions
	u := &upgrade{engine: e, partitions: partitions, format: partitions.Directory.Format, target: progress.Target}
	for _, next := range steps {
		if next.version != everyFormat || next.stage > progress.Stage {
			continue
		}
		if err := u.advanceStage(ctx, directory.Upgrade{Target: u.target, Stage: next.stage}); err != nil {
			return err
		}
		if err := next.run(u, ctx); err != nil {
			return fmt.Errorf("%s: %w", next.description, err)
		}
	}
	return u.advanceStage(ctx, progress)
}
