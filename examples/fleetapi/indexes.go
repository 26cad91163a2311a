package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/table"
)

// buildNewIndexes omits dropped indexes, so that a restart during a rollback does not fail the earlier release's writes.
func buildNewIndexes(ctx context.Context, db *ledger.DB) {
	if err := service.BuildIndexes(ctx, db, table.BuildOptions{}); errors.Is(err, table.ErrIndexDropped) {
		slog.WarnContext(ctx, "an index was dropped; when no earlier release is running, run: fleetapi rebuild-indexes")
	} else if err != nil && ctx.Err() == nil {
		slog.ErrorContext(ctx, "index build failed; the next start resumes it", "error", err)
	}
}

func newRebuildIndexesCommand() *cobra.Command {
	var options databaseOptions
	command := &cobra.Command{
		Use:   "rebuild-indexes --store URL",
		Short: "Build the indexes that were dropped for a rollback",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithDatabase(command.Context(), options, func(db *ledger.DB) error {
				return service.BuildIndexes(command.Context(), db, table.BuildOptions{RebuildDropped: true})
			}, ledger.WithoutCreate())
		},
	}
	options.addFlags(command)
	return command
}
