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

func TestDamagedSampleApprovesNoIndexFunction(t *testing.T) {
	declareDocuments := func(convert func(string) string) *table.Table[string, string] {
		documents := table.NewTable[string, string]("documents")
		table.NewUniqueIndex(documents, "initial", func(_, text string) string { return convert(text[:1]) })
		return documents
	}
	original, changed := declareDocuments(strings.ToLower), declareDocuments(strings.ToUpper)
	insertDocument := func(documents *table.Table[string, string], text string) closure {
		return func(tx *ledger.Tx) error {
			documents.InsertRecord(tx, text[:1], text)
			return nil
		}
	}
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitTransaction(insertDocument(original, strings.Repeat("a", 8<<10)))
		c.truncateLargeValues()
		upgraded := c.openInstance()
		upgraded.commitTransaction(insertDocument(changed, "1")) // Both functions return the same for a digit.
		c.openInstance().commitTransaction(insertDocument(original, "b"))
		_, err := upgraded.RunTransaction(c.t.Context(), insertDocument(changed, "B"))
		requireErrorIs(c.t, err, table.ErrSchemaMismatch)
	})
}
