package machine

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const barrierTimeout = 200 * time.Millisecond

func (s *script) placeBarrier(id uint64, key string) (batchDone <-chan struct{}) {
	return s.PlaceBarrier(s.now, delivery.Barrier{ID: id, Keys: keyrange.NewSet(keyrange.ForKey(key)), Timeout: barrierTimeout})
}

func TestBarrierWaitsOnlyForPutOfItsKeys(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	s.requirePut(p)
	if s.placeBarrier(1, "other") != nil {
		t.Fatal("a barrier on another key waits for the PUT")
	}
	batchDone := s.placeBarrier(2, "key")
	if batchDone == nil || background.IsClosed(batchDone) {
		t.Fatal("a barrier on the written key does not wait for the PUT")
	}
	if s.completePut(p); !background.IsClosed(batchDone) {
		t.Fatal("the barrier still waits after the PUT")
	}
}

func TestBarrierDelaysSelectedRequestUntilRelease(t *testing.T) {
	s := newScript(t)
	s.placeBarrier(1, "key")
	delayed, other := s.enqueueAdd("key"), s.enqueueAdd("other")
	s.completePut(other)
	requireAction[Sleep](s)
	base, confirmation := s.stored, s.ReleaseBarriers(1)
	s.completePut(delayed)
	if confirmation.Base.Revision != base.Revision || !background.IsClosed(confirmation.Done) || !confirmation.IsAccepted {
		t.Fatalf("confirmation=%+v, expected an accepted one of revision %d", confirmation, base.Revision)
	}
}

func TestSecondBarrierDoesNotExtendDelay(t *testing.T) {
	s := newScript(t)
	s.placeBarrier(1, "key")
	p := s.enqueueAdd("key")
	requireAction[Sleep](s)
	s.now = s.now.Add(barrierTimeout / 2)
	s.placeBarrier(2, "key")
	s.action = s.Resume(s.now)
	if remaining := s.expireSleep(); remaining != barrierTimeout/2 {
		t.Fatalf("remaining delay=%v, expected %v", remaining, barrierTimeout/2)
	}
	s.requirePut(p)
}

// The revision that such a PUT replaces may have ended before the release.
func TestPutInFlightAtReleaseConfirmsNothing(t *testing.T) {
	s := newScript(t)
	p := s.enqueueAdd("key")
	s.requirePut(p)
	confirmation := s.ReleaseBarriers(1)
	if s.completePut(p); confirmation.Base != nil || background.IsClosed(confirmation.Done) {
		t.Fatalf("confirmation=%+v, expected an open one without a base", confirmation)
	}
}

// Another instance may have written the same body before the release.
func TestBodyThatIsReadBackConfirmsNothing(t *testing.T) {
	s := newScript(t)
	confirmation := s.ReleaseBarriers(1)
	s.applyPut(s.requirePut(s.enqueueAdd("key")))
	if s.endPut(PutResult{IsOwn: true}); !background.IsClosed(confirmation.Done) || confirmation.IsAccepted {
		t.Fatalf("confirmation=%+v, expected one that has ended without acceptance", confirmation)
	}
}
