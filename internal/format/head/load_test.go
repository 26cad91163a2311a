package head

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A head that only its owner writes has a ConflictScore of 0.
func TestOverlappingReadLocksMakeHeadSharedWithoutLostRace(t *testing.T) {
	for _, areOverlapping := range []bool{false, true} {
		h, keys := NewHead(keyrange.Range{Start: "a", End: "b"}).MakeNextRevision(), keyrange.ForKey("a/flags")
		for index := range byte(contendedIntentCount + sharedThreshold) {
			owner := Owner{Attempt: Attempt{ID: tree.TransactionID{index + 1}, PrimaryKey: "c"}}
			request := &Request{Kind: KindPrewrite, Owner: owner, Reads: []Read{{Keys: keys}}}
			if outcome := h.applyPrewrite(t.Context(), request, &Environment{Settings: config.NewConfig()}); h.FindIntent(owner.ID) == nil {
				t.Fatalf("Prewrite %d placed no read lock: outcome=%+v", index, outcome)
			}
			if !areOverlapping {
				h.resolveIntent(Status{Attempt: owner.Attempt, State: StateAborted})
			}
		}
		if h.Load.IsShared() != areOverlapping {
			t.Errorf("areOverlapping=%v: IsShared()=%v with SharedScore=%d", areOverlapping, h.Load.IsShared(), h.Load.SharedScore)
		}
	}
}

func TestClaimLastsLongerOnSlowStore(t *testing.T) {
	for timeout, isTakenOver := range map[time.Duration]bool{0: true, 4 * MinClaimTimeout: false} {
		var h Head
		h.HasFrozenNeighbor, h.Load = true, Load{ClaimCount: 1, ClaimTimeout: timeout}
		if h.ClaimMaintenance(config.NewConfig(), uint64(2*MinClaimTimeout.Microseconds())) != isTakenOver {
			t.Errorf("timeout=%v: expected isTakenOver=%t", timeout, isTakenOver)
		}
	}
}
