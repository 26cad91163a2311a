package tree

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// loadContent returns the top of pointer's subtree, which has at least options.Keys.
func loadContent(ctx context.Context, source Source, pointer *Pointer, options ScanOptions) (*Fragment, error) {
	if pointer.Remote != nil {
		return loadRemoteContent(ctx, pointer, options)
	}
	node, err := loadNode(ctx, source, pointer)
	if err != nil {
		return nil, err
	}
	return &Fragment{Layers: [][]Entry{node.Entries}, Pointers: node.Children}, nil
}

// loadKeyContent is loadContent for one key. It does not trim a fragment that the reply has brought.
func loadKeyContent(ctx context.Context, source Source, pointer *Pointer, key string) (*Fragment, error) {
	if pointer.Remote == nil {
		return loadContent(ctx, source, pointer, ScanOptions{})
	}
	if cached := pointer.Remote.GetCachedFragment(); cached != nil && cached.Keys.ContainsKey(key) {
		return cached, nil
	}
	return loadRemoteContent(ctx, pointer, ScanOptions{Keys: keyrange.ForKey(key), ExpectedCount: 1})
}

// FindEntry returns the newest entry of key, which may be a tombstone. It starts no goroutine.
func FindEntry(ctx context.Context, source Source, root Root, key string) (Entry, bool, error) {
	for pointer := findPointer(root, key); pointer != nil && pointer.Filter.MayContainKey(key); {
		content, err := loadKeyContent(ctx, source, pointer, key)
		if err != nil {
			return Entry{}, false, err
		}
		for _, layer := range content.Layers {
			if index := searchEntries(layer, key); index < len(layer) && layer[index].Key == key {
				return layer[index], true, nil
			}
		}
		pointer = findPointer(content.Pointers, key)
	}
	return Entry{}, false, nil
}

// VisitLaterNodes calls visit with the entries in keys of each node whose subtree has a timestamp above timestamp. It starts no goroutine.
func VisitLaterNodes(ctx context.Context, source Source, root Root, keys keyrange.Range, timestamp uint64, visit func([]Entry)) error {
	pointers := selectPointers(root, keys)
	for index := range pointers {
		if pointers[index].MaxTimestamp <= timestamp {
			continue
		}
		node, err := loadNode(ctx, source, &pointers[index])
		if err != nil {
			return err
		}
		visit(SelectEntries(node.Entries, keys))
		if err := VisitLaterNodes(ctx, source, node.Children, keys, timestamp, visit); err != nil {
			return err
		}
	}
	return nil
}

// FindChange reports whether keys holds an entry above revision for which
// ignore, if not nil, returns false. It starts no goroutine.
func FindChange(ctx context.Context, source Source, root Root, keys keyrange.Range, revision uint64, ignore func(*Entry) bool) (bool, error) {
	if keys.IsEmpty() {
		return false, nil
	}
	pointers := selectPointers(root, keys)
	for index := range pointers {
		if pointers[index].MaxRevision <= revision {
			continue
		}
		content, err := loadContent(ctx, source, &pointers[index], ScanOptions{Keys: keys, Window: Window{MinRevision: revision + 1}})
		if err != nil {
			return false, err
		}
		for _, layer := range content.Layers {
			entries := SelectEntries(layer, keys)
			for index := range entries {
				if entry := &entries[index]; entry.Revision > revision && (ignore == nil || !ignore(entry)) {
					return true, nil
				}
			}
		}
		if found, err := FindChange(ctx, source, content.Pointers, keys, revision, ignore); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
