package mesh

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const (
	methodEcho Method = iota
	// methodSleep sleeps for the duration in its payload.
	methodSleep
)

// testFleet is a set of instances in virtual time, on a store whose requests take 20 to 80 ms.
type testFleet struct {
	t           *testing.T
	store       objectstore.Store
	network     *memnet.Network
	instances   []*testInstance
	prepareMove MovePreparer
	// putCount includes LISTs, which have the same price.
	getCount, putCount atomic.Int64
	// assignmentGetCount is the part of getCount that reads the stored assignment.
	assignmentGetCount atomic.Int64
	// proofPutCount is the part of putCount that stores proofs. A probe of the store uses the same names, without a nonce.
	proofPutCount atomic.Int64
}

type testInstance struct {
	*Mesh
	fleet                             *testFleet
	node                              *memnet.Node
	isStoreCut, isReadOnly, isRevoked atomic.Bool
	// discardsPuts makes PUTs succeed without any effect, so that the instance claims an access that it lacks.
	discardsPuts atomic.Bool
	// storeDelay is added to each store request.
	schedulingDelay, storeDelay, cpuPercentage atomic.Int64
	// refusedPercentage of the store requests get objectstore.ErrThrottled.
	refusedPercentage atomic.Int64
	// assignmentGetCount is its part of that of the fleet.
	assignmentGetCount atomic.Int64
}

func runFleet(t *testing.T, instanceCount int, test func(*testing.T, *testFleet)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &testFleet{t: t, store: memstore.NewStore(), network: memnet.NewNetwork(1, memnet.Conditions{Delay: 250 * time.Microsecond, Jitter: 250 * time.Microsecond})}
		defer func() {
			var group sync.WaitGroup
			for _, member := range f.instances {
				group.Go(member.killInstance)
			}
			group.Wait()
		}()
		f.waitForRoster(f.startInstances(instanceCount), 20*time.Second)
		test(t, f)
	})
}

func (f *testFleet) createInstance(database storeio.DatabaseID) *testInstance {
	node := f.network.AddNode()
	member := f.createInstanceOn(node, database)
	member.node = node
	return member
}

func (f *testFleet) createInstanceOn(peers transport.Transport, database storeio.DatabaseID) *testInstance {
	member := &testInstance{fleet: f}
	settings := config.NewConfig()
	settings.Peers, settings.Logger = peers, slog.New(slog.DiscardHandler)
	client, err := storeio.NewClient(member, settings)
	if err != nil {
		f.t.Fatal(err)
	}
	member.Mesh = NewMesh(client, storeio.NewNames(database))
	member.getLag = func() time.Duration { return time.Duration(member.schedulingDelay.Load()) }
	member.fitness.getCPUTime = func() time.Duration { return client.GetUptime() * time.Duration(member.cpuPercentage.Load()) / 100 }
	member.HandleMoves(f.prepareMove)
	member.HandleMethod(methodEcho, func(_ context.Context, payload []byte) ([]byte, error) { return payload, nil })
	member.HandleMethod(methodSleep, func(ctx context.Context, payload []byte) ([]byte, error) {
		duration, err := time.ParseDuration(string(payload))
		if err != nil {
			return nil, err
		}
		return nil, background.SleepFor(ctx, duration)
	})
	f.instances = append(f.instances, member)
	return member
}

func (f *testFleet) startInstances(count int) (started []*testInstance) {
	for range count {
		member := f.createInstance(storeio.DatabaseID{})
		member.Start()
		started = append(started, member)
	}
	return started
}

