package head

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Operation is the type of a Write.
type Operation byte

// Operations. Each is data, so that any instance can evaluate it.
const (
	OperationPut Operation = iota
	OperationDelete
	OperationInsert
	OperationCompareAndSet
	// OperationAdd adds Delta. From format 3 on, a Value is a decimal operand that replaces
	// Delta and the bounds: the sum can then have any size, and a sum of 0 deletes the key.
	OperationAdd
	OperationMerge
	OperationAppend
	// OperationCheckLegacy creates no version. It fails if the key has a value from format 1,
	// which may be an idempotency record, unless that is a put whose digest is Expected.
	OperationCheckLegacy
	// OperationDeleteRange deletes the values in [Key, End) that other transactions have written.
	// OperationDeleteRangeAndRecords deletes the idempotency records among them too.
	OperationDeleteRange
	OperationDeleteRangeAndRecords
	// OperationExpire is OperationDelete by a retention policy.
	OperationExpire
	operationCount
)

// MaxMergeSize limits the value, the operand and the result of a merge function.
const MaxMergeSize = 4 << 10

// Write is one operation on one key.
type Write struct {
	Operation Operation
	// Key is the prefix of an append.
	Key string
	// Value is the new value or a merge's operand. If IsExternal is set, it is an encoded Reference.
	Value      string
	IsExternal bool
	// IsLegacyInsert gives the version tree.FlagLegacyInsert. Only imports set it.
	IsLegacyInsert bool

	Expected                Digest // OperationCompareAndSet, OperationCheckLegacy
	Delta, Minimum, Maximum int64  // OperationAdd
	Merge                   config.MergeID
	Sequence                uint64      // OperationAppend
	End                     string      // Range deletions
	Filter                  EntryFilter // Range deletions
}

// GetRoutingKey returns a key of the partition that w writes.
func (w *Write) GetRoutingKey() string {
	if w.Operation == OperationAppend {
		return w.Key + appendMarker
	}
	return w.Key
}

// IsUnconditional reports whether w does not depend on the current value.
func (w *Write) IsUnconditional() bool {
	return w.Operation == OperationPut || w.Operation == OperationDelete || w.Operation == OperationAppend || w.Operation == OperationExpire || w.IsRangeDeletion()
}

// IsAbsenceCheck reports whether w can fail only on an existing value, and computes nothing from it.
func (w *Write) IsAbsenceCheck() bool {
	return w.Operation == OperationInsert || w.Operation == OperationCheckLegacy
}

// isIndependent reports whether w is evaluated apart from the other writes with its Key.
func (w *Write) isIndependent() bool {
	return w.Operation == OperationAppend || w.Operation == OperationCheckLegacy || w.IsRangeDeletion()
}

// Value is the state of a key. It is absent if Flags has tree.FlagTombstone.
type Value struct {
	Bytes string
	Flags tree.Flags
}

// AbsentValue is the state of a key that has no value.
var AbsentValue = Value{Flags: tree.FlagTombstone}

// Exists reports whether the key has a value.
func (v Value) Exists() bool { return v.Flags&tree.FlagTombstone == 0 }

func (v Value) isExternal() bool { return v.Flags&tree.FlagExternal != 0 }

func (v Value) hasDigest(digest Digest) bool {
	if v.isExternal() {
		reference, err := DecodeReference(v.Bytes)
		return err == nil && reference.Digest == digest
	}
	return v.Exists() && sha256.Sum256([]byte(v.Bytes)) == digest
}

