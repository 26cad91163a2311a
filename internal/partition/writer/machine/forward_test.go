package machine

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

func TestReplyDuringForwardStartsNextRound(t *testing.T) {
	s := newScript(t)
	s.env.HasPeers = true
	s.enqueueAdd("key")
	requireAction[Forward](s)
	s.NoticeTransportChange()
	s.action = s.EndForward(s.now, nil)
	requireAction[Forward](s)
	s.action = s.EndForward(s.now, nil)
	requireAction[Sleep](s)
}

func TestDeclinedRequestThatOwnerHasAppliedNeedsNoPut(t *testing.T) {
	s := newScript(t)
	s.env.HasPeers = true
	p := s.enqueueAdd("key")
	requireAction[Forward](s)
	p.AddCopy()
	s.storeForeignRequest(p)
	s.NoticeView(s.stored)
	s.action = s.EndForward(s.now, nil)
	requireAction[Forward](s)
	s.action = s.EndForward(s.now, []*delivery.Pending{p})
	requireAction[Sleep](s)
	s.requireCommitted(p)
	s.requireStoredValue("key", "1")
}

func TestCancelledRequestIsReleasedOnce(t *testing.T) {
	s := newScript(t)
	cancelled, other := s.enqueueAdd("first"), s.enqueueAdd("second")
	close(cancelled.Cancelled)
	s.requirePut(other)
	effects := s.TakeEffects()
	if len(effects) != 1 || len(effects[0].(ReleaseRequests).Requests) != 1 || s.env.queuedCount.Load() != 1 {
		t.Fatalf("effects=%+v queuedCount=%d, expected the release of one request and 1", effects, s.env.queuedCount.Load())
	}
}
