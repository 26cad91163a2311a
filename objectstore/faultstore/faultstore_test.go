package faultstore_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

var body = []byte("body")

func hasObject(t *testing.T, store objectstore.Store, name string) bool {
	t.Helper()
	_, err := store.GetObject(t.Context(), name, objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		t.Fatal(err)
	}
	return err == nil
}

func TestFaultsDetermineErrorAndEffect(t *testing.T) {
	for name, test := range map[string]struct {
		profile                           faultstore.Profile
		expectedErr                       error
		isAppliedOnReturn, isAppliedLater bool
	}{
		"none":         {faultstore.Profile{}, nil, true, true},
		"lost reply":   {faultstore.Profile{LostReplyRate: 1}, faultstore.ErrNoReply, true, true},
		"lost request": {faultstore.Profile{LostRequestRate: 1}, faultstore.ErrNoReply, false, false},
		"late request": {faultstore.Profile{LateRequestRate: 1, MaxLateDelay: time.Minute}, faultstore.ErrNoReply, false, true},
		"conflict":     {faultstore.Profile{ConflictRate: 1}, objectstore.ErrConcurrentWrite, false, false},
		"throttle":     {faultstore.Profile{ThrottleRate: 1}, objectstore.ErrThrottled, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				inner := memstore.NewStore()
				test.profile.MinLatency, test.profile.MaxLatency = time.Second, time.Second
				store := faultstore.NewStore(inner, test.profile, 1)
				defer store.Close()
				_, err := store.PutObject(t.Context(), "object", body, objectstore.NoETag)
				isAppliedOnReturn := hasObject(t, inner, "object")
				time.Sleep(time.Minute)
				isAppliedLater := hasObject(t, inner, "object")
				if !errors.Is(err, test.expectedErr) || isAppliedOnReturn != test.isAppliedOnReturn || isAppliedLater != test.isAppliedLater {
					t.Fatalf("error=%v isAppliedOnReturn=%t isAppliedLater=%t, expected %+v", err, isAppliedOnReturn, isAppliedLater, test)
				}
			})
		})
	}
}

// timingStore records when each PUT is evaluated.
type timingStore struct {
	objectstore.Store
	effectTimes []time.Time // Indexed by the decimal object name.
}

func (s timingStore) PutObject(_ context.Context, name string, _ []byte, _ objectstore.ETag) (objectstore.ETag, error) {
	index, err := strconv.Atoi(name)
	s.effectTimes[index] = time.Now()
	return "etag", err
}

func TestStandardProfileHasSpecifiedDistribution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 50_000
		inner := timingStore{effectTimes: make([]time.Time, requestCount)}
		store := faultstore.NewStore(inner, faultstore.GetStandardProfile(), 1)
		defer store.Close()
		var replyCount, latencySum, effectFractionSum, lostReplyCount, lostRequestCount, lateCount float64
		for index := range requestCount {
			startTime := time.Now()
			_, err := store.PutObject(t.Context(), strconv.Itoa(index), body, objectstore.NoETag)
			synctest.Wait()
			latency, effectDelay := time.Since(startTime), inner.effectTimes[index].Sub(startTime)
			switch {
			case err == nil && 20*time.Millisecond <= latency && latency <= 80*time.Millisecond && effectDelay <= latency:
				replyCount++
				latencySum += latency.Seconds()
				effectFractionSum += effectDelay.Seconds() / latency.Seconds()
			case err == nil, effectDelay > 5080*time.Millisecond:
				t.Fatalf("error=%v latency=%v effectDelay=%v", err, latency, effectDelay)
			case inner.effectTimes[index].IsZero():
				lostRequestCount++
			case effectDelay > 80*time.Millisecond:
				lateCount++
			default:
				lostReplyCount++
			}
		}
		for name, value := range map[string]struct{ actual, expected, tolerance float64 }{
			"mean latency":         {latencySum / replyCount, 0.050, 0.001},
			"mean effect fraction": {effectFractionSum / replyCount, 0.5, 0.01},
			"lost replies":         {lostReplyCount, 0.002 * requestCount, 30},
			"lost requests":        {lostRequestCount, 0.001 * requestCount, 22},
			"late requests":        {lateCount, 0.001 * requestCount, 22},
		} {
			if math.Abs(value.actual-value.expected) > value.tolerance {
				t.Errorf("%s: %+v", name, value)
			}
		}
	})
}

