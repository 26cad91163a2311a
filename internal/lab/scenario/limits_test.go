package scenario_test

import (
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
)

var versionCount = flag.Int("version-count", 2000, "versions of the key in TestLongHistoryPagesFromBothEnds")

func TestLargestKeyAndValueRoundTrip(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		value := strings.Repeat("v", ledger.MaxValueSize)
		keys := []string{strings.Repeat("\x00", ledger.MaxKeySize), strings.Repeat("\xff", ledger.MaxKeySize)}
		c.operator.commitValues(makePairs(keys, value)...)
		c.operator.commitValues(makePairs(keys, "")...)
		prefix := strings.Repeat("b", ledger.MaxKeySize-ledger.AppendSuffixSize)
		appendKey := c.operator.commitTransaction(appendValue(prefix, "event")).GetAppendKey(prefix, 0)
		requireEqual(c.t, "append key size", len(appendKey), ledger.MaxKeySize)
		c.compactDatabase()
		for _, key := range keys {
			c.requireHistory(key, value, "")
		}
		listing := c.openInstance().listRemainder(oneEntryPages, c.operator.listPage(oneEntryPages, ""))
		requireEqual(c.t, "listing", listing, joinPairs([]string{keys[0] + "=", appendKey + "=event", keys[1] + "="}))
	})
}

func TestTransactionsUpToKeyLimitCommit(t *testing.T) {
	for _, keyCount := range []int{1000, ledger.MaxTransactionKeys} {
		t.Run(strconv.Itoa(keyCount), func(t *testing.T) {
			keys := formatKeys("%04d", keyCount)
			runInBothPlacements(t, []string{keys[keyCount/3], keys[keyCount/2]}, func(c *cluster) {
				for _, value := range []string{"first", "second"} {
					c.operator.commitTransaction(joinClosures(func(tx *ledger.Tx) error {
						_, err := tx.GetEntries(keys...)
						return err
					}, putValues(makePairs(keys, value)...)))
				}
				requireEqual(c.t, "state", c.openInstance().scanDatabase(), joinPairs(makePairs(keys, "second")))
			})
		})
	}
}

// All values are small enough to be stored in the head, which exceeds its cap sixteen times.
func TestLargestTransactionCommitsAndLeavesPartitionWritable(t *testing.T) {
	runInBothPlacements(t, nil, func(c *cluster) {
		keys := formatKeys("%04d", ledger.MaxTransactionKeys)
		value := strings.Repeat("v", ledger.MaxTransactionSize/len(keys)-len(keys[0]))
		c.operator.commitValues(makePairs(keys, value)...)
		c.openInstance().commitValues("next=1")
		c.requireValues(keys[0]+"="+value, keys[len(keys)-1]+"="+value, "next=1")
	})
}

func TestExceededLimitGivesClearErrorAndSendsNothing(t *testing.T) {
	longKey, maxValue := strings.Repeat("k", ledger.MaxKeySize+1), strings.Repeat("v", ledger.MaxValueSize)
	cases := map[string]struct {
		run   closure
		limit int
	}{
		"key":           {putValues(longKey + "=1"), ledger.MaxKeySize},
		"read key":      {appendSuffix(longKey, ""), ledger.MaxKeySize},
		"append prefix": {appendValue(longKey[ledger.AppendSuffixSize:], ""), ledger.MaxKeySize - ledger.AppendSuffixSize},
		"value":         {putValues("a=v" + maxValue), ledger.MaxValueSize},
		"key count":     {putValues(makePairs(formatKeys("%d", ledger.MaxTransactionKeys), "")...), ledger.MaxTransactionKeys},
		"size":          {putValues(makePairs(formatKeys("%d", ledger.MaxTransactionSize/ledger.MaxValueSize), maxValue)...), ledger.MaxTransactionSize},
		"page size":     {countRange(ledger.Query{Limit: ledger.MaxPageSize + 1}, "a"), ledger.MaxPageSize},
	}
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		writer.ClearRequests()
		for name, test := range cases {
			_, err := writer.RunTransaction(c.t.Context(), joinClosures(putValues("valid=1"), test.run))
			if !errors.Is(err, ledger.ErrTooLarge) || !strings.Contains(err.Error(), strconv.Itoa(test.limit)) {
				c.t.Errorf("%s: err=%v, expected ErrTooLarge that names the limit %d", name, err, test.limit)
			}
		}
		_, err := writer.RunTransaction(c.t.Context(), putValues("valid=1", "=empty key"))
		requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		requireEqual(c.t, "putCount", len(writer.GetRequests(matchPut)), 0)
	})
}

// Run it with -version-count=1000000 for the documented size.
func TestLongHistoryPagesFromBothEnds(t *testing.T) {
	const writerCount, pageSize, maxGetCount = 25, 100, 8
	runScenario(t, nil, func(c *cluster) {
		results := make(chan error, writerCount)
		for writerIndex := range writerCount {
			go func() {
				var err error
				for index := writerIndex; index < *versionCount && err == nil; index += writerCount {
					_, err = c.operator.RunTransaction(c.t.Context(), incrementValues("a"))
				}
				results <- err
			}()
		}
		for range writerCount {
			requireNoError(c.t, <-results)
		}
		for _, reverse := range []bool{false, true} {
			reader, query := c.openInstance(), ledger.HistoryQuery{Reverse: reverse, Limit: pageSize}
			readCount, mostGets := 0, 0
			for isDone := false; !isDone; {
				reader.ClearRequests()
				page, err := collectEntries(reader.ScanHistory(c.t.Context(), "a", query))
				requireNoError(c.t, err)
				mostGets, isDone = max(mostGets, len(reader.GetRequests(matchGet))), len(page) < pageSize
				for _, entry := range page {
					expected := *versionCount - readCount
					if readCount++; !reverse {
						expected = readCount
					}
					requireEqual(c.t, "value", string(entry.Value), fmt.Sprint(expected))
					query.After = entry.Timestamp
				}
			}
			requireEqual(c.t, "readCount", readCount, *versionCount)
			if c.t.Logf("reverse=%v: at most %d GETs per page", reverse, mostGets); mostGets > maxGetCount {
				c.t.Errorf("reverse=%v: a page took %d GETs, expected at most %d", reverse, mostGets, maxGetCount)
			}
		}
	})
}
