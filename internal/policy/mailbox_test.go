package policy

import (
	"testing"
	"time"
)

// One call of a member that has just resumed opens the mailbox of a connected owner, which then polls each slot for 4 s.
func TestOnlyIsolatedOwnerOpensBusiestMailboxWithAllSlots(t *testing.T) {
	const requestRate, maxConnectedCount = 1200, 3 * SlotGroupSize
	if count := GetSlotCount(GetInitialPostRate(requestRate, false), ReferenceRoundTrip); count > maxConnectedCount {
		t.Errorf("isIsolated=false: slotCount=%d, expected at most %d", count, maxConnectedCount)
	}
	if count := GetSlotCount(GetInitialPostRate(requestRate, true), ReferenceRoundTrip); count != MaxGroupedSlotCount {
		t.Errorf("isIsolated=true: slotCount=%d, expected %d", count, MaxGroupedSlotCount)
	}
}

func TestLaggingOwnerHalvesItsPollsAndMissesNoCall(t *testing.T) {
	idle, lagging := GetCallPollInterval(MaxGroupedSlotCount, 0, 0), GetCallPollInterval(MaxGroupedSlotCount, 0, time.Hour)
	if lagging != 2*idle || lagging > time.Duration(SlotMemory/2) {
		t.Errorf("lagging=%v, expected twice idle=%v and at most half of SlotMemory", lagging, idle)
	}
}
