package machine

import (
	"context"
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestRequestsThatArriveDuringPutShareNextPut(t *testing.T) {
	s := newScript(t)
	first := s.enqueueAdd("key")
	s.requirePut(first)
	second, third := s.enqueueAdd("key"), s.enqueueAdd("key")
	s.completePut(first)
	s.requireCommitted(first)
	s.requireOpen(second, false)
	s.completePut(second, third)
	s.requireCommitted(second, third)
	s.requireStoredValue("key", "3")
}

func TestLostRaceRepeatsRequestOnWinningRevision(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	s.requirePut(p)
	s.storeForeignRequest(s.makeRequest(head.KindCommit, head.OperationAdd, "key"))
	s.completePut(p)
	if s.requireOpen(p, false); p.WasSent || p.LostRaceCount != 1 {
		t.Fatalf("wasSent=%t lostRaceCount=%d, expected false and 1", p.WasSent, p.LostRaceCount)
	}
	s.completePut(p)
	s.requireCommitted(p)
	s.requireStoredValue("key", "2")
}

func TestLostReplyBelowForeignRevisionCommitsOnce(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	s.applyPut(s.requirePut(p))
	s.storeForeignRequest(s.makeRequest(head.KindCommit, head.OperationAdd, "other"))
	s.endPut(PutResult{})
	if s.requireCommitted(p); !p.Result.WasNeeded || p.LostRaceCount != 0 {
		t.Fatalf("wasNeeded=%t lostRaceCount=%d, expected true and 0", p.Result.WasNeeded, p.LostRaceCount)
	}
	s.requireStoredValue("key", "1")
}

func TestTimedOutPutThatAppliesLateCommitsOnce(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	late := s.requirePut(p)
	other := s.enqueueAdd("other")
	s.endPut(PutResult{Err: context.DeadlineExceeded})
	s.requireOpen(p, true)
	s.requireOpen(other, false)
	requireAction[LoadHead](s)
	s.action = s.EndLoadHead(s.now, nil)
	s.requirePut(p, other)
	s.applyPut(late)
	s.completePut(p, other)
	s.requireCommitted(p)
	s.completePut(other)
	s.requireStoredValue("key", "1")
}

func TestFailedPutLeavesCopyUnlessItIsUnapplied(t *testing.T) {
	for _, isUnapplied := range []bool{false, true} {
		s := newScript(t)
		p := s.enqueueAdd("key")
		s.requirePut(p)
		later := s.enqueueAdd("other")
		s.endPut(PutResult{Err: objectstore.ErrRejected, IsUnapplied: isUnapplied})
		if !errors.Is(p.Err, objectstore.ErrRejected) || p.MayApply() == isUnapplied || p.WasSent == isUnapplied {
			t.Errorf("isUnapplied=%t: err=%v mayApply=%t wasSent=%t", isUnapplied, p.Err, p.MayApply(), p.WasSent)
		}
		s.requirePut(later)
	}
}

// A copy of a rejected insert could apply once the key has been deleted.
func TestRejectionIsStoredOnlyIfCopyMayApply(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		s := newScript(t)
		s.completePut(s.enqueueAdd("key"))
		insert, revision := s.makeRequest(head.KindCommit, head.OperationInsert, "key"), s.stored.Revision
		if hasCopy {
			insert.AddCopy()
			s.completePut(s.enqueueRequest(insert))
		} else {
			s.enqueueRequest(insert)
		}
		requireAction[Sleep](s)
		if isStored := s.stored.Revision > revision; insert.Result.Rejection.Reason == head.ReasonNone || isStored != hasCopy {
			t.Errorf("hasCopy=%t: outcome=%+v isStored=%t, expected a rejection", hasCopy, insert.Result.Outcome, isStored)
		}
	}
}

func TestRejectionByUnstoredWriteWaitsForPut(t *testing.T) {
	s := newScript(t)
	add, insert := s.enqueueAdd("key"), s.enqueueRequest(s.makeRequest(head.KindCommit, head.OperationInsert, "key"))
	s.requirePut(add, insert)
	s.requireOpen(insert, false)
}

