package shard

import (
	"testing"
	"time"
)

const hotObjectSize = 40_000

// sendGets simulates one node's share of 10 s of GETs, whose clients follow its spread.
// It returns the admitted rate of the whole cluster.
func sendGets(tracker *demandTracker, totalRate float64, maxClientSpread int) (admittedRate float64, spread int) {
	const duration = 10 * time.Second
	start, clientSpread := time.Now(), min(maxReplicaCount, maxClientSpread)
	for now := start; now.Sub(start) < duration; now = now.Add(time.Duration(float64(clientSpread) / totalRate * float64(time.Second))) {
		var isAdmitted bool
		sentSpread := 0
		if clientSpread > maxReplicaCount {
			sentSpread = clientSpread
		}
		if spread, isAdmitted = tracker.admitGet("hot", sentSpread, now); isAdmitted {
			admittedRate += float64(clientSpread) / duration.Seconds()
			tracker.recordResponse("hot", hotObjectSize, now)
		}
		clientSpread = min(max(spread, maxReplicaCount), maxClientSpread)
	}
	return admittedRate, spread
}

func TestHotObjectIsSpreadAndThenThrottled(t *testing.T) {
	const nodeRate = DefaultObjectBandwidth / (hotObjectSize + responseOverhead)
	for name, test := range map[string]struct {
		totalRate, expectedRate         float64
		maxClientSpread, expectedSpread int
	}{
		"cold":            {100, 100, maxSpread, 1},
		"warm":            {1000, 1000, maxSpread, 5},
		"hot":             {3000, 3000, maxSpread, 15},
		"flood":           {60_000, maxObjectGetRate, maxSpread, maxSpread},
		"flood of a node": {60_000, nodeRate, 1, maxSpread},
	} {
		tracker := &demandTracker{bandwidth: DefaultObjectBandwidth}
		admittedRate, spread := sendGets(tracker, test.totalRate, test.maxClientSpread)
		if ratio := admittedRate / test.expectedRate; ratio < 0.95 || ratio > 1.05 || spread != test.expectedSpread {
			t.Errorf("%s: admittedRate=%.0f spread=%d, expected %.0f and %d", name, admittedRate, spread, test.expectedRate, test.expectedSpread)
		}
		if _, isAdmitted := tracker.admitGet("cold", 1, time.Now()); !isAdmitted {
			t.Errorf("%s: a GET of another object was refused", name)
		}
	}
}
