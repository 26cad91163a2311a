package overload

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusingStorePacesFetchesOfReadsNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewState(Environment{MaxLag: time.Second, AddJitter: addNoJitter, HasPeers: true})
		waitForFetch := func(ctx context.Context, priority Priority, name string) error {
			return s.WaitUntilFetchIsDue(WithPriority(ctx, priority), func() string { return name })
		}
		requireNoWait := func(priority Priority) {
			t.Helper()
			if startedAt := time.Now(); waitForFetch(t.Context(), priority, "") != nil || time.Since(startedAt) > 0 {
				t.Fatalf("priority=%d: the fetch waited for %v, expected 0", priority, time.Since(startedAt))
			}
		}
		requireNoWait(PriorityRead)
		for range storeSampleCount {
			s.RecordStoreRefusal()
		}
		requireNoWait(PriorityRead)
		fetched := make(chan string, 4)
		for _, name := range []string{"popular", "old", "new", "popular"} {
			go func() {
				if waitForFetch(t.Context(), PriorityRead, name) == nil {
					fetched <- name
				}
			}()
			synctest.Wait()
		}
		requireNoWait(PriorityNewCommit)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := waitForFetch(ctx, PriorityRead, "late"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected context.DeadlineExceeded", err)
		}
		if order := []string{<-fetched, <-fetched, <-fetched, <-fetched}; !slices.Equal(order, []string{"popular", "popular", "new", "old"}) {
			t.Errorf("order=%q, expected the name that was requested last first", order)
		}
		time.Sleep(objectMemory)
		requireNoWait(PriorityRead)
		requireNoWait(PriorityRead)
	})
}

func TestFetchWithMostWaitersIsFirstAndLoadedObjectReleasesItsWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewState(Environment{MaxLag: time.Second, AddJitter: addNoJitter, HasPeers: true})
		for range storeSampleCount {
			s.RecordStoreRefusal()
		}
		fetched := make(chan string, 5)
		for _, name := range []string{"first", "popular", "popular", "loaded", "new"} {
			go func() {
				if s.WaitUntilFetchIsDue(WithPriority(t.Context(), PriorityRead), func() string { return name }) == nil {
					fetched <- name
				}
			}()
			synctest.Wait()
		}
		s.ReleaseFetchWaiters("loaded")
		order, expected := []string{<-fetched, <-fetched, <-fetched, <-fetched, <-fetched}, []string{"first", "loaded", "popular", "popular", "new"}
		if !slices.Equal(order, expected) {
			t.Errorf("order=%q, expected %q", order, expected)
		}
	})
}
