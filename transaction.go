package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Commit describes a committed transaction.
type Commit struct {
	// Timestamp and TransactionID are zero if the transaction wrote nothing.
	Timestamp     Timestamp
	TransactionID TransactionID
	// IsReplay means that an earlier call with the same idempotency key committed. The fields describe that call.
	IsReplay bool
	// Result is the argument of Tx.SetResult.
	Result []byte
}

// GetAppendKey returns the key of an append. sequence counts all of the transaction's appends from 0.
func (c Commit) GetAppendKey(prefix string, sequence int) string {
	return head.GetAppendKey(prefix, uint64(c.Timestamp), tree.TransactionID(c.TransactionID), uint64(sequence))
}

func exportCommit(commit txn.Commit) Commit {
	exported := Commit{Timestamp: Timestamp(commit.Timestamp), TransactionID: TransactionID(commit.Transaction), IsReplay: commit.IsReplay}
	if commit.Result != "" {
		exported.Result = []byte(commit.Result)
	}
	return exported
}

// RunTransaction calls run and, if that returns nil, commits its writes
// atomically. Transactions are strictly serializable.
//
// After a conflict, run is called again, so it must have no effect outside tx.
// Only the last call counts: an earlier one may have read a state that never
// existed. An error from run is returned once its reads are known to be consistent.
func (db *DB) RunTransaction(ctx context.Context, run func(tx *Tx) error, options ...TransactionOption) (Commit, error) {
	key, err := getIdempotencyKey(options)
	if err != nil {
		return Commit{}, err
	}
	var commit txn.Commit
	err = db.getEngine().RunOperation(ctx, "transaction", func(ctx context.Context) (err error) {
		var closureErr error
		commit, err = db.getEngine().RunIdempotentTransaction(ctx, key, func(tx *engine.Tx) error {
			closureErr = run(&Tx{engine.NewHandle(tx)})
			return closureErr
		})
		return telemetry.MarkClosureError(err, closureErr != nil)
	})
	if err != nil {
		return Commit{}, exportError(err)
	}
	return exportCommit(commit), nil
}

// ResolveToken returns the outcome of the transaction of an UnknownOutcomeError.
// It aborts that transaction if it is still pending, so the answer is final.
// The Commit has no Result.
//
// After ErrInvalidArgument or ErrHistoryUnavailable, token cannot be resolved. Any other error
// is an UnknownOutcomeError, and the call can be repeated.
func (db *DB) ResolveToken(ctx context.Context, token string) (commit Commit, committed bool, err error) {
	var resolved txn.Commit
	err = db.getEngine().RunOperation(ctx, "resolve_token", func(ctx context.Context) (err error) {
		resolved, committed, err = db.getEngine().GetRunner().ResolveToken(ctx, token)
		return err
	})
	if err != nil && !errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, ErrInvalidArgument) && !errors.Is(err, ErrHistoryUnavailable) {
		return Commit{}, false, &UnknownOutcomeError{Token: token, Err: err}
	}
	return exportCommit(resolved), committed, exportError(err)
}

// Tx is a read-write transaction. It is not safe for concurrent use, and panics if
// it is used after its closure. Reads see its own writes, except appends. Writes are
// buffered: an invalid argument or a failed condition fails the commit. After an invalid
// argument, reads return that error too.
type Tx struct{ txHandle }

type txHandle = engine.Handle[engine.Tx]

func (tx *Tx) getTransaction() *txn.Transaction { return engine.UnwrapHandle(tx).GetTransaction() }

func (tx *Tx) getSource() source {
	return source{engine.UnwrapHandle(tx).GetContext(), tx.getTransaction()}
}

// GetValue returns the value of key, or ErrNotFound. It sees no timestamp,
// so a closure on a contended key can commit sooner than with GetEntry.
func (tx *Tx) GetValue(key string) ([]byte, error) {
	internalKey, err := importKey(key)
	if err != nil {
		return nil, err
	}
	entry, err := tx.getTransaction().GetUnversionedEntry(engine.UnwrapHandle(tx).GetContext(), internalKey)
	if err != nil {
		return nil, err
	}
	return getValue(requireValue(entry))
}

// GetEntry returns the current version of key, or ErrNotFound.
func (tx *Tx) GetEntry(key string) (Entry, error) { return tx.getSource().getEntry(key) }

