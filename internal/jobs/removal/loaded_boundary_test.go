package removal_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const secretBoundary = "user/secret@test/p"

func TestLoadedBoundaryNamesNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, store := &database{t: t}, memstore.NewStore()
		plan, err := admin.NewLoadPlan([]string{secretBoundary}, 0)
		d.requireError(err, nil)
		for index, key := range []string{"user/secret@test/email", secretBoundary} {
			d.requireError(plan.LoadPartition(t.Context(), store, index, slices.Values([]admin.Record{{Key: key, Versions: []admin.Version{{}}}})), nil)
		}
		d.requireError(plan.CreateDatabase(t.Context(), store), nil)
		guessedName := storeio.NewNames(plan.DatabaseID).GetHeadName(head.GetID(keyrange.UserNamespace + secretBoundary))
		d.requireError(getError(store.GetObject(t.Context(), guessedName, objectstore.NoETag)), objectstore.ErrNotFound)
	})
}

// Earlier releases and their bulk loads have left start keys without a salt.
func TestErasureLeavesNoStartKeyAsBoundOfTrimmedHistory(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue("user/secret@test/email", "1")
		d.splitAt(secretBoundary)
		d.putValue("user/secret@test/phone", "1")
		d.putValue("user/secret@test/phone", "2")
		d.requireError(d.db.DeclareRetention("u", ledger.Retention{HistoryAge: time.Minute}), nil)
		d.applyRetentionAfter(time.Hour)
		d.requireError(eraseUsers(t.Context(), d.db), nil)
		d.requireSecretCount(0)
	})
}