// EvaluateWrite returns the value after w, or why w fails. functions must
// contain the function of a merge.
func EvaluateWrite(w *Write, current Value, functions map[config.MergeID]config.MergeFunction) (Value, Rejection) {
	next := Value{Bytes: w.Value, Flags: tree.FlagUpdated}
	if w.IsExternal {
		next.Flags |= tree.FlagExternal
	}
	if w.IsLegacyInsert {
		next.Flags |= tree.FlagLegacyInsert
	}
	var message string
	switch w.Operation {
	case OperationCheckLegacy:
		if current.Flags&tree.FlagLegacyInsert != 0 || current.Flags&tree.FlagLegacyPut != 0 && !current.hasDigest(w.Expected) {
			// The marker distinguishes this from a failed insert of the same key.
			return current, Rejection{Reason: ReasonKeyExists, Key: w.Key + keyrange.RecordMarker}
		}
		next = current
	case OperationDelete, OperationDeleteRange, OperationDeleteRangeAndRecords:
		next = AbsentValue
	case OperationExpire:
		next = Value{Flags: tree.FlagTombstone | FlagExpired}
	case OperationInsert, OperationAppend:
		if w.Operation == OperationInsert && current.Exists() {
			return current, Rejection{Reason: ReasonKeyExists, Key: w.Key}
		}
		next.Flags &^= tree.FlagUpdated
	case OperationCompareAndSet:
		if !current.hasDigest(w.Expected) {
			message = "the value differs from the expected value"
		}
	case OperationAdd:
		if w.Value == "" {
			next.Bytes, message = evaluateAdd(w, current)
		} else {
			next, message = evaluateUnboundedAdd(w, current)
		}
	case OperationMerge:
		next.Bytes, message = evaluateMerge(w, current, functions[w.Merge])
	case OperationPut, operationCount:
	}
	if message != "" {
		return current, Rejection{ReasonConditionFailed, w.Key, message}
	}
	return next, Rejection{}
}

func evaluateAdd(w *Write, current Value) (value, message string) {
	var number int64
	if current.Exists() {
		var err error
		if number, err = strconv.ParseInt(current.Bytes, 10, 64); err != nil || current.isExternal() {
			return "", "the value is not a decimal 64-bit integer"
		}
	}
	sum := number + w.Delta
	switch {
	case (sum > number) != (w.Delta > 0):
		return "", "the sum overflows a 64-bit integer"
	case sum < w.Minimum || sum > w.Maximum:
		return "", fmt.Sprintf("the sum is outside [%d, %d]", w.Minimum, w.Maximum)
	}
	return strconv.FormatInt(sum, 10), ""
}

func evaluateUnboundedAdd(w *Write, current Value) (next Value, message string) {
	sum, isValid := new(big.Int).SetString(w.Value, 10)
	if isValid && current.Exists() {
		var number *big.Int
		if number, isValid = new(big.Int).SetString(current.Bytes, 10); isValid {
			sum.Add(sum, number)
		}
		next.Flags = tree.FlagUpdated
	}
	switch {
	case !isValid || w.IsExternal || current.isExternal():
		return next, "the value or the operand is not a decimal integer"
	case sum.Sign() == 0:
		return AbsentValue, ""
	}
	next.Bytes = sum.String()
	return next, ""
}

// GetMergeErrorPrefix returns the start of the message of a Rejection for an error that the function id has returned.
func GetMergeErrorPrefix(id config.MergeID) string {
	return fmt.Sprintf("merge function %q: ", id.Name)
}

func evaluateMerge(w *Write, current Value, function config.MergeFunction) (value, message string) {
	if current.isExternal() {
		return "", fmt.Sprintf("the value exceeds the merge limit of %d bytes", MaxMergeSize)
	}
	// The function may run in a combiner, on behalf of another instance.
	defer func() {
		if cause := recover(); cause != nil {
			value, message = "", fmt.Sprintf("merge function %q panicked: %.200s", w.Merge.Name, fmt.Sprint(cause))
		}
	}()
	result, err := function([]byte(current.Bytes), current.Exists(), []byte(w.Value))
	switch {
	case err != nil:
		return "", fmt.Sprintf("%s%.200s", GetMergeErrorPrefix(w.Merge), err.Error())
	case len(result) > MaxMergeSize:
		return "", fmt.Sprintf("merge function %q returned %d bytes, above the limit of %d", w.Merge.Name, len(result), MaxMergeSize)
	}
	return string(result), ""
}
