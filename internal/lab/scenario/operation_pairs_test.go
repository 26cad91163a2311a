package scenario_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// modelledWrite is one kind of write to a key in the partition of c, and its effect in a serial execution.
type modelledWrite struct {
	write func(tx *ledger.Tx, key string)
	// getNext returns the value that follows current, or the error of the commit.
	getNext func(current string) (string, error)
}

func returnConstant(value string) func(string) (string, error) {
	return func(string) (string, error) { return value, nil }
}

var modelledWrites = map[string]modelledWrite{
	"put":    {func(tx *ledger.Tx, key string) { tx.PutValue(key, []byte("20")) }, returnConstant("20")},
	"delete": {(*ledger.Tx).DeleteValue, returnConstant(absent)},
	"range deletion": {
		func(tx *ledger.Tx, _ string) { tx.DeleteRange(ledger.KeyRange{Start: "c/", End: "d"}) }, returnConstant(absent),
	},
	"insert": {func(tx *ledger.Tx, key string) { tx.InsertValue(key, []byte("30")) }, func(current string) (string, error) {
		if current != absent {
			return current, ledger.ErrKeyExists
		}
		return "30", nil
	}},
	"compare-and-set": {func(tx *ledger.Tx, key string) { tx.CompareAndSetValue(key, []byte("1"), []byte("40")) }, func(current string) (string, error) {
		if current != "1" {
			return current, ledger.ErrConditionFailed
		}
		return "40", nil
	}},
	"add": {func(tx *ledger.Tx, key string) { tx.AddValue(key, 1) }, func(current string) (string, error) {
		number, _ := strconv.Atoi(current) // An absent key counts as 0.
		return strconv.Itoa(number + 1), nil
	}},
	"merge": {func(tx *ledger.Tx, key string) { tx.MergeValue(key, "operand", 1, []byte("5")) }, func(current string) (string, error) {
		if current == absent {
			return "5", nil
		}
		return current + "5", nil
	}},
}

// writeStates has a function for each form of a committed write in the partition of c. It commits run and leaves its writes in that form.
var writeStates = map[string]func(c *cluster, run closure) ledger.Commit{
	"intent": func(c *cluster, run closure) ledger.Commit {
		return c.commitWithoutResolving(run, withDedicatedStatus, withLongExpiry)
	},
	"buffered version": func(c *cluster, run closure) ledger.Commit { return c.operator.commitTransaction(run) },
	"flushed version": func(c *cluster, run closure) ledger.Commit {
		commit := c.operator.commitTransaction(run)
		time.Sleep(time.Second) // A range deletion is compacted.
		c.flushHead("c")
		return commit
	},
}

func appendOne(tx *ledger.Tx) error {
	tx.AppendValue("c/log", []byte("1"))
	return nil
}

// firstWrite is a write that the script of runAfterEachWrite commits.
type firstWrite struct {
	// key is "" until commit has appended.
	key string
	// history is that of key after commit.
	history []string
	commit  func()
}

// runAfterEachWrite runs script for every kind of write that succeeds, on an absent and on an existing key, in each of writeStates.
func runAfterEachWrite(t *testing.T, script func(c *cluster, first *firstWrite)) {
	run := func(name string, script func(c *cluster)) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, script, ledger.WithMergeFunction("operand", 1, mergeOperand))
		})
	}
	for state, commitInState := range writeStates {
		run("append as "+state, func(c *cluster) {
			first := &firstWrite{history: []string{"1"}}
			first.commit = func() { first.key = commitInState(c, appendOne).GetAppendKey("c/log", 0) }
			script(c, first)
		})
		for name, kind := range modelledWrites {
			for _, initial := range []string{absent, "1"} {
				next, err := kind.getNext(initial)
				if err != nil || next == initial {
					continue
				}
				run(fmt.Sprintf("%s of %s as %s", name, initial, state), func(c *cluster) {
					first := &firstWrite{key: "c/key", history: []string{next}}
					if initial != absent {
						c.operator.commitValues("c/key=" + initial)
						first.history = []string{initial, next}
					}
					first.commit = func() { commitInState(c, kind.newClosure(first.key)) }
					script(c, first)
				})
			}
		}
	}
}

func (w modelledWrite) newClosure(key string) closure {
	return func(tx *ledger.Tx) error {
		w.write(tx, key)
		return nil
	}
}

// requestOptions makes an instance send its reads and writes in a Commit, or in a Prewrite.
var requestOptions = map[string][]ledger.Option{"Commit": nil, "Prewrite": {withDedicatedStatus}}

func TestEveryWriteFollowsEveryCommittedWrite(t *testing.T) {
	for request, options := range requestOptions {
		for name, second := range modelledWrites {
			t.Run(name+" in "+request, func(t *testing.T) {
				runAfterEachWrite(t, func(c *cluster, first *firstWrite) {
					first.commit()
					history, current := first.history, first.history[len(first.history)-1]
					expected, expectedErr := second.getNext(current)
					_, err := c.openInstance(options...).RunTransaction(c.t.Context(), second.newClosure(first.key))
					requireErrorIs(c.t, err, expectedErr)
					if err == nil && (current != absent || name != "range deletion") {
						history = append(slices.Clip(history), expected)
					}
					c.requireValues(first.key + "=" + expected)
					c.collectGarbage()
					c.requireValues(first.key + "=" + expected)
					c.requireHistory(first.key, history...)
					c.requireIntact()
				})
			})
		}
	}
}

// The write commits before the reader begins, or between the reader's first read and its commit.
func TestEveryReadFollowsEveryCommittedWrite(t *testing.T) {
	reads := map[string]func(tx *ledger.Tx, key string) (string, error){
		"key": func(tx *ledger.Tx, key string) (string, error) { return readValue(tx, key) },
		"range": func(tx *ledger.Tx, _ string) (string, error) {
			entries, err := tx.GetRange(ledger.Query{Prefix: "c/"})
			if len(entries) == 0 {
				return absent, err
			}
			return string(entries[0].Value), err
		},
	}
	for request, options := range requestOptions {
		for name := range reads {
			for _, isConcurrent := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s in %s, isConcurrent=%v", name, request, isConcurrent), func(t *testing.T) {
					runAfterEachWrite(t, func(c *cluster, first *firstWrite) {
						commitOnce := runOnFirstRun(first.commit)
						if !isConcurrent || name == "key" && first.key == "" { // The key of an append is unknown before its commit.
							commitOnce()
						}
						c.openInstance(options...).commitTransaction(func(tx *ledger.Tx) error {
							value, err := reads[name](tx, first.key)
							commitOnce()
							return cmp.Or(err, putValues("c=read "+value)(tx))
						})
						c.requireHistory("c", "read "+first.history[len(first.history)-1])
					})
				})
			}
		}
	}
}
