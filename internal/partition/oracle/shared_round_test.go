package oracle

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func joinRound(t *testing.T, o *Oracle) Round {
	t.Helper()
	round, err := o.JoinRound(t.Context(), 0, 0, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return round
}

func TestTimestampOfSharedRoundIsFinal(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, connection *scenario.Connection) {
		for _, proposed := range []uint64{1000, 2000} {
			if timestamp, err := o.ProposeTimestamp(t.Context(), joinRound(t, o), 500, proposed); err != nil || timestamp != 1000 {
				t.Fatalf("proposed=%d: timestamp=%d err=%v, expected 1000", proposed, timestamp, err)
			}
		}
		if puts := connection.GetRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut }); len(puts) != 2 {
			t.Errorf("putCount=%d, expected 2", len(puts))
		}
		if _, err := o.SelectTimestamp(t.Context(), joinRound(t, o), 1001); !errors.Is(err, ErrRoundLost) {
			t.Errorf("err=%v, expected ErrRoundLost", err)
		}
		if bounds, err := o.LoadBounds(t.Context(), 0, 0); err != nil || bounds.Floor != 1000 {
			t.Errorf("floor=%d err=%v, expected 1000", bounds.Floor, err)
		}
	})
}

// The participant has not raised the fence of the next round.
func TestLateParticipantDoesNotUseNextSharedRound(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		ended := joinRound(t, o)
		if err := o.EndRound(t.Context(), joinRound(t, o)); err != nil {
			t.Fatal(err)
		}
		next := joinRound(t, o)
		if _, err := o.SelectTimestamp(t.Context(), ended, 1000); !errors.Is(err, ErrRoundLost) {
			t.Errorf("err=%v, expected ErrRoundLost", err)
		}
		err := o.EndRound(t.Context(), ended)
		if open := joinRound(t, o); err != nil || open != next {
			t.Errorf("round=%v err=%v, expected %v", open, err, next)
		}
	})
}
