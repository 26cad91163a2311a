package table_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// putRevisions sets a field that the indexes "name" and "tag" ignore, in agents of insertAgents.
func (s schema) putRevisions(t *testing.T, db *ledger.DB, orgCount, revision int, numbers ...int) ledger.Commit {
	return requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for _, number := range numbers {
			key, value := getInitialAgent(number, orgCount)
			value.Revision = revision
			s.agents.PutRecord(tx, key, value)
		}
	}))(t)
}

func requireRevisions(t *testing.T, records []table.Record[agentKey, agent], expected ...int) {
	t.Helper()
	if !slices.EqualFunc(records, expected, func(record table.Record[agentKey, agent], revision int) bool {
		return record.Value.Revision == revision
	}) {
		t.Fatalf("records=%+v, expected the revisions %v", records, expected)
	}
}

func TestUpdateSkipsUnchangedEntries(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, writer, reader := newSchema("name", "tag"), d.openInstance(fixedLatency), d.openDatabase()
		s.insertAgents(t, writer.DB, 2, 2)
		for revision := 1; revision <= 2; revision++ {
			measured := measureCost(writer, func() { s.putRevisions(t, writer.DB, 2, revision, 1) })
			if expected := (cost{roundTripCount: 2, getCount: 1, putCount: 1}); measured != expected {
				t.Errorf("revision=%d: cost=%+v, expected %+v", revision, measured, expected)
			}
			requireRevisions(t, requireResult(s.byName.LoadRange(t.Context(), reader, table.Query{}))(t), 0, revision)
			requireRevisions(t, requireResult(collectRecords(s.byName.ScanRecords(t.Context(), reader, table.Query{})))(t), 0, revision)
			if record := requireResult(s.byName.LoadRecord(t.Context(), reader, "agent-1"))(t); record.Value.Revision != revision {
				t.Errorf("record=%+v, expected revision %d", record, revision)
			}
		}
		s.requireConsistentIndexes(t, reader, 2)
	})
}

// openCursor returns the cursor after the first page of the index "name". It first builds the declaration indexName.
func openCursor(t *testing.T, db *ledger.DB, indexName string, query table.Query) string {
	index := newSchema(indexName).byName
	requireSuccess(t, index.BuildIndex(t.Context(), db, table.BuildOptions{}))
	return requireResult(index.ListPage(t.Context(), db, query, ""))(t).Cursor
}

func TestOnlyDeclarationMakesIndexVersioned(t *testing.T) {
	const agentCount = 300
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, writer, reader, ctx := newSchema("name"), d.openInstance(fixedLatency), d.openDatabase(), t.Context()
		s.insertAgents(t, writer.DB, agentCount, 2)
		countUpdatePuts := func() int {
			s.putRevisions(t, writer.DB, 2, 1, 1)
			return int(measureCost(writer, func() { s.putRevisions(t, writer.DB, 2, 2, 1) }).putCount)
		}
		paginated := newSchema("paginated name").byName
		requireResult(paginated.ListPage(ctx, reader, table.Query{}, ""))(t)
		requireResult(collectRecords(paginated.ScanRecords(ctx, reader, table.Query{})))(t)
		waitContext, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		requireError(t, paginated.WaitForChange(waitContext, reader, table.Query{}), context.DeadlineExceeded)
		if putCount := countUpdatePuts(); putCount != 1 {
			t.Errorf("after the reads: putCount=%d, expected 1", putCount)
		}
		requireSuccess(t, paginated.BuildIndex(ctx, reader, table.BuildOptions{}))
		if putCount := countUpdatePuts(); putCount == 1 {
			t.Error("after BuildIndex: putCount=1, expected the PUTs of the index too")
		}
	})
}

func TestIndexCursorHasExactlyTheEarlierUpdates(t *testing.T) {
	for _, indexName := range []string{"name", "paginated name"} {
		t.Run(indexName, func(t *testing.T) { checkCursorHasEarlierUpdates(t, indexName) })
	}
}

func checkCursorHasEarlierUpdates(t *testing.T, indexName string) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			s, writer, query := newSchema("name"), d.openDatabase(withClockOffset(offset)), table.Query{Limit: 1}
			s.insertAgents(t, writer, 2, 2)
			asOf := ledger.AsOf(s.putRevisions(t, writer, 2, 1, 1).Timestamp)
			cursors := map[int]string{}
			for revision := 2; revision <= 4; revision++ {
				s.putRevisions(t, writer, 2, revision, 1)
				cursors[revision] = openCursor(t, d.openDatabase(), indexName, query)
			}
			cursors[1] = requireResult(s.byName.ListPage(t.Context(), writer, query, "", asOf))(t).Cursor
			for revision, cursor := range cursors {
				requireRevisions(t, requireResult(s.byName.ListPage(t.Context(), d.openDatabase(), query, cursor))(t).Records, revision)
			}
			s.requireConsistentIndexes(t, writer, 1)
		})
	}
}

