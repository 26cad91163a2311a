package mailbox

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// slotHookStore passes the requests for slots to its hooks, which may be nil.
type slotHookStore struct {
	objectstore.Store
	// wrapPut calls send to apply the PUT, and returns its result.
	wrapPut  func(send func() error) error
	checkGet func() error
}

func (s *slotHookStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (eTag objectstore.ETag, err error) {
	send := func() (err error) {
		eTag, err = s.Store.PutObject(ctx, name, body, expectedETag)
		return err
	}
	if s.wrapPut == nil || !strings.HasSuffix(name, "/slot") {
		err = send()
	} else {
		err = s.wrapPut(send)
	}
	return eTag, err
}

func (s *slotHookStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if s.checkGet != nil && strings.HasSuffix(name, "/slot") {
		if err := s.checkGet(); err != nil {
			return objectstore.Object{}, err
		}
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

// countingOwner counts the calls with the request "counted".
type countingOwner struct {
	delayedOwner
	callCount atomic.Int64
}

func (o *countingOwner) HandleCall(_ context.Context, request []byte) ([]byte, error) {
	if string(request) == "counted" {
		o.callCount.Add(1)
	}
	return []byte("reply"), nil
}

// hookedMailbox is an open mailbox. The requests of caller for its slots pass through hooks.
type hookedMailbox struct {
	t             *testing.T
	hooks         *slotHookStore
	owner         *countingOwner
	caller, rival *Service
}

func runHookedMailbox(t *testing.T, test func(*testing.T, *hookedMailbox)) {
	synctest.Test(t, func(t *testing.T) {
		store := newFixedLatencyStore(t)
		m := &hookedMailbox{t: t, hooks: &slotHookStore{Store: store}, owner: &countingOwner{}, rival: newTestService(t, store)}
		hooked := faultstore.NewStore(m.hooks, faultstore.Profile{}, 1)
		t.Cleanup(hooked.Close)
		m.caller = newTestService(t, hooked)
		owner := newTestService(t, store)
		owner.Tasks.StartGoroutine(func(ctx context.Context) { owner.ServeCalls(ctx, "", m.owner, ServerOptions{IsGrouped: true}) })
		time.Sleep(time.Second)
		if _, err := m.caller.LoadView(t.Context(), "", policy.Interval(0)); err != nil {
			t.Fatal(err)
		}
		test(t, m)
	})
}

// postRivalCall adds a call to the slot at index.
func (m *hookedMailbox) postRivalCall(index uint64) {
	if slot, err := m.rival.readSlot(m.t.Context(), Address{}, index); err == nil {
		_, _, _ = slot.addEntries(m.t.Context(), []postedCall{{id: m.rival.Settings.GetRandom(), request: "rival", queueTime: time.Millisecond}}) // It fails only after the test.
	}
}

func (m *hookedMailbox) sendCommit(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(overload.WithPriority(m.t.Context(), overload.PriorityRunningCommit), timeout)
	defer cancel()
	_, err := m.caller.SendCall(ctx, "", []byte("counted"), true)
	return err
}

func (m *hookedMailbox) requireUnsent(err error) {
	m.t.Helper()
	if time.Sleep(2 * time.Second); !errors.Is(err, transport.ErrUnsent) || m.owner.callCount.Load() > 0 {
		m.t.Errorf("err=%v callCount=%d, expected transport.ErrUnsent and 0", err, m.owner.callCount.Load())
	}
}

func TestCallThatLosesEveryRaceIsUnsent(t *testing.T) {
	runHookedMailbox(t, func(_ *testing.T, m *hookedMailbox) {
		postToAllSlots := func() {
			done := make(chan struct{})
			for index := range uint64(policy.SlotGroupSize) {
				go func() { m.postRivalCall(index); done <- struct{}{} }()
			}
			for range policy.SlotGroupSize {
				<-done
			}
		}
		postToAllSlots()
		time.Sleep(2 * time.Second) // Those entries expire.
		m.hooks.wrapPut = func(send func() error) error {
			postToAllSlots()
			return send()
		}
		m.requireUnsent(m.sendCommit(2 * time.Second))
	})
}

func TestCallIsUnsentWhileGetOfSlotHasNoReply(t *testing.T) {
	runHookedMailbox(t, func(_ *testing.T, m *hookedMailbox) {
		m.hooks.checkGet = func() error {
			time.Sleep(1900 * time.Millisecond)
			return nil
		}
		m.requireUnsent(m.sendCommit(2 * time.Second))
	})
}

// A proxy has repeated the PUT, so its reply looks like that of a lost race. Rivals remove the entry before the caller reads the slot again.
func TestAppliedPutWhoseEntryHasExpiredIsNotUnapplied(t *testing.T) {
	runHookedMailbox(t, func(t *testing.T, m *hookedMailbox) {
		m.postRivalCall(0)
		slot, err := m.caller.readSlot(t.Context(), Address{}, 0)
		if err != nil {
			t.Fatal(err)
		}
		isReplaced := make(chan struct{})
		var putCount atomic.Int64
		m.hooks.checkGet = func() error { <-isReplaced; return nil }
		m.hooks.wrapPut = func(send func() error) error {
			if putCount.Add(1) == 1 && send() == nil {
				for range 2 {
					m.postRivalCall(0)
					time.Sleep(1100 * time.Millisecond)
				}
				m.postRivalCall(0)
				close(isReplaced)
			}
			return objectstore.ErrPreconditionFailed
		}
		_, outcome, err := slot.addEntries(t.Context(), []postedCall{{id: 1, request: "counted", queueTime: time.Millisecond}})
		if err != nil || outcome != putUnknown || m.owner.callCount.Load() != 1 {
			t.Errorf("outcome=%d err=%v callCount=%d, expected putUnknown and one call", outcome, err, m.owner.callCount.Load())
		}
	})
}

// With skewed clocks, a later entry may expire first. Its sender would take the earlier one for a proof of a lost race.
func TestEntriesLeaveSlotInOrderOfArrival(t *testing.T) {
	runHookedMailbox(t, func(t *testing.T, m *hookedMailbox) {
		const now = 10_000_000
		entries := []postedCall{{id: 1, postedAt: now, queueTime: 1}, {id: 2, postedAt: now / 2, queueTime: 1}}
		if kept := (&Slot{service: m.caller}).dropExpiredEntries(entries, now); len(kept) != 2 {
			t.Errorf("kept=%+v, expected both entries", kept)
		}
	})
}

func TestCallLeavesSlotThatStoreRefuses(t *testing.T) {
	runHookedMailbox(t, func(t *testing.T, m *hookedMailbox) {
		m.hooks.checkGet = func() error { return objectstore.ErrThrottled }
		m.requireUnsent(m.sendCommit(callTimeout))
		counters := m.caller.Telemetry.GetCounters()
		if counters["store.events:error"] < 2 || counters["store.events:hedge"] > 0 {
			t.Errorf("counters=%v, expected several refused GETs, and no retry of one", counters)
		}
	})
}

func TestPublishedCallTimeFallsSlowlyOnlyAfterLastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idleTime, usualTime, timeout = 500 * time.Millisecond, 750 * time.Millisecond, 5 * time.Second
		var average slowAverage
		// getShareAfter publishes callTime for duration, and returns the admitted share 2 s after that has ended.
		getShareAfter := func(callTime, duration time.Duration) (share float64) {
			for elapsed := time.Duration(0); elapsed < duration+2*time.Second; elapsed += 100 * time.Millisecond {
				if time.Sleep(100 * time.Millisecond); elapsed >= duration {
					callTime = idleTime
				}
				estimate := average.raiseToAverage(callTime, callTime > idleTime) + 175*time.Millisecond
				share = policy.GetAdmittedShare(estimate, estimate, usualTime, timeout)
			}
			return share
		}
		getShareAfter(idleTime, 10*time.Second)
		if share := getShareAfter(time.Minute, time.Second); share != 1 {
			t.Errorf("share=%.2f after a stall of 1 s, expected 1", share)
		}
		if share := getShareAfter(time.Minute, 10*time.Second); share < 0.35 || share > 0.8 {
			t.Errorf("share=%.2f after an overload of 10 s, expected 0.35 to 0.8", share)
		}
		if share := getShareAfter(idleTime, 8*time.Second); share != 1 {
			t.Errorf("share=%.2f 12 s after the overload, expected 1", share)
		}
	})
}
