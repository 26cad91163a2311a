package scenario_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// appendSuffix returns a closure that reads key and rewrites it with suffix added.
func appendSuffix(key, suffix string) closure {
	return func(tx *ledger.Tx) error {
		value, err := tx.GetValue(key)
		tx.PutValue(key, append(value, suffix...))
		return err
	}
}

// startChain returns a call that has lost one race for a=0x, and whose second
// Commit is suspended. Later closures of writer read a from that Commit.
func startChain(c *cluster, writer *instance) (*call, *scenario.Rule) {
	c.t.Helper()
	c.operator.commitValues("a=0")
	match := c.matchHead(scenario.MethodPut, "a")
	rules, runCount := make(chan *scenario.Rule, 1), 0
	first := writer.startTransaction(joinClosures(appendSuffix("a", "1"), func(*ledger.Tx) error {
		switch runCount++; runCount {
		case 1:
			c.operator.commitTransaction(appendSuffix("a", "x"))
		case 2:
			rules <- writer.SuspendRequests(match)
		}
		return nil
	}))
	rule := waitForChannel(c.t, "second run", rules)
	c.waitForMatch(rule)
	return first, rule
}

func TestChainedClosuresCommitInOrder(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		second := writer.startTransaction(appendSuffix("a", "2"))
		time.Sleep(2 * scenario.RoundTrip)
		writer.requireEvent("attempts:chained")
		put.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
		requireEqual(c.t, "runCount", second.runCount, 2) // The first run finds the keys of the turn.
		requireEqual(c.t, "retries:stale_read", writer.getCounter("retries:stale_read"), 1)
		c.requireHistory("a", "0", "0x", "0x1", "0x12")
	})
}

func TestChainedClosureRerunsIfItsPredecessorFails(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		second := writer.startTransaction(appendSuffix("a", "2"))
		time.Sleep(2 * scenario.RoundTrip)
		writer.requireEvent("attempts:chained")
		c.operator.commitTransaction(appendSuffix("a", "y"))
		put.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
		if state := c.operator.scanDatabase(); state != "a=0xy12" && state != "a=0xy21" {
			c.t.Fatalf("state=%q, expected each suffix once, after y", state)
		}
	})
}

func TestClosureErrorIsNotBasedOnChainedValue(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		second := writer.startTransaction(func(tx *ledger.Tx) error {
			if value, _ := readValue(tx, "a"); value == "0x1" {
				return errors.New("read a value that was never committed")
			}
			return appendSuffix("a", "2")(tx)
		})
		time.Sleep(2 * scenario.RoundTrip)
		writer.requireEvent("attempts:chained")
		c.operator.commitTransaction(appendSuffix("a", "y"))
		put.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
	})
}

// A queued Commit has only a predicted timestamp.
func TestVersionReadInChainHasItsTimestamp(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		first, put := startChain(c, writer)
		second := writer.startTransaction(func(tx *ledger.Tx) error {
			entry, err := tx.GetEntry("a")
			tx.PutValue("a", strconv.AppendUint(nil, uint64(entry.Timestamp), 10))
			return err
		})
		time.Sleep(2 * scenario.RoundTrip)
		put.ReleaseRequests()
		previous := first.requireCommit()
		second.requireCommit()
		c.requireValues(fmt.Sprintf("a=%d", previous.Timestamp))
	})
}

// The condition is false only before a=0x1 commits, and the closure has it only if it reads a=0x1.
func TestConditionIsEvaluatedAfterChainedReadIsStored(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		c.operator.commitValues("b=old")
		first, put := startChain(c, writer)
		second := writer.startTransaction(func(tx *ledger.Tx) error {
			value, err := tx.GetValue("a")
			if tx.PutValue("a", value); string(value) == "0x1" {
				tx.CompareAndSetValue("b", []byte("new"), []byte("last"))
			}
			return err
		})
		time.Sleep(3 * scenario.RoundTrip)
		writer.requireEvent("attempts:chained")
		c.operator.commitValues("b=new")
		put.ReleaseRequests()
		first.requireCommit()
		second.requireCommit()
		c.requireValues("b=last")
	})
}
