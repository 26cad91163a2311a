package sweep

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The scenarios of a sweep are tested through package admin.

// Routing a bound of the history tree to the wrong partition would reclaim a live node.
func TestUnescapePrefixRoutesLikeEscapedSeparators(t *testing.T) {
	keys := []string{""}
	for index := 0; len(keys[index]) < 3; index++ {
		for _, suffix := range []string{"\x00", "\x01", "\x02", "\xff"} {
			keys = append(keys, keys[index]+suffix)
		}
	}
	for _, key := range keys {
		historyKey := head.GetVersionKey(key, 0x00ff0001)
		for length := range len(historyKey) + 1 {
			for _, bound := range []string{historyKey[:length], keyrange.ForPrefix(historyKey[:length]).End} {
				for _, separator := range keys {
					if ownedKey := head.GetKeyOfBound(bound); (separator <= ownedKey) != (head.EscapeKey(separator) <= bound) {
						t.Fatalf("bound=%q gives key %q, which is on the other side of separator %q", bound, ownedKey, separator)
					}
				}
			}
		}
	}
}
