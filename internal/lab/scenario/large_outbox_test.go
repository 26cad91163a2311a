package scenario_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestLargeTransactionsDoNotOverflowOutbox(t *testing.T) {
	// maxObjectSize is the limit of the store stand-in. Each large transaction has 12 MB of inline values.
	const maxObjectSize, largeCount, keyCount, valueSize = 32 << 20, 3, 3000, 4000
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining, ledger.WithoutCombinerRole())
		c.electCombiner()
		writer.FailRequests(func(request scenario.Request) bool { return len(request.Body) > maxObjectSize }, objectstore.ErrRejected)
		var waits []func() (ledger.Commit, error)
		for transactionIndex := range largeCount {
			waits = append(waits, writer.startTransaction(func(tx *ledger.Tx) error {
				random := rand.NewChaCha8([32]byte{byte(transactionIndex)})
				for keyIndex := range keyCount {
					value := make([]byte, valueSize)
					_, _ = random.Read(value) // It cannot fail. Random bytes are incompressible.
					tx.PutValue(fmt.Sprintf("a/%d/%04d", transactionIndex, keyIndex), value)
				}
				return nil
			}).waitForResult)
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
