package head

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func newSizedRequest(kind RequestKind, number uint64, size int) *Request {
	key := fmt.Sprint("k\x00\x00", number%50)
	r := &Request{Kind: kind, ID: number, BaseRevision: 1, RoutingKey: key, Span: keyrange.ForKey(key), Timestamp: number, MaxTimestamp: MaxTimestamp}
	r.Owner.Attempt, r.Writes = Attempt{PrimaryKey: key, BaseRevision: 1}, []Write{{Operation: OperationPut, Key: key, Value: strings.Repeat("v", size)}}
	binary.BigEndian.PutUint64(r.Owner.ID[:], number)
	return r
}

func TestSharedEnvironmentRefusesTheSameRequests(t *testing.T) {
	for _, kind := range []RequestKind{KindCommit, KindPrewrite} {
		for _, size := range []int{0, 4000} {
			h, environment := NewHead(keyrange.ForPrefix("k")), &Environment{Settings: config.NewConfig(), WallTime: 1}
			environment.Settings.MaxHeadSize = 64 << 10
			for number, isRefused := uint64(1), false; !isRefused; number++ {
				r := newSizedRequest(kind, number, size)
				isRefused = h.IsOverloaded(r, environment.Settings)
				if outcome, _ := h.ApplyRequest(t.Context(), r, environment); outcome.Code == CodeOverloaded != isRefused {
					t.Fatalf("kind=%d size=%d number=%d: outcome=%+v, expected isRefused=%t", kind, size, number, outcome, isRefused)
				}
				h.ApplyRequest(t.Context(), &Request{Kind: KindResolve, RoutingKey: r.RoutingKey, Status: Status{Attempt: r.Owner.Attempt, State: StateCommitted, Timestamp: h.Clock + 1}}, environment)
			}
		}
	}
}

func TestCoarseHeadRefusesTheLargestRequestsFirst(t *testing.T) {
	h, environment := NewHead(keyrange.ForPrefix("k")), &Environment{Settings: config.NewConfig(), WallTime: 1}
	h.Load.IsCoarse = true
	number := uint64(1)
	for _, test := range []struct{ requestSize, expectedMiB int }{{100_000, 1}, {20_000, 4}, {4000, 8}} {
		for ; !h.IsOverloaded(newSizedRequest(KindCommit, number, test.requestSize), environment.Settings); number++ {
			h.ApplyRequest(t.Context(), newSizedRequest(KindCommit, number, 4000), environment)
		}
		if size := GetEntriesSize(h.Live) + GetEntriesSize(h.History); size>>20 != test.expectedMiB {
			t.Errorf("%+v: the head refuses from size=%d", test, size)
		}
	}
}
