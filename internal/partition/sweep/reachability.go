package sweep

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// checkObject reclaims an object if it is garbage. If that is not decided yet, it
// returns the node or value in it, with the head that may still install that.
func (p *pass) checkObject(ctx context.Context, id tree.ObjectID, freshness partition.Freshness) (*blockedObject, error) {
	name := p.manager.Directory.Names.GetObjectName(id)
	object, err := p.manager.Store.GetRequiredObject(ctx, name)
	if err != nil {
		return nil, err
	}
	var isInstalled bool
	var blocker *partition.View
	node, value, err := decodeObject(id, object)
	switch {
	case errors.Is(err, failure.ErrReclaimed):
		return nil, nil
	case err != nil:
		return nil, &failure.ObjectError{Name: name, Err: err}
	case node != nil && p.view.Retirement != nil:
		return nil, nil // The search needs the start key. The sweep before the retirement has left only installed nodes, and none can be added.
	case node != nil && p.endRevision != 0 && node.ID.BaseRevision >= p.endRevision:
		return nil, nil
	case node != nil:
		id = node.ID
		isInstalled, blocker, err = p.checkNode(ctx, node, freshness)
	default:
		isInstalled, blocker, err = p.checkValue(ctx, id, value, freshness)
	}
	if isInstalled || err != nil {
		return nil, err
	}
	if blocker != nil {
		return &blockedObject{id, blocker}, nil
	}
	if isMarked, err := p.reclaimObject(ctx, id, object); isMarked || err != nil {
		return nil, err
	}
	return p.checkObject(ctx, id, freshness) // A flush may have written another node over the garbage.
}

func decodeObject(id tree.ObjectID, object objectstore.Object) (*tree.Node, head.ExternalValue, error) {
	if value, err := head.DecodeExternalValue(object.Body); err == nil {
		return nil, value, nil
	}
	node, err := tree.DecodeSlot(id, object.Body)
	return node, head.ExternalValue{}, err
}

// checkNode looks for a node. Only the head that it was written for can install it,
// but a split or a merge may have moved it to another since.
func (p *pass) checkNode(ctx context.Context, node *tree.Node, freshness partition.Freshness) (isInstalled bool, blocker *partition.View, err error) {
	searchKey := node.GetSearchKey(p.view.Keys.Start)
	ownedKey := searchKey
	if node.Section == tree.SectionHistory {
		searchKey = node.GetSearchKey(head.EscapeKey(p.view.Keys.Start))
		ownedKey = head.GetKeyOfBound(searchKey)
	}
	err = p.readOwner(ctx, ownedKey, freshness, func(owner *partition.View) (err error) {
		root := owner.LiveRoot
		if node.Section == tree.SectionHistory {
			root = owner.HistoryRoot
		}
		// A node in the garbage list stays readable until the head reclaims it.
		if isInstalled = p.endRevision == 0 && slices.ContainsFunc(owner.Head.Garbage, func(garbage head.Garbage) bool { return garbage.ID == node.ID }); !isInstalled {
			isInstalled, err = tree.ContainsNode(ctx, p.manager.Objects, root, node, searchKey)
		}
		return err
	})
	if node.ID.BaseRevision >= p.view.Head.GetReclaimHorizon() && p.view.IsActive() {
		blocker = p.view
	}
	return isInstalled, blocker, err
}

// checkValue looks for a reference to an external value. The head that owns its key
// now is the one that could install it: a rerouted request keeps its base revision.
func (p *pass) checkValue(ctx context.Context, id tree.ObjectID, value head.ExternalValue, freshness partition.Freshness) (isInstalled bool, blocker *partition.View, err error) {
	isReference := func(flags tree.Flags, encoded string) bool {
		if flags&tree.FlagExternal == 0 {
			return false
		}
		reference, err := head.DecodeReference(encoded)
		return err != nil || reference.ID == id // An undecodable reference may be this one.
	}
	isVersion := func(entry tree.Entry) bool { return isReference(entry.Flags, entry.Value) }
	isTentative := func(intent head.Intent) bool {
		return slices.ContainsFunc(intent.Writes, func(write head.TentativeWrite) bool { return isReference(write.Flags, write.Value) })
	}
	liveKeys, historyKeys := value.GetVersionRanges()
	err = p.readOwner(ctx, liveKeys.Start, freshness, func(owner *partition.View) (err error) {
		hasIntent := slices.ContainsFunc(owner.Intents, isTentative)
		if isInstalled = hasIntent && p.endRevision != 0; isInstalled {
			return nil // An erasure has resolved the earlier intents on its keys. Another may stay for ever.
		}
		if blocker = nil; id.BaseRevision >= owner.Head.GetReclaimHorizon() || hasIntent {
			blocker = owner
		}
		if isInstalled, err = p.findEntry(ctx, owner.Live, owner.LiveRoot, liveKeys, isVersion); !isInstalled && err == nil {
			isInstalled, err = p.findEntry(ctx, owner.History, owner.HistoryRoot, historyKeys, isVersion)
		}
		return err
	})
	return isInstalled, blocker, err
}

func (p *pass) findEntry(ctx context.Context, buffer []tree.Entry, root tree.Root, keys keyrange.Range, matches func(tree.Entry) bool) (bool, error) {
	if slices.ContainsFunc(tree.SelectEntries(buffer, keys), matches) {
		return true, nil
	}
	scanner := tree.NewScanner(ctx, p.manager.Objects, root, tree.ScanOptions{Keys: keys, ExpectedCount: 1})
	defer scanner.Close()
	for {
		if entry, err := scanner.GetNextEntry(); entry == nil || matches(*entry) {
			return entry != nil, err
		}
	}
}

// readOwner calls read with one revision of the head that owns key, and again with
// a later one if a node was reclaimed meanwhile.
func (p *pass) readOwner(ctx context.Context, key string, freshness partition.Freshness, read func(*partition.View) error) error {
	owner, err := p.manager.LoadHead(ctx, key, freshness)
	if err != nil {
		return err
	}
	return p.manager.ReadTrees(ctx, owner, key, read)
}