func TestSeedDeterminesLatencies(t *testing.T) {
	measureLatencies := func(seed uint64) (latencies []time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), seed)
			defer store.Close()
			for range 100 {
				startTime := time.Now()
				_, _ = store.ListObjects(t.Context(), "", "")
				latencies = append(latencies, time.Since(startTime))
			}
		})
		return latencies
	}
	first, repeated, other := measureLatencies(1), measureLatencies(1), measureLatencies(2)
	if !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Fatalf("seed 1: %v\nseed 1: %v\nseed 2: %v", first, repeated, other)
	}
}

func TestCancelledPutAppliesUnlessStoreIsClosed(t *testing.T) {
	for _, closesStore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			inner := memstore.NewStore()
			store := faultstore.NewStore(inner, faultstore.Profile{MinLatency: time.Hour, MaxLatency: time.Hour}, 1)
			defer store.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := store.PutObject(ctx, "object", body, objectstore.NoETag); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("error=%v, expected DeadlineExceeded", err)
			}
			if closesStore {
				store.Close()
				if _, err := store.ListObjects(t.Context(), "", ""); !errors.Is(err, faultstore.ErrClosed) {
					t.Errorf("error=%v after Close, expected ErrClosed", err)
				}
			}
			time.Sleep(time.Hour)
			if isApplied := hasObject(t, inner, "object"); isApplied == closesStore {
				t.Fatalf("closesStore=%t isApplied=%t", closesStore, isApplied)
			}
		})
	}
}

func TestCountsIncludeFailedRequests(t *testing.T) {
	store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
	defer store.Close()
	for _, profile := range []faultstore.Profile{{}, {ThrottleRate: 1}} {
		if err := store.SetProfile(profile); err != nil {
			t.Fatal(err)
		}
		_, _ = store.PutObject(t.Context(), "object", body, objectstore.NoETag)
		_, _ = store.GetObject(t.Context(), "object", objectstore.NoETag)
	}
	_, _ = store.ListObjects(t.Context(), "", "")
	expected := faultstore.Counts{GetCount: 2, PutCount: 2, ListCount: 1, GetBytes: 4, PutBytes: 8, FaultCount: 3}
	if actual := store.GetCounts(); actual != expected {
		t.Fatalf("counts=%+v, expected %+v", actual, expected)
	}
}

func TestSetProfileRejectsInvalidValues(t *testing.T) {
	store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{}, 1)
	defer store.Close()
	for _, profile := range []faultstore.Profile{
		{MinLatency: 2, MaxLatency: 1}, {ReplyTimeout: -1}, {ThrottleRate: -0.1}, {ThrottleRate: math.NaN()},
		{LostReplyRate: 0.6, ConflictRate: 0.6},
	} {
		if store.SetProfile(profile) == nil {
			t.Errorf("SetProfile(%+v) succeeded, expected an error", profile)
		}
	}
}

func TestCloseRejectsOnlyPutsThatWereNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := memstore.NewStore()
		store := faultstore.NewStore(inner, faultstore.Profile{MinLatency: time.Hour, MaxLatency: time.Hour}, 1)
		time.AfterFunc(time.Hour-time.Nanosecond, store.Close)
		for _, name := range []string{"interrupted", "unsent"} {
			_, err := store.PutObject(t.Context(), name, body, objectstore.NoETag)
			isApplied := hasObject(t, inner, name)
			if !errors.Is(err, faultstore.ErrClosed) || isApplied != (name == "interrupted") || errors.Is(err, objectstore.ErrRejected) == isApplied {
				t.Errorf("name=%s isApplied=%t: error=%v, expected ErrClosed, with ErrRejected only for the unsent PUT", name, isApplied, err)
			}
		}
	})
}
