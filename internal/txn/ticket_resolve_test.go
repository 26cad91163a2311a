package txn

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

func TestOnlyFirstRunOfChainResolvesEndedAttempts(t *testing.T) {
	var ended head.Owner
	ended.ID[0] = ticketMarker
	view := delivery.NewView(&head.Head{Contents: head.Contents{
		Intents: []head.Intent{{Owner: ended}}, Statuses: []head.Status{{Attempt: ended.Attempt, State: head.StateAborted}},
	}}, "", 0)
	for isPredicted, expectedCount := range map[bool]int{false: 1, true: 0} {
		a := &attempt{call: &call{queue: queuePosition{race: raceState{hasPrewrites: true}}}, statusView: view}
		a.turn.Versions = []turn.Version{{IsPredicted: isPredicted}}
		if count := len(a.listAttemptsToResolve(&part{view: view})); count != expectedCount {
			t.Errorf("isPredicted=%v: count=%d, expected %d", isPredicted, count, expectedCount)
		}
	}
}
