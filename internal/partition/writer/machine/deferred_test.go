package machine

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// placeIntent stores an intent on key, and returns the Resolve that commits it.
func (s *script) placeIntent(key string) *delivery.Pending {
	prewrite := s.enqueueRequest(s.makeRequest(head.KindPrewrite, head.OperationAdd, key))
	s.completePut(prewrite)
	status := head.Status{Attempt: prewrite.Request.Owner.Attempt, State: head.StateCommitted, Timestamp: prewrite.Result.MinTimestamp}
	return delivery.NewPending(&head.Request{Kind: head.KindResolve, RoutingKey: key, Status: status})
}

func (s *script) deferResolve(resolve *delivery.Pending) {
	s.DeferResolve(s.now, s.stored, resolve.Request)
}

// sleepUntilPut returns the time until the next Put.
func (s *script) sleepUntilPut() (elapsed time.Duration) {
	for {
		s.runUntilBlocked()
		if _, isLoading := s.action.(LoadHead); isLoading {
			s.NoticeView(s.stored)
			s.action = s.EndLoadHead(s.now, nil)
		} else if _, isPut := s.action.(Put); isPut {
			return elapsed
		} else {
			elapsed += s.expireSleep()
		}
	}
}

func TestDeferredResolvePrecedesNextRequestInItsPut(t *testing.T) {
	s := newScript(t)
	resolve := s.placeIntent("key")
	s.deferResolve(resolve)
	requireAction[Sleep](s)
	s.completePut(resolve, s.enqueueAdd("key"))
	s.requireStoredValue("key", "2")
}

func TestDeferredResolveIsWrittenAfterMaxResolveDelay(t *testing.T) {
	s := newScript(t)
	resolve := s.placeIntent("key")
	s.deferResolve(resolve)
	if elapsed := s.sleepUntilPut(); elapsed != s.env.Settings.MaxResolveDelay {
		t.Fatalf("delay=%v, expected %v", elapsed, s.env.Settings.MaxResolveDelay)
	}
	s.requirePut(resolve)
}

func TestReadOfIntentShortensDeferral(t *testing.T) {
	s := newScript(t)
	resolve := s.placeIntent("key")
	s.deferResolve(resolve)
	requireAction[Sleep](s)
	if statuses := s.NoticeIntentRead(s.now, s.stored.Intents); len(statuses) != 1 || statuses[0] != resolve.Request.Status {
		t.Fatalf("statuses=%+v, expected %+v", statuses, resolve.Request.Status)
	}
	if elapsed := s.sleepUntilPut(); elapsed != s.GetRoundTrip()/2 {
		t.Fatalf("delay=%v, expected %v", elapsed, s.GetRoundTrip()/2)
	}
}

func TestBlockedCommitSharesPutWithResolveInEitherOrder(t *testing.T) {
	for _, isResolveFirst := range []bool{false, true} {
		s := newScript(t)
		resolve, commit := s.placeIntent("key"), s.makeRequest(head.KindCommit, head.OperationAdd, "key")
		commit.IsForwarded = true
		if isResolveFirst {
			s.deferResolve(resolve)
			s.enqueueRequest(commit)
		} else {
			s.enqueueRequest(commit)
			requireAction[Sleep](s)
			s.deferResolve(resolve)
		}
		s.completePut(resolve, commit)
		s.requireCommitted(commit)
	}
}

func TestFrozenHeadReroutesDeferredResolve(t *testing.T) {
	s := newScript(t)
	resolve := s.placeIntent("key")
	s.deferResolve(resolve)
	s.TakeEffects()
	frozen := s.stored.Head.MakeNextRevision()
	frozen.Phase = head.PhaseFrozen
	view := delivery.NewView(frozen, "frozen", 0)
	s.NoticeView(view)
	if effects := s.TakeEffects(); len(effects) != 1 || effects[0] != (RerouteResolve{view, resolve.Request}) || s.env.deferredCount.Load() != 0 {
		t.Fatalf("effects=%+v deferredCount=%d, expected one RerouteResolve and 0", effects, s.env.deferredCount.Load())
	}
}
