package scenario_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// runClosuresInBothModes runs callCount closures at once on three instances. Each has to commit or to return ErrKeyExists.
func runClosuresInBothModes(t *testing.T, callCount int, prepare func(c *cluster), newClosure func(index int) closure, check func(c *cluster)) {
	for _, hasPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("hasPeers=", hasPeers), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				prepare(c)
				var instances []*instance
				if !hasPeers {
					instances = c.openInstances(3)
				} else {
					for _, m := range c.openFleet(3).members {
						instances = append(instances, m.instance)
					}
				}
				var calls sync.WaitGroup
				startedAt := time.Now()
				for index := range callCount {
					calls.Go(func() {
						if _, err := instances[index%len(instances)].RunTransaction(c.t.Context(), newClosure(index)); err != nil && !errors.Is(err, ledger.ErrKeyExists) {
							c.t.Errorf("call %d: %v", index, err)
						}
					})
				}
				calls.Wait()
				c.t.Logf("duration=%v", time.Since(startedAt))
				check(c)
			}, withFixedLayout)
		})
	}
}

func (c *cluster) requireDistinctValues(prefix string, expectedCount int) {
	c.t.Helper()
	entries, err := c.operator.GetRange(c.t.Context(), ledger.Query{Prefix: prefix})
	requireEqual(c.t, "err", err, nil)
	values := map[string]bool{}
	for _, entry := range entries {
		values[string(entry.Value)] = true
	}
	requireEqual(c.t, "entryCount", len(entries), expectedCount)
	requireEqual(c.t, "valueCount", len(values), expectedCount)
	for index := range expectedCount {
		requireEqual(c.t, fmt.Sprint("has value ", index), values[fmt.Sprint(index)], true)
	}
}

// Each closure inserts the count of the keys in a range into it. Every tenth fails in another partition, after its successors have read its key.
func TestClosuresThatCountRangeSeeEveryCommittedInsert(t *testing.T) {
	const callCount, failureInterval = 200, 10
	runClosuresInBothModes(t, callCount, func(c *cluster) { c.operator.commitValues("b/taken=1") }, func(index int) closure {
		return func(tx *ledger.Tx) error {
			entries, err := tx.GetRange(ledger.Query{Prefix: "a/"})
			if tx.InsertValue(fmt.Sprint("a/", index), fmt.Append(nil, len(entries))); index%failureInterval == 0 {
				tx.InsertValue("b/taken", nil)
			}
			return err
		}
	}, func(c *cluster) { c.requireDistinctValues("a/", callCount-callCount/failureInterval) })
}

// Each closure moves the first or the last entry of a range. Its scan has to pass the keys that earlier turns have deleted.
func TestClosuresThatPopRangeTakeEachEntryOnce(t *testing.T) {
	const callCount = 200
	fillRange := func(c *cluster) {
		var values []string
		for index := range callCount {
			values = append(values, fmt.Sprintf("a/%03d=%d", index, index))
		}
		c.operator.commitValues(values...)
	}
	runClosuresInBothModes(t, callCount, fillRange, func(index int) closure {
		return func(tx *ledger.Tx) error {
			entries, err := tx.GetRange(ledger.Query{Prefix: "a/", Limit: 1, Reverse: index%2 == 0})
			for _, entry := range entries {
				tx.DeleteValue(entry.Key)
				tx.PutValue(fmt.Sprint("a2/", index), entry.Value)
			}
			return err
		}
	}, func(c *cluster) {
		c.requireDistinctValues("a/", 0)
		c.requireDistinctValues("a2/", callCount)
	})
}

// insertCount inserts the count of the keys under a/ as the value of key.
func insertCount(key string) closure {
	return func(tx *ledger.Tx) error {
		entries, err := tx.GetRange(ledger.Query{Prefix: "a/"})
		tx.InsertValue(key, fmt.Append(nil, len(entries)))
		return err
	}
}

func TestScanInTurnIsValidated(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer, runCount := c.openInstance(), 0
		writer.commitTransaction(joinClosures(insertCount("a/last"), func(*ledger.Tx) error {
			if runCount++; runCount <= 2 {
				c.operator.commitTransaction(insertCount(fmt.Sprint("a/", runCount)))
			}
			return nil
		}))
		writer.requireEvent("attempts:chained")
		c.requireValues("a/last=2")
	})
}

// Each closure loses its first run to a put of a/2. It takes a turn only if all closures of that queue would conflict with each other.
func TestScanTakesTurnOnlyIfItsWritersConflict(t *testing.T) {
	for name, test := range map[string]struct {
		query      ledger.Query
		writtenKey string
		takesTurn  bool
	}{
		"before the first entry":       {ledger.Query{Prefix: "a/", Limit: 1}, "a/1", true},
		"beyond the first entry":       {ledger.Query{Prefix: "a/", Limit: 1}, "a/3", false},
		"after the last entry":         {ledger.Query{Prefix: "a/", Limit: 1, Reverse: true}, "a/3", true},
		"beyond the last entry":        {ledger.Query{Prefix: "a/", Limit: 1, Reverse: true}, "a/1", false},
		"at the entry after a key":     {ledger.Query{Prefix: "a/", Start: "a/1", Limit: 1}, "a/2", false},
		"after the entry before a key": {ledger.Query{Prefix: "a/", End: "a/4", Limit: 1, Reverse: true}, "a/3", false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				c.operator.commitValues("a/2=0")
				writer, runCount := c.openInstance(), 0
				writer.commitTransaction(func(tx *ledger.Tx) error {
					_, err := tx.GetRange(test.query)
					if tx.PutValue(test.writtenKey, nil); runCount == 0 {
						c.operator.commitValues("a/2=1")
					}
					runCount++
					return err
				})
				requireEqual(c.t, "hasConflicted", runCount > 1, true)
				requireEqual(c.t, "takesTurn", writer.getCounter("attempts:chained") > 0, test.takesTurn)
			})
		})
	}
}

