package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestAppendKeyPadsTimestampAndSequence(t *testing.T) {
	id := tree.TransactionID{0, 1, 0xab, 11: 0xf0}
	for _, number := range []uint64{0, 1, 0xf, 0x10, 0xff, 0x100, 0xfff, 0x1000, MaxTimestamp} {
		if key, expected := GetAppendKey("log/", number, id, number), fmt.Sprintf("log/@%016x%x%03x", number, id[:], number); key != expected {
			t.Errorf("number=%#x: key=%q, expected %q", number, key, expected)
		}
	}
}
