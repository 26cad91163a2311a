package policy

import (
	"testing"
	"time"
)

func TestFewerTransactionsJoinALongerQueue(t *testing.T) {
	const drawCount, roundTrip = 1000, 50 * time.Millisecond
	for _, test := range []struct {
		queue          Queue
		age, remaining time.Duration
		expectedCount  int
	}{
		{Queue{TurnCount: 1}, 0, time.Minute, drawCount},
		{Queue{TurnCount: 2}, 0, time.Minute, 200},
		{Queue{TurnCount: 5}, 0, time.Minute, 9},
		{Queue{TurnCount: 5}, 10 * time.Second, time.Minute, drawCount},
		{Queue{TurnCount: 1}, 0, 10 * roundTrip, 0},
		{Queue{TurnCount: 1, Delay: time.Second}, 0, 2 * time.Second, 0},
	} {
		joinCount := 0
		for draw := range drawCount {
			if MayJoinQueue(test.queue, float64(draw+1)/drawCount, test.age, test.remaining, time.Second, roundTrip) {
				joinCount++
			}
		}
		if joinCount != test.expectedCount {
			t.Errorf("%+v: joinCount=%d", test, joinCount)
		}
	}
}

func TestQueueBackoffGrowsOnlyWithTurnsAndEarlierBackoffs(t *testing.T) {
	for _, test := range []struct {
		queue                  Queue
		totalBackoff, expected time.Duration
	}{
		{Queue{TurnCount: 1, Delay: 2 * time.Second}, 0, 200 * time.Millisecond},
		{Queue{TurnCount: 3}, 0, 600 * time.Millisecond},
		{Queue{TurnCount: 3}, time.Second, time.Second},
		{Queue{TurnCount: 3}, time.Minute, 4 * time.Second},
	} {
		if backoff := GetQueueBackoff(test.queue, test.totalBackoff, time.Second, 50*time.Millisecond); backoff != test.expected {
			t.Errorf("%+v: backoff=%v", test, backoff)
		}
	}
}
