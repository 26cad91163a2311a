package table_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestBuildWaitsForWriterThatHasOnlyReadItsTable(t *testing.T) {
	for name, test := range map[string]struct {
		writesOtherTable bool
		storedIndexes    []string
		expected         error
	}{
		"writer":                  {writesOtherTable: true, expected: table.ErrIndexNotReady},
		"reader":                  {},
		"writer that is excluded": {writesOtherTable: true, storedIndexes: []string{"tag"}},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				older, agents := d.openDatabase(), newSchema().agents
				requireSuccess(t, newSchema(test.storedIndexes...).putAgent(t, d.openDatabase(), firstKey, agent{Name: "ada"}))
				if test.writesOtherTable {
					requireResult(commitWrites(t, older, func(tx *ledger.Tx) { accountTexts.PutRecord(tx, "key", "") }))(t)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				var reader sync.WaitGroup
				defer reader.Wait()
				reader.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Second) {
						_, _ = agents.LoadRecord(ctx, older, firstKey) // Only the timeout fails it.
					}
				})
				time.Sleep(time.Minute)
				requireError(t, newSchema(append(test.storedIndexes, "name")...).buildNameIndex(ctx, d.openDatabase()), test.expected)
			})
		})
	}
}
