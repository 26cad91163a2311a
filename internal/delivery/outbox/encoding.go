package outbox

import (
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// content is an outbox or, without entries, a lease.
type content struct {
	// owner is an instance ID, or 0 if the object is free.
	owner uint64
	// nonce keeps a body from repeating. It may also carry the lag of its writer: see getLag.
	nonce, wallTime uint64
	entries         []entry
}

// lagMarker is in the upper 16 bits of a nonce whose next 16 bits are a lag in milliseconds.
const lagMarker = 0x1a9d

// getLag returns how long the goroutines of the writer were waiting for a CPU.
func (c content) getLag() time.Duration {
	if c.nonce>>48 != lagMarker {
		return 0
	}
	return time.Duration(uint16(c.nonce>>32)) * time.Millisecond
}

// entry is a posted request. An owner's serial numbers ascend.
type entry struct {
	serial  uint64
	request *head.Request
}

func encodeContent(store *storeio.Client, kind codec.Kind, owner uint64, entries []entry) []byte {
	var e codec.Encoder
	e.PutUint(owner)
	e.PutUint(lagMarker<<48 | uint64(min(store.Overload.GetLag().Milliseconds(), math.MaxUint16))<<32 | store.Settings.GetRandom()>>32)
	e.PutUint(store.GetConvergentMicros())
	codec.PutList(&e, entries, func(e *codec.Encoder, posted entry) {
		e.PutUint(posted.serial)
		head.PutRequest(e, posted.request)
	})
	return codec.SealEnvelope(kind, e.Bytes)
}

// decodeContent returns a free object for a body that it cannot read. Outboxes
// and leases hold nothing that their owners do not send again.
//
// Requests of format 1 are not applied: their sender may be unable to read
// the head, and its conditions do not cover the idempotency records of this format.
func decodeContent(kind codec.Kind, body []byte) content {
	d, err := codec.OpenEnvelope(kind, body)
	if err != nil || d.GetVersion() < codec.BaseVersion {
		return content{}
	}
	decoded := content{d.GetUint(), d.GetUint(), d.GetUint(), codec.GetList(d, func(d *codec.Decoder) entry {
		return entry{d.GetUint(), head.GetRequest(d)}
	})}
	if d.FinishDecoding() != nil {
		return content{}
	}
	return decoded
}

// copyRequests replaces requests by copies that do not retain the payload from which they were decoded.
func copyRequests(requests []*head.Request) {
	for index, request := range requests {
		var e codec.Encoder
		head.PutRequest(&e, request)
		requests[index] = head.GetRequest(codec.TakeBytes(e.Bytes))
	}
}
