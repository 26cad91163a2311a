package table_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// The run reads the only head before the backfill, and the catalog after it.
func TestWriteThatSpansBackfillReportsNoChangedFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, s := ledgertest.NewDatabase(t).OpenInstance().DB, newSchema("tag")
		newSchema().insertAgents(t, db, 1, 1)
		key, value := getInitialAgent(0, 1)
		buildIndex := sync.OnceFunc(func() { requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{})) })
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			requireResult(s.agents.GetRecord(tx, key))(t)
			buildIndex()
			s.agents.PutRecord(tx, key, value)
		}))(t)
		s.requireConsistentIndexes(t, db, 1)
	})
}
