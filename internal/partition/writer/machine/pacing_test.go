package machine

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

type timingWithRoundTrip struct {
	Timing
	roundTrip time.Duration
}

func (t timingWithRoundTrip) GetRoundTrip() time.Duration { return t.roundTrip }

func TestOwnerSpacesSmallPutsOnFastStore(t *testing.T) {
	for name, test := range map[string]struct {
		putDuration   time.Duration
		queuedCount   int
		isForwarded   bool
		expectedDelay time.Duration
	}{
		"small batch": {4 * time.Millisecond, 2, true, 4 * time.Millisecond},
		"full batch":  {4 * time.Millisecond, fullBatchCount, true, 0},
		"usual store": {20 * time.Millisecond, 2, true, 0},
		"no owner":    {4 * time.Millisecond, 2, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.meanWriteCount, s.env.Timing = 3, timingWithRoundTrip{s, test.putDuration}
			batch := s.requirePut(s.enqueueAdd("first"))
			s.now = s.now.Add(test.putDuration)
			var queued []*delivery.Pending
			for range test.queuedCount {
				p := s.makeRequest(head.KindCommit, head.OperationAdd, "key")
				p.IsForwarded, p.EnqueuedAt = test.isForwarded, s.now
				queued = append(queued, s.enqueueRequest(p))
			}
			if s.endPut(PutResult{IsOwn: s.applyPut(batch)}); test.expectedDelay > 0 {
				if delay := s.expireSleep(); delay != test.expectedDelay {
					t.Errorf("delay=%v, expected %v", delay, test.expectedDelay)
				}
			}
			s.requirePut(queued...)
		})
	}
}

func TestIdleOwnerWaitsForBurstAfterReroutedWrite(t *testing.T) {
	s := newScript(t)
	narrowed := head.NewHead(keyrange.Range{End: "m"})
	s.stored = delivery.NewView(narrowed, "narrowed", 0)
	rerouted := s.makeRequest(head.KindCommit, head.OperationAdd, "z")
	rerouted.IsForwarded = true
	s.enqueueRequest(rerouted)
	if requireAction[Sleep](s); rerouted.Result.Code != head.CodeWrongRange {
		t.Fatalf("outcome=%+v, expected CodeWrongRange", rerouted.Result.Outcome)
	}
	first := s.enqueueAdd("a")
	requireAction[Sleep](s)
	second := s.enqueueAdd("b")
	if delay := s.expireSleep(); delay != time.Duration(policy.RerouteDelay) {
		t.Errorf("delay=%v, expected %v", delay, time.Duration(policy.RerouteDelay))
	}
	s.completePut(first, second)
	s.now = s.now.Add(time.Duration(policy.ReroutePeriod))
	s.requirePut(s.enqueueAdd("c"))
}
