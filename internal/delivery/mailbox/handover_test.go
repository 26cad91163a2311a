package mailbox

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The callers know the 256 slots of the former owner, and the new one names a single slot.
func TestNewOwnerPollsSlotsOfItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond}, 1)
		t.Cleanup(store.Close)
		former, next := newTestService(t, store), newTestService(t, store)
		formerContext, stopFormer := context.WithCancel(t.Context())
		go former.ServeCalls(formerContext, "", delayedOwner{}, ServerOptions{PostRate: maxCallRate, IsGrouped: true})
		time.Sleep(200 * time.Millisecond)
		callers := []*Service{newTestService(t, store), newTestService(t, store), newTestService(t, store)}
		for _, caller := range callers {
			if _, err := caller.LoadView(t.Context(), "", policy.Interval(0)); err != nil {
				t.Fatal(err)
			}
		}
		stopFormer()
		next.Tasks.StartGoroutine(func(ctx context.Context) { next.ServeCalls(ctx, "", delayedOwner{}, ServerOptions{IsGrouped: true}) })
		for _, caller := range callers {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := caller.SendCall(ctx, "", []byte("request"), true); err != nil {
				t.Errorf("SendCall: %v, expected a reply within 1 s", err)
			}
			cancel()
		}
	})
}

func newFixedLatencyStore(t *testing.T) *faultstore.Store {
	store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond}, 1)
	t.Cleanup(store.Close)
	return store
}

// openAbandonedMailbox returns a caller that has found a mailbox open whose owner has since stopped, and the next owner.
func openAbandonedMailbox(t *testing.T) (caller, next *Service) {
	store := newFixedLatencyStore(t)
	former, caller := newTestService(t, store), newTestService(t, store)
	ctx, stopFormer := context.WithCancel(t.Context())
	go former.ServeCalls(ctx, "", delayedOwner{}, ServerOptions{IsGrouped: true})
	time.Sleep(200 * time.Millisecond)
	if _, err := caller.LoadView(t.Context(), "", policy.Interval(0)); err != nil {
		t.Fatal(err)
	}
	stopFormer()
	time.Sleep(1500 * time.Millisecond) // Its polls end.
	return caller, newTestService(t, store)
}

// The new owner polls the slots that the head names before it opens the mailbox.
func TestNewOwnerServesCallThatItHasReadBeforeOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, next := openAbandonedMailbox(t)
		next.updateReader(Address{}, func(r *reader) { r.startPollingLocked(1, policy.SlotMemory) })
		next.Tasks.StartGoroutine(func(ctx context.Context) {
			for !next.HasUnservedCalls("") && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			next.ServeCalls(ctx, "", delayedOwner{}, ServerOptions{IsGrouped: true})
		})
		if _, err := caller.SendCall(t.Context(), "", []byte("request"), true); err != nil {
			t.Fatal(err)
		}
		if postCount := caller.Telemetry.GetCounters()["owner:mailbox_call"]; postCount != 1 {
			t.Errorf("postCount=%d, expected 1", postCount)
		}
	})
}

// failingOwner fails its first call, as an owner does that is losing its head.
type failingOwner struct {
	delayedOwner
	hasFailed atomic.Bool
}

func (o *failingOwner) HandleCall(context.Context, []byte) ([]byte, error) {
	if !o.hasFailed.Swap(true) {
		return nil, context.Canceled
	}
	return []byte("reply"), nil
}

// slowServerStore delays the PUTs of the objects whose names start with "slow".
type slowServerStore struct{ objectstore.Store }

func (s slowServerStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.HasPrefix(name, "slow") {
		time.Sleep(400 * time.Millisecond)
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

func TestLostCallIsPostedAgainInTimeBesideSlowServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(slowServerStore{memstore.NewStore()}, faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond}, 1)
		t.Cleanup(store.Close)
		owner, caller := newTestService(t, store), newTestService(t, store)
		for index := range 200 {
			if err := caller.store.CreateObject(t.Context(), fmt.Sprint([]string{"slow", "a", "b", "c", "d"}[index%5], index), []byte("body")); err != nil {
				t.Fatal(err)
			}
		}
		owner.Tasks.StartGoroutine(func(ctx context.Context) { owner.ServeCalls(ctx, "", &failingOwner{}, ServerOptions{IsGrouped: true}) })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		if err := sendCall(ctx, caller, true); err != nil {
			t.Errorf("sendCall: %v, expected a reply within %v", err, callTimeout)
		}
	})
}

func TestMailboxAddsSlotsOnceItsOwnerExpectsMoreCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixedLatencyStore(t)
		owner, caller := newTestService(t, store), newTestService(t, store)
		var postRate atomic.Int64
		options := ServerOptions{IsGrouped: true, RevisePostRate: func() float64 { return float64(postRate.Load()) }}
		owner.Tasks.StartGoroutine(func(ctx context.Context) { owner.ServeCalls(ctx, "", delayedOwner{}, options) })
		for _, step := range []struct{ postRate, slotCount uint64 }{{0, 1}, {2 * maxCallRate, policy.MaxGroupedSlotCount}} {
			postRate.Store(int64(step.postRate))
			time.Sleep(time.Second)
			_, err := caller.LoadView(t.Context(), "", policy.Interval(0))
			if known, _ := caller.statuses.Get(""); err != nil || known.slotCount != step.slotCount {
				t.Errorf("postRate=%d: slotCount=%d err=%v, expected %d", step.postRate, known.slotCount, err, step.slotCount)
			}
		}
	})
}
