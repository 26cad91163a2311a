package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The erasure of a parent leaves such a floor if a merge has restricted a trimmed one. Its start lacks the stream's elements.
func TestFloorAtMergeBoundaryGivesLogNoSchema(t *testing.T) {
	keys := keyrange.ForPrefix(Orgs.GetParentBoundary(getOrg(0)))
	keys.Start += "l" + requireResult(tuple.NewCodec[string]())(t).EncodeKey("logins")
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		requireError(t, getError(table.OpenCollection(t.Context(), d.openDatabase(), "orgs/logins", "")), ledger.ErrNotFound)
	}, func(h *head.Head) {
		h.RaiseHistoryFloors(head.HistoryFloors{{Keys: keys, Timestamp: 1, Removal: head.RemovalErased}})
	})
}
