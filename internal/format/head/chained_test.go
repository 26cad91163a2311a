package head

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestChainedReadNamesEveryPredictedField(t *testing.T) {
	stored := tree.Entry{Key: "key", Timestamp: 7, Transaction: tree.TransactionID{1}, Flags: FlagReadModifyWrite}
	for name, test := range map[string]struct {
		change     func(*tree.Entry)
		isAccepted bool
	}{
		"same version":      {func(*tree.Entry) {}, true},
		"unseen timestamp":  {func(e *tree.Entry) { e.Timestamp = 0 }, true},
		"other timestamp":   {func(e *tree.Entry) { e.Timestamp++ }, false},
		"other value":       {func(e *tree.Entry) { e.Value = "other" }, false},
		"other transaction": {func(e *tree.Entry) { e.Transaction[1]++ }, false},
		"deletion":          {func(e *tree.Entry) { e.Flags = tree.FlagTombstone }, false},
	} {
		predicted := stored
		if test.change(&predicted); NewChainedRead(&predicted, true).NamesVersion(&stored) != test.isAccepted {
			t.Errorf("%s: expected isAccepted=%t", name, test.isAccepted)
		}
	}
}

func TestPredictedLargeValueNamesOnlyItsOwnReference(t *testing.T) {
	value := strings.Repeat("x", MaxSmallPredictionSize+1)
	read := NewChainedRead(&tree.Entry{Key: "key", Value: value}, true)
	for _, storedValue := range []string{value, value + "y"} {
		external := tree.Entry{Key: "key", Flags: tree.FlagExternal, Value: EncodeReference(Reference{Digest: DigestValue(storedValue, false)})}
		for _, stored := range []tree.Entry{external, {Key: "key", Value: storedValue}} {
			if isNamed := read.NamesVersion(&stored); isNamed != (storedValue == value) {
				t.Errorf("size=%d flags=%d: isNamed=%t for a prediction of %d bytes", len(storedValue), stored.Flags, isNamed, len(value))
			}
		}
	}
}
