package mailbox

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// Version 0.4 compatibility: this whole file. For a head of format 2, the slots that take requests are inboxes.
// An inbox has the name and the encoding of an outbox of group 0, and an entry's serial number is the time of its posting.

func (s *Service) getInboxName(start string, index uint64) string {
	id := head.GetID(start)
	return fmt.Sprintf("%s%x-%d", s.names.GetOutboxPrefix(0), id[:], index)
}

// encodeInbox takes at least one entry. All are from encodeRequest.
func encodeInbox(entries []postedCall, nonce uint64) []byte {
	var e codec.Encoder
	e.PutUint(0) // The owner.
	e.PutUint(nonce)
	e.PutUint(entries[len(entries)-1].postedAt)
	var serial uint64
	codec.PutList(&e, entries, func(e *codec.Encoder, c postedCall) {
		serial = max(c.postedAt, serial+1)
		e.PutUint(serial)
		e.Bytes = append(e.Bytes, c.request[1:]...)
	})
	return codec.SealEnvelope(codec.KindOutbox, e.Bytes)
}

func decodeInbox(body []byte) []postedCall {
	return decodeObject(codec.KindOutbox, body, func(d *codec.Decoder) []postedCall {
		_, _, _ = d.GetUint(), d.GetUint(), d.GetUint()
		return codec.GetList(d, func(d *codec.Decoder) postedCall {
			serial := d.GetUint()
			return postedCall{id: serial, postedAt: serial, request: encodeRequest(head.GetRequest(d))}
		})
	})
}
