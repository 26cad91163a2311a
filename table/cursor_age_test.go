package table_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The cursor is younger than HistoryAge, and the last commit of its partition is older.
func TestPassAfterMergeKeepsPageCursorOfIdleParent(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		d.database.EnableStoreTime()
		ctx, db, idleOrg, busyOrg := t.Context(), d.openDatabase(), getOrg(0), getOrg(1)
		putTitle := func(key agentKey) ledger.Commit {
			return requireResult(commitWrites(t, db, func(tx *ledger.Tx) { titles.PutRecord(tx, key, "title") }))(t)
		}
		putTitle(agentKey{idleOrg, 1})
		putTitle(agentKey{idleOrg, 2})
		replaced := putTitle(agentKey{busyOrg, 1})
		time.Sleep(time.Minute)
		putTitle(agentKey{busyOrg, 1})
		requireSuccess(t, titles.DeclareRetention(db, ledger.Retention{HistoryAge: time.Hour}))
		time.Sleep(55 * time.Minute)
		query := table.Query{Prefix: tuple.Tuple{idleOrg}, Limit: 1}
		first := requireResult(titles.ListPage(ctx, db, query, ""))(t)
		partitions := engine.UnwrapHandle(db).GetResolver().Partitions
		upper := requireResult(partitions.LoadHead(ctx, Orgs.GetParentBoundary(busyOrg), partitions.RequireFresh()))(t)
		requireSuccess(t, partitions.Maintenance.MergeHead(ctx, upper))
		time.Sleep(45 * time.Minute)
		if second := requireResult(titles.ListPage(ctx, db, query, first.Cursor))(t); len(second.Records) != 1 || second.Records[0].Key != (agentKey{idleOrg, 2}) {
			t.Errorf("second page=%+v, expected record 2", second)
		}
		requireError(t, getError(titles.LoadRecord(ctx, db, agentKey{busyOrg, 1}, ledger.AsOf(replaced.Timestamp))), ledger.ErrHistoryUnavailable)
	})
}
