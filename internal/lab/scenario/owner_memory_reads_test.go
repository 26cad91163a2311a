package scenario_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// openCallerOfStaleOwner returns a member whose owner of b has b=1 in memory, while the store has b=2.
func (c *cluster) openCallerOfStaleOwner() *member {
	_, caller := c.openFleet(3).selectRoles("b")
	caller.commitValues("b=1")
	c.operator.commitValues("b=2")
	return caller
}

func TestClosureThatWritesReadsWithoutStoreRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		owner, caller := f.selectRoles("b")
		caller.commitValues("b=0")
		blindStartedAt := time.Now()
		caller.commitValues("b=1")
		blindLatency := time.Since(blindStartedAt)
		owner.ClearRequests()
		var runCount int
		requireEqual(c.t, "head reads", f.countHeadReads(func() {
			startedAt := time.Now()
			caller.commitTransaction(func(tx *ledger.Tx) error {
				runCount++
				value, err := readValue(tx, "b")
				tx.PutValue("b", []byte(value+"2"))
				return err
			})
			requireAtMost(c.t, "latency", time.Since(startedAt), blindLatency+scenario.RoundTrip/2)
		}), 1)
		requireEqual(c.t, "runCount", runCount, 1)
		requireEqual(c.t, "getCount", len(owner.GetRequests(c.matchHead(scenario.MethodGet, "b"))), 0)
		c.operator.requireValues("b=12")
	})
}

func TestOutcomeOfClosureFollowsFromCurrentState(t *testing.T) {
	errRefused := errors.New("the closure refuses")
	for name, test := range map[string]struct {
		finishRun   func(tx *ledger.Tx, value string) error
		expectedErr error
	}{
		"no write": {func(*ledger.Tx, string) error { return nil }, nil},
		"error":    {func(*ledger.Tx, string) error { return errRefused }, errRefused},
		"write":    {func(tx *ledger.Tx, value string) error { return putValues("a=" + value)(tx) }, nil},
		"failed condition": {func(tx *ledger.Tx, _ string) error {
			tx.InsertValue("b", nil)
			return nil
		}, ledger.ErrKeyExists},
	} {
		for readKind, readKey := range map[string]func(*ledger.Tx) (string, error){
			"key": func(tx *ledger.Tx) (string, error) { return readValue(tx, "b") },
			"range": func(tx *ledger.Tx) (string, error) {
				entries, err := tx.GetRange(ledger.Query{Prefix: "b", Limit: 1})
				if err != nil {
					return "", err
				}
				return string(entries[0].Value), nil
			},
		} {
			t.Run(name+"/"+readKind, func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					var values string
					_, err := c.openCallerOfStaleOwner().RunTransaction(c.t.Context(), func(tx *ledger.Tx) error {
						value, err := readKey(tx)
						values += value
						return errors.Join(err, test.finishRun(tx, value))
					})
					requireEqual(c.t, "hasExpectedError", errors.Is(err, test.expectedErr), true)
					requireEqual(c.t, "values of the runs", values, "12")
				})
			})
		}
	}
}

// The scan fails because its stream has no event up to the position.
func TestFailedReadOfClosureIsRepeatedOnCurrentState(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("b")
		caller.commitTransaction(func(tx *ledger.Tx) error {
			tx.AppendValue("b/other/", []byte("event"))
			return nil
		})
		position := strings.Replace(caller.listPage(ledger.Query{Prefix: "b/other/"}, "").Entries[0].Key, "other", "log", 1)
		caller.commitTransaction(func(tx *ledger.Tx) error {
			tx.AppendValue("b/log/", []byte("later event"))
			return nil
		})
		var runCount int
		_, err := caller.RunTransaction(c.t.Context(), func(tx *ledger.Tx) error {
			runCount++
			_, err := tx.GetRange(ledger.Query{Prefix: "b/log/", After: position, Limit: 1})
			return err
		})
		requireEqual(c.t, "isHistoryUnavailable", errors.Is(err, ledger.ErrHistoryUnavailable), true)
		requireEqual(c.t, "runCount", runCount, 2)
	})
}

// An erasure relies on the age of every revision that a read returns.
func TestClosureReadsNoRevisionThatOwnerHasNotLatelyConfirmed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		caller := c.openCallerOfStaleOwner()
		time.Sleep(time.Second)
		caller.commitTransaction(func(tx *ledger.Tx) error {
			value, err := readValue(tx, "b")
			requireEqual(c.t, "value", value, "2")
			return err
		})
	})
}
