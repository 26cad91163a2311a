package mailbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// MaxObjectPayloadSize bounds the requests in one object. It exceeds the writes and reads of the
// largest transaction, and leaves space for the encoding in a PUT of 32 MiB.
const MaxObjectPayloadSize = 28 << 20

// requestTag starts a payload that is a head.Request. No method of a call has that number.
const requestTag = 0

// Address names the slots of one head.
type Address struct {
	Start string
	// Version 0.4 compatibility: isInbox selects the objects in which that version exchanges requests.
	isInbox bool
}

// GetRequestAddress returns the slots that take the requests for h.
func GetRequestAddress(h *head.Contents) Address {
	return Address{h.Keys.Start, !h.HasFormat(codec.Format3)}
}

// getSlotName gives each slot a directory. Stores place a directory on one server, and a few whole mailboxes would overload that.
func (s *Service) getSlotName(address Address, index uint64) string {
	if address.isInbox {
		return s.getInboxName(address.Start, index)
	}
	return fmt.Sprintf("%s%d/slot", s.getPrefix(address.Start), index)
}

func (a Address) decodeEntries(body []byte) []postedCall {
	if a.isInbox {
		return decodeInbox(body)
	}
	return decodeSlot(body)
}

// Slot is the last state of one slot that a sender has seen.
type Slot struct {
	Address
	Index uint64

	service *Service
	stored  objectstore.Object
}

// ReadRandomSlot reads one of the first slotCount slots of address.
func (s *Service) ReadRandomSlot(ctx context.Context, address Address, slotCount uint64) (*Slot, error) {
	return s.readSlot(ctx, address, s.Settings.GetRandom()%min(slotCount, policy.MaxSlotCount))
}

func (s *Service) readSlot(ctx context.Context, address Address, index uint64) (_ *Slot, err error) {
	slot := &Slot{Address: address, Index: index, service: s}
	if slot.stored, err = s.store.GetObject(ctx, s.getSlotName(address, slot.Index), objectstore.NoETag); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	return slot, nil
}

// AddRequests sends one PUT with those of requests that fit, and returns their indexes. It sends none if the slot is full.
// The owner replies only through the head. Unless storeio.IsUnapplied(err), the owner may receive the requests even if isStored is false.
func (s *Slot) AddRequests(ctx context.Context, requests []*head.Request) (indexes []int, isStored bool, err error) {
	calls := make([]postedCall, len(requests))
	for index, request := range requests {
		calls[index] = postedCall{id: s.service.Settings.GetRandom(), request: encodeRequest(request)}
	}
	return s.addEntries(ctx, calls)
}

// addEntries is AddRequests for any entries. It drops those that the slot has had for policy.SlotMemory.
func (s *Slot) addEntries(ctx context.Context, calls []postedCall) (indexes []int, isStored bool, err error) {
	store := s.service.store
	now, size := store.GetConvergentMicros(), 0
	entries := slices.DeleteFunc(s.decodeEntries(s.stored.Body), func(c postedCall) bool { return !s.service.isWithin(policy.SlotMemory, now, c.postedAt) })
	for _, c := range entries {
		size += len(c.request)
	}
	for index, c := range calls {
		if c.postedAt = now; size == 0 || size+len(c.request) <= MaxObjectPayloadSize {
			entries, indexes, size = append(entries, c), append(indexes, index), size+len(c.request)
		}
	}
	if len(indexes) == 0 {
		return nil, false, nil
	}
	swap := storeio.Swap{Name: s.service.getSlotName(s.Address, s.Index), ExpectedETag: s.stored.ETag}
	if s.isInbox {
		swap.Body = encodeInbox(entries, s.service.Settings.GetRandom())
	} else {
		swap.Body = encodeSlot(entries)
	}
	current, isOwn, err := store.SwapObject(ctx, swap)
	if err != nil {
		return indexes, false, err
	}
	s.stored = current
	// The PUT may have been applied, lost its reply, and been replaced since.
	return indexes, isOwn || slices.Contains(decodeSlot(current.Body), entries[len(entries)-1]), nil
}

func encodeRequest(request *head.Request) string {
	e := codec.Encoder{Bytes: []byte{requestTag}}
	head.PutRequest(&e, request)
	return string(e.Bytes)
}

// decodeRequest returns nil if payload is a call, or is damaged. The result does not retain the memory of payload.
func decodeRequest(payload string) *head.Request {
	if payload == "" || payload[0] != requestTag {
		return nil
	}
	d := codec.TakeBytes([]byte(payload[1:]))
	if request := head.GetRequest(d); d.FinishDecoding() == nil {
		return request
	}
	return nil
}
