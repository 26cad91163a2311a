package oracle

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func beginRound(t *testing.T, o *Oracle) Round {
	t.Helper()
	round, err := o.BeginRound(t.Context(), 0, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return round
}

func requireTimestamp(t *testing.T, o *Oracle, round Round, minTimestamp, proposed, expected uint64) Round {
	t.Helper()
	selected, err := o.SelectTimestamp(t.Context(), round, minTimestamp, proposed)
	if err != nil || selected.GetTimestamp() != expected {
		t.Fatalf("minTimestamp=%d proposed=%d: timestamp=%d err=%v, expected %d", minTimestamp, proposed, selected.GetTimestamp(), err, expected)
	}
	return selected
}

func endRound(t *testing.T, o *Oracle, round Round) {
	t.Helper()
	if err := o.EndRound(t.Context(), round); err != nil {
		t.Fatal(err)
	}
}

func requireBounds(t *testing.T, o *Oracle, expected Bounds, expectedEndedVersion uint64) {
	t.Helper()
	bounds, err := o.LoadBounds(t.Context(), expected.Ceiling, expected.Ceiling)
	if endedVersion, _, _ := o.GetEndedVersion(); err != nil || bounds != expected || endedVersion != expectedEndedVersion {
		t.Errorf("bounds=%v endedVersion=%d err=%v, expected %v and %d", bounds, endedVersion, err, expected, expectedEndedVersion)
	}
}

func TestTimestampOfSharedRoundIsFinal(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, connection *scenario.Connection) {
		own, shared := beginRound(t, o), beginRound(t, o)
		connection.ClearRequests()
		first := requireTimestamp(t, o, own, 500, 1000, 1000)
		requireTimestamp(t, o, beginRound(t, o), 500, 2000, 1000)
		if puts := connection.GetRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut }); len(puts) != 1 {
			t.Errorf("putCount=%d, expected 1", len(puts))
		}
		requireTimestamp(t, o, shared, 1001, 3000, 3000)
		endRound(t, o, first)
		requireBounds(t, o, Bounds{1000, 3000}, 0)
	})
}

// The participant has not raised the fence of the next round.
func TestLateParticipantDoesNotUseNextSharedRound(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		_, ended := beginRound(t, o), beginRound(t, o)
		const ceiling = uint64(2 * time.Hour / time.Microsecond)
		requireBounds(t, o, Bounds{0, ceiling}, ended.Version)
		_, next := beginRound(t, o), beginRound(t, o)
		if _, err := o.SelectTimestamp(t.Context(), ended, 1000, 0); !errors.Is(err, ErrRoundLost) {
			t.Errorf("err=%v, expected ErrRoundLost", err)
		}
		requireTimestamp(t, o, next, 1000, 0, ceiling)
	})
}

func TestVersionStaysOpenForSlowSnapshotWhileOthersEnd(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		fast, slow := beginRound(t, o), beginRound(t, o)
		for timestamp := uint64(1000); timestamp <= 3000; timestamp += 1000 {
			endRound(t, o, requireTimestamp(t, o, fast, timestamp, 0, timestamp))
			if fast = beginRound(t, o); fast.Version != slow.Version {
				t.Fatalf("version=%d, expected %d", fast.Version, slow.Version)
			}
		}
		requireBounds(t, o, Bounds{3000, 4000}, 0)
		endRound(t, o, requireTimestamp(t, o, slow, 0, 0, 4000))
		requireBounds(t, o, Bounds{4000, 5000}, 0)
	})
}

// The ceiling hardly rises, as in a database that is ahead of all wall clocks.
func TestSharedRoundEndsAfterItsLifetimeAtAnyCeiling(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		own, shared := beginRound(t, o), beginRound(t, o)
		endRound(t, o, own)
		time.Sleep(time.Hour / 3)
		requireBounds(t, o, Bounds{0, 1000}, 0)
		time.Sleep(time.Hour / 3)
		requireBounds(t, o, Bounds{1000, 2000}, shared.Version)
	})
}
