package tree

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxFragmentSize is the size of its entries at which a Fragment ends.
const maxFragmentSize = 512 << 10

// Fragment is equivalent to a subtree within Keys. It lets an instance read a
// subtree whose nodes another one has cached, without a copy of those nodes.
type Fragment struct {
	Keys keyrange.Range
	// Layers are sorted lists. Of the entries of one key, that in the earlier layer is newer.
	Layers [][]Entry
	// Pointers are the subtrees below the layers.
	Pointers Root
}

// RemoteSubtree provides the content of a Pointer in place of a Source.
type RemoteSubtree interface {
	// GetFragment returns a Fragment that has the first of options.Keys in scan order.
	GetFragment(ctx context.Context, options ScanOptions) (*Fragment, error)
	// GetCachedFragment returns, without I/O, any Fragment that was read with the zero Window, or nil.
	GetCachedFragment() *Fragment
}

// NewRemoteRoot returns the Root of a tree that is read from remote.
func NewRemoteRoot(summary Summary, remote RemoteSubtree) Root {
	if summary.EntryCount == 0 {
		return nil
	}
	return Root{{Summary: summary, Height: 1, Remote: remote}}
}

// SummarizeTree returns the summary of root and of the buffer above it.
func SummarizeTree(section Section, buffer []Entry, root Root) Summary {
	return summarizeNode(&Node{Section: section, Entries: buffer, Children: root})
}

// ReadFragment returns the beginning of a scan of root and of the buffer above it. Only a point read
// leaves a pointer, and it reads no subtree for which isExcluded is true.
func ReadFragment(ctx context.Context, source Source, buffer []Entry, root Root, options ScanOptions, isExcluded func(*Pointer) bool) (*Fragment, error) {
	f := &Fragment{Keys: options.Keys}
	buffer = SelectEntries(buffer, options.Keys)
	if options.IsPointRead() {
		return f, f.readNewestEntry(ctx, source, buffer, root, isExcluded)
	}
	s := newScanner(ctx, source, buffer, root, options)
	defer s.Close()
	return f, f.readLayers(s)
}

// IsPointRead reports whether a Fragment for o ends at the newest entry of a single key.
func (o ScanOptions) IsPointRead() bool { return o.ExpectedCount == 1 && o.Keys.IsSingleKey() }

// readNewestEntry descends to the first entry of the only key, and leaves the rest of the path as a pointer.
func (f *Fragment) readNewestEntry(ctx context.Context, source Source, found []Entry, root Root, isExcluded func(*Pointer) bool) error {
	key := f.Keys.Start
	for pointer := findPointer(root, key); pointer != nil && pointer.Filter.MayContainKey(key); {
		if len(found) > 0 || isExcluded(pointer) {
			f.Pointers = removeFilters(Root{*pointer})
			break
		}
		node := source.GetCachedNode(pointer.ID)
		if node == nil || node.Height != pointer.Height {
			var err error
			if node, err = loadNode(ctx, source, pointer); err != nil {
				return err
			}
		}
		found, pointer = SelectEntries(node.Entries, f.Keys), findPointer(node.Children, key)
	}
	f.Layers = [][]Entry{found}
	return nil
}

// readLayers takes all entries of one value more than s expects, because a merging reader looks one key ahead.
func (f *Fragment) readLayers(s *Scanner) error {
	options := s.options
	var last *Entry
	for valueCount, size, depth := 0, 0, 0; ; {
		isFull := size >= maxFragmentSize || options.ExpectedCount > 0 && valueCount > options.ExpectedCount
		entry, err := s.GetNextEntry()
		if err != nil {
			return err
		}
		if entry == nil {
			break
		}
		if depth++; last == nil || entry.Key != last.Key {
			if isFull {
				f.Keys = getRemainder(f.Keys, f.Keys.GetRemainder(last.Key, options.Reverse), !options.Reverse)
				break
			}
			if depth = 0; !entry.IsTombstone() && options.Window.selectsEntry(entry) {
				valueCount++
			}
		}
		if len(f.Layers) == 0 {
			f.Layers = [][]Entry{make([]Entry, 0, min(options.ExpectedCount+1, maxFragmentSize/entry.GetSize()))}
		} else if depth == len(f.Layers) {
			f.Layers = append(f.Layers, nil)
		}
		if last = entry; options.Window.selectsEntry(entry) {
			f.Layers[depth], size = append(f.Layers[depth], *entry), size+entry.GetSize()
		}
	}
	if options.Reverse {
		for _, layer := range f.Layers {
			slices.Reverse(layer)
		}
	}
	return nil
}

// getRemainder returns the part of keys that follows passed in scan order. passed must not contain all of keys.
func getRemainder(keys, passed keyrange.Range, reverse bool) keyrange.Range {
	if reverse {
		return keyrange.Range{Start: keys.Start, End: passed.Start}
	}
	return keyrange.Range{Start: passed.End, End: keys.End}
}

// findRemoteContent is loadRemoteContent without I/O. It returns nil if that is necessary.
func findRemoteContent(pointer *Pointer, options ScanOptions) *Fragment {
	f, keys := pointer.Remote.GetCachedFragment(), options.Keys.IntersectRange(pointer.Keys)
	if f == nil || !f.Keys.HasFirstKeyOf(keys, options.Reverse) {
		return nil
	}
	return f.completeContent(pointer, keys, options.Reverse)
}

// loadRemoteContent returns a Fragment of pointer that has all of its keys in options.Keys.
func loadRemoteContent(ctx context.Context, pointer *Pointer, options ScanOptions) (*Fragment, error) {
	if content := findRemoteContent(pointer, options); content != nil {
		return content, nil
	}
	options.Keys = options.Keys.IntersectRange(pointer.Keys)
	f, err := pointer.Remote.GetFragment(ctx, options)
	if err != nil {
		return nil, err
	}
	if !f.Keys.HasFirstKeyOf(options.Keys, options.Reverse) {
		return nil, failure.ErrNotInPartialView
	}
	return f.completeContent(pointer, options.Keys, options.Reverse), nil
}

// completeContent returns the part of f in keys, and parent for the keys that follow it.
func (f *Fragment) completeContent(parent *Pointer, keys keyrange.Range, reverse bool) *Fragment {
	content, shared := &Fragment{Keys: keys}, f.Keys.IntersectRange(keys)
	for _, layer := range f.Layers {
		if entries := SelectEntries(layer, shared); len(entries) > 0 {
			content.Layers = append(content.Layers, entries)
		}
	}
	for _, pointer := range selectPointers(f.Pointers, shared) {
		pointer.Keys = pointer.Keys.IntersectRange(shared)
		content.Pointers = append(content.Pointers, pointer)
	}
	if shared != keys {
		rest, index := *parent, len(content.Pointers)
		if rest.Keys = getRemainder(keys, shared, reverse); reverse {
			index = 0
		}
		content.Pointers = slices.Insert(content.Pointers, index, rest)
	}
	return content
}

// PutFragment appends f.
func PutFragment(e *codec.Encoder, f *Fragment) {
	e.PutRange(f.Keys)
	codec.PutList(e, f.Layers, PutEntries)
	PutRoot(e, f.Pointers)
}

// GetFragment reads what PutFragment wrote.
func GetFragment(d *codec.Decoder) *Fragment {
	f := &Fragment{d.GetRange(), codec.GetList(d, GetEntries), GetRoot(d)}
	if f.Keys.IsEmpty() {
		d.RecordError("the fragment has no keys")
	}
	return f
}
