package objects

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestEditBoundsTheBytesOfItsOutstandingPuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const testLatency = 50 * time.Millisecond
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: testLatency, MaxLatency: testLatency}, 1)
		defer store.Close()
		client, err := storeio.NewClient(store, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		nodes := make([]*tree.Node, 12)
		for index := range nodes {
			value := make([]byte, maxOutstandingNodeSize*2/5)
			client.Settings.FillRandom(value)
			nodes[index] = &tree.Node{ID: tree.ObjectID{BaseRevision: uint64(index)}, Entries: []tree.Entry{{Key: "key", Value: string(value)}}}
		}
		startedAt := time.Now()
		if err := NewStore(client, storeio.Names{}, client.Settings.CacheSize).putNodes(t.Context(), delivery.NewView(head.NewHead(keyrange.Range{}), "", 0), nodes, nil); err != nil {
			t.Fatal(err)
		}
		if elapsed := time.Since(startedAt); elapsed != 6*testLatency {
			t.Errorf("elapsed=%v, expected %v with two PUTs at a time", elapsed, 6*testLatency)
		}
	})
}
