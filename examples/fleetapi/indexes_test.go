package main

import (
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestOnlyRebuildIndexesCommandBuildsDroppedIndex(t *testing.T) {
	type memberKey struct{ Org, ID string }
	members := table.NewTable[memberKey, map[string]string]("members", table.InGroup(table.NewGroup[string]("org")))
	ctx, options := t.Context(), databaseOptions{storeURL: "file://" + t.TempDir()}
	err := runWithDatabase(ctx, options, func(db *ledger.DB) error {
		if err := errors.Join(service.BuildIndexes(ctx, db, table.BuildOptions{}), members.DropIndex(ctx, db, "folded-email", jobtest.WithNewID())); err != nil {
			return err
		}
		buildNewIndexes(ctx, db)
		if err := service.BuildIndexes(ctx, db, table.BuildOptions{}); !errors.Is(err, table.ErrIndexDropped) {
			t.Errorf("after a restart: err=%v, expected ErrIndexDropped", err)
		}
		command := newRebuildIndexesCommand()
		command.SetArgs([]string{"--store", options.storeURL})
		return errors.Join(command.ExecuteContext(ctx), service.BuildIndexes(ctx, db, table.BuildOptions{}))
	})
	if err != nil {
		t.Fatal(err)
	}
}
