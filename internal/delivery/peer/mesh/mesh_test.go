package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

func TestMembersAgreeOnOwnersAndCallThem(t *testing.T) {
	runFleet(t, 20, func(t *testing.T, f *testFleet) {
		for hash := range uint64(50) {
			expected, _ := f.instances[0].FindOwner(hash)
			for index, member := range f.instances {
				owner, isFound := member.FindOwner(hash)
				reply, err := member.CallMember(t.Context(), owner, methodEcho, []byte("payload"))
				if !isFound || owner != expected || err != nil || string(reply) != "payload" {
					t.Fatalf("instance %d, hash %d: owner=%d reply=%q err=%v, expected owner %d", index, hash, owner, reply, err, expected)
				}
			}
		}
	})
}

func TestListMembersDoesNotJoin(t *testing.T) {
	for _, expectedCount := range []int{0, 3} {
		runFleet(t, expectedCount, func(t *testing.T, f *testFleet) {
			observer := f.createInstance(storeio.DatabaseID{})
			if members, err := ListMembers(t.Context(), observer.store, observer.names); err != nil || len(members) != expectedCount {
				t.Fatalf("members=%v err=%v, expected %d members", members, err, expectedCount)
			}
		})
	}
}

func TestCallErrors(t *testing.T) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		caller, target := f.instances[0], f.instances[1]
		for _, test := range []struct {
			id       MemberID
			method   Method
			size     int
			expected error
		}{
			{target.GetSelf(), methodEcho, MaxPayloadSize, nil},
			{target.GetSelf(), methodEcho, MaxPayloadSize + 1, failure.ErrInvalidArgument},
			{target.GetSelf(), methodSleep, 0, RemoteError(`time: invalid duration ""`)},
			{target.GetSelf(), 99, 0, RemoteError("method 99 has no handler")},
			{0, methodEcho, 0, ErrUnavailable},
		} {
			if _, err := caller.CallMember(t.Context(), test.id, test.method, make([]byte, test.size)); !errors.Is(err, test.expected) {
				t.Errorf("%+v: err=%v", test, err)
			}
		}
		for hasRoom := true; hasRoom; {
			hasRoom = target.Overload.ReserveHandler(overload.PriorityInDoubt, 0)
		}
		if err := caller.callSleep(target, 0); !errors.Is(err, ErrOverloaded) || !target.isOwnerFor(caller, target.findOwnedHash()) {
			t.Errorf("err=%v, expected ErrOverloaded from a member that stays an owner", err)
		}
		counters := caller.Telemetry.GetCounters()
		if counters["peer.calls:succeeded"] != 1 || counters["peer.calls:failed"] != 2 || counters["peer.io:received"] < MaxPayloadSize {
			t.Errorf("counters=%v do not match the calls", counters)
		}
	})
}

func TestHandlerReceivesSpanContext(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *testFleet) {
		target := f.createInstance(storeio.DatabaseID{})
		var received trace.SpanContext
		target.HandleMethod(methodEcho, func(ctx context.Context, _ []byte) ([]byte, error) {
			received = trace.SpanContextFromContext(ctx)
			return nil, nil
		})
		target.Start()
		f.waitForRoster(f.instances, time.Second)
		ctx, span := sdktrace.NewTracerProvider().Tracer("test").Start(t.Context(), "call")
		defer span.End()
		if _, err := f.instances[0].CallMember(ctx, target.GetSelf(), methodEcho, nil); err != nil || !received.Equal(span.SpanContext().WithRemote(true)) {
			t.Fatalf("received=%v err=%v, expected %v", received, err, span.SpanContext())
		}
	})
}

func generateIDs(count int) (ids []MemberID) {
	for random := rand.New(rand.NewPCG(1, 2)); len(ids) < count; {
		ids = append(ids, MemberID(random.Uint64()))
	}
	return ids
}

func TestOwnershipIsUniformAndFallsToTheSecondRank(t *testing.T) {
	const meanCount = 1000
	ids := generateIDs(100)
	ownedCounts, successors := make([]int, len(ids)), map[int]bool{}
	for hash := range uint64(meanCount * len(ids)) {
		ranks := rankMembers(ids, hash)
		expectedIndex := ranks[0]
		if ownedCounts[ranks[0]]++; ranks[0] == 0 {
			expectedIndex, successors[ranks[1]] = ranks[1], true
		}
		if owner := FindOwnerAmong(ids[1:], hash); owner != ids[expectedIndex] {
			t.Fatalf("hash %d: owner=%d without the first member, expected %d", hash, owner, ids[expectedIndex])
		}
	}
	if low, high := slices.Min(ownedCounts), slices.Max(ownedCounts); low < 0.85*meanCount || high > 1.15*meanCount || len(successors) < 95 {
		t.Fatalf("members own %d to %d hashes, and one member has %d successors", low, high, len(successors))
	}
}

func BenchmarkFindOwner(b *testing.B) {
	var m Mesh
	m.view.Store(&view{hasJoined: true, ids: generateIDs(600), isDown: make([]atomic.Bool, 600), isCPULimited: make([]atomic.Bool, 600)})
	b.ReportAllocs()
	for hash := uint64(0); b.Loop(); hash++ {
		m.FindOwner(hash)
	}
}
