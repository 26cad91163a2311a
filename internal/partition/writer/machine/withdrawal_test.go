package machine

import (
	"context"
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

var errWithdrawn = errors.New("withdrawn")

func (s *script) requireWithdrawal(p *delivery.Pending, isExpected bool) {
	s.t.Helper()
	if isWithdrawn := s.WithdrawRequest(p, errWithdrawn); isWithdrawn != isExpected || errors.Is(p.Err, errWithdrawn) != isExpected {
		s.t.Fatalf("request %d: isWithdrawn=%t err=%v, expected %t", p.Request.ID, isWithdrawn, p.Err, isExpected)
	}
}

func TestOnlyRequestWithoutCopyIsWithdrawn(t *testing.T) {
	s := newScript(t)
	sent := s.enqueueAdd("key")
	batch := s.requirePut(sent)
	queued, forwarded, copied := s.enqueueAdd("key"), s.enqueueAdd("key"), s.enqueueAdd("key")
	forwarded.IsForwarded = true
	forwarded.AddCopy()
	copied.AddCopy()
	s.requireWithdrawal(sent, false)
	s.requireWithdrawal(copied, false)
	s.requireWithdrawal(queued, true)
	s.requireWithdrawal(forwarded, true)
	s.endPut(PutResult{IsOwn: s.applyPut(batch)})
	s.completePut(copied)
	s.requireStoredValue("key", "2")
}

func TestRequestIsNotWithdrawnFromRunningForward(t *testing.T) {
	s := newScript(t)
	s.env.HasPeers = true
	p := s.enqueueAdd("key")
	requireAction[Forward](s)
	s.requireWithdrawal(p, false)
}

func TestNoPutFollowsTimeoutUntilStoreAnswers(t *testing.T) {
	s := newScript(t)
	sent := s.enqueueAdd("key")
	s.requirePut(sent)
	queued, late := s.enqueueAdd("key"), s.enqueueAdd("key")
	s.endPut(PutResult{Err: context.DeadlineExceeded})
	for _, err := range []error{context.DeadlineExceeded, nil} {
		requireAction[LoadHead](s)
		if err == nil {
			s.requireWithdrawal(sent, false)
			s.requireWithdrawal(late, true)
		}
		s.action = s.EndLoadHead(s.now, err)
	}
	s.requirePut(sent, queued)
}
