package table_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func writeInternalKey(t *testing.T, db *ledger.DB, write head.Write) {
	t.Helper()
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { engine.UnwrapHandle(tx).GetTransaction().AddWrite(write) }))(t)
}

func (s schema) deleteAgent(t *testing.T, db *ledger.DB, key agentKey) error {
	return getError(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, key) }))
}

// runEntryOrigins runs test on two records whose entries were written with them, by a backfill, or without a manifest.
func runEntryOrigins(t *testing.T, test func(t *testing.T, s schema, db *ledger.DB, hasManifests bool)) {
	for _, origin := range []string{"write", "backfill", "format 1"} {
		t.Run(origin, func(t *testing.T) {
			runDeployment(t, 2, func(t *testing.T, d deployment) {
				s, db := newSchema("name", "tag"), d.openDatabase()
				writer := s
				if origin == "backfill" {
					writer = newSchema()
				}
				requireSuccess(t, writer.putAgent(t, db, firstKey, agent{Name: "ADA", Tags: []string{"a", "b"}}))
				requireSuccess(t, writer.putAgent(t, db, secondKey, agent{Name: "ada", Tags: []string{"a"}}))
				requireSuccess(t, s.buildNameIndex(t.Context(), db))
				requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{}))
				for _, key := range []agentKey{firstKey, secondKey} {
					if origin == "format 1" {
						writeInternalKey(t, db, head.Write{Operation: head.OperationDelete, Key: s.agents.GetInternalKey(key) + table.ManifestSuffix})
					}
				}
				test(t, s, db, origin != "format 1")
				if record := requireResult(s.byName.LoadRecord(t.Context(), db, "ada"))(t); record.Key != secondKey {
					t.Errorf("key=%v, expected %v", record.Key, secondKey)
				}
				s.requireConsistentIndexes(t, db, 2)
			})
		})
	}
}

func TestChangedIndexFunctionIsRefusedOnWrite(t *testing.T) {
	runEntryOrigins(t, func(t *testing.T, s schema, db *ledger.DB, hasManifests bool) {
		releases := []schema{newSchema("tag"), newSchema("name"), newSchema("name")}
		table.NewUniqueIndex(releases[0].agents, "name", func(_ agentKey, a agent) string { return strings.ToLower(a.Name) }, table.WithoutZeroValue())
		table.NewMultivaluedIndex(releases[1].agents, "tag", func(_ agentKey, a agent) []string { return append([]string{"more"}, a.Tags...) })
		table.NewMultivaluedIndex(releases[2].agents, "tag", func(agentKey, agent) []string { return nil })
		if !hasManifests {
			releases = releases[:2] // Nothing stored names the values that the last function omits.
		}
		for _, changed := range releases {
			requireError(t, changed.deleteAgent(t, db, firstKey), table.ErrSchemaMismatch)
			requireError(t, changed.putAgent(t, db, firstKey, agent{Name: "bob"}), table.ErrSchemaMismatch)
		}
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "bob"}))
	})
}

func TestUndecodableRecordCanBeOverwrittenAndDeleted(t *testing.T) {
	for _, isDeletion := range []bool{false, true} {
		runEntryOrigins(t, func(t *testing.T, s schema, db *ledger.DB, _ bool) {
			writeInternalKey(t, db, head.Write{Key: s.agents.GetInternalKey(firstKey), Value: `{"Name":7}`})
			requireError(t, getError(s.agents.LoadRecord(t.Context(), db, firstKey)), table.ErrSchemaMismatch)
			if isDeletion {
				requireSuccess(t, s.deleteAgent(t, db, firstKey))
				s.requireConsistentIndexes(t, db, 2)
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, firstKey, agent{Name: "ADA"}) }))(t)
			} else {
				requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ADA", Tags: []string{"b", "c"}}))
			}
		})
	}
}

// Key 35 ends in the byte that is the manifest suffix. Every third record has no manifest.
func TestListingsSkipManifests(t *testing.T) {
	db, numbers := ledgertest.OpenDatabase(t), table.NewTable[int, int]("numbers")
	table.NewIndex(numbers, "value", func(_, value int) int { return value })
	keys := []int{32, 33, 34, 35, 36, 37, 35<<8 + 35}
	for _, key := range keys {
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { numbers.InsertRecord(tx, key, key) }))(t)
		if key%3 == 0 {
			writeInternalKey(t, db, head.Write{Operation: head.OperationDelete, Key: numbers.GetInternalKey(key) + table.ManifestSuffix})
		}
	}
	for _, isReverse := range []bool{false, true} {
		for limit := 1; limit <= len(keys)+1; limit++ {
			query := table.Query{Limit: limit, Reverse: isReverse}
			for method, records := range [][]table.Record[int, int]{
				requireResult(numbers.LoadRange(t.Context(), db, query))(t),
				requireResult(numbers.ListPage(t.Context(), db, query, ""))(t).Records,
				requireResult(collectRecords(numbers.ScanRecords(t.Context(), db, query)))(t),
			} {
				expected := keys[:min(limit, len(keys))]
				if !slices.EqualFunc(records, expected, func(record table.Record[int, int], key int) bool { return record.Key == key }) {
					t.Errorf("method=%d query=%+v: records=%v, expected keys %v", method, query, records, expected)
				}
			}
		}
		slices.Reverse(keys)
	}
}

func TestManifestsDoNotCountTowardKeyLimit(t *testing.T) {
	s, db := newSchema("name"), ledgertest.OpenDatabase(t)
	insertAgents := func(count int) error {
		return getError(commitWrites(t, db, func(tx *ledger.Tx) {
			for number := range count {
				s.agents.InsertRecord(tx, agentKey{Number: number}, agent{Name: fmt.Sprint(number)})
			}
		}))
	}
	requireError(t, insertAgents(ledger.MaxTransactionKeys/2+1), ledger.ErrTooLarge)
	requireSuccess(t, insertAgents(ledger.MaxTransactionKeys/2))
}

func TestDeletionAfterDropRemovesManifest(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, next, db := newSchema("name"), newSchema("tag"), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}))
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
		requireSuccess(t, next.deleteAgent(t, db, firstKey))
		requireSuccess(t, next.byTag.BuildIndex(t.Context(), db, table.BuildOptions{}))
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { next.agents.InsertRecord(tx, firstKey, agent{}) }))(t)
	})
}
