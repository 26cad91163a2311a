package table_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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

// The functions differ for one record, which is in the middle of the table and of the index.
func TestChangedFunctionIsDetectedByAnyRecord(t *testing.T) {
	bug, db, s := knownbug.ExpectFailure(t, "changed-index-function"), ledgertest.OpenDatabase(t), newSchema("name")
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for number := range 200 {
			s.agents.InsertRecord(tx, agentKey{Number: number}, agent{Name: fmt.Sprintf("%03d", number)})
		}
		s.agents.PutRecord(tx, agentKey{Number: 100}, agent{Name: "100A"})
	}))(t)
	if err := newSchema().changeNameFunction(strings.ToLower).putAgent(t, db, agentKey{Number: 200}, agent{Name: "100A"}); err == nil {
		bug.Errorf("a second record with the name 100A has committed, expected ErrSchemaMismatch")
	} else {
		requireError(t, err, table.ErrSchemaMismatch)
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
