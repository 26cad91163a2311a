package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// maxMergeSearchCount bounds the versions that AddMergeError evaluates. It is above the commits of one key in a few seconds.
const maxMergeSearchCount = 1 << 14

// mergeError is a failed condition, whose text already has that of the merge function's error.
type mergeError struct{ condition, cause error }

func (e *mergeError) Error() string   { return e.condition.Error() }
func (e *mergeError) Unwrap() []error { return []error{e.condition, e.cause} }

// AddMergeError returns err, the result of t's commit, which then also matches the error of the merge function that has failed it.
//
// Another instance may have run the function, and a head stores only the text of its error. The function is pure,
// and its input was a committed version or absent, so this instance gets the same error from the same input.
// If it cannot read that input, it returns the error of the read instead, so that the caller repeats the call. t has not committed.
func (t *Transaction) AddMergeError(ctx context.Context, err error) error {
	condition, isCondition := errors.AsType[*ConditionError](err)
	if !isCondition || !slices.ContainsFunc(t.writes[condition.Key], func(write head.Write) bool {
		return write.Operation == head.OperationMerge && strings.Contains(condition.Err.Error(), head.GetMergeErrorPrefix(write.Merge))
	}) {
		return err
	}
	var cause error
	checkValue := func(value head.Value) (isInput bool) {
		rejection, functionErr := t.evaluateWrites(condition.Key, value)
		if isInput = rejection.Message != "" && strings.HasSuffix(condition.Err.Error(), rejection.Message); isInput {
			cause = functionErr
		}
		return isInput
	}
	isFound, scan := false, read.HistoryScan{Key: condition.Key, Reverse: true, Limit: maxMergeSearchCount}
	readErr := t.call.reader.ScanHistory(read.WithoutValues(ctx), scan, read.Options{}, func(version tree.Entry) bool {
		isFound = read.HasValue(&version) && checkValue(head.Value{Bytes: version.Value, Flags: version.Flags})
		return !isFound
	})
	isFound = isFound || checkValue(head.AbsentValue)
	if !isFound && readErr != nil {
		return fmt.Errorf("the transaction has not committed (%s), and the input of that function could not be read: %w", condition.Err.Error(), readErr)
	}
	if cause != nil {
		condition.Err = &mergeError{condition.Err, cause}
	}
	return err
}

// evaluateWrites returns the first rejection of t's writes to key over value, with the error of its merge function.
func (t *Transaction) evaluateWrites(key string, value head.Value) (rejection head.Rejection, functionErr error) {
	for _, write := range t.writes[key] {
		runFunction := func(current []byte, exists bool, operand []byte) (result []byte, _ error) {
			result, functionErr = t.call.Settings.MergeFunctions[write.Merge](current, exists, operand)
			return result, functionErr
		}
		if value, rejection = head.EvaluateWrite(&write, value, map[config.MergeID]config.MergeFunction{write.Merge: runFunction}); rejection.IsCondition() {
			break
		}
	}
	return rejection, functionErr
}
