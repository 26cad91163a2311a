package mailbox

import (
	"context"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// These are the figures of one of 40 heads at the full load. A third of the calls are Resolves, which get no reply.
const callerCount, callsPerSecond, requestSize, replySize = 600, 450, 1000, 250

const maxP99 = 2 * time.Second

// delayedOwner answers each call after the time of a head's PUT and its queue.
type delayedOwner struct{}

func (delayedOwner) ShouldServe(time.Duration) bool { return true }

func (delayedOwner) EncodeView(context.Context) ([]byte, error) {
	return makeRandomBytes(replySize), nil
}

func (delayedOwner) HandleCall(ctx context.Context, _ []byte) ([]byte, error) {
	return makeRandomBytes(replySize), background.SleepFor(ctx, policy.ReferenceRoundTrip)
}

func makeRandomBytes(size int) []byte {
	bytes := make([]byte, size)
	_, _ = rand.Read(bytes) // It never fails.
	return bytes
}

func newTestService(t *testing.T, store *faultstore.Store) *Service {
	settings := config.NewConfig()
	settings.Logger = slog.New(slog.DiscardHandler)
	client, err := storeio.NewClient(store, settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close(t.Context()) }) // It reports the cancellation.
	return NewService(client, storeio.NewNames(storeio.DatabaseID{}), func(context.Context, []*head.Request) {})
}

// measureCalls returns the sorted latencies of the calls with a reply, which time out after 5 s.
func measureCalls(t *testing.T, callers []*Service, duration time.Duration) (latencies []time.Duration) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for index := range int(duration.Seconds()) * callsPerSecond {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			caller, startedAt, needsReply := callers[mathrand.N(len(callers))], time.Now(), index%3 != 0
			maxAge := policy.Delay(policy.MailboxTimeout)
			if needsReply {
				maxAge = policy.Interval(0) // The plan of a transaction reads the view.
			}
			_, err := caller.LoadView(ctx, "", maxAge)
			if err == nil {
				_, err = caller.SendCall(ctx, "", makeRandomBytes(requestSize), needsReply)
			}
			if err != nil {
				<-ctx.Done()
			}
			if mutex.Lock(); needsReply {
				latencies = append(latencies, time.Since(startedAt))
			}
			mutex.Unlock()
		})
		time.Sleep(time.Second / callsPerSecond)
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// measureBusyMailbox returns the p99 of the calls to a mailbox whose store sends byteRate bytes per second of each object.
func measureBusyMailbox(t *testing.T, byteRate float64) (p99 time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}, 1)
		t.Cleanup(store.Close)
		store.SetCapacity(func(string) faultstore.Capacity {
			return faultstore.Capacity{ByteRate: byteRate, Burst: 10 * time.Millisecond, MaxQueueDelay: 10 * time.Second}
		})
		owner := newTestService(t, store)
		owner.Tasks.StartGoroutine(func(ctx context.Context) { owner.ServeCalls(ctx, "", delayedOwner{}, callsPerSecond) })
		callers := make([]*Service, callerCount)
		for index := range callers {
			callers[index] = newTestService(t, store)
		}
		time.Sleep(time.Second)
		latencies := measureCalls(t, callers, 5*time.Second)
		p99 = latencies[len(latencies)*99/100]
	})
	return p99
}

// A storage node of the benchmarks sends 75 MB/s.
func TestMailboxOfBusyHeadNeedsTwoThirdsOfStorageNode(t *testing.T) {
	if p99 := measureBusyMailbox(t, 50e6); p99 > maxP99 {
		t.Errorf("p99=%v, expected at most %v", p99, maxP99)
	}
}

func TestThreeBusyMailboxesShareOneStorageNode(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "peer-cut-collapses")
	if p99 := measureBusyMailbox(t, 25e6); p99 > maxP99 {
		bug.Errorf("p99=%v, expected at most %v", p99, maxP99)
	}
}
