package admin_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func getMaxEnvelopeVersion(t *testing.T, store objectstore.Store) (version int) {
	for _, info := range listObjects(t, store) {
		object, err := store.GetObject(t.Context(), info.Name, objectstore.NoETag)
		if mustSucceed(t, err); len(object.Body) > 2 {
			version = max(version, int(object.Body[2]))
		}
	}
	return version
}

func TestStandbyHasFormatOfItsPrimary(t *testing.T) {
	for _, isReplicated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			primary, store := openDatabase(t, memstore.NewStore(), func(c *config.Config) { c.CreationFormatVersion = codec.Format3 }), memstore.NewStore()
			putSecrets(t, primary)
			standby := copyOnce(t, store, primary)
			if version := getMaxEnvelopeVersion(t, store); version != codec.Format3 {
				t.Errorf("version=%d, expected only objects that the primary's format allows", version)
			}
			requireUpgraded := func(db *ledger.DB) {
				if status, err := admin.GetFormatStatus(t.Context(), db); err != nil || status.DatabaseVersion != codec.FormatVersion {
					t.Errorf("isReplicated=%t: status=%+v err=%v, expected the primary's format", isReplicated, status, err)
				}
			}
			if mustSucceed(t, admin.FinalizeUpgrade(t.Context(), primary)); isReplicated {
				startReplicator(t, store, primary)
				time.Sleep(time.Minute)
				requireUpgraded(standby)
			}
			_, promoted := promoteStandby(t, store, admin.PromoteOptions{Primary: primary})
			requireUpgraded(promoted)
			requireSameVersions(t, promoted, primary, 0)
			mustPutValue(t, promoted, "key", nil)
			verifyDatabase(t, store)
		})
	}
}
