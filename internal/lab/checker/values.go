package checker

import (
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// FormatValue returns the value that a step writes. It is unique, and names the
// request and the run of the closure, so that a version identifies its writer.
func FormatValue(requestID, runIndex, stepIndex int, suffix string) string {
	return "w" + strconv.Itoa(requestID) + "." + strconv.Itoa(runIndex) + "." + strconv.Itoa(stepIndex) + suffix
}

// parseValue returns the writer that a value of FormatValue or MergeValues names.
func parseValue(value string) (requestID, runIndex int, isValid bool) {
	value, hasPrefix := strings.CutPrefix(value, "w")
	fields := strings.SplitN(value, ".", 3)
	if !hasPrefix || len(fields) != 3 {
		return 0, 0, false
	}
	requestID, idErr := strconv.Atoi(fields[0])
	runIndex, runErr := strconv.Atoi(fields[1])
	return requestID, runIndex, idErr == nil && runErr == nil
}

// FormatResult returns the result that a request stores in its idempotency record.
func FormatResult(requestID int) string { return "result-" + strconv.Itoa(requestID) }

// ErrMergeRejected is the error of MergeValues.
var ErrMergeRejected = errors.New("merge function rejected the operand")

// MergeValues is the merge function of the workload. Its result depends on both
// inputs, and it rejects one pair of inputs in 16.
func MergeValues(value []byte, exists bool, operand []byte) ([]byte, error) {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%t %s %s", exists, value, operand))
	if checksum%16 == 0 {
		return nil, ErrMergeRejected
	}
	return fmt.Appendf(nil, "%s+%08x", operand, checksum), nil
}

// FormatAppendKey returns the key of a transaction's append number sequence.
func FormatAppendKey(prefix string, commit Commit, sequence int) string {
	return fmt.Sprintf("%s@%016x%s%03x", prefix, commit.Timestamp, commit.TransactionID, sequence)
}

// content is the state of a key without its version.
type content struct {
	exists bool
	value  string
}

func (e *Entry) getContent() content { return content{e.Exists, e.Value} }

// applyWrites is the reference semantics of writes. It applies the writes to key
// among the first stepCount steps of a run, and returns the first step whose
// condition fails, or nil.
func applyWrites(request *Request, runIndex, stepCount int, key string, state content) (content, *Step) {
	for stepIndex := range stepCount {
		step := &request.Steps[stepIndex]
		if !step.writesKey(key, runIndex) {
			continue
		}
		var isAccepted bool
		state, isAccepted = applyWrite(step, FormatValue(request.ID, runIndex, stepIndex, step.Suffix), state)
		if !isAccepted {
			return content{}, step
		}
	}
	return state, nil
}

func applyWrite(step *Step, value string, state content) (next content, isAccepted bool) {
	switch step.Action {
	case ActionDelete:
		return content{}, true
	case ActionInsert:
		return content{true, value}, !state.exists
	case ActionCompareAndSet:
		return content{true, value}, state == content{true, step.Expected}
	case ActionMerge:
		merged, err := MergeValues([]byte(state.value), state.exists, []byte(value))
		return content{true, string(merged)}, err == nil
	case ActionAdd:
		sum, err := strconv.ParseInt(state.value, 10, 64)
		sum += step.Delta
		isInBounds := step.Bound == 0 || max(sum, -sum) <= step.Bound
		return content{true, strconv.FormatInt(sum, 10)}, isInBounds && (err == nil || !state.exists)
	default:
		return content{true, value}, true
	}
}

func (s *Step) writesKey(key string, runIndex int) bool {
	return s.Key == key && s.Action.IsWrite() && s.Action != ActionAppend && s.IsActive(runIndex)
}
