package placement

import (
	"testing"
	"time"
)

func TestOnlyMemberWithoutSpareCPULosesHeadWhileStoreRefuses(t *testing.T) {
	f := newFleetModel(1, 40, 6, 20)
	f.isStoreRefusing = true
	if f.runRoundsWithLaggingOwner(30, 5*time.Millisecond); f.headMoveCount+f.replicaMoveCount > 0 {
		t.Errorf("headMoveCount=%d replicaMoveCount=%d, expected 0", f.headMoveCount, f.replicaMoveCount)
	}
	f.requireHeadLeavesSlowOwner(t, 3*modelMinLag)
}

func TestHeadLeavesSlowOwnerAfterStoreHasRefused(t *testing.T) {
	f := newFleetModel(1, 40, 6, 20)
	f.isStoreRefusing = true
	f.runRoundsWithLaggingOwner(30, 5*time.Millisecond)
	f.isStoreRefusing = false
	f.requireHeadLeavesSlowOwner(t, 5*time.Millisecond)
}
