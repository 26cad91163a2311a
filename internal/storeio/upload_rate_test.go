package storeio

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// secondPutLosingStore answers every PUT but the second after testLatency.
type secondPutLosingStore struct {
	objectstore.Store
	putCount atomic.Int64
}

func (s *secondPutLosingStore) PutObject(ctx context.Context, _ string, _ []byte, _ objectstore.ETag) (objectstore.ETag, error) {
	if s.putCount.Add(1) == 2 {
		return objectstore.NoETag, background.SleepFor(ctx, time.Hour)
	}
	return "etag", background.SleepFor(ctx, testLatency)
}

func TestLostLargePutIsHedgedSoonAfterFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := NewClient(&secondPutLosingStore{}, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		startedAt, body := time.Now(), make([]byte, 4<<20)
		for range 2 {
			if _, err := client.putUntilReply(t.Context(), "name", body, objectstore.NoETag); err != nil {
				t.Error(err)
			}
		}
		if duration, err := time.Since(startedAt), client.Close(t.Context()); err != nil || duration > time.Second {
			t.Errorf("duration=%v err=%v, expected at most 1s", duration, err)
		}
	})
}

// The bandwidth of the store is unlimited, and the rate of one PUT shows only its latency.
func TestLostPutIsHedgedSoonBesideUploadsOfFlush(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "flush-delays-hedge")
	synctest.Test(t, func(t *testing.T) {
		const headSize, flushSize, latency = 5 << 19, 15 << 19, 400 * time.Millisecond
		store := &secondPutLosingStore{}
		store.putCount.Store(1)
		client := newTestClient(t, store)
		for range sampleWindow {
			client.putLatency.addSample(latency)
		}
		client.uploadRate.recordPut(headSize, latency)
		client.uploadSize.Add(flushSize)
		time.AfterFunc(4*latency, func() { client.uploadSize.Add(-flushSize) })
		startedAt := time.Now()
		if _, err := client.putUntilReply(t.Context(), "name", make([]byte, headSize), objectstore.NoETag); err != nil {
			t.Fatal(err)
		}
		if duration := time.Since(startedAt); duration > 3*latency {
			bug.Errorf("the PUT took %v, expected at most %v", duration, 3*latency)
		}
	})
}
