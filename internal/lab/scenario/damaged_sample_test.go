package scenario_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/table"
)

func (c *cluster) truncateLargeValues() {
	for name, body := range c.readAllObjects() {
		if len(body) > kindOffset && codec.Kind(body[kindOffset]) == codec.KindValue {
			c.overwriteObject(name, nil)
		}
	}
}

func TestDamagedValueStopsNoOtherUniqueInsert(t *testing.T) {
	documents := table.NewTable[string, string]("documents")
	table.NewUniqueIndex(documents, "initial", func(_, text string) string { return text[:1] })
	insertDocument := func(text string) closure {
		return func(tx *ledger.Tx) error {
			documents.InsertRecord(tx, text[:1], text)
			return nil
		}
	}
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitTransaction(insertDocument(strings.Repeat("a", 8<<10)))
		c.truncateLargeValues()
		_, err := documents.LoadRecord(c.t.Context(), c.openInstance().DB, "a")
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		c.openInstance().commitTransaction(insertDocument("b"))
	})
}
