package table_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestIndexReadBeforeDropTableIsRefused(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db, ctx := newSchema("name"), d.openDatabase(), t.Context()
		beforeCreation := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { tx.PutValue("key", nil) }))(t)
		asOf := ledger.AsOf(requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, firstKey, agent{Name: "ada"}) }))(t).Timestamp)
		outdated := d.openDatabase()
		requireResult(s.byName.LoadRecord(ctx, outdated, "ada", asOf))(t)
		requireRefusals := func() {
			t.Helper()
			for _, reader := range []*ledger.DB{db, outdated, d.openDatabase()} {
				requireError(t, getError(s.byName.LoadRange(ctx, reader, table.Query{}, asOf)), ledger.ErrHistoryUnavailable)
				requireError(t, getError(s.byName.LoadRecord(ctx, reader, "ada", asOf)), ledger.ErrHistoryUnavailable)
				requireError(t, getError(s.byName.ListPage(ctx, reader, table.Query{}, "", asOf)), ledger.ErrHistoryUnavailable)
				requireError(t, getError(collectRecords(s.byName.ScanRecords(ctx, reader, table.Query{}, asOf))), ledger.ErrHistoryUnavailable)
			}
		}
		requireSuccess(t, s.agents.DropTable(ctx, db, jobtest.WithNewID()))
		time.Sleep(time.Minute) // Cached heads still give the earlier answer.
		requireRefusals()
		requireError(t, getError(table.OpenCollection(ctx, db, s.agents.GetName(), table.KindTable)), ledger.ErrNotFound)

		recreation := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, firstKey, agent{Name: "bob"}) }))(t)
		requireSuccess(t, putValue(t, db, accounts, account{})) // A later version of the catalog.
		requireRefusals()
		requireResult(s.byName.LoadRecord(ctx, db, "bob", ledger.AsOf(recreation.Timestamp)))(t)
		requireError(t, getError(s.byName.LoadRecord(ctx, db, "ada", ledger.AsOf(beforeCreation.Timestamp))), ledger.ErrNotFound)
	})
}

func TestWaitWakesAfterIndexBuild(t *testing.T) {
	for _, usesPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("usesPeers=", usesPeers), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, database := newSchema("tag"), ledgertest.NewDatabase(t)
				waiter, builder := database.OpenInstance().DB, database.OpenInstance().DB
				if usesPeers {
					peers := database.OpenPeers(2)
					waiter, builder = peers[0].DB, peers[1].DB
				}
				newSchema().putTaggedAgent(t, builder)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				result := make(chan error, 1)
				go func() {
					result <- waiter.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
						records, err := s.byTag.GetRange(tx, table.Query{})
						if errors.Is(err, table.ErrIndexNotReady) {
							return false, nil
						}
						return len(records) > 0, err
					})
				}()
				time.Sleep(time.Minute)
				requireSuccess(t, errors.Join(s.byTag.BuildIndex(ctx, builder, table.BuildOptions{}), <-result))
			})
		})
	}
}

func TestReadOnlyDatabaseListsUnversionedIndex(t *testing.T) {
	const agentCount, orgCount, pageSize = 300, 2, 100
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s, db, ctx := newSchema("tag"), d.openDatabase(), t.Context()
		s.insertAgents(t, db, agentCount, orgCount)
		// These writes leave the entries unchanged. Their record is on the last page.
		lastKey, last := getInitialAgent(agentCount-1, orgCount)
		last.Revision = 1
		requireSuccess(t, errors.Join(s.putAgent(t, db, lastKey, last), admin.SetReadOnly(ctx, db, true)))
		requireSnapshot := func(records []table.Record[agentKey, agent]) {
			t.Helper()
			if len(records) != agentCount || records[agentCount-1].Value.Revision != 1 {
				t.Fatalf("records=%v, expected %d that end with revision 1", records, agentCount)
			}
		}
		query := table.Query{Prefix: tuple.Tuple{"linux"}}
		requireSnapshot(requireResult(collectRecords(s.byTag.ScanRecords(ctx, d.openDatabase(), query)))(t))

		query.Limit = pageSize
		first := requireResult(s.byTag.ListPage(ctx, d.openDatabase(), query, ""))(t)
		second := requireResult(s.byTag.ListPage(ctx, d.openDatabase(), query, first.Cursor))(t)
		last.Revision = 2
		requireSuccess(t, errors.Join(admin.SetReadOnly(ctx, db, false), s.putAgent(t, db, lastKey, last)))
		third := requireResult(s.byTag.ListPage(ctx, d.openDatabase(), query, second.Cursor))(t)
		requireSnapshot(append(append(first.Records, second.Records...), third.Records...))
	})
}

func TestReadOnlyDatabaseReadsIndexOfUnusedTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db, writer, ctx := newSchema("name"), d.openDatabase(), d.openDatabase(), t.Context()
		requireSuccess(t, admin.SetReadOnly(ctx, db, true))
		requireError(t, getError(s.byName.LoadRecord(ctx, db, "ada")), ledger.ErrNotFound)
		if page := requireResult(s.byName.ListPage(ctx, db, table.Query{}, ""))(t); len(page.Records) > 0 {
			t.Fatalf("page=%v, expected no record", page)
		}

		ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
		defer cancel()
		result := make(chan error, 2)
		go func() { result <- s.byName.WaitForChange(ctx, db, table.Query{}) }()
		go func() {
			result <- db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
				records, err := s.byName.GetRange(tx, table.Query{})
				return len(records) > 0, err
			})
		}()
		time.Sleep(time.Minute)
		if len(result) > 0 {
			t.Fatalf("err=%v, expected both waits to last until the write", <-result)
		}
		requireSuccess(t, errors.Join(admin.SetReadOnly(ctx, writer, false), s.putAgent(t, writer, firstKey, agent{Name: "ada"}), <-result, <-result))
	})
}

func TestOutdatedCatalogReportsNoFinishedDrop(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db, operator := newSchema("tag"), d.openDatabase(), d.openDatabase()
		s.putTaggedAgent(t, db)
		requireSuccess(t, s.agents.DropTable(t.Context(), operator, jobtest.WithNewID()))
		if page := requireResult(s.byTag.ListPage(t.Context(), db, table.Query{}, ""))(t); len(page.Records) > 0 {
			t.Errorf("page=%v, expected no record", page)
		}
		requireSuccess(t, errors.Join(s.agents.DropTable(t.Context(), operator, jobtest.WithNewID()), s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID())))
	})
}
