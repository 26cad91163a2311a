package cache

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const testLatency = 50 * time.Millisecond

type nopObserver struct{}

func (nopObserver) NoticeDecodedHead(*head.Head)          {}
func (nopObserver) NoticeFetchedLinks(*delivery.View)     {}
func (nopObserver) NoticeFetchedIntents(*delivery.View)   {}
func (nopObserver) NoticeCachedViewLocked(*delivery.View) {}
func (nopObserver) NoticeCachedView(*delivery.View)       {}

func openTestHeads(t *testing.T) (*Heads, *faultstore.Store) {
	t.Helper()
	store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: testLatency, MaxLatency: testLatency}, 1)
	return openHeadsWithSettings(t, store, config.NewConfig()), store
}

func openHeadsWithSettings(t *testing.T, store *faultstore.Store, settings *config.Config) *Heads {
	t.Helper()
	t.Cleanup(store.Close)
	client, err := storeio.NewClient(store, settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close(t.Context()) })
	dir, err := directory.OpenDirectory(t.Context(), client)
	if err != nil {
		t.Fatal(err)
	}
	heads := NewHeads(client, dir.Names, client.Settings.CacheSize, nopObserver{})
	if _, err := heads.LoadView(t.Context(), keyrange.UserNamespace, delivery.Freshness{}); err != nil {
		t.Fatal(err)
	}
	return heads
}

// readForOneSecond starts a read of one head every millisecond. It returns the count of GETs and of failed reads.
func readForOneSecond(t *testing.T, heads *Heads, store *faultstore.Store, timeout time.Duration) (getCount int64, failureCount int) {
	t.Helper()
	var reads sync.WaitGroup
	var mutex sync.Mutex
	earlierCount := store.GetCounts().GetCount
	for range 1000 {
		reads.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startedAt := time.Now()
			view, err := heads.LoadView(ctx, keyrange.UserNamespace, delivery.Freshness{Sequence: heads.GetSequence()})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failureCount++
			} else if elapsed := time.Since(startedAt); elapsed < testLatency || view.RequestedAt.Before(startedAt) {
				t.Errorf("a read ended after %v, with a GET from before its start", elapsed)
			}
		})
		time.Sleep(time.Millisecond)
	}
	reads.Wait()
	synctest.Wait() // A fetch answers its readers before it leaves heads.fetches.
	if starts := heads.fetches.ListKeys(); len(starts) > 0 {
		t.Errorf("heads with fetches=%q after the last read, expected none", starts)
	}
	return store.GetCounts().GetCount - earlierCount, failureCount
}

func TestReadersOfOneHeadShareTheNextGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heads, store := openTestHeads(t)
		const maxGetCount = delivery.MaxFetchCount * int64(time.Second/testLatency+1)
		if getCount, failureCount := readForOneSecond(t, heads, store, 2*testLatency); getCount > maxGetCount || failureCount > 0 {
			t.Errorf("getCount=%d failureCount=%d, expected at most %d and 0", getCount, failureCount, maxGetCount)
		}
	})
}

// A reply can be decoded while a later request is answered.
func TestEarlierRevisionDoesNotReplaceCachedHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heads, _ := openTestHeads(t)
		earlier, err := heads.LoadView(t.Context(), keyrange.UserNamespace, delivery.Freshness{Sequence: heads.GetSequence()})
		if err != nil {
			t.Fatal(err)
		}
		later := *earlier.Head
		later.Revision++
		heads.StoreView(delivery.NewView(&later, "", 0))
		heads.StoreView(earlier)
		if revision := heads.GetView(keyrange.UserNamespace).Revision; revision != later.Revision {
			t.Errorf("cached revision=%d, expected %d", revision, later.Revision)
		}
	})
}

func TestOverloadedHeadGetsFewRequestsAndRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		profile     faultstore.Profile
		maxGetCount int64
	}{
		"HTTP 503": {faultstore.Profile{ThrottleRate: 1}, 6},
		"no reply": {faultstore.Profile{LostRequestRate: 1, ReplyTimeout: time.Minute}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				heads, store := openTestHeads(t)
				setProfile := func(profile faultstore.Profile) {
					profile.MinLatency, profile.MaxLatency = testLatency, testLatency
					if err := store.SetProfile(profile); err != nil {
						t.Fatal(err)
					}
				}
				setProfile(test.profile)
				readForOneSecond(t, heads, store, time.Second)
				if getCount, _ := readForOneSecond(t, heads, store, time.Second); getCount > test.maxGetCount {
					t.Errorf("getCount=%d for 1000 reads, expected at most %d", getCount, test.maxGetCount)
				}
				setProfile(faultstore.Profile{})
				for range 3 {
					if _, failureCount := readForOneSecond(t, heads, store, 5*time.Second); failureCount > 0 {
						t.Errorf("failureCount=%d after the overload, expected 0", failureCount)
					}
				}
				if heads.store.IsCongested(heads.GetName(keyrange.UserNamespace)) {
					t.Error("the head is still congested 3 s after the overload")
				}
			})
		})
	}
}

// Each GET of a head that keeps changing downloads it, and one server sends them all.
func TestMemberSpacesOverlappingGetsOfLargeBusyHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxGetCount = 40
		heads, store := openTestHeads(t)
		heads.store.Settings.Peers = memnet.NewNetwork(1, memnet.Conditions{}).AddNode()
		view := heads.GetView(keyrange.UserNamespace)
		view.MemorySize, view.Load.SlotCount = 1<<20, 1
		if getCount, failureCount := readForOneSecond(t, heads, store, time.Second); getCount > maxGetCount || failureCount > 0 {
			t.Errorf("getCount=%d failureCount=%d, expected at most %d and 0", getCount, failureCount, maxGetCount)
		}
	})
}

func TestMemberSpacesGetsOfBusyHeadWhileStoreRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxGetCount = 6
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: testLatency, MaxLatency: testLatency}, 1)
		settings := config.NewConfig()
		settings.Peers = memnet.NewNetwork(1, memnet.Conditions{}).AddNode()
		heads := openHeadsWithSettings(t, store, settings)
		heads.GetView(keyrange.UserNamespace).Load.IsCoarse = true
		for range 64 {
			heads.store.Overload.RecordStoreRefusal()
		}
		if getCount, failureCount := readForOneSecond(t, heads, store, time.Second); getCount > maxGetCount || failureCount > 0 {
			t.Errorf("getCount=%d failureCount=%d, expected at most %d and 0", getCount, failureCount, maxGetCount)
		}
	})
}
