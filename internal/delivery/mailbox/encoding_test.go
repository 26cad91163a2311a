package mailbox

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// Version 0.5 refuses an object with bytes after its list.
func TestObjectsOfUngroupedMailboxEndAfterTheirLists(t *testing.T) {
	slot := fuzztest.GetPayload(t, codec.KindMailboxSlot, encodeSlot([]postedCall{{id: 1, request: "last"}}))
	replies := fuzztest.GetPayload(t, codec.KindMailboxReplies,
		encodeReplyObject(replyObject{replies: []reply{{1, false, "last"}}, callTime: time.Second, runningIDs: []uint64{2}}, 3))
	for _, payload := range [][]byte{slot, replies} {
		if !strings.HasSuffix(string(payload), "last") {
			t.Errorf("payload=%q, expected the suffix %q", payload, "last")
		}
	}
}

func FuzzSlot(f *testing.F) {
	seed := []postedCall{{transport.Header{Priority: overload.PriorityInDoubt, Timeout: time.Second}, 1, 2, true, "request", time.Millisecond}}
	if decoded := decodeSlot(encodeSlot(seed)); !slices.Equal(decoded, seed) {
		f.Fatalf("decoded=%v, expected %v", decoded, seed)
	}
	f.Add(fuzztest.GetPayload(f, codec.KindMailboxSlot, encodeSlot(seed)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		calls := decodeSlot(codec.SealEnvelope(codec.KindMailboxSlot, payload))
		if decoded := decodeSlot(encodeSlot(calls)); !slices.Equal(decoded, calls) {
			t.Fatalf("decoded=%v, expected %v", decoded, calls)
		}
	})
}

func FuzzReplyObject(f *testing.F) {
	seed := replyObject{1, 2, "view", []reply{{3, false, "payload"}, {4, true, ""}}, true, time.Second, []uint64{6}, true}
	if decoded := decodeReplyObject(encodeReplyObject(seed, 5)); !reflect.DeepEqual(decoded, seed) {
		f.Fatalf("decoded=%v, expected %v", decoded, seed)
	}
	f.Add(fuzztest.GetPayload(f, codec.KindMailboxReplies, encodeReplyObject(seed, 5)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		object := decodeReplyObject(codec.SealEnvelope(codec.KindMailboxReplies, payload))
		if decoded := decodeReplyObject(encodeReplyObject(object, 0)); decoded.view != object.view || !slices.Equal(decoded.replies, object.replies) {
			t.Fatalf("decoded=%v, expected %v", decoded, object)
		}
	})
}
