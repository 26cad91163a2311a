package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Every member runs the closure, so that the writers also block each other.
func TestRepliesToWritersOmitLargeIntent(t *testing.T) {
	const maxSize = 300_000
	for name, run := range map[string]closure{
		"blocked range deletion": func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Start: "a/", End: "a0"})
			return nil
		},
		"advisory locks":  putValues("a=1", "az=1", "c=1"),
		"hold of uploads": putValues(makePairs(formatKeys("az%d", 20), strings.Repeat("x", 300_000))...),
	} {
		t.Run(name, func(t *testing.T) {
			runWithLargeIntent(t, func(l *largeIntent) {
				_, initialSize := l.network.GetTraffic()
				var writes []*call
				for _, m := range l.members {
					writes = append(writes, m.startTransaction(run))
				}
				time.Sleep(2 * time.Second)
				_, size := l.network.GetTraffic()
				requireAtMost(l.t, "peer bytes", size-initialSize, maxSize)
				l.paused.resumeFlip().requireCommit()
				for _, write := range writes {
					write.requireCommit()
				}
			})
		})
	}
}

// The reply to the deletion has none of the intent's writes of these keys.
func TestBlockedRangeDeletionRemovesAllKeysOfLargeIntent(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		blocked := l.caller.startTransaction(func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Start: "a/099a", End: "a/499"})
			return nil
		})
		time.Sleep(2 * time.Second)
		l.paused.resumeFlip().requireCommit()
		blocked.requireCommit()
		entries, err := l.caller.GetRange(l.t.Context(), ledger.Query{Prefix: "a/"})
		requireNoError(l.t, err)
		requireEqual(l.t, "entryCount", len(entries), 101)
	})
}
