package scenario_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/scenario"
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
		lastNodeName := reader.getResolver().Directory.Names.GetObjectName(root[len(root)-1].ID)
		lastNodeGet := reader.HoldRequests(func(request scenario.Request) bool { return request.Name == lastNodeName })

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

// Time is virtual. Without the previous page's length, the read-ahead needs a round trip for each doubling.
func TestRepeatedPageLoadsEmptyPartitionsAtOnce(t *testing.T) {
	const emptyCount, maxDuration = 40, 3 * scenario.RoundTrip
	var boundaries []string
	for index := range emptyCount {
		boundaries = append(boundaries, fmt.Sprintf("q%02d", index+1))
	}
	runScenario(t, boundaries, func(c *cluster) {
		c.operator.commitValues("q99=oldest")
		reader := c.openInstance()
		var duration time.Duration
		for range 2 {
			startedAt := time.Now()
			requireNoError(c.t, reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
				entries, err := tx.GetRange(ledger.Query{Prefix: "q", Limit: 1})
				requireEqual(c.t, "entryCount", len(entries), 1)
				return err
			}))
			duration = time.Since(startedAt)
		}
		if duration > maxDuration {
			c.t.Errorf("the second page took %v, expected at most %v", duration, maxDuration)
		}
	})
}
