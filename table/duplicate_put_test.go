package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestPutKeepsDuplicateValueUntilIndexIsBuilt(t *testing.T) {
	for _, indexName := range []string{"name", "staged name"} {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			s, db, keys := newSchema(indexName), d.openDatabase(), []agentKey{firstKey, secondKey}
			for _, key := range keys {
				requireSuccess(t, newSchema().putAgent(t, db, key, agent{Name: "ada"}))
			}
			requireError(t, s.buildNameIndex(t.Context(), db), ledger.ErrKeyExists)
			for _, key := range keys {
				requireSuccess(t, s.putAgent(t, db, key, agent{Name: "ada", Revision: 1}))
			}
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				for _, key := range keys {
					s.agents.PutRecord(tx, key, agent{Name: "ada", Revision: 2})
				}
			}))(t)
			requireError(t, s.buildNameIndex(t.Context(), db), ledger.ErrKeyExists)
			requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "ada")), table.ErrIndexNotReady)

			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				s.agents.DeleteRecord(tx, firstKey)
				s.agents.PutRecord(tx, secondKey, agent{Name: "ada", Revision: 3})
			}))(t)
			requireSuccess(t, s.buildNameIndex(t.Context(), db))
			if record := requireResult(s.byName.LoadRecord(t.Context(), db, "ada"))(t); record.Key != secondKey {
				t.Errorf("key=%v, expected %v", record.Key, secondKey)
			}
			s.requireConsistentIndexes(t, db, 1)
		})
	}
}
