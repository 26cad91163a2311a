package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// recordMagic starts the value of an idempotency record that is not a bare result.
const recordMagic = keyrange.RecordMarker

// record is the value of an idempotency record: a commit or, if refusalAge is set, a refusal.
type record struct {
	// refusalAge is at most the time from the start of any failed call until the refusal was stored.
	refusalAge time.Duration
	// nonce makes the values of any two refusals differ. In a final refusal it is 1 + an index in failureReasons, or 0.
	nonce                 uint64
	requestDigest, result string
}

// finalRefusalResult marks a refusal that no call replaces. Other refusals have no result.
const finalRefusalResult = "final"

// failureReasons is the classes of errors that a final refusal stores. It stores no message, which could outlast the erasure of its data.
var failureReasons = []error{errors.New("the closure returned an error"), failure.ErrKeyExists, failure.ErrConditionFailed, failure.ErrNotFound}

// newFinalRefusal returns a refusal that uses up its key.
func newFinalRefusal(requestDigest string, outcome error) record {
	index := max(slices.IndexFunc(failureReasons, func(reason error) bool { return errors.Is(outcome, reason) }), 0)
	return record{refusalAge: time.Microsecond, nonce: uint64(1 + index), requestDigest: requestDigest, result: finalRefusalResult}
}

// explainRefusal returns the error of a call that finds the final refusal r. The caller that has failed may never have seen its own error.
func (r record) explainRefusal() error {
	if r.nonce == 0 || r.nonce > uint64(len(failureReasons)) {
		return failure.ErrEarlierCallFailed
	}
	return fmt.Errorf("%w: %s", failure.ErrEarlierCallFailed, failureReasons[r.nonce-1].Error())
}

// isReplaceable reports whether r is a refusal over which a later call can commit.
func (r record) isReplaceable() bool { return r.refusalAge != 0 && r.result != finalRefusalResult }

func encodeRecord(r record) string {
	if r == (record{result: r.result}) && !strings.HasPrefix(r.result, recordMagic) {
		return r.result
	}
	e := codec.Encoder{Bytes: []byte(recordMagic)}
	e.PutUint(uint64(r.refusalAge.Microseconds()))
	e.PutUint(r.nonce)
	e.PutString(r.requestDigest)
	e.PutString(r.result)
	return string(e.Bytes)
}

func decodeRecord(value string) (record, error) {
	fields, hasFields := strings.CutPrefix(value, recordMagic)
	if !hasFields {
		return record{result: value}, nil
	}
	d := codec.NewDecoder(fields)
	r := record{time.Duration(d.GetUint()) * time.Microsecond, d.GetUint(), d.GetString(), d.GetString()}
	return r, d.FinishDecoding()
}

// IsRefusal reports whether entry, which must be outside keyrange.TableNamespace, is the record of a failed call that has not used up its key.
func IsRefusal(entry tree.Entry) bool { return IsRecordKey(entry.Key) && IsRefusalValue(entry.Value) }

// IsRecordKey reports whether key, which must be outside keyrange.TableNamespace, is that of an idempotency record.
func IsRecordKey(key string) bool {
	_, hasPrefix := keyrange.FindRecordRange(key)
	return hasPrefix || strings.HasPrefix(key, keyrange.IdempotencyNamespace)
}

// IsFailureValue reports whether the idempotency record value is a refusal, final or not.
func IsFailureValue(value string) bool {
	stored, err := decodeRecord(value)
	return err == nil && stored.refusalAge != 0
}

// OutranksRecord reports whether the imported version of an idempotency record replaces the stored one.
// A commit outranks a final refusal, which outranks any other refusal.
func OutranksRecord(imported, stored *tree.Entry) bool {
	return stored.IsTombstone() || IsRefusalValue(stored.Value) || IsFailureValue(stored.Value) && !imported.IsTombstone() && !IsFailureValue(imported.Value)
}

// IsRefusalValue is IsRefusal for the value of a key that is known to be an idempotency record.
func IsRefusalValue(value string) bool {
	stored, err := decodeRecord(value)
	return err == nil && stored.isReplaceable()
}