func (f *testFleet) waitUntil(description string, timeout time.Duration, isMet func() bool) time.Duration {
	f.t.Helper()
	startedAt := time.Now()
	for !isMet() {
		if time.Since(startedAt) > timeout {
			f.t.Fatalf("condition %q is false after %v", description, timeout)
		}
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(startedAt)
}

// waitForRoster waits until the roster of each of members has exactly those members.
func (f *testFleet) waitForRoster(members []*testInstance, timeout time.Duration) time.Duration {
	f.t.Helper()
	var expected []MemberID
	for _, member := range members {
		expected = append(expected, member.GetSelf())
	}
	slices.Sort(expected)
	return f.waitUntil("all rosters are as expected", timeout, func() bool {
		for len(members) > 0 && slices.Equal(members[0].view.Load().ids, expected) {
			members = members[1:]
		}
		return len(members) == 0
	})
}

func (i *testInstance) killInstance() {
	i.node.KillNode()
	i.isStoreCut.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = i.store.Close(ctx)
}

func sendDelayed[T any](ctx context.Context, i *testInstance, counter *atomic.Int64, send func() (T, error)) (result T, err error) {
	halfLatency := 10*time.Millisecond + rand.N(30*time.Millisecond) + time.Duration(i.storeDelay.Load()/2)
	if err := background.SleepFor(ctx, halfLatency); err != nil || i.isStoreCut.Load() {
		return result, cmp.Or(err, errors.New("store is unreachable"))
	}
	if counter.Add(1); i.isRevoked.Load() {
		return result, objectstore.ErrRejected
	}
	if rand.Int64N(100) < i.refusedPercentage.Load() {
		return result, objectstore.ErrThrottled
	}
	result, err = send()
	return result, cmp.Or(background.SleepFor(ctx, halfLatency), err)
}

func (i *testInstance) GetObject(ctx context.Context, name string, etag objectstore.ETag) (objectstore.Object, error) {
	return sendDelayed(ctx, i, &i.fleet.getCount, func() (objectstore.Object, error) {
		if name == i.names.GetAssignmentName() {
			i.fleet.assignmentGetCount.Add(1)
			i.assignmentGetCount.Add(1)
		}
		return i.fleet.store.GetObject(ctx, name, etag)
	})
}

func (i *testInstance) PutObject(ctx context.Context, name string, body []byte, etag objectstore.ETag) (objectstore.ETag, error) {
	return sendDelayed(ctx, i, &i.fleet.putCount, func() (objectstore.ETag, error) {
		if path.Dir(name) == path.Dir(i.names.GetProofName(0)) && !bytes.Equal(body, encodeProof(0, "")) {
			i.fleet.proofPutCount.Add(1)
		}
		if i.isReadOnly.Load() {
			return objectstore.NoETag, objectstore.ErrRejected
		}
		if i.discardsPuts.Load() {
			return "discarded", nil
		}
		return i.fleet.store.PutObject(ctx, name, body, etag)
	})
}

func (i *testInstance) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	return sendDelayed(ctx, i, &i.fleet.putCount, func() (objectstore.ListPage, error) { return i.fleet.store.ListObjects(ctx, prefix, token) })
}

// findOwnedHash returns a hash for which the instance ranks highest.
func (i *testInstance) findOwnedHash() (hash uint64) {
	for FindOwnerAmong(i.view.Load().ids, hash) != i.GetSelf() {
		hash++
	}
	return hash
}

func (i *testInstance) isOwnerFor(caller *testInstance, hash uint64) bool {
	owner, _ := caller.FindOwner(hash)
	return owner == i.GetSelf()
}

func (i *testInstance) callSleep(target *testInstance, duration time.Duration) error {
	_, err := i.CallMember(context.Background(), target.GetSelf(), methodSleep, []byte(duration.String()))
	return err
}

func (f *testFleet) sumCounter(name string) (sum uint64) {
	for _, member := range f.instances {
		sum += member.Telemetry.GetCounters()[name]
	}
	return sum
}

// measureMonthlyCost returns the dollars that S3 would bill for 30 days at the request rate during run.
func (f *testFleet) measureMonthlyCost(run func()) float64 {
	startedAt, getCount, putCount := time.Now(), f.getCount.Load(), f.putCount.Load()
	run()
	cost := float64(f.getCount.Load()-getCount)*0.4e-6 + float64(f.putCount.Load()-putCount)*5e-6
	return cost * 30 * 24 / time.Since(startedAt).Hours()
}
