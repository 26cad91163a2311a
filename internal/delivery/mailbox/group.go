package mailbox

import (
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// GetGroupAddress returns the slots of a combiner's group. No head starts at that key.
func GetGroupAddress(number uint64) Address {
	return Address{Start: "\x00group" + strconv.FormatUint(number, 10)}
}

// PollGroupSlots reads at least minCount slots of a group for policy.SlotMemory. It returns their count, and the time of the last posting.
func (s *Service) PollGroupSlots(number, minCount uint64) (slotCount uint64, receivedAt time.Time) {
	s.updateReader(GetGroupAddress(number), func(r *reader) {
		slotCount, receivedAt, r.isGroup = max(r.getSlotCountLocked(), minCount), r.receivedAt, true
		r.startPollingLocked(slotCount, policy.SlotMemory)
	})
	return slotCount, receivedAt
}
