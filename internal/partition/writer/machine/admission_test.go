package machine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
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

// fillQueue forwards the writes of distinct tenants until one is refused, and returns the others.
func (s *script) fillQueue() (admitted []*delivery.Pending) {
	s.t.Helper()
	for {
		p := s.forwardPut(fmt.Sprint(s.requestCount))
		if p.IsFinished {
			if !errors.Is(p.Err, overload.ErrBacklog) {
				s.t.Fatalf("err=%v after %d writes, expected ErrBacklog", p.Err, len(admitted))
			}
			return admitted
		}
		admitted = append(admitted, p)
	}
}

func TestOwnerWithoutSpareCPUQueuesFewerWrites(t *testing.T) {
	for _, test := range []struct {
		lag, buildTime          time.Duration
		viewSize, expectedCount int
	}{
		{8 * time.Millisecond, 50 * time.Millisecond, 64 << 20, 4096},
		{16 * time.Millisecond, 0, 4 << 20, 1025},
		{0, 100 * time.Millisecond, 4 << 20, 1024},
		{time.Second, 0, 1 << 20, 256},
		{0, time.Second, 1 << 20, 256},
		{0, time.Second, 2 << 20, 64},
	} {
		s := newScript(t)
		s.env.GetLag = func() time.Duration { return test.lag }
		first := s.forwardPut("first")
		s.Resume(s.now).(Build).Batch.BuildRevision(s.now)
		s.now = s.now.Add(test.buildTime)
		s.action, s.stored.MemorySize = s.EndBuild(s.now), test.viewSize
		s.requirePut(first)
		if count := 1 + len(s.fillQueue()); count != test.expectedCount {
			t.Errorf("%+v: queuedCount=%d", test, count)
		}
	}
}

func TestWritesRefusedForLackOfCPUCountAsDemandOnce(t *testing.T) {
	s := newScript(t)
	s.env.GetLag = func() time.Duration { return time.Second }
	admitted := s.fillQueue()
	inDoubt := s.makeRequest(head.KindCommit, head.OperationPut, "key")
	inDoubt.IsForwarded, inDoubt.Priority = true, overload.PriorityInDoubt
	admitted = append(admitted, s.enqueueRequest(inDoubt))
	s.applyPut(s.requirePut(admitted...))
	last := s.makeRequest(head.KindCommit, head.OperationPut, "last")
	s.EnqueueRequests(s.now, nil, last)
	s.endPut(PutResult{IsOwn: true})
	s.completePut(last)
	s.requireCommitted(admitted...)
	if expected := uint64(len(admitted) + 2); s.stored.Load.RequestCount != expected {
		t.Errorf("RequestCount=%d, expected %d with the one refusal", s.stored.Load.RequestCount, expected)
	}
}
