package scenario_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const widePartitionCount = 400

// The first commit has chosen its timestamp before the wide read runs again, and flips after the second one.
func TestWideAndNarrowReadsAgreeOnOrderOfCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		first, second := formatOrgKey(5), formatOrgKey(10)
		writer := c.openInstance(withDedicatedStatus, withLongExpiry)
		var flip *scenario.Rule
		var commit sync.WaitGroup
		var wide, narrow []ledger.Entry
		runCount := 0
		requireNoError(t, c.openInstance().RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) (err error) {
			if runCount++; runCount == 2 {
				c.operator.commitValues(second + "=1")
				requireNoError(t, c.operator.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) (err error) {
					narrow, err = tx.GetEntries(first, second)
					return err
				}))
				flip.ReleaseRequests()
				commit.Wait()
			}
			if wide, err = tx.GetRange(ledger.Query{}); runCount == 1 {
				rules := make(chan *scenario.Rule)
				writer.beforeFlip <- func() { rules <- writer.SuspendRequests(matchPut) }
				commit.Go(func() { writer.commitValues(first + "=1") })
				flip = <-rules
				<-flip.GetMatched()
				c.operator.commitValues(formatOrgKey(15) + "=1")
			}
			return err
		}))
		requireEqual(t, "narrow read", string(narrow[0].Value)+string(narrow[1].Value), "01")
		if values := string(wide[5].Value) + string(wide[10].Value); values == "10" {
			t.Errorf("the wide read has only the first commit, and the narrow read only the second")
		}
	})
}

func TestWaitAfterWideReadEndsAtChange(t *testing.T) {
	var keys []string
	for index := range widePartitionCount {
		keys = append(keys, formatOrgKey(index))
	}
	for name, readAll := range map[string]func(*ledger.ReadTx) ([]ledger.Entry, error){
		"range":  func(tx *ledger.ReadTx) ([]ledger.Entry, error) { return tx.GetRange(ledger.Query{}) },
		"points": func(tx *ledger.ReadTx) ([]ledger.Entry, error) { return tx.GetEntries(keys...) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, runCount := newLoadedCluster(t, widePartitionCount), 0
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				requireNoError(t, c.openInstance().WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
					if runCount++; runCount == 2 {
						c.operator.commitValues(keys[300] + "=done")
					}
					entries, err := readAll(tx)
					if runCount == 1 {
						c.operator.commitValues(keys[15] + "=1")
					}
					return err == nil && string(entries[300].Value) == "done", err
				}))
			})
		})
	}
}

// startCyclingWriters keeps committing to the first headCount partitions.
func (c *cluster) startCyclingWriters(writerCount, headCount int) (stopWriters func() (maxLatency time.Duration)) {
	running, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	maxLatencies := make([]time.Duration, writerCount)
	for writerIndex, writer := range c.openInstances(writerCount) {
		writers.Go(func() {
			time.Sleep(scenario.RoundTrip / 2 * time.Duration(writerIndex))
			for index := writerIndex; running.Err() == nil; index += writerCount {
				startedAt := time.Now()
				writer.commitValues(formatOrgKey(index%headCount) + "=1")
				maxLatencies[writerIndex] = max(maxLatencies[writerIndex], time.Since(startedAt))
			}
		})
	}
	time.Sleep(2 * time.Second) // Their first commits also check the store.
	return func() time.Duration {
		cancel()
		writers.Wait()
		return slices.Max(maxLatencies)
	}
}

// A commit without the read takes up to 400 ms.
func TestWideReadDelaysWritersOnceByOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		stopWriters, reader := c.startCyclingWriters(10, widePartitionCount), c.openInstance()
		requireNoError(t, reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return getError(tx.GetRange(ledger.Query{})) }))
		requireAtMost(t, "milliseconds of the slowest commit", int(stopWriters().Milliseconds()), 1400)
		requireAtMost(t, "barrier PUTs and their removals", len(reader.GetRequests(matchPut)), 2*widePartitionCount+50)
	})
}

func (c *cluster) readWithoutWriteAccess() error {
	reader := c.openInstance(ledger.WithOperationTimeout(10 * time.Second))
	reader.FailRequests(matchPut, objectstore.ErrRejected)
	return reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error { return getError(tx.GetRange(ledger.Query{})) })
}

func TestWideReadBesideOneBusyPartitionNeedsNoWriteAccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		defer c.startCyclingWriters(10, 1)()
		for range 10 { // One read may fall between two commits by chance.
			requireNoError(t, c.readWithoutWriteAccess())
		}
	})
}

func TestWideReadOfBusyPartitionsNeedsNoWriteAccess(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "wide-busy-read-times-out")
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		defer c.startCyclingWriters(10, widePartitionCount)()
		if err := c.readWithoutWriteAccess(); errors.Is(err, ledger.ErrRetryable) {
			bug.Errorf("the read has failed: %v", err)
		} else {
			requireNoError(t, err)
		}
	})
}

// The late replies make each pass as long as one over thousands of partitions. A barrier may delay a writer for less.
func TestReadWhosePassesOutlastBarriersSucceeds(t *testing.T) {
	const partitionCount, maxBarrierTryCount = 1500, 3
	bug := knownbug.ExpectFailure(t, "wide-busy-read-times-out")
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, partitionCount)
		defer c.startCyclingWriters(10, partitionCount)()
		reader := c.openInstance()
		reader.DelayReplies(func(scenario.Request) bool { return true }, 4*scenario.RoundTrip)
		err := reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return getError(tx.GetRange(ledger.Query{})) })
		if errors.Is(err, ledger.ErrRetryable) {
			bug.Errorf("the read has failed: %v", err)
		} else {
			requireNoError(t, err)
		}
		requireAtMost(t, "barriers", len(reader.GetRequests(matchPut))/2, maxBarrierTryCount*partitionCount+100)
	})
}
