package mailbox

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// These are the figures of the 40 heads at the full load. A third of the calls are Resolves, which get no reply.
const callerCount, meanCallRate, maxCallRate, requestSize, replySize = 600, 450, 1200, 1000, 250

const maxP99, callTimeout = 2 * time.Second, 5 * time.Second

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

// mailboxLoad is open-loop calls to one mailbox from callerCount instances. Each times out after callTimeout.
type mailboxLoad struct {
	owner          Owner
	isGrouped      bool
	callsPerSecond int
	duration       time.Duration
	capacity       faultstore.Capacity
}

// loadResult describes the calls that need a reply. totalCount includes the others.
type loadResult struct {
	// latencies is sorted, and has callTimeout for each call that was sent and has failed.
	latencies                               []time.Duration
	answeredCount, refusedCount, totalCount int
	getCount, putCount                      uint64
}

func (r *loadResult) getP99() time.Duration { return r.latencies[len(r.latencies)*99/100] }

// sendCall reads the view and asks for admission first, as the plan of a transaction does. A Resolve does neither.
func sendCall(ctx context.Context, caller *Service, needsReply bool) error {
	maxAge := policy.Delay(policy.MailboxTimeout)
	if needsReply {
		maxAge = policy.Interval(0)
	}
	_, err := caller.LoadView(ctx, "", maxAge)
	if err == nil && needsReply {
		err = caller.AdmitTransaction(ctx, "")
	}
	if err == nil {
		_, err = caller.SendCall(ctx, "", makeRandomBytes(requestSize), needsReply)
	}
	return err
}

func (l mailboxLoad) measureCalls(t *testing.T, callers []*Service) (result loadResult) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	result.totalCount = int(l.duration.Seconds()) * l.callsPerSecond
	for index := range result.totalCount {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(overload.WithPriority(t.Context(), overload.PriorityNewCommit), callTimeout)
			defer cancel()
			startedAt, needsReply := time.Now(), index%3 != 0
			err := sendCall(ctx, callers[mathrand.N(len(callers))], needsReply)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case !needsReply:
			case errors.Is(err, overload.ErrShed):
				result.refusedCount++
			case err != nil:
				result.latencies = append(result.latencies, callTimeout)
			default:
				result.answeredCount++
				result.latencies = append(result.latencies, time.Since(startedAt))
			}
		})
		time.Sleep(time.Second / time.Duration(l.callsPerSecond))
	}
	calls.Wait()
	slices.Sort(result.latencies)
	return result
}

func (l mailboxLoad) runLoad(t *testing.T) (result loadResult) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}, 1)
		t.Cleanup(store.Close)
		store.SetCapacity(func(string) faultstore.Capacity { return l.capacity })
		services := make([]*Service, 1+callerCount)
		for index := range services {
			services[index] = newTestService(t, store)
		}
		services[0].Tasks.StartGoroutine(func(ctx context.Context) {
			services[0].ServeCalls(ctx, "", l.owner, ServerOptions{PostRate: float64(l.callsPerSecond), IsGrouped: l.isGrouped})
		})
		time.Sleep(time.Second)
		result = l.measureCalls(t, services[1:])
		for _, s := range services {
			counters := s.Telemetry.GetCounters()
			result.getCount, result.putCount = result.getCount+counters["store.requests:get"], result.putCount+counters["store.requests:put"]
		}
	})
	t.Logf("p99=%v answeredCount=%d refusedCount=%d sentCount=%d, and %.2f GETs and %.2f PUTs per call", result.getP99(), result.answeredCount, result.refusedCount,
		len(result.latencies), float64(result.getCount)/float64(result.totalCount), float64(result.putCount)/float64(result.totalCount))
	return result
}

func requireTimelyCalls(t *testing.T, load mailboxLoad) loadResult {
	t.Helper()
	result := load.runLoad(t)
	if result.getP99() > maxP99 || result.refusedCount > 0 {
		t.Errorf("p99=%v and refusedCount=%d, expected at most %v and 0", result.getP99(), result.refusedCount, maxP99)
	}
	return result
}

func makeLink(byteRate float64, server string) faultstore.Capacity {
	return faultstore.Capacity{ByteRate: byteRate, Burst: 10 * time.Millisecond, MaxQueueDelay: 10 * time.Second, Server: server}
}

// A storage node of the benchmarks sends 75 MB/s.
func TestMailboxOfBusyHeadNeedsTwoThirdsOfStorageNode(t *testing.T) {
	requireTimelyCalls(t, mailboxLoad{owner: delayedOwner{}, callsPerSecond: meanCallRate, duration: 5 * time.Second, capacity: makeLink(50e6, "")})
}

// All objects of the mailbox share the third of the node.
func TestThreeBusyMailboxesShareOneStorageNode(t *testing.T) {
	requireTimelyCalls(t, mailboxLoad{owner: delayedOwner{}, isGrouped: true, callsPerSecond: meanCallRate, duration: 5 * time.Second, capacity: makeLink(25e6, "node")})
}

