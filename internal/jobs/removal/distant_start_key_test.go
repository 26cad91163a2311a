package removal_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// The first start key stays while a key shares its prefix. The last such key is not in a partition that it bounds.
func TestErasureOfLastKeyRemovesStartKeyOfDistantPartition(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "distant-start-key-stays")
	runInDatabase(t, func(t *testing.T, d *database) {
		keys := []string{"user/secret1@test/address", "user/secret1@test/email", "user/secret1@test/phone"}
		for _, key := range keys {
			d.putValue(key, "value")
		}
		d.splitWithSalt(d.db, keyrange.UserNamespace+"user/secret1@test/e")
		d.splitWithSalt(d.db, keyrange.UserNamespace+"user/secret1@test/p")
		for _, key := range keys {
			d.requireError(d.db.EraseKey(t.Context(), key, jobtest.WithNewID()), nil)
		}
		if found := d.searchStore(); len(found.ObjectNames) > 0 {
			bug.Errorf("secrets=%v, expected none", found.ObjectNames)
		}
	})
}
