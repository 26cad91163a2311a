package admin_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestUnsortedImportWritesEachLeafAboutOnce(t *testing.T) {
	const recordCount, recordsPerLeaf = 4000, 32
	var input strings.Builder
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(recordCount) {
		fmt.Fprintf(&input, `{"key":"key/%05d","value":"%s"}`+"\n", index, strings.Repeat("v", 990))
	}
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		_, err := importText(t.Context(), store, input.String())
		mustSucceed(t, err)
		if objectCount, maxCount := len(listObjects(t, store)), 2*recordCount/recordsPerLeaf; objectCount > maxCount {
			t.Fatalf("objectCount=%d with markers, expected at most %d", objectCount, maxCount)
		}
	})
}
