package storeio

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// timedStore evaluates a GET after 10 ms and answers it after 20. It evaluates a PUT after putEffectDelay and answers it after 60 ms.
type timedStore struct {
	objectstore.Store
	putEffectDelay time.Duration
	// conflictsAtOnce answers the copies that lose with objectstore.ErrConcurrentWrite, before the one that wins.
	conflictsAtOnce    bool
	throttlesNextGet   atomic.Bool
	putCount, getCount atomic.Int64
	// eTagPrefix makes the ETags differ from objectstore.ComputeETag.
	eTagPrefix    objectstore.ETag
	downloadCount atomic.Int64
}

func (s *timedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if s.getCount.Add(1); s.throttlesNextGet.Swap(false) {
		return objectstore.Object{}, objectstore.ErrThrottled
	}
	time.Sleep(10 * time.Millisecond)
	defer time.Sleep(10 * time.Millisecond)
	object, err := s.Store.GetObject(ctx, name, objectstore.NoETag)
	if object.ETag = s.eTagPrefix + object.ETag; err == nil && object.ETag == cachedETag {
		return objectstore.Object{}, objectstore.ErrNotModified
	}
	s.downloadCount.Add(1)
	return object, err
}

func (s *timedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	s.putCount.Add(1)
	time.Sleep(s.putEffectDelay)
	eTag, err := s.Store.PutObject(ctx, name, body, expectedETag[min(len(s.eTagPrefix), len(expectedETag)):])
	if eTag = s.eTagPrefix + eTag; err != nil && s.conflictsAtOnce {
		return eTag, objectstore.ErrConcurrentWrite
	}
	time.Sleep(60*time.Millisecond - s.putEffectDelay)
	return eTag, err
}

// swapper replaces one object again and again.
type swapper struct {
	*Client
	t        *testing.T
	store    *timedStore
	eTag     objectstore.ETag
	revision int
}

func runSwapper(t *testing.T, store *timedStore, run func(*swapper)) {
	synctest.Test(t, func(t *testing.T) {
		store.Store = memstore.NewStore()
		client, err := NewClient(store, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		s := &swapper{Client: client, t: t, store: store}
		s.measureSwap(Swap{})
		run(s)
		if err := client.Close(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// measureSwap stores the next revision, which is appended to swap.Body.
func (s *swapper) measureSwap(swap Swap) (putCount, getCount int64, duration time.Duration) {
	s.t.Helper()
	s.revision++
	swap.Name, swap.ExpectedETag, swap.Body = "head", s.eTag, codec.SealEnvelope(codec.KindProbe, fmt.Append(swap.Body, s.revision))
	startedAt := time.Now()
	current, isOwn, err := s.SwapObject(s.t.Context(), swap)
	if err != nil || !isOwn {
		s.t.Fatalf("revision=%d: isOwn=%t err=%v", s.revision, isOwn, err)
	}
	s.eTag, duration = current.ETag, time.Since(startedAt)
	time.Sleep(100 * time.Millisecond)
	synctest.Wait() // It orders the requests that have outlived the swap before the caller's changes to s.store.
	return s.store.putCount.Swap(0), s.store.getCount.Swap(0), duration
}

func TestPollConfirmsPutBeforeItsReply(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 5 * time.Millisecond}, func(s *swapper) {
		for range 200 {
			if putCount, _, duration := s.measureSwap(Swap{Budget: 2.5}); putCount != 2 || duration > 30*time.Millisecond {
				s.t.Fatalf("putCount=%d duration=%v, expected 2 and at most 30 ms", putCount, duration)
			}
		}
	})
}

// The last poll of a late PUT can arrive after its effect.
func TestMostPollsDownloadNothing(t *testing.T) {
	for name, store := range map[string]*timedStore{
		"after the effect, with computed ETags": {putEffectDelay: 5 * time.Millisecond},
		"before the effect, with other ETags":   {putEffectDelay: 60 * time.Millisecond, eTagPrefix: "opaque"},
	} {
		runSwapper(t, store, func(s *swapper) {
			s.measureSwap(Swap{Budget: 2.5})
			store.downloadCount.Store(0)
			if _, getCount, _ := s.measureSwap(Swap{Budget: 2.5}); 2*store.downloadCount.Load() >= getCount {
				t.Errorf("%s: %d of %d polls have downloaded the object, expected less than half", name, store.downloadCount.Load(), getCount)
			}
		})
	}
}

func TestPollConfirmsNoPutThatHasLost(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 50 * time.Millisecond}, func(s *swapper) {
		other := codec.SealEnvelope(codec.KindProbe, []byte("other"))
		time.AfterFunc(45*time.Millisecond, func() { _, _ = s.store.Store.PutObject(s.t.Context(), "head", other, s.eTag) })
		current, isOwn, err := s.SwapObject(s.t.Context(), Swap{Name: "head", Body: codec.SealEnvelope(codec.KindProbe, []byte("own")), ExpectedETag: s.eTag, Budget: 2.5})
		if err != nil || isOwn || current.ETag != objectstore.ComputeETag(other) || s.store.downloadCount.Load() < 2 {
			s.t.Errorf("isOwn=%t err=%v downloadCount=%d, expected the other object, after polls of the earlier one", isOwn, err, s.store.downloadCount.Load())
		}
		time.Sleep(time.Second)
	})
}

func TestPollsFollowTimeAtWhichPutsTakeEffect(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 60 * time.Millisecond, conflictsAtOnce: true}, func(s *swapper) {
		countPolledSwaps := func() (count int) {
			for range 10 * policy.PollProbeInterval {
				if _, getCount, _ := s.measureSwap(Swap{Budget: 2.5}); getCount > 0 {
					count++
				}
			}
			return count
		}
		if countPolledSwaps(); countPolledSwaps() != 10 {
			s.t.Error("with late PUTs, other swaps than the probes have polls")
		}
		s.store.putEffectDelay = 5 * time.Millisecond
		if countPolledSwaps(); countPolledSwaps() != 10*policy.PollProbeInterval {
			s.t.Error("with early PUTs, some swaps have no polls")
		}
	})
}

