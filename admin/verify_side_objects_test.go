package admin_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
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

func TestDamagedSideObjectsStopNoForcedCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primaryStore, store := t.Context(), memstore.NewStore(), memstore.NewStore()
		damageObject := func(store objectstore.Store, suffix string) {
			objects := listObjects(t, store)
			prefix, _, _ := strings.Cut(objects[slices.IndexFunc(objects, func(info objectstore.ObjectInfo) bool { return strings.Contains(info.Name, "/heads/") })].Name, "/")
			stored, _ := store.GetObject(ctx, prefix+suffix, objectstore.NoETag) // A missing object has NoETag.
			mustSucceed(t, getError(store.PutObject(ctx, prefix+suffix, []byte("damaged"), stored.ETag)))
		}
		primary := openDatabase(t, primaryStore)
		putSecrets(t, primary)
		copyOnce(t, store, primary)
		damageObject(store, "/standby/state")
		promoteStandby(t, store, admin.PromoteOptions{Primary: primary, Force: true})
		damageObject(primaryStore, "/standby/successor")
		requireError(t, "the return to the primary", admin.SetReadOnly(ctx, primary, false), ledger.ErrCorrupt)
		mustSucceed(t, admin.ForceWritable(ctx, primary))
		damageObject(primaryStore, "/table-writers")
		byText := table.NewIndex(table.NewTable[int, string]("notes"), "text", func(_ int, text string) string { return text })
		mustSucceed(t, byText.BuildIndex(ctx, openDatabase(t, primaryStore), table.BuildOptions{}))
	})
}
