package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
)

func TestMemberSendsFewerGetsOfHeadWhileStoreRefusesRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heads, store := openTestHeads(t)
		heads.store.Settings.Peers = memnet.NewNetwork(1, memnet.Conditions{}).AddNode()
		usualCount, _ := readForOneSecond(t, heads, store, time.Second)
		for range 32 {
			heads.store.Overload.RecordStoreAnswer(true)
		}
		if getCount, failureCount := readForOneSecond(t, heads, store, time.Second); getCount > usualCount/2 || failureCount > 0 {
			t.Errorf("getCount=%d failureCount=%d, expected at most half of usualCount=%d and 0", getCount, failureCount, usualCount)
		}
	})
}
