package head

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Every run of the buffer is too small for a flush of its own.
func TestFullHeadPlansFlushThatEndsItsRefusal(t *testing.T) {
	settings := config.NewConfig()
	settings.MaxHeadSize = settings.FlushSize + 8<<10
	for _, flags := range []tree.Flags{0, tree.FlagUpdated} {
		h := NewHead(keyrange.Range{})
		for index := 0; GetEntriesSize(h.Live) <= settings.MaxHeadSize; index++ {
			key := fmt.Sprintf("k%04d", index)
			h.Live = append(h.Live, tree.Entry{Key: key, Value: strings.Repeat("v", 100), Timestamp: 1, Flags: flags})
			h.LiveRoot = append(h.LiveRoot, tree.Pointer{Keys: keyrange.ForKey(key)})
		}
		if size := GetEntriesSize(h.Live) - GetEntriesSize(h.PlanFlush(settings).Live); size > settings.MaxHeadSize {
			t.Errorf("flags=%d: the flush leaves %d bytes, expected at most MaxHeadSize=%d", flags, size, settings.MaxHeadSize)
		}
	}
}
