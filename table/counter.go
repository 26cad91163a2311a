package table

import (
	"math"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/indexing"
)

// Counter is a declaration of 64-bit sums with keys of type K. A key has no record
// before its first add. A Counter has no indexes. It is safe for concurrent use.
type Counter[K any] struct {
	pointReads[K, int64]
	listing[K, int64]
}

// NewCounter declares a counter. K is any type that package tuple supports.
func NewCounter[K any](name string, options ...Option) *Counter[K] {
	// The engine adds to decimal text, which is also the JSON of an integer.
	records := newCollection[K, int64](catalog.CounterTag, name, JSONCodec[int64]{}, options)
	return &Counter[K]{pointReads[K, int64]{records}, newListing(records)}
}

// AddValue adds delta to the sum of key. Each add is a version in the history. Overflow fails
// the commit with ledger.ErrConditionFailed. Adds wait for each other only if a transaction
// spans partitions: see ledger.Tx.AddValue.
func (c *Counter[K]) AddValue(tx *ledger.Tx, key K, delta int64) {
	c.AddBoundedValue(tx, key, delta, math.MinInt64, math.MaxInt64)
}

// AddBoundedValue is AddValue that also fails unless the sum is in [minimum, maximum].
func (c *Counter[K]) AddBoundedValue(tx *ledger.Tx, key K, delta, minimum, maximum int64) {
	c.listing.records.addBoundedValue(tx, key, delta, minimum, maximum)
}

func (c *collection[K, V]) addBoundedValue(tx *ledger.Tx, key K, delta, minimum, maximum int64) {
	state := indexing.GetWriteState(tx)
	internalKey, err := c.encodeKey(key)
	if err != nil {
		state.Transaction.RecordError(err)
		return
	}
	state.Transaction.AddWrite(head.Write{Operation: head.OperationAdd, Key: internalKey, Delta: delta, Minimum: minimum, Maximum: maximum})
	state.CounterKeys = append(state.CounterKeys, indexing.CounterKey{Key: internalKey, Describe: c.describeRecord})
}
