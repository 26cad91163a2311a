package table_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

// Inserts read nothing, so no fence shows the drop to a writer that refuses them locally.
func TestDroppedIndexRefusesNoInsert(t *testing.T) {
	for name, agents := range map[string][]agent{
		"duplicate":   {{Name: "bob"}, {Name: "bob"}},
		"long value":  {{Name: strings.Repeat("n", 2000)}},
		"entry count": {newTaggedAgent(ledger.MaxTransactionKeys)},
		"key count":   {newTaggedAgent(ledger.MaxTransactionKeys / 2), newTaggedAgent(ledger.MaxTransactionKeys / 2)},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				indexName := "name"
				if len(agents[0].Tags) > 0 {
					indexName = "tag"
				}
				s, writer := newSchema(indexName), d.openDatabase()
				requireSuccess(t, s.putAgent(t, writer, firstKey, agent{Name: "ada"}))
				requireSuccess(t, s.agents.DropIndex(t.Context(), d.openDatabase(), indexName, jobtest.WithNewID()))
				requireResult(writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					for index, value := range agents {
						s.agents.InsertRecord(tx, agentKey{firstKey.Org, 100 + index}, value)
					}
					return nil
				}, ledger.WithIdempotencyKey("insert")))(t)
			})
		})
	}
}