func TestLostRaceNearDeadlineRefusesOnlyWriteWithoutCopy(t *testing.T) {
	s := newScript(t)
	plain, copied := s.enqueueAdd("first"), s.enqueueAdd("second")
	copied.AddCopy()
	plain.Deadline, copied.Deadline = s.now.Add(s.GetRoundTrip()), s.now.Add(s.GetRoundTrip())
	s.requirePut(plain, copied)
	s.storeForeignRequest(s.makeRequest(head.KindCommit, head.OperationAdd, "other"))
	s.completePut(plain, copied)
	if !errors.Is(plain.Err, failure.ErrDeadlineNear) || plain.WasSent {
		t.Fatalf("err=%v wasSent=%t, expected ErrDeadlineNear and false", plain.Err, plain.WasSent)
	}
	s.requirePut(copied)
}

func TestBackoffIgnoresNewRequestsAndReloadsHead(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	for range 4 {
		s.requirePut(p)
		s.storeForeignRequest(s.makeRequest(head.KindCommit, head.OperationAdd, "other"))
		s.completePut(p)
	}
	later := s.enqueueAdd("key")
	s.expireSleep()
	requireAction[LoadHead](s)
	s.action = s.EndLoadHead(s.now, nil)
	s.requirePut(p, later)
}

func TestRevisionBelowMinRevisionSettlesNothing(t *testing.T) {
	s := newScript(t)
	p := s.makeRequest(head.KindCommit, head.OperationAdd, "key")
	p.MinRevision = s.stored.Revision + 1
	s.enqueueRequest(p)
	requireAction[LoadHead](s)
}

func TestCloseFailsQueuedRequests(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	s.requirePut(p)
	s.action = s.Close(s.now)
	if requireAction[Stop](s); !errors.Is(p.Err, failure.ErrClosed) || p.MayApply() || s.env.queuedCount.Load() != 0 {
		t.Fatalf("err=%v mayApply=%t queuedCount=%d, expected ErrClosed, false and 0", p.Err, p.MayApply(), s.env.queuedCount.Load())
	}
}

func TestRequestAtIdleTimeoutPreventsStop(t *testing.T) {
	s := newScript(t)
	s.now = s.now.Add(requireAction[Sleep](s).Timeout)
	s.completePut(s.enqueueAdd("key"))
	s.expireSleep()
	requireAction[Stop](s)
}

func TestOnlyForwardedWritesEarnBudget(t *testing.T) {
	const revisionCount, batchSize = 4 * budgetRevisionCount, 12
	for _, isForwarded := range []bool{false, true} {
		s, totalBudget := newScript(t), 0.0
		for range revisionCount {
			var requests []*delivery.Pending
			for range batchSize {
				p := s.makeRequest(head.KindCommit, head.OperationPut, "key")
				p.IsForwarded, requests = isForwarded, append(requests, p)
			}
			s.EnqueueRequests(s.now, s.stored, requests...)
			totalBudget += s.requirePut(requests...).Plan.Budget
			s.completePut(requests...)
		}
		if share := totalBudget * s.env.Settings.WritesPerPut / (revisionCount * batchSize); share > 1 || isForwarded && share < 0.7 || !isForwarded && share != 0 {
			t.Errorf("isForwarded=%t: the budgets sum to %v of the limit", isForwarded, share)
		}
	}
}

func TestOwnWriteToBusyHeadGetsBudget(t *testing.T) {
	s := newScript(t)
	for range budgetRevisionCount {
		var requests []*delivery.Pending
		for range 20 {
			p := s.makeRequest(head.KindCommit, head.OperationPut, "key")
			p.IsForwarded, requests = true, append(requests, p)
		}
		s.EnqueueRequests(s.now, s.stored, requests...)
		s.completePut(requests...)
	}
	if budget := s.requirePut(s.enqueueAdd("own")).Plan.Budget; budget < 2 {
		t.Errorf("budget=%v, expected at least 2 PUTs", budget)
	}
}
