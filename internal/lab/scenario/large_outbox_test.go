package scenario_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// matchOversizedPut matches a body above the limit of the store stand-in.
func matchOversizedPut(request scenario.Request) bool { return len(request.Body) > 32<<20 }

// putLargeBatch writes keyCount inline values of 4 kB under a/transactionIndex/.
func putLargeBatch(transactionIndex, keyCount int) closure {
	const valueSize = 4000
	return func(tx *ledger.Tx) error {
		random := rand.NewChaCha8([32]byte{byte(transactionIndex)})
		for keyIndex := range keyCount {
			value := make([]byte, valueSize)
			_, _ = random.Read(value) // It cannot fail. Random bytes are incompressible.
			tx.PutValue(fmt.Sprintf("a/%d/%04d", transactionIndex, keyIndex), value)
		}
		return nil
	}
}

func TestLargeTransactionsDoNotOverflowOutbox(t *testing.T) {
	const largeCount, keyCount = 3, 3000 // Each large transaction has 12 MB.
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining, ledger.WithoutCombinerRole())
		c.electCombiner()
		writer.FailRequests(matchOversizedPut, objectstore.ErrRejected)
		var waits []func() (ledger.Commit, error)
		for transactionIndex := range largeCount {
			waits = append(waits, writer.startTransaction(putLargeBatch(transactionIndex, keyCount)).waitForResult)
		}
		waits = append(waits, writer.startTransaction(incrementValues("a")).waitForResult, writer.startTransaction(putValues("a/small=1")).waitForResult)
		for index, waitForResult := range waits {
			if _, err := waitForResult(); err != nil {
				c.t.Errorf("transaction %d: err=%v, expected a commit", index, err)
			}
		}
		c.requireValues("a=1", "a/small=1")
		for transactionIndex := range largeCount {
			entries, err := c.operator.GetRange(c.t.Context(), ledger.Query{Prefix: fmt.Sprintf("a/%d/", transactionIndex)})
			requireNoError(c.t, err)
			requireEqual(c.t, "key count", len(entries), keyCount)
		}
	})
}

func TestLargeTransactionsDoNotOverflowSlot(t *testing.T) {
	const largeCount, keyCount = 80, 150 // Each large transaction has 0.6 MB.
	runInBothFormats(t, func(c *cluster, matchSlot scenario.Matcher) {
		f, writer := c.openFleet(3), c.openInstance(ledger.WithoutCombinerRole())
		stopLoops := c.startClosedLoops(f.members, 1, incrementValues("a2"))
		time.Sleep(2 * time.Second)
		writer.FailRequests(func(request scenario.Request) bool { return matchSlot(request) && matchOversizedPut(request) }, objectstore.ErrRejected)

		// The others start while the first call is suspended, so that one PUT has all large transactions.
		suspension := writer.SuspendRequests(matchSlot)
		calls := []*call{writer.startTransaction(putValues("a/first=1"))}
		c.waitForMatch(suspension)
		for transactionIndex := range largeCount {
			calls = append(calls, writer.startTransaction(putLargeBatch(transactionIndex, keyCount)))
		}
		calls = append(calls, writer.startTransaction(putValues("a/small=1")))
		time.Sleep(4 * scenario.RoundTrip)
		suspension.ReleaseRequests()
		for index, started := range calls {
			if _, err := started.waitForResult(); err != nil {
				c.t.Errorf("transaction %d: err=%v, expected a commit", index, err)
			}
		}
		stopLoops()
	})
}
