package mailbox

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// postedCall is an entry of a slot.
type postedCall struct {
	transport.Header
	// id is random. postedAt is the convergent time of the PUT that has added the entry.
	id, postedAt uint64
	needsReply   bool
	request      string
	// queueTime is how long the call had waited for that PUT. It is 0 unless the mailbox is grouped.
	queueTime time.Duration
}

// reply answers the call with id. payload is empty if the owner is overloaded, or if it would exceed MaxMessageSize.
type reply struct {
	id           uint64
	isOverloaded bool
	payload      string
}

// replyObject is an object that the owner writes. Only that of group 0 has a slotCount, a view, a callTime and requestsSearches.
type replyObject struct {
	// writtenAt is a convergent time. slotCount is 0 if the mailbox is closed.
	writtenAt, slotCount uint64
	// view is the result of Owner.EncodeView.
	view    string
	replies []reply

	// isGrouped means that each policy.SlotGroupSize slots have their own reply object. It needs format 4, as do the fields after it.
	isGrouped bool
	// callTime is the mean time of recent calls.
	callTime time.Duration
	// runningIDs has the late calls that the owner is still handling.
	runningIDs       []uint64
	requestsSearches bool
}

// encodeSlot returns a body that never repeats, because the last of calls has a new pair of id and postedAt.
func encodeSlot(calls []postedCall) []byte {
	var e codec.Encoder
	codec.PutList(&e, calls, func(e *codec.Encoder, c postedCall) {
		e.PutByte(byte(c.Priority))
		e.PutInt(int64(c.Timeout))
		e.PutUint(c.id)
		e.PutUint(c.postedAt)
		e.PutBool(c.needsReply)
		e.PutString(c.request)
	})
	if slices.ContainsFunc(calls, func(c postedCall) bool { return c.queueTime != 0 }) {
		for _, c := range calls {
			e.PutInt(int64(c.queueTime))
		}
	}
	return codec.SealTransientEnvelope(codec.KindMailboxSlot, e.Bytes)
}

func decodeSlot(body []byte) []postedCall {
	return decodeObject(codec.KindMailboxSlot, body, func(d *codec.Decoder) []postedCall {
		calls := codec.GetList(d, func(d *codec.Decoder) postedCall {
			header := transport.Header{Priority: overload.Priority(d.GetByte()), Timeout: time.Duration(d.GetInt())}
			return postedCall{header, d.GetUint(), d.GetUint(), d.GetBool(), d.GetString(), 0}
		})
		if d.GetRemainingSize() > 0 {
			for index := range calls {
				calls[index].queueTime = time.Duration(d.GetInt())
			}
		}
		return calls
	})
}

// encodeReplyObject needs a random nonce, so that the body does not repeat.
func encodeReplyObject(o replyObject, nonce uint64) []byte {
	return codec.UseScratchEncoder(func(e *codec.Encoder) []byte {
		putReplyObject(e, o, nonce)
		return codec.SealTransientEnvelope(codec.KindMailboxReplies, e.Bytes)
	})
}

func putReplyObject(e *codec.Encoder, o replyObject, nonce uint64) {
	e.PutUint(nonce)
	e.PutUint(o.writtenAt)
	e.PutUint(o.slotCount)
	e.PutString(o.view)
	codec.PutList(e, o.replies, func(e *codec.Encoder, r reply) {
		e.PutUint(r.id)
		e.PutBool(r.isOverloaded)
		e.PutString(r.payload)
	})
	if o.isGrouped {
		e.PutInt(int64(o.callTime))
		codec.PutList(e, o.runningIDs, (*codec.Encoder).PutUint)
		e.PutBool(o.requestsSearches)
	}
}

func decodeReplyObject(body []byte) replyObject {
	return decodeObject(codec.KindMailboxReplies, body, func(d *codec.Decoder) replyObject {
		d.GetUint()
		o := replyObject{writtenAt: d.GetUint(), slotCount: d.GetUint(), view: d.GetString()}
		o.replies = codec.GetList(d, func(d *codec.Decoder) reply { return reply{d.GetUint(), d.GetBool(), d.GetString()} })
		if o.isGrouped = d.GetRemainingSize() > 0; o.isGrouped {
			o.callTime, o.runningIDs = time.Duration(d.GetInt()), codec.GetList(d, (*codec.Decoder).GetUint)
			o.requestsSearches = d.GetBool()
		}
		return o
	})
}

// ListEntryIDs returns a number for each call in a slot, or for the view and each reply in a reply object. It returns nil for any other body.
func ListEntryIDs(body []byte) (ids []uint64) {
	for _, c := range decodeSlot(body) {
		ids = append(ids, c.id)
	}
	if decoded := decodeReplyObject(body); decoded.writtenAt != 0 {
		ids = append(ids, decoded.writtenAt)
		for _, r := range decoded.replies {
			ids = append(ids, r.id)
		}
	}
	return ids
}

// decodeObject returns the zero Content for a body that is absent, damaged or overwritten by an erasure. Callers post again.
func decodeObject[Content any](kind codec.Kind, body []byte, decode func(*codec.Decoder) Content) (empty Content) {
	d, err := codec.OpenEnvelope(kind, body)
	if err != nil {
		return empty
	}
	if decoded := decode(d); d.FinishDecoding() == nil {
		return decoded
	}
	return empty
}
