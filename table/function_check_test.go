package table_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// changeNameFunction adds the index "name" to s, with convert applied to its values and without a new version.
func (s schema) changeNameFunction(convert func(string) string) schema {
	s.byName = table.NewUniqueIndex(s.agents, "name", func(_ agentKey, a agent) string { return convert(a.Name) }, table.WithoutZeroValue())
	return s
}

func TestChangedFunctionAddsNoUniqueValue(t *testing.T) {
	runEntryOrigins(t, func(t *testing.T, s schema, db *ledger.DB, _ bool) {
		changed, key := newSchema("tag").changeNameFunction(func(name string) string { return name + "." }), agentKey{getOrg(7), 7}
		requireError(t, changed.putAgent(t, db, key, agent{Name: "ADA"}), table.ErrSchemaMismatch)
		requireSuccess(t, s.putAgent(t, db, agentKey{getOrg(7), 8}, agent{Name: "bob"}))
		requireError(t, getError(commitWrites(t, db, func(tx *ledger.Tx) { changed.agents.InsertRecord(tx, key, agent{Name: "ADA"}) })), table.ErrSchemaMismatch)
	})
}

func TestChangedFunctionIsDetectedByRecordWithoutEntry(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	requireSuccess(t, newSchema().changeNameFunction(func(string) string { return "" }).putAgent(t, db, agentKey{Number: 1}, agent{Name: "ada"}))
	requireError(t, newSchema("name").putAgent(t, db, agentKey{Number: 2}, agent{Name: "ada"}), table.ErrSchemaMismatch)
}

// Another instance renames the written record between any two reads of the sample.
func TestConcurrentWriteIsNoChangedFunction(t *testing.T) {
	for delay := roundTrip / 2; delay < 12*roundTrip; delay += roundTrip {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			s, writer, other, result := newSchema("name"), d.openDatabase(), d.database.OpenInstance().DB, make(chan error, 1)
			requireSuccess(t, s.putAgent(t, other, firstKey, agent{Name: "ada"}))
			go func() {
				result <- getError(commitWrites(t, writer, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, firstKey, agent{Name: "cy"}) }))
			}()
			time.Sleep(delay)
			requireSuccess(t, s.putAgent(t, other, firstKey, agent{Name: "bob"}))
			requireError(t, <-result, ledger.ErrKeyExists)
		})
	}
}

func TestChangedFunctionAddsNoNonUniqueEntry(t *testing.T) {
	db, changed := ledgertest.OpenDatabase(t), newSchema()
	table.NewMultivaluedIndex(changed.agents, "tag", func(_ agentKey, a agent) []string { return []string{strings.ToLower(a.Tags[0])} })
	requireSuccess(t, newSchema("tag").putAgent(t, db, firstKey, agent{Tags: []string{"Linux"}}))
	requireError(t, changed.putAgent(t, db, secondKey, agent{Tags: []string{"Linux"}}), table.ErrSchemaMismatch)
}

// The functions differ for one record, which no sample has.
func TestVerificationDetectsChangedFunctionByAnyRecord(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	newSchema("name").insertMixedCaseNames(t, db)
	if report := requireResult(newSchema().changeNameFunction(strings.ToLower).agents.VerifyIndexes(t.Context(), db))(t); report.FaultCount != 2 {
		t.Errorf("faults=%v, expected a missing and an orphaned entry", report.Faults)
	}
}

// A sample is not a snapshot, so a concurrent write can make a record seem to contradict the function. The first
// result of the function stands for that. It blocks until a second transaction waits for the same sample.
func TestSharedSampleIsConfirmedByEachTransaction(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, results := d.openDatabase(), make(chan error, 2)
		requireSuccess(t, newSchema("name").putAgent(t, d.database.OpenInstance().DB, firstKey, agent{Name: "ada"}))
		var wasSampled atomic.Bool
		s := newSchema().changeNameFunction(func(name string) string {
			if name == "ada" && !wasSampled.Swap(true) {
				time.Sleep(10 * roundTrip)
				return "outdated"
			}
			return name
		})
		for number, name := range []string{"bob", "cy"} {
			go func() { results <- s.putAgent(t, db, agentKey{getOrg(7), number}, agent{Name: name}) }()
		}
		requireSuccess(t, <-results)
		requireSuccess(t, <-results)
		if !wasSampled.Load() {
			t.Error("the function was not called for the stored record")
		}
	})
}