// The writer has intents during each step of BuildIndex and ListPage, and a clock that would put its commit below the cursor.
func TestIndexCursorIsRepeatableBesidePausedWriter(t *testing.T) {
	for _, indexName := range []string{"name", "paginated name"} {
		t.Run(indexName, func(t *testing.T) { checkCursorBesidePausedWriter(t, indexName) })
	}
}

func checkCursorBesidePausedWriter(t *testing.T, indexName string) {
	for step := range 24 {
		runDeployment(t, 3, func(t *testing.T, d deployment) {
			s, reader, query := newSchema("name"), d.openDatabase(), table.Query{Limit: 1}
			s.insertAgents(t, reader, 3, 3)
			resumed := make(chan struct{})
			writer := d.database.OpenInstance(ledger.WithStatusPlacement(ledger.DedicatedStatus), withBeforeFlip(func() { <-resumed })).DB
			time.Sleep(time.Second)
			s.putRevisions(t, d.openDatabase(withClockOffset(time.Hour)), 3, 1, 2)
			var writers sync.WaitGroup
			writers.Go(func() {
				time.Sleep(time.Duration(step) * roundTrip)
				s.putRevisions(t, writer, 3, 1, 1)
			})
			time.Sleep(6*roundTrip + roundTrip/2)
			cursor := openCursor(t, reader, indexName, query)
			close(resumed)
			before := requireResult(s.byName.ListPage(t.Context(), reader, query, cursor))(t).Records
			writers.Wait()
			revision := 0
			if indexName == "name" { // The snapshot of a whole table may have a commit that was in progress.
				revision = before[0].Value.Revision
			}
			requireRevisions(t, append(before, requireResult(s.byName.ListPage(t.Context(), d.openDatabase(), query, cursor))(t).Records...), revision, revision)
			requireRevisions(t, requireResult(s.byName.ListPage(t.Context(), reader, table.Query{}, ""))(t).Records, 0, 1, 1)
		})
	}
}

func TestFirstIndexCursorOpensDespiteShortDeadlines(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		s.insertAgents(t, db, 2, 2)
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 4*roundTrip)
			_, err := s.byName.ListPage(ctx, db, table.Query{}, "")
			if cancel(); !errors.Is(err, ledger.ErrRetryable) {
				requireSuccess(t, err)
				return
			}
		}
		t.Fatal("10 calls of ListPage timed out")
	})
}

func TestLookupDoesNotTrustCachedEntry(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, writer, reader := newSchema("name"), d.openDatabase(), d.openDatabase()
		keys := []agentKey{{getOrg(0), 0}, {getOrg(1), 1}}
		for round := range 4 {
			holder := keys[round%2]
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				s.agents.PutRecord(tx, holder, agent{Name: "leader"})
				if s.agents.PutRecord(tx, keys[1-round%2], agent{Name: "follower"}); round == 3 {
					s.agents.DeleteRecord(tx, keys[0])
				}
			}))(t)
			if record := requireResult(s.byName.LoadRecord(t.Context(), reader, "leader"))(t); record.Key != holder {
				t.Errorf("round=%d: key=%v, expected %v", round, record.Key, holder)
			}
		}
	})
}

// Once a second record can take the value, a lookup that reads only the first one's partition must fail.
func TestLookupFailsOnceDroppedIndexAdmitsDuplicate(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, reader, dropper := newSchema("name"), d.database.OpenInstance().DB, d.openDatabase()
		s.insertAgents(t, reader, 1, 2)
		requireResult(s.byName.LoadRecord(t.Context(), reader, "agent-0"))(t)
		var drops sync.WaitGroup
		defer drops.Wait()
		drops.Go(func() { requireSuccess(t, s.agents.DropIndex(t.Context(), dropper, "name", jobtest.WithNewID())) })
		for writer := d.database.OpenInstance().DB; len(requireResult(s.agents.ListIndexes(t.Context(), writer))(t)) > 0; {
			time.Sleep(roundTrip / 10)
		}
		requireError(t, getError(s.byName.LoadRecord(t.Context(), reader, "agent-0")), table.ErrIndexDropped)
	})
}
