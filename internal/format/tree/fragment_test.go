package tree

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// servedTree passes fragments through their encoding. Each subtree below maxExcludedHeight has its own servedTree.
type servedTree struct {
	source            Source
	buffer            []Entry
	root              Root
	maxExcludedHeight int
	cached            *Fragment
}

func (s *servedTree) GetCachedFragment() *Fragment { return s.cached }

func (s *servedTree) GetFragment(ctx context.Context, options ScanOptions) (*Fragment, error) {
	f, err := ReadFragment(ctx, s.source, s.buffer, s.root, options, func(pointer *Pointer) bool { return pointer.Height <= s.maxExcludedHeight })
	var e codec.Encoder
	PutFragment(&e, f)
	d := codec.TakeBytes(e.Bytes)
	f = GetFragment(d)
	for index, pointer := range f.Pointers {
		f.Pointers[index].Remote = &servedTree{source: s.source, root: Root{pointer}, maxExcludedHeight: -1}
	}
	return f, errors.Join(err, d.FinishDecoding())
}

// checkFragments repeats checkReads through fragments, with a buffer above the tree.
func (m *model) checkFragments() {
	remote, buffer := *m, map[string]Entry{}
	remote.versions, remote.newest = maps.Clone(m.versions), maps.Clone(m.newest)
	remote.clock++
	for range m.random.IntN(12) {
		entry := Entry{Key: m.createKey(), Timestamp: remote.clock, Revision: remote.clock / 8}
		if m.random.IntN(3) == 0 {
			entry.Flags = FlagTombstone
		}
		buffer[entry.Key], remote.newest[entry.Key], remote.versions[versionID{entry.Key, entry.Timestamp}] = entry, entry, entry
	}
	served := &servedTree{source: m.source, root: m.root, maxExcludedHeight: m.random.IntN(3) - 1}
	served.buffer = slices.SortedFunc(maps.Values(buffer), func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	if index := m.random.IntN(4); index < 3 {
		keys := []keyrange.Range{{}, keyrange.ForKey(m.createKey()), keyrange.ForPrefix(m.createKey())}[index]
		var err error
		served.cached, err = served.GetFragment(m.Context(), ScanOptions{Keys: keys, Reverse: m.random.IntN(2) == 0, ExpectedCount: 1 << m.random.IntN(4)})
		mustSucceed(m, err)
	}
	remote.root = NewRemoteRoot(SummarizeTree(m.section, served.buffer, m.root), served)
	remote.source = newMemorySource() // It has no node.
	remote.checkReads()
	for range 10 {
		keys := keyrange.ForKey(m.createKey())
		m.compareEntries(remote.source.scanEntries(m, remote.root, ScanOptions{Keys: keys, ExpectedCount: 1}, -1), remote.getExpectedEntries(keys, false))
	}
}

// fixedFragment answers every request with one Fragment.
type fixedFragment Fragment

func (f *fixedFragment) GetCachedFragment() *Fragment { return nil }

func (f *fixedFragment) GetFragment(context.Context, ScanOptions) (*Fragment, error) {
	return (*Fragment)(f), nil
}

func TestFragmentWithoutFirstRequestedKeyIsRefused(t *testing.T) {
	root := NewRemoteRoot(Summary{EntryCount: 1}, &fixedFragment{Keys: keyrange.Range{Start: "b", End: "c"}})
	for _, options := range []ScanOptions{{Keys: keyrange.Range{Start: "a", End: "c"}}, {Keys: keyrange.Range{Start: "b", End: "d"}, Reverse: true}} {
		scanner := NewScanner(t.Context(), nil, root, options)
		_, err := scanner.GetNextEntry()
		if scanner.Close(); !errors.Is(err, failure.ErrNotInPartialView) {
			t.Errorf("options=%+v: err=%v, expected ErrNotInPartialView", options, err)
		}
	}
}
