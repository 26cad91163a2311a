package scenario_test

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Allocations measure the work of the search, because it takes no virtual time.
func TestSearchForWideCutDoesNotCheckAllHeadsForEachCandidate(t *testing.T) {
	const partitionCount, maxFactor = 300, 30
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, partitionCount)
		measureAllocatedBytes := func(changedIndexes ...int) uint64 {
			var before, after runtime.MemStats
			reader := c.openInstance()
			runtime.ReadMemStats(&before)
			requireNoError(t, reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
				entries, err := tx.GetRange(ledger.Query{})
				for ; len(changedIndexes) > 0; changedIndexes = changedIndexes[1:] {
					c.operator.commitValues(formatOrgKey(changedIndexes[0]) + "=1")
				}
				requireEqual(t, "entries", len(entries), partitionCount)
				return err
			}))
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		unchanged, changed := measureAllocatedBytes(), measureAllocatedBytes(1, 50)
		t.Logf("allocated bytes: %d without a change, %d with two", unchanged, changed)
		if changed > maxFactor*unchanged {
			t.Errorf("two changes multiply the allocated bytes by %d, expected at most %d", changed/unchanged, maxFactor)
		}
	})
}

// Each commit moves 1 between two partitions, so the sum of all values never changes. The closure's second run reads a further key.
func TestReadOfHundredsOfBusyPartitionsSeesOneState(t *testing.T) {
	const partitionCount, writerCount = 500, 20
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, partitionCount)
		runCount, reader := 0, c.openInstance()
		sumValues := func() (sum int) {
			requireNoError(t, reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
				entries, err := tx.GetRange(ledger.Query{End: formatOrgKey(partitionCount - 1)})
				if runCount++; runCount != 2 {
					last, lastErr := tx.GetEntry(formatOrgKey(partitionCount-1) + "/balance")
					if errors.Is(lastErr, ledger.ErrNotFound) {
						lastErr = nil
					}
					entries, err = append(entries, last), errors.Join(err, lastErr)
				}
				sum = 0
				for _, entry := range entries {
					if strings.HasSuffix(entry.Key, "/balance") {
						value, _ := strconv.Atoi(string(entry.Value)) // An absent one counts as 0.
						sum += value
					}
				}
				return err
			}))
			return sum
		}
		sumValues()
		running, stopWriters := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stopWriters()
		for writerIndex, writer := range c.openInstances(writerCount) {
			writers.Go(func() {
				for index := writerIndex; running.Err() == nil; index += 7 * writerCount {
					writer.commitTransaction(func(tx *ledger.Tx) error {
						tx.AddValue(formatOrgKey(index%(partitionCount-1))+"/balance", 1)
						if writerIndex == 0 {
							tx.AddValue(formatOrgKey(partitionCount-1)+"/balance", -1)
						} else {
							tx.AddValue(formatOrgKey((index+211)%(partitionCount-1))+"/balance", -1)
						}
						return nil
					})
				}
			})
		}
		time.Sleep(time.Second)
		requireEqual(t, "sum", sumValues(), 0)
		requireAtMost(t, "runCount", runCount, 4)
	})
}
