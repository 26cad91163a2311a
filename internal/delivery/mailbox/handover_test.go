package mailbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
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
