package table_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// openWithDroppedTable returns the schema with the index "name", and the instance that has written and dropped its table.
func (d deployment) openWithDroppedTable(t *testing.T) (schema, *ledger.DB) {
	s, db := newSchema("name"), d.openDatabase()
	requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}))
	requireSuccess(t, s.agents.DropTable(t.Context(), db, jobtest.WithNewID()))
	return s, db
}

func TestIndexReadDoesNotRegisterDroppedTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := d.openWithDroppedTable(t)
		ctx := t.Context()
		requireError(t, getError(s.byName.LoadRecord(ctx, db, "ada")), ledger.ErrNotFound)
		requireError(t, getError(s.byName.LoadRecord(ctx, db, "ada", ledger.AsOf(db.GetTimestamp()))), ledger.ErrNotFound)
		requireError(t, getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error { return getError(s.byName.GetRecord(tx, "ada")) })), ledger.ErrNotFound)
		if page := requireResult(s.byName.ListPage(ctx, db, table.Query{}, ""))(t); len(page.Records) > 0 {
			t.Errorf("page=%v, expected no record", page)
		}
		for record, err := range s.byName.ScanRecords(ctx, db, table.Query{}) {
			t.Errorf("record=%v err=%v, expected an empty scan", record, err)
		}
		if indexes := requireResult(s.agents.ListIndexes(ctx, db))(t); len(indexes) > 0 {
			t.Errorf("indexes=%v, expected none", indexes)
		}
		if report := requireResult(s.agents.VerifyIndexes(ctx, db))(t); report.RecordCount != 0 {
			t.Errorf("report=%v, expected no record", report)
		}
		waitContext, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		requireError(t, s.byName.WaitForChange(waitContext, db, table.Query{}), context.DeadlineExceeded)

		requireSuccess(t, newSchema().putAgent(t, d.openDatabase(), firstKey, agent{Name: "ada"}))
		requireError(t, getError(s.byName.LoadRecord(ctx, db, "ada")), table.ErrIndexNotReady)
	})
}

func TestTransactionReadsItsOwnWriteToDroppedTable(t *testing.T) {
	for _, readsFirst := range []bool{false, true} {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			s, db := d.openWithDroppedTable(t)
			requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				if readsFirst {
					requireError(t, getError(s.byName.GetRecord(tx, "bob")), ledger.ErrNotFound)
				}
				s.agents.InsertRecord(tx, firstKey, agent{Name: "bob"})
				requireResult(s.byName.GetRecord(tx, "bob"))(t)
				return nil
			}))(t)
			s.requireConsistentIndexes(t, db, 1)
		})
	}
}

func TestReadOfDroppedTableConflictsWithItsFirstWrite(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := d.openWithDroppedTable(t)
		runCount := 0
		var readErr error
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			readErr = getError(s.byName.GetRecord(tx, "bob"))
			if runCount++; runCount == 1 {
				requireSuccess(t, s.putAgent(t, d.openDatabase(), firstKey, agent{Name: "bob"}))
			}
			accountTexts.PutRecord(tx, "key", "text")
			return nil
		}))(t)
		requireSuccess(t, readErr)
	})
}

func TestSnapshotOfDroppedTableRepeatsAfterWriteWithSlowClock(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := d.openWithDroppedTable(t)
		time.Sleep(time.Minute)
		asOf := ledger.AsOf(db.GetTimestamp())
		requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "bob", asOf)), ledger.ErrNotFound)
		requireSuccess(t, s.putAgent(t, d.openDatabase(withClockOffset(-30*time.Second)), agentKey{getOrg(7), 7}, agent{Name: "bob"}))
		requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "bob", asOf)), ledger.ErrNotFound)
	})
}

// The waiter is cut off during the writes, so that they precede its change of the index.
func TestWaitWithoutVersionedIndexEndsOnlyForItsQuery(t *testing.T) {
	otherKey, query := agentKey{getOrg(7), 7}, table.Query{Start: tuple.Tuple{"a"}, End: tuple.Tuple{"b"}, Limit: 1}
	for name, writes := range map[string][]agent{
		"no write":    nil,
		"update":      {{Name: "amy", Revision: 2}},
		"out":         {{Name: "zoe"}},
		"in, and out": {{Name: "ann"}, {Name: "zoe"}},
	} {
		for _, state := range []string{"read-only", "read-only twice", "dropped"} {
			if name == "out" && state == "dropped" {
				continue // That table has no record in query.
			}
			for _, offset := range []time.Duration{0, -time.Hour, time.Hour} {
				t.Run(fmt.Sprint(name, "/", state, "/", offset), func(t *testing.T) {
					runDeployment(t, 1, func(t *testing.T, d deployment) {
						s, db, writer, waiter := newSchema("name"), d.openDatabase(), d.openDatabase(withClockOffset(offset)), d.database.OpenInstance()
						ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
						defer cancel()
						requireSuccess(t, errors.Join(s.putAgent(t, db, agentKey{getOrg(3), 3}, agent{Name: "abe"}), s.putAgent(t, db, firstKey, agent{Name: "amy"})))
						if state == "dropped" {
							requireSuccess(t, s.agents.DropTable(ctx, db, jobtest.WithNewID()))
						} else {
							requireSuccess(t, admin.SetReadOnly(ctx, db, true))
						}
						result := make(chan error, 1)
						go func() { result <- s.byName.WaitForChange(ctx, waiter.DB, query) }()
						time.Sleep(time.Minute)
						waiter.DisconnectStore()
						requireSuccess(t, errors.Join(admin.SetReadOnly(ctx, writer, false), s.putAgent(t, writer, otherKey, agent{Name: "tom"})))
						for _, value := range writes {
							requireSuccess(t, s.putAgent(t, writer, firstKey, value))
						}
						requireSuccess(t, admin.SetReadOnly(ctx, writer, state == "read-only twice"))
						waiter.ReconnectStore()
						if writes == nil {
							if time.Sleep(2 * time.Minute); len(result) > 0 {
								t.Fatalf("err=%v, expected the wait to outlast a write outside its query", <-result)
							}
							requireSuccess(t, errors.Join(admin.SetReadOnly(ctx, writer, false), s.putAgent(t, writer, firstKey, agent{Name: "amy", Revision: 3})))
						}
						requireSuccess(t, <-result)
					})
				})
			}
		}
	}
}
