package table_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestBuildRegistersNewTableAfterManyDrops(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "build-skips-new-table")
	for _, dropCount := range []int{255, 256} {
		ctx, db := t.Context(), ledgertest.OpenDatabase(t)
		requireSuccess(t, table.RecordTableDrops(ctx, db, dropCount))
		byRank := table.DeclareIndex[string](table.NewTable[int, rankedTask]("tasks"), "rank", table.OnField("Rank"))
		requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
		_ = insertZeroValue(t, db, table.NewTable[int, rankedTask]("tasks"), 1) // A registered index refuses this older release.
		if _, err := byRank.LoadRange(ctx, db, table.Query{}); dropCount == 256 && errors.Is(err, table.ErrIndexNotReady) {
			bug.Errorf("LoadRange: %v, expected a ready index after BuildIndex", err)
		} else {
			requireSuccess(t, err)
		}
		requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
		requireResult(byRank.LoadRange(ctx, db, table.Query{}))(t)
	}
}

func TestErasedLogIsFoundAfterManyErasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount = 4
		bug, ctx, db := knownbug.ExpectFailure(t, "erased-log-is-not-found"), t.Context(), ledgertest.OpenDatabase(t, func(c *config.Config) { c.MaxErasureFloorCount = 1 })
		var logs []*table.Log[string, int]
		for index := range logCount {
			logs = append(logs, table.NewLog[string, int](fmt.Sprint("events", index)))
		}
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			for _, log := range logs {
				log.AppendRecord(tx, "acme", 1)
			}
		}))(t)
		for _, log := range logs {
			requireSuccess(t, log.EraseStream(ctx, db, "acme", jobtest.WithNewID()))
		}
		for index := range logs {
			if _, err := table.OpenCollection(ctx, db, fmt.Sprint("events", index), table.KindLog); err != nil {
				requireError(t, err, ledger.ErrNotFound)
				bug.Errorf("OpenCollection: %v, expected the log", err)
			}
		}
	})
}
