package admin_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestStandbyGetsNoReadLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "key", []byte("copied"))
		copyOnce(t, store, primary)
		node := memnet.NewNetwork(1, memnet.Conditions{}).AddNode()
		standby := openDatabase(t, store, ledger.WithReadLeases(time.Second), func(c *config.Config) { c.Peers = node })
		for range 100 {
			if value, err := standby.GetValue(t.Context(), "key"); err != nil || string(value) != "copied" {
				t.Fatalf("value=%q err=%v, expected the copied value", value, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		partitions := engine.UnwrapHandle(standby).GetResolver().Partitions
		view, err := partitions.LoadHead(t.Context(), "kkey", partitions.RequireFresh())
		if mustSucceed(t, err); view.Head.Lease.ID != 0 {
			t.Errorf("lease=%+v, expected none", view.Head.Lease)
		}
	})
}
