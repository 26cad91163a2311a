package mailbox

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

func FuzzSlot(f *testing.F) {
	seed := []postedCall{{transport.Header{Priority: overload.PriorityInDoubt, Timeout: time.Second}, 1, 2, true, "request"}}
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
	seed := replyObject{1, 2, "view", []reply{{3, false, "payload"}, {4, true, ""}}}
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
