package table_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// The functions differ for one record, which is in the middle of the table and of the index.
func TestChangedFunctionIsDetectedByAnyRecord(t *testing.T) {
	bug, db := knownbug.ExpectFailure(t, "changed-index-function"), ledgertest.OpenDatabase(t)
	newSchema("name").insertMixedCaseNames(t, db)
	if err := newSchema().changeNameFunction(strings.ToLower).putAgent(t, db, agentKey{Number: 200}, agent{Name: "100A"}); err == nil {
		bug.Errorf("a second record with the name 100A has committed, expected ErrSchemaMismatch")
	} else {
		requireError(t, err, table.ErrSchemaMismatch)
	}
}