// The consumer loses its first run to a write in its range.
func TestScanOfAppendedEntriesTakesNoTurn(t *testing.T) {
	for _, isAppended := range []bool{false, true} {
		runScenario(t, nil, func(c *cluster) {
			addEntry := func(key string) {
				c.operator.commitTransaction(func(tx *ledger.Tx) error {
					if isAppended {
						tx.AppendValue("a/", nil)
					} else {
						tx.PutValue(key, nil)
					}
					return nil
				})
			}
			addEntry("a/1")
			consumer, runCount := c.openInstance(), 0
			consumer.commitTransaction(func(tx *ledger.Tx) error {
				entries, err := tx.GetRange(ledger.Query{Prefix: "a/", Limit: 16})
				for _, entry := range entries {
					tx.DeleteValue(entry.Key)
				}
				if runCount++; runCount == 1 {
					addEntry("a/2")
				}
				return err
			})
			requireEqual(c.t, "hasConflicted", runCount > 1, true)
			requireEqual(c.t, "takesTurn", consumer.getCounter("attempts:chained") > 0, !isAppended)
		})
	}
}

// The first run loses to one put of a/2. The second has to read that key again, although the conflict counts under the start of the range.
func TestRunInTurnReusesNoStaleReadOfItsRange(t *testing.T) {
	for name, readAgain := range map[string]closure{
		"key":   func(tx *ledger.Tx) error { _, err := tx.GetValue("a/2"); return err },
		"range": func(tx *ledger.Tx) error { _, err := tx.GetRange(ledger.Query{Start: "a/2", End: "b"}); return err },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				c.operator.commitValues("a/2=0")
				runCount := 0
				c.openInstance().commitTransaction(joinClosures(insertCount("a/1"), readAgain, func(*ledger.Tx) error {
					if runCount++; runCount == 1 {
						c.operator.commitValues("a/2=1")
					}
					return nil
				}))
				requireEqual(c.t, "runCount", runCount, 2)
			})
		})
	}
}

// A consumer of the first key has just taken a turn. The producer at the other end has no conflict.
func TestScanOfOtherEndTakesNoTurn(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a/1=0", "a/2=0", "a/3=0")
		writer, runCount := c.openInstance(), 0
		writer.commitTransaction(func(tx *ledger.Tx) error {
			_, err := tx.GetRange(ledger.Query{Prefix: "a/", Limit: 1})
			if tx.DeleteValue("a/1"); runCount == 0 {
				c.operator.commitValues("a/1=1")
			}
			runCount++
			return err
		})
		requireEqual(c.t, "turnCount", writer.getCounter("attempts:chained"), 1)
		writer.commitTransaction(func(tx *ledger.Tx) error {
			_, err := tx.GetRange(ledger.Query{Prefix: "a/", Limit: 1, Reverse: true})
			tx.InsertValue("a/4", nil)
			return err
		})
		requireEqual(c.t, "turnCount", writer.getCounter("attempts:chained"), 1)
	})
}

// The first call fails on a key outside the range, after the second has read its insert. It then inserts nothing.
func TestScanInTurnRerunsIfItsPredecessorFails(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer, rules, runCount := c.openInstance(), make(chan *scenario.Rule, 1), 0
		match := c.matchHead(scenario.MethodPut, "a")
		first := writer.startTransaction(func(tx *ledger.Tx) error {
			if _, err := tx.GetValue("stop"); !errors.Is(err, ledger.ErrNotFound) {
				return err
			}
			err := insertCount("a/first")(tx)
			switch runCount++; runCount {
			case 1:
				c.operator.commitTransaction(insertCount("a/other"))
			case 2:
				rules <- writer.SuspendRequests(match)
			}
			return err
		})
		put := waitForChannel(c.t, "second run", rules)
		c.waitForMatch(put)
		hasReadPrediction := false
		second := writer.startTransaction(joinClosures(insertCount("a/second"), func(tx *ledger.Tx) error {
			value, err := tx.GetValue("a/second")
			hasReadPrediction = hasReadPrediction || string(value) == "2"
			return err
		}))
		time.Sleep(2 * scenario.RoundTrip)
		c.operator.commitValues("stop=1")
		put.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
		requireEqual(c.t, "hasReadPrediction", hasReadPrediction, true)
		c.requireValues("a/first="+absent, "a/second=1")
	})
}
