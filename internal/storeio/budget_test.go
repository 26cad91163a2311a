package storeio

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const testLatency, failedPrefix = 50 * time.Millisecond, "failed/"

// partlyFailedStore fails every GET under failedPrefix, and loses every 250th other one.
type partlyFailedStore struct {
	objectstore.Store
	// failure is nil for requests that get no reply.
	failure                   error
	failedCount, healthyCount atomic.Int64
}

func (s *partlyFailedStore) GetObject(ctx context.Context, name string, _ objectstore.ETag) (objectstore.Object, error) {
	err := objectstore.ErrNotFound
	if strings.HasPrefix(name, failedPrefix) {
		s.failedCount.Add(1)
		err = s.failure
	} else if s.healthyCount.Add(1)%250 == 0 {
		err = nil
	}
	if err == nil {
		return objectstore.Object{}, background.SleepFor(ctx, time.Hour)
	}
	time.Sleep(testLatency)
	return objectstore.Object{}, err
}

// Every object is read once, so that no pacing of a congested object applies.
func TestFailedSubsetOfObjectsGetsFewRepeatsAndDelaysNoOthers(t *testing.T) {
	const readCount, failedInterval, maxAmplification = 10_000, 25, 4.5
	for name, failure := range map[string]error{"no reply": nil, "HTTP 500": errors.New("internal error"), "HTTP 503": objectstore.ErrThrottled} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &partlyFailedStore{failure: failure}
				client, err := NewClient(store, config.NewConfig())
				if err != nil {
					t.Fatal(err)
				}
				var reads sync.WaitGroup
				var delayedCount atomic.Int64
				for index := range readCount {
					reads.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
						defer cancel()
						if startedAt := time.Now(); index%failedInterval == 0 {
							_, _ = client.GetObject(ctx, fmt.Sprint(failedPrefix, index), objectstore.NoETag)
						} else if _, _ = client.GetObject(ctx, fmt.Sprint(index), objectstore.NoETag); time.Since(startedAt) > 3*testLatency {
							delayedCount.Add(1)
						}
					})
					time.Sleep(3 * time.Millisecond)
				}
				reads.Wait()
				amplification := float64(store.failedCount.Load()) * failedInterval / readCount
				if amplification > maxAmplification || delayedCount.Load() > 0 || client.Overload.IsOverloaded() {
					t.Errorf("amplification=%g delayedCount=%d isOverloaded=%t, expected at most %g, 0 and false",
						amplification, delayedCount.Load(), client.Overload.IsOverloaded(), maxAmplification)
				}
				if err := client.Close(t.Context()); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestSharedRequestIsRetriedWithoutTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minRequestCount = 8
		store := &partlyFailedStore{failure: objectstore.ErrThrottled}
		err := UseClient(t.Context(), store, []func(*config.Config){}, func(client *Client) error {
			for client.Overload.TakeToken(overload.PriorityInDoubt, 0) {
				continue
			}
			ctx, cancel := context.WithTimeout(WithSharedRequests(t.Context()), time.Second)
			defer cancel()
			_, err := client.GetObject(ctx, failedPrefix+"node", objectstore.NoETag)
			return err
		})
		if requestCount := store.failedCount.Load(); !errors.Is(err, context.DeadlineExceeded) || requestCount < minRequestCount {
			t.Errorf("err=%v requestCount=%d, expected a timeout and at least %d", err, requestCount, minRequestCount)
		}
	})
}
