package machine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// forwardPut queues a Commit of org from another instance.
func (s *script) forwardPut(org string) *delivery.Pending {
	p := s.makeRequest(head.KindCommit, head.OperationPut, fmt.Sprintf("korgs/%s/%d", org, s.requestCount))
	p.IsForwarded, p.Deadline = true, s.now.Add(2*time.Second)
	return s.enqueueRequest(p)
}

func TestTenantCannotFillTheQueueOfAnOwner(t *testing.T) {
	s := newScript(t)
	for range maxTenantDemand / head.DemandUnitSize {
		s.requireOpen(s.forwardPut("heavy"), false)
	}
	if err := s.forwardPut("heavy").Err; !errors.Is(err, overload.ErrBacklog) {
		t.Errorf("err=%v of the only tenant, expected ErrBacklog", err)
	}
	s.requireOpen(s.forwardPut("light"), false)
	if refused := s.forwardPut("heavy").Result; refused.Code != head.CodeOverloaded || refused.Rejection.Key != "korgs/heavy/" {
		t.Errorf("outcome=%+v, expected a refusal that names the tenant", refused.Outcome)
	}
	for index := range maxForwardedCount - maxTenantDemand/head.DemandUnitSize - 1 {
		s.requireOpen(s.forwardPut(fmt.Sprint(index)), false)
	}
	if err := s.forwardPut("light").Err; !errors.Is(err, overload.ErrBacklog) {
		t.Errorf("err=%v of a write beyond maxForwardedCount, expected ErrBacklog", err)
	}
}

func TestBacklogRefusesOnlyItsDominantTenantWhileItServesWrites(t *testing.T) {
	for _, test := range []struct{ hasDominantTenant, isServing bool }{{true, true}, {true, false}, {false, true}} {
		s := newScript(t)
		served := s.forwardPut("served")
		s.requirePut(served)
		for index := range 32 {
			if test.hasDominantTenant {
				index = 0
			}
			s.forwardPut(fmt.Sprint(index))
		}
		if s.now = s.now.Add(time.Second); test.isServing {
			s.completePut(served)
			s.runUntilBlocked()
		}
		if other, queued := s.forwardPut("other"), s.forwardPut("0"); !queued.IsFinished || other.IsFinished == (test.hasDominantTenant && test.isServing) {
			t.Errorf("%+v: a queued tenant has IsFinished=%t, and another %t", test, queued.IsFinished, other.IsFinished)
		}
	}
}

func TestArrivalsAtFullHeadShareRounds(t *testing.T) {
	for waitingCount, expectedBuildCount := range map[int]int{8: 5, minPacedCount: 0} {
		s := newScript(t)
		s.env.Settings.MaxHeadSize = 1
		s.completePut(s.forwardPut("heavy"))
		for range waitingCount {
			s.forwardPut("heavy")
		}
		requireAction[Sleep](s)
		buildCount := 0
		for range 5 {
			s.forwardPut("heavy")
			s.action = s.Resume(s.now)
			if _, isBuilding := s.action.(Build); isBuilding {
				buildCount++
			}
			requireAction[Sleep](s)
		}
		s.expireSleep()
		if _, isBuilding := s.action.(Build); buildCount != expectedBuildCount || !isBuilding {
			t.Errorf("waitingCount=%d: buildCount=%d and then %T, expected %d and a Build", waitingCount, buildCount, s.action, expectedBuildCount)
		}
	}
}