// Mailboxes have no groups until the upgrade is finalized.
func TestThreeUngroupedMailboxesShareOneStorageNode(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "peer-cut-collapses")
	result := mailboxLoad{owner: delayedOwner{}, callsPerSecond: meanCallRate, duration: 5 * time.Second, capacity: makeLink(25e6, "")}.runLoad(t)
	if result.getP99() > maxP99 || result.refusedCount > 0 {
		bug.Errorf("p99=%v and refusedCount=%d, expected at most %v and 0", result.getP99(), result.refusedCount, maxP99)
	}
}

func TestBusiestMailboxLosesFewRaces(t *testing.T) {
	result := requireTimelyCalls(t, mailboxLoad{owner: delayedOwner{}, isGrouped: true, callsPerSecond: maxCallRate, duration: 3 * time.Second})
	if limit := uint64(result.totalCount) * 7 / 4; result.putCount > limit {
		t.Errorf("putCount=%d, expected at most %d", result.putCount, limit)
	}
}

// queueingOwner answers one call per interval, in order of arrival.
type queueingOwner struct {
	delayedOwner
	interval time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

func (o *queueingOwner) HandleCall(ctx context.Context, _ []byte) ([]byte, error) {
	o.mutex.Lock()
	delay := max(time.Until(o.busyUntil), 0) + o.interval
	o.busyUntil = time.Now().Add(delay)
	o.mutex.Unlock()
	return makeRandomBytes(replySize), background.SleepFor(ctx, delay)
}

// The calls without a reply cannot be refused, and take half of the capacity.
func TestOverloadedMailboxKeepsItsGoodput(t *testing.T) {
	const capacity, seconds = 200, 20
	result := mailboxLoad{owner: &queueingOwner{interval: time.Second / capacity}, isGrouped: true, callsPerSecond: 3 * capacity / 2, duration: seconds * time.Second}.runLoad(t)
	if minCount := capacity / 2 * seconds * 9 / 10; result.answeredCount < minCount || result.answeredCount < len(result.latencies) {
		t.Errorf("answeredCount=%d of %d that were sent, expected all and at least %d", result.answeredCount, len(result.latencies), minCount)
	}
}

// lateOwner answers each call after 4 s.
type lateOwner struct {
	delayedOwner
	callCount atomic.Int64
}

func (o *lateOwner) HandleCall(ctx context.Context, _ []byte) ([]byte, error) {
	o.callCount.Add(1)
	return makeRandomBytes(replySize), background.SleepFor(ctx, 4*time.Second)
}

func TestRunningCallIsNotPostedAgain(t *testing.T) {
	owner := &lateOwner{}
	result := mailboxLoad{owner: owner, isGrouped: true, callsPerSecond: 6, duration: time.Second}.runLoad(t)
	if callCount := int(owner.callCount.Load()); callCount != result.totalCount-result.refusedCount {
		t.Errorf("callCount=%d, expected %d", callCount, result.totalCount-result.refusedCount)
	}
}

// saturatingLoad has a link with under half of the mailbox's demand.
var saturatingLoad = mailboxLoad{owner: delayedOwner{}, isGrouped: true, callsPerSecond: meanCallRate, duration: 8 * time.Second, capacity: makeLink(5e6, "node")}

// The queue of the link delays the published call time too. Without the callers' own measurement, over 2,000 of the 2,400 calls time out.
func TestMailboxOnSaturatedStorageNodeRefusesMostCallsThatWouldTimeOut(t *testing.T) {
	const maxFailedCount = 1200
	if result := saturatingLoad.runLoad(t); len(result.latencies)-result.answeredCount > maxFailedCount {
		t.Errorf("failedCount=%d, expected at most %d", len(result.latencies)-result.answeredCount, maxFailedCount)
	}
}

func TestOwnerOfBusiestMailboxSendsFewPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, maxGetRate = 2, 1400
		store := newFixedLatencyStore(t)
		owner := newTestService(t, store)
		owner.Tasks.StartGoroutine(func(ctx context.Context) {
			owner.ServeCalls(ctx, "", delayedOwner{}, ServerOptions{PostRate: maxCallRate, IsGrouped: true})
		})
		time.Sleep(seconds * time.Second)
		if getRate := store.GetCounts().GetCount / seconds; getRate > maxGetRate {
			t.Errorf("getRate=%d, expected at most %d", getRate, maxGetRate)
		}
	})
}

// The calls of the first second are in flight while the queue of the link grows.
func TestMailboxOnSaturatedStorageNodeRefusesCallsBeforeTheyAreSent(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "peer-cut-collapses")
	result := saturatingLoad.runLoad(t)
	if failedCount := len(result.latencies) - result.answeredCount; failedCount > len(result.latencies)/1000 {
		bug.Errorf("failedCount=%d of %d calls that were not refused, expected at most 0.1%%", failedCount, len(result.latencies))
	}
}
