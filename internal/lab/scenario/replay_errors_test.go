package scenario_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRepetitionReplaysDespiteErrorOfItsRun(t *testing.T) {
	for name, test := range map[string]struct {
		// prepareRun returns a closure whose first call ends with expected.
		prepareRun func(c *cluster) closure
		expected   error
	}{
		"corrupt value": {func(c *cluster) closure {
			c.operator.commitValues("b/large=" + strings.Repeat("x", 10000))
			c.truncateLargeValues()
			return func(tx *ledger.Tx) error { return getError(tx.GetValue("b/large")) }
		}, ledger.ErrCorrupt},
		"read limit": {func(*cluster) closure {
			return func(tx *ledger.Tx) error {
				for index := range ledger.MaxTransactionReadSize/(2*ledger.MaxKeySize) + 1 {
					_, _ = tx.GetValue(fmt.Sprintf("b/%0*d", ledger.MaxKeySize-2, index))
				}
				return nil
			}
		}, ledger.ErrTooLarge},
		"unknown index": {func(c *cluster) closure {
			older, newer := table.NewTable[string, string]("notes"), table.NewTable[string, string]("notes")
			table.NewIndex(newer, "text", func(_, text string) string { return text })
			c.operator.commitTransaction(func(tx *ledger.Tx) error {
				newer.PutRecord(tx, "first", "text")
				return nil
			})
			return func(tx *ledger.Tx) error {
				older.PutRecord(tx, "second", "text")
				return nil
			}
		}, table.ErrSchemaMismatch},
		"read-only database": {func(c *cluster) closure {
			requireNoError(c.t, admin.SetReadOnly(c.t.Context(), c.operator.DB, true))
			return putValues("b/plan=gold")
		}, ledger.ErrReadOnly},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				withDigest := func(key, request string) []ledger.TransactionOption {
					return withRecord("a/", key, ledger.WithRequestDigest([]byte(request)))
				}
				c.operator.commitTransaction(addCharge("first"), withDigest("committed", "charge")...)
				c.operator.requireFailure(ledger.ErrKeyExists, func(*ledger.Tx) error { return ledger.ErrKeyExists }, withDigest("failed", "charge")...)
				run, caller := joinClosures(addCharge("second"), test.prepareRun(c)), c.openInstance()

				caller.requireFailure(test.expected, run, withDigest("unused", "charge")...)
				caller.requireReplay("first", run, withDigest("committed", "charge")...)
				caller.requireFailure(ledger.ErrIdempotencyKeyReused, run, withDigest("committed", "refund")...)
				caller.requireFailure(ledger.ErrEarlierCallFailed, run, withDigest("failed", "charge")...)
				c.requireValues("a/charges=1")
				requireNoError(c.t, admin.SetReadOnly(c.t.Context(), c.operator.DB, false))
				caller.requireUnusedKey(withDigest("unused", "charge")...)
			})
		})
	}
}
