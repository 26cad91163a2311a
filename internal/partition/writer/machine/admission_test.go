package machine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

func TestFullHeadRefusesOnlyLargeWritesBehindOthers(t *testing.T) {
	s := newScript(t)
	s.env.Settings.MaxHeadSize = 2 * minLargeWriteSize
	enqueuePut := func(size int) *delivery.Pending {
		p := s.makeRequest(head.KindCommit, head.OperationPut, fmt.Sprint("key", s.requestCount))
		p.Request.Writes[0].Value, p.IsForwarded = strings.Repeat("x", size), true
		return s.enqueueRequest(p)
	}
	first, second, third := enqueuePut(minLargeWriteSize), enqueuePut(minLargeWriteSize), enqueuePut(minLargeWriteSize)
	s.requireOpen(third, false) // The head has room when it arrives.
	s.completePut(first, second)
	s.requireOpen(enqueuePut(minLargeWriteSize), false)
	if refused := enqueuePut(minLargeWriteSize); refused.Result.Code != head.CodeOverloaded {
		t.Errorf("outcome=%+v of a third waiting large write, expected CodeOverloaded", refused.Result.Outcome)
	}
	s.requireOpen(enqueuePut(100), false)
}

func TestBurstOfLargeCommitsDelaysNoPut(t *testing.T) {
	for size, isDelayExpected := range map[int]bool{1: true, minLargeWriteSize: false} {
		s := newScript(t)
		s.group.answeredAt = s.now
		var requests []*delivery.Pending
		for range 20 {
			p := s.makeRequest(head.KindCommit, head.OperationPut, "key")
			p.Request.Writes[0].Value, p.IsForwarded, p.IsFinished, requests = strings.Repeat("x", size), true, true, append(requests, p)
		}
		if delay := s.planGroupCommit(s.now.Add(s.GetRoundTrip()), requests); (delay > 0) != isDelayExpected {
			t.Errorf("size=%d: delay=%v, expected isDelayed=%t", size, delay, isDelayExpected)
		}
	}
}
