package admin_test

import (
	"path"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestVerifyNamesDamagedOracleAndClockLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		db := openDatabase(t, store)
		mustPutValue(t, db, "key", nil)
		exportDatabase(t, db, admin.ExportOptions{})
		var prefix string
		for _, object := range listObjects(t, store) {
			if directory, name := path.Split(object.Name); name == "registry" {
				prefix = strings.TrimSuffix(directory, "retention/")
			}
		}
		for _, name := range []string{prefix + "timestamp-oracle", prefix + "clock-lags"} {
			checkFaults(t, damagedStore{store, map[string][]byte{name: []byte("damaged")}}, name)
		}
	})
}
