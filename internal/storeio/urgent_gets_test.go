package storeio

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// limitedStore refuses the next refusalCount GETs. With losesNextReply, it applies the next PUT and never answers it.
type limitedStore struct {
	objectstore.Store
	refusalCount, getCount atomic.Int64
	losesNextReply         atomic.Bool
}

func (s *limitedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	time.Sleep(testLatency)
	if s.getCount.Add(1); s.refusalCount.Add(-1) >= 0 {
		return objectstore.Object{}, objectstore.ErrThrottled
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func (s *limitedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	time.Sleep(testLatency)
	eTag, err := s.Store.PutObject(ctx, name, body, expectedETag)
	if s.losesNextReply.Swap(false) {
		return objectstore.NoETag, background.SleepFor(ctx, time.Hour)
	}
	return eTag, err
}

// runMemberClient calls run with the Client of a member, and a store that has the object "head" with eTag.
func runMemberClient(t *testing.T, run func(t *testing.T, client *Client, store *limitedStore, eTag objectstore.ETag)) {
	synctest.Test(t, func(t *testing.T) {
		store, settings := &limitedStore{Store: memstore.NewStore()}, config.NewConfig()
		settings.Peers = struct{ transport.Transport }{} // A Client calls no peer.
		client, err := NewClient(store, settings)
		if err != nil {
			t.Fatal(err)
		}
		eTag, err := client.PutIdempotently(t.Context(), "head", codec.SealEnvelope(codec.KindProbe, []byte("first")), objectstore.NoETag)
		if err != nil {
			t.Fatal(err)
		}
		run(t, client, store, eTag)
		if err := client.Close(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// Each retry once counted as a hedge of the unanswered PUT, and waited for up to 2 s.
func TestUrgentGetConfirmsPutWithLostReplyDespiteRefusals(t *testing.T) {
	runMemberClient(t, func(t *testing.T, client *Client, store *limitedStore, eTag objectstore.ETag) {
		store.losesNextReply.Store(true)
		store.refusalCount.Store(12)
		ctx, cancel := context.WithTimeout(WithUrgentGets(t.Context()), 3*time.Second)
		defer cancel()
		_, isOwn, err := client.SwapObject(ctx, Swap{Name: "head", Body: codec.SealEnvelope(codec.KindProbe, []byte("second")), ExpectedETag: eTag})
		if !isOwn || err != nil {
			t.Errorf("isOwn=%t err=%v with refusalCount=%d left, expected the own body", isOwn, err, store.refusalCount.Load())
		}
	})
}

func TestUrgentGetOfReadIsNotPaced(t *testing.T) {
	runMemberClient(t, func(t *testing.T, client *Client, store *limitedStore, _ objectstore.ETag) {
		ctx := WithUrgentGets(overload.WithPriority(t.Context(), overload.PriorityRead))
		for _, testCase := range []struct {
			refusalCount int64
			maxDuration  time.Duration
		}{{20, 3 * time.Second}, {0, testLatency}} {
			store.refusalCount.Store(testCase.refusalCount)
			startedAt := time.Now()
			if _, err := client.GetObject(ctx, "head", objectstore.NoETag); err != nil || time.Since(startedAt) > testCase.maxDuration {
				t.Errorf("refusalCount=%d: err=%v after %v, expected a reply within %v", testCase.refusalCount, err, time.Since(startedAt), testCase.maxDuration)
			}
		}
		if !client.IsCongested("head") {
			t.Error("the object is not congested, so the second GET had no pacing to skip")
		}
	})
}

func TestUrgentGetBacksOffDuringOutage(t *testing.T) {
	runMemberClient(t, func(t *testing.T, client *Client, store *limitedStore, _ objectstore.ETag) {
		store.refusalCount.Store(1 << 20)
		ctx, cancel := context.WithTimeout(WithUrgentGets(t.Context()), time.Minute)
		defer cancel()
		if _, err := client.GetObject(ctx, "head", objectstore.NoETag); err == nil || store.getCount.Load() > policy.MaxUrgentRetryCount+120 {
			t.Errorf("err=%v getCount=%d in a minute, expected a timeout and at most 2 per second after the first %d", err, store.getCount.Load(), policy.MaxUrgentRetryCount)
		}
	})
}
