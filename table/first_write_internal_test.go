package table

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestWriteBindsTableThatIsRegisteredAfterItsCatalogWasLoaded(t *testing.T) {
	db, names := ledgertest.OpenDatabase(t), NewTable[string, string]("names")
	e := engine.UnwrapHandle(db)
	outdated, err := catalog.LoadCatalog(t.Context(), e)
	if err == nil {
		_, err = db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			names.InsertRecord(tx, "acme", "Acme")
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	bound, err := outdated.BindOrRegisterTable(t.Context(), e, names.declaration)
	if err != nil || bound.Catalog.Version != outdated.Version+1 {
		t.Errorf("bound=%v err=%v, expected the table in catalog version %d", bound, err, outdated.Version+1)
	}
}
