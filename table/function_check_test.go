package table_test

import (
	"fmt"
	"strings"
	"testing"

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
