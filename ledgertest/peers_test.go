package ledgertest_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestPeersForwardCallsUntilTheyAreDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		peers, reader := database.OpenPeers(3), database.OpenInstance()
		countForwardingPeers := func(value string) (forwardingCount int) {
			for _, peer := range peers {
				callCount := peer.GetStats().Counters["ledger.peer.calls:succeeded"]
				if _, err := peer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					tx.PutValue("key", []byte(value))
					return nil
				}); err != nil {
					t.Fatal(err)
				}
				if peer.GetStats().Counters["ledger.peer.calls:succeeded"] > callCount {
					forwardingCount++
				}
			}
			if stored, err := reader.GetValue(t.Context(), "key"); err != nil || string(stored) != value {
				t.Fatalf("value=%q err=%v, expected %q", stored, err, value)
			}
			return forwardingCount
		}
		if count := countForwardingPeers("connected"); count != len(peers)-1 {
			t.Errorf("%d peers forwarded a call, expected all but the owner", count)
		}
		for _, peer := range peers {
			peer.DisconnectPeers()
		}
		if count := countForwardingPeers("disconnected"); count != 0 {
			t.Errorf("%d disconnected peers forwarded a call, expected 0", count)
		}
	})
}

func TestPeersOpenAndCloseInRealTime(t *testing.T) {
	database := ledgertest.NewDatabase(t)
	for _, peer := range append(database.OpenPeers(2), database.OpenPeers(1)...) {
		if _, err := peer.GetEntry(t.Context(), "key"); !errors.Is(err, ledger.ErrNotFound) {
			t.Fatal(err)
		}
	}
}
