package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// The intent writes none of barrierKeys. Without the views of a barrier, a read continues with rounds and stored barriers.
func TestReleaseOfBarrierReturnsViewBesideLargeIntent(t *testing.T) {
	surroundingKeys := keyrange.NewKeySet(makeInternalKey("a"), makeInternalKey("a/300x"), makeInternalKey("a/read"))
	for name, placed := range map[string]delivery.Barrier{
		"keys":                        {Keys: barrierKeys},
		"commits":                     {DelaysCommits: true},
		"keys and commits":            {Keys: barrierKeys, DelaysCommits: true},
		"keys around it":              {Keys: surroundingKeys},
		"keys around it, and commits": {Keys: surroundingKeys, DelaysCommits: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLargeIntent(t, func(l *largeIntent) {
				l.caller.requireValues("a/250=old") // The owner loads the revision with the intent.
				checkReply := func(view *partition.View, err error) {
					requireNoError(l.t, err)
					for _, keys := range placed.Keys {
						requireEqual(l.t, "HasIntentsIn for the barrier's keys", view.HasIntentsIn(keys), true)
					}
					requireEqual(l.t, "HasIntentsIn for an omitted write", view.HasIntentsIn(keyrange.ForKey(makeInternalKey("a/250"))), false)
				}
				start, peers := l.loadHead("a").Keys.Start, l.caller.getResolver().Partitions.Peers
				placed.ID, placed.Timeout = 1, time.Second
				l.requireSmallReplies("a barrier", func() {
					checkReply(peers.PlaceBarrier(l.t.Context(), start, placed))
					checkReply(peers.ReleaseBarriers(l.t.Context(), start, placed.ID))
				})
			})
		})
	}
}

func TestBarrierViewHasWritesOfLargeIntentInEachOfItsRanges(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.caller.requireValues("a/250=old")
		keys := keyrange.NewKeySet(makeInternalKey("a/010"), makeInternalKey("a/250"), makeInternalKey("a/490"))
		view, err := l.caller.getResolver().Partitions.Peers.PlaceBarrier(l.t.Context(), l.loadHead("a").Keys.Start, delivery.Barrier{ID: 1, Keys: keys, Timeout: time.Second})
		requireNoError(l.t, err)
		for _, key := range keys {
			requireEqual(l.t, "HasIntentsIn for a key of the barrier", view.HasIntentsIn(key), true)
			requireEqual(l.t, "HasWriteIn for that key", view.Intents[0].HasWriteIn(key), true)
		}
		requireEqual(l.t, "HasIntentsIn for the span", view.HasIntentsIn(keys.GetSpan()), false)
	})
}

// No reply of the owner of a can have the intent's writes in the range.
func TestOwnerBarriersEndReadsOfRangeWithLargeIntent(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.caller.commitValues("a=1", "c=1")
		l.caller.measureReadsBesideCommits()
		requireEqual(l.t, "storedBarrierCount", l.caller.getCounter("retries:snapshot"), 0)
	})
}
