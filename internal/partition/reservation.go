package partition

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

var errEditOutdated = errors.New("the head has been edited since its nodes were read")

// putReservedNodes stores a placeholder under each new name, confirms that the trees of sources are current, and then replaces
// the placeholders. An erasure either precedes the confirmation or lists the names, so that it makes a late PUT fail.
func (m *Manager) putReservedNodes(ctx context.Context, sources []*View, nodes []*tree.Node, spares map[tree.Slot]spare) error {
	created := slices.DeleteFunc(slices.Clone(nodes), func(node *tree.Node) bool { return node.ID.IsReusing() })
	if len(created) == 0 {
		return m.Objects.putNodes(ctx, nodes, spares)
	}
	reservations := make([]spare, len(created))
	err := background.RunParallel(ctx, len(created), func(ctx context.Context, index int) error {
		id := created[index].ID
		object, isOwn, err := m.Store.SwapObject(ctx, storeio.Swap{Name: m.Objects.names.GetObjectName(id), Body: encodePlaceholder(id, sources[0])})
		if reservations[index] = (spare{id, object.ETag}); err == nil && !isOwn {
			return errEditOutdated
		}
		return err
	})
	if err != nil {
		return err
	}
	if isCurrent, err := m.hasCurrentTrees(ctx, sources...); err != nil || !isCurrent {
		return cmp.Or(err, errEditOutdated)
	}
	slots := map[tree.Slot]spare{}
	maps.Copy(slots, spares)
	for _, reservation := range reservations {
		slots[reservation.id.GetSlot()] = reservation
	}
	return m.Objects.putNodes(ctx, nodes, slots)
}

// encodePlaceholder returns an unreferenced node in the range of view, which every release sweeps as such.
func encodePlaceholder(id tree.ObjectID, view *View) []byte {
	return tree.EncodeNode(&tree.Node{ID: getPlaceholderID(id), Entries: []tree.Entry{{Key: view.Keys.Start + "\x00"}}})
}

// getPlaceholderID returns another ID in the slot of id, so that no reader accepts the placeholder as that node.
func getPlaceholderID(id tree.ObjectID) tree.ObjectID {
	id.ReusedSlot = tree.Slot{BaseRevision: id.BaseRevision, Nonce: id.Nonce}
	return id
}

// ignoreOutdatedEdit returns nil for errEditOutdated, as for any other edit that has lost a race.
func (m *Manager) ignoreOutdatedEdit(err error) error {
	if !errors.Is(err, errEditOutdated) {
		return err
	}
	m.Telemetry.CountEvent(telemetry.MaintenanceLost)
	return nil
}