// GetEntries reads keys in parallel and returns one Entry for each.
func (tx *Tx) GetEntries(keys ...string) ([]Entry, error) { return tx.getSource().getEntries(keys) }

// GetRange returns the first query.Limit entries of query or, if that is 0, all of them, or ErrTooLarge above MaxPageSize. The
// transaction conflicts with any write in the keys that the result covers, including absent ones.
func (tx *Tx) GetRange(query Query) ([]Entry, error) { return tx.getSource().getRange(query) }

func (tx *Tx) addWrite(key string, write head.Write) {
	var err error
	if write.Key, err = importKey(key); err != nil {
		tx.getTransaction().RecordError(err)
		return
	}
	tx.getTransaction().AddWrite(write)
}

// PutValue sets the value of key.
func (tx *Tx) PutValue(key string, value []byte) {
	tx.addWrite(key, head.Write{Operation: head.OperationPut, Value: string(value)})
}

// InsertValue sets the value of key. The commit fails with ErrKeyExists if key has one.
func (tx *Tx) InsertValue(key string, value []byte) {
	tx.addWrite(key, head.Write{Operation: head.OperationInsert, Value: string(value)})
}

// DeleteValue adds a deletion to the history of key, whether or not it has a value.
func (tx *Tx) DeleteValue(key string) { tx.addWrite(key, head.Write{Operation: head.OperationDelete}) }

// DeleteRange deletes every value in keys, atomically with the transaction's other writes. It reads
// none of them, and its cost follows the count of partitions, not of keys. Each key that had a value gets a
// deletion in its history. Idempotency records and the transaction's own appends stay.
func (tx *Tx) DeleteRange(keys KeyRange) {
	internalKeys, err := keys.importRange()
	if err == nil {
		err = jobs.DeleteRange(engine.UnwrapHandle(tx).GetRun(), internalKeys)
	}
	tx.getTransaction().RecordError(err)
}

// CompareAndSetValue sets the value of key. The commit fails with
// ErrConditionFailed unless key has the value expected.
func (tx *Tx) CompareAndSetValue(key string, expected, value []byte) {
	tx.addWrite(key, head.Write{Operation: head.OperationCompareAndSet, Value: string(value), Expected: sha256.Sum256(expected)})
}

// AppendValue stores value under a new key that starts with prefix and sorts in
// commit order. Appends do not conflict with each other. See Commit.GetAppendKey.
func (tx *Tx) AppendValue(prefix string, value []byte) {
	if len(prefix)+AppendSuffixSize > MaxKeySize {
		tx.getTransaction().RecordError(fmt.Errorf("%w: the prefix has %d bytes, the limit is %d", ErrTooLarge, len(prefix), MaxKeySize-AppendSuffixSize))
		return
	}
	tx.addWrite(prefix, head.Write{Operation: head.OperationAppend, Value: string(value)})
}

// AddValue adds delta to the decimal 64-bit integer at key, which is 0 if absent.
// Overflow, or a value that is not such a number, fails the commit with ErrConditionFailed.
//
// Adds of single-partition transactions do not conflict with each other. A transaction that spans
// partitions may hold key until it commits, as it does in one of two partitions if it adds in both.
// Other adds to key then wait for it.
func (tx *Tx) AddValue(key string, delta int64) {
	tx.AddBoundedValue(key, delta, math.MinInt64, math.MaxInt64)
}

// AddBoundedValue is AddValue that also fails unless the sum is in [minimum, maximum].
func (tx *Tx) AddBoundedValue(key string, delta, minimum, maximum int64) {
	tx.addWrite(key, head.Write{Operation: head.OperationAdd, Delta: delta, Minimum: minimum, Maximum: maximum})
}

// MergeValue replaces the value of key with the result of a function that
// WithMergeFunction registered. Merges conflict only where adds do: see AddValue.
func (tx *Tx) MergeValue(key, name string, version uint64, operand []byte) {
	tx.addWrite(key, head.Write{Operation: head.OperationMerge, Value: string(operand), Merge: config.MergeID{Name: name, Version: version}})
}

// SetResult sets Commit.Result, which a replay by idempotency key returns too.
func (tx *Tx) SetResult(result []byte) { tx.getTransaction().SetResult(string(result)) }
