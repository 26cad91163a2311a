package mesh

import (
	"context"
	"errors"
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
