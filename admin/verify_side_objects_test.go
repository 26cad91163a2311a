package admin_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestVerifyNamesMissingAndDamagedSideObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, damaged := memstore.NewStore(), []byte("LG\x02R damaged")
		copyOnce(t, store, openDatabase(t, memstore.NewStore()))
		var prefix string
		for _, object := range listObjects(t, store) {
			if before, isFound := strings.CutSuffix(object.Name, "standby/pass"); isFound {
				prefix = before
			}
		}
		for name, body := range map[string][]byte{"standby/pass": nil, "standby/checkpoint": nil, "table-writers": damaged, "members/roster": damaged} {
			checkFaults(t, damagedStore{store, map[string][]byte{prefix + name: body}}, prefix+name)
		}
	})
}
