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
	indexes, outcome, err := s.addEntries(ctx, calls)
	return indexes, outcome == putStored, err
}

// putOutcome is what a sender knows of its PUT of a slot.
type putOutcome int

const (
	// putUnknown means that the PUT may have been applied, and its entries removed since.
	putUnknown putOutcome = iota
	putStored
	// putUnapplied means that no owner has received the entries, or ever will.
	putUnapplied
)

// dropExpiredEntries removes the first entries, which have been in the slot for policy.SlotMemory.
// In a grouped mailbox, the last of those stays for isPutUnapplied, without its payload.
func (s *Slot) dropExpiredEntries(entries []postedCall, now uint64) []postedCall {
	count := 0
	for count < len(entries) && !s.service.isWithin(policy.SlotMemory, now, entries[count].postedAt) {
		count++
	}
	if count > 0 && entries[count-1].queueTime != 0 {
		count--
		entries[count].request, entries[count].needsReply = "", false
	}
	return entries[count:]
}

// isPutUnapplied reports whether a PUT that has appended to previous was never applied, given current, a later state that lacks its entries.
// Entries leave a slot in order of arrival, so that is certain while an earlier one remains. Version 0.5 has
// another order, but cannot decode a slot in which an entry has a queueTime, and so replaces all its entries.
func isPutUnapplied(previous, current []postedCall) bool {
	if len(previous) == 0 {
		return false
	}
	last := previous[len(previous)-1]
	return last.queueTime != 0 && slices.ContainsFunc(current, last.isSamePosting)
}

// addEntries is AddRequests for any entries.
func (s *Slot) addEntries(ctx context.Context, calls []postedCall) (indexes []int, outcome putOutcome, err error) {
	store := s.service.store
	now, size := store.GetConvergentMicros(), 0
	previous := s.dropExpiredEntries(s.decodeEntries(s.stored.Body), now)
	entries := previous
	for _, c := range entries {
		size += len(c.request)
	}
	for index, c := range calls {
		if c.postedAt = now; size == 0 || size+len(c.request) <= MaxObjectPayloadSize {
			entries, indexes, size = append(entries, c), append(indexes, index), size+len(c.request)
		}
	}
	if len(indexes) == 0 {
		return nil, putUnapplied, nil
	}
	swap := storeio.Swap{Name: s.service.getSlotName(s.Address, s.Index), ExpectedETag: s.stored.ETag}
	if s.isInbox {
		swap.Body = encodeInbox(entries, s.service.Settings.GetRandom())
	} else {
		swap.Body = encodeSlot(entries)
	}
	current, isOwn, err := store.SwapObject(ctx, swap)
	if storeio.IsUnapplied(err) {
		return indexes, putUnapplied, err
	} else if err != nil {
		return indexes, putUnknown, err
	}
	if s.stored = current; isOwn {
		return indexes, putStored, nil
	}
	switch currentEntries := decodeSlot(current.Body); {
	case slices.ContainsFunc(currentEntries, entries[len(entries)-1].isSamePosting): // The PUT has lost its reply, and been replaced since.
		return indexes, putStored, nil
	case isPutUnapplied(previous, currentEntries):
		return indexes, putUnapplied, nil
	}
	return indexes, putUnknown, nil
}

func (c postedCall) isSamePosting(other postedCall) bool {
	return c.id == other.id && c.postedAt == other.postedAt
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
