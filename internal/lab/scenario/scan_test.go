package scenario_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The scan meets a reclaimed node, and by then its first key and its next key are in different heads.
func TestScanResumesAtItsNextKeyAfterSplitAndReclaimedNode(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var expectedKeys []string
		for index := range 60 {
			expectedKeys = append(expectedKeys, fmt.Sprintf("a%02d", index))
		}
		writeKeys := func() {
			for _, key := range expectedKeys {
				c.operator.commitValues(key + "=value")
			}
			c.flushHead(expectedKeys[len(expectedKeys)-1])
		}
		writeKeys()
		root := c.loadHead("a").LiveRoot
		reader := c.openInstance()
		lastNodeName := reader.getResolver().Partitions.Directory.Names.GetObjectName(root[len(root)-1].ID)
		lastNodeGet := reader.SuspendRequests(func(request scenario.Request) bool { return request.Name == lastNodeName })

		var keys []string
		for entry, err := range reader.ScanEntries(c.t.Context(), ledger.Query{Prefix: "a"}) {
			requireNoError(c.t, err)
			if keys = append(keys, entry.Key); len(keys) == 2 {
				c.splitAt(expectedKeys[1])
				writeKeys()
				c.waitForReclaim()
				lastNodeGet.ReleaseRequests()
			}
		}
		if !slices.Equal(keys, expectedKeys) {
			c.t.Errorf("keys=%q, expected %q", keys, expectedKeys)
		}
	}, withSmallNodes)
}
