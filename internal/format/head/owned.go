package head

// ownerMemory is the count of PUTs by others after which a head no longer counts as owned.
const ownerMemory = 8

// handoverSlotCount is the SlotCount with which an owner takes over from a combiner.
const handoverSlotCount = 16

// RecordOwnerPut marks a revision that the head's owner writes. One writer needs neither a combiner nor a split.
func (l *Load) RecordOwnerPut(slotCount uint64) {
	l.OwnerScore, l.SlotCount, l.Group, l.ConflictScore = ownerMemory, slotCount, 0, 0
}

// RecordForeignPut marks a revision that another instance writes. Its races with a live owner are not contention.
func (l *Load) RecordForeignPut() {
	if l.OwnerScore <= ownerMemory {
		l.SlotCount = 0
	}
	if l.OwnerScore > 0 {
		l.OwnerScore, l.Group, l.ConflictScore = l.OwnerScore-1, 0, 0
	}
}

// returnToOwner ends combining. The revision counts as one of the owner, although RecordForeignPut follows.
func (l *Load) returnToOwner() {
	if l.Group != 0 {
		l.RecordOwnerPut(handoverSlotCount)
		l.OwnerScore++
	}
}

// GetRevisionRate returns the PUTs per second of all writers, from the oldest checkpoint until wallTime.
func (h *Head) GetRevisionRate(wallTime uint64) float64 {
	if len(h.Checkpoints) == 0 {
		return 0
	}
	oldest := h.Checkpoints[0]
	return float64(h.Revision-oldest.Revision) * microsPerSecond / max(float64(GetDistance(wallTime, oldest.WallTime)), microsPerSecond/2)
}
