package tree

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// FindEntry returns the newest entry of key, which may be a tombstone. It skips
// subtrees for which include, if not nil, returns false. It starts no goroutine.
func FindEntry(ctx context.Context, source Source, root Root, key string, include func(Summary) bool) (Entry, bool, error) {
	pointer := findPointer(root, key)
	for pointer != nil && pointer.Filter.mayContainKey(key) && (include == nil || include(pointer.Summary)) {
		node, err := loadNode(ctx, source, pointer)
		if err != nil {
			return Entry{}, false, err
		}
		if index := searchEntries(node.Entries, key); index < len(node.Entries) && node.Entries[index].Key == key {
			return node.Entries[index], true, nil
		}
		pointer = findPointer(node.Children, key)
	}
	return Entry{}, false, nil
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
		node, err := loadNode(ctx, source, &pointers[index])
		if err != nil {
			return false, err
		}
		entries := SelectEntries(node.Entries, keys)
		for index := range entries {
			if entry := &entries[index]; entry.Revision > revision && (ignore == nil || !ignore(entry)) {
				return true, nil
			}
		}
		if found, err := FindChange(ctx, source, node.Children, keys, revision, ignore); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