func TestConflictBetweenCopiesCausesNoRetry(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 5 * time.Millisecond, conflictsAtOnce: true}, func(s *swapper) {
		s.polls.lossShare = 1
		if putCount, getCount, _ := s.measureSwap(Swap{Budget: 3}); putCount != 3 || getCount != 0 {
			s.t.Errorf("putCount=%d getCount=%d, expected 3 and 0", putCount, getCount)
		}
	})
}

func TestBudgetIsUnusedAfterThrottlingAndForLargeOrConfirmingPut(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 5 * time.Millisecond}, func(s *swapper) {
		requireSinglePut := func(name string, swap Swap) {
			if putCount, getCount, _ := s.measureSwap(swap); putCount != 1 || getCount != 0 {
				s.t.Errorf("%s: putCount=%d getCount=%d, expected 1 and 0", name, putCount, getCount)
			}
		}
		incompressible := make([]byte, policy.MaxSpeculationSize)
		s.Settings.FillRandom(incompressible)
		requireSinglePut("large", Swap{Budget: 4, Body: incompressible})
		requireSinglePut("confirming", Swap{Budget: 4, ReportAccepted: func() {}})
		s.store.throttlesNextGet.Store(true)
		if _, err := s.GetObject(s.t.Context(), "head", objectstore.NoETag); err != nil {
			s.t.Fatal(err)
		}
		s.store.getCount.Store(0)
		requireSinglePut("throttled", Swap{Budget: 4})
		time.Sleep(time.Minute)
		if putCount, _, _ := s.measureSwap(Swap{Budget: 4}); putCount != 3 {
			s.t.Errorf("putCount=%d after the throttling, expected 3", putCount)
		}
	})
}

// A head of a deep tree has about 400 KB at 600 commits per second. Slower PUTs would let it grow further.
func TestHeadAtThresholdOfSplitGetsCopiesAndPolls(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 5 * time.Millisecond}, func(s *swapper) {
		incompressible := make([]byte, 400_000)
		s.Settings.FillRandom(incompressible)
		if putCount, getCount, _ := s.measureSwap(Swap{Budget: 8, Body: incompressible}); putCount != 2 || getCount == 0 {
			s.t.Errorf("putCount=%d getCount=%d, expected 2 and some polls", putCount, getCount)
		}
	})
}

func TestOwnerOfMailboxSendsOnePutAndNoPoll(t *testing.T) {
	runSwapper(t, &timedStore{putEffectDelay: 5 * time.Millisecond}, func(s *swapper) {
		s.Overload.RecordFallback()
		if putCount, getCount, _ := s.measureSwap(Swap{Budget: 2.5}); putCount != 1 || getCount != 0 {
			s.t.Errorf("putCount=%d getCount=%d, expected 1 and 0", putCount, getCount)
		}
	})
}
