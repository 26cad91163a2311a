package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestEditBoundsTheBytesOfItsOutstandingPuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, _ := openTestManager(t)
		nodes := make([]*tree.Node, 12)
		for index := range nodes {
			value := make([]byte, maxOutstandingNodeSize*2/5)
			m.Settings.FillRandom(value)
			nodes[index] = &tree.Node{ID: tree.ObjectID{BaseRevision: uint64(index)}, Entries: []tree.Entry{{Key: "key", Value: string(value)}}}
		}
		startedAt := time.Now()
		if err := m.Objects.putNodes(t.Context(), nodes, nil); err != nil {
			t.Fatal(err)
		}
		if elapsed := time.Since(startedAt); elapsed != 6*testLatency {
			t.Errorf("elapsed=%v, expected %v with two PUTs at a time", elapsed, 6*testLatency)
		}
	})
}
