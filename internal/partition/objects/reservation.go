package objects

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

var ErrEditOutdated = errors.New("the head has been edited since its nodes were read")

// PutReservedNodes stores a placeholder under each new name, confirms that the edited trees are current, and then replaces
// the placeholders. An erasure either precedes the confirmation or lists the names, so that it makes a late PUT fail.
func (o *Store) PutReservedNodes(ctx context.Context, view *delivery.View, nodes []*tree.Node, spares map[tree.Slot]Spare, hasCurrentTrees func() (bool, error)) error {
	created := slices.DeleteFunc(slices.Clone(nodes), func(node *tree.Node) bool { return node.ID.IsReusing() })
	if len(created) == 0 {
		return o.putNodes(ctx, view, nodes, spares)
	}
	reservations := make([]Spare, len(created))
	err := background.RunParallel(ctx, len(created), func(ctx context.Context, index int) (err error) {
		reservations[index], err = o.putPlaceholder(ctx, created[index].ID, view)
		return err
	})
	if err != nil {
		return err
	}
	if isCurrent, err := hasCurrentTrees(); err != nil || !isCurrent {
		return cmp.Or(err, ErrEditOutdated)
	}
	slots := map[tree.Slot]Spare{}
	maps.Copy(slots, spares)
	for _, reservation := range reservations {
		slots[reservation.ID.GetSlot()] = reservation
	}
	return o.putNodes(ctx, view, nodes, slots)
}

func (o *Store) putPlaceholder(ctx context.Context, id tree.ObjectID, view *delivery.View) (Spare, error) {
	object, isOwn, err := o.client.SwapObject(ctx, storeio.Swap{Name: o.names.GetObjectName(id), Body: encodePlaceholder(id, view)})
	if err != nil || !isOwn {
		return Spare{}, cmp.Or(err, ErrEditOutdated)
	}
	return Spare{id, object.ETag}, nil
}

// encodePlaceholder returns an unreferenced node in the range of view, which every release sweeps as such.
func encodePlaceholder(id tree.ObjectID, view *delivery.View) []byte {
	return tree.EncodeNode(&tree.Node{ID: getPlaceholderID(id), Entries: []tree.Entry{{Key: view.Keys.Start + "\x00"}}})
}

// getPlaceholderID returns another ID in the slot of id, so that no reader accepts the placeholder as that node.
func getPlaceholderID(id tree.ObjectID) tree.ObjectID {
	id.ReusedSlot = tree.Slot{BaseRevision: id.BaseRevision, Nonce: id.Nonce}
	return id
}
