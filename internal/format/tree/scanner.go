package tree

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The read-ahead window of one Scanner, in leaves that are requested or held.
// Inner nodes are fetched twice as far ahead, so that the window stays full.
const (
	maxWindowSize      = 40 << 20
	maxWindowLeafCount = 1280
)

// ScanOptions select the entries of a Scanner.
type ScanOptions struct {
	Keys    keyrange.Range
	Reverse bool
	// Window skips the subtrees that it does not select.
	Window Window
	// ExpectedCount is how many entries the caller will probably consume, or 0 for
	// all. The scan fetches the nodes of that many entries in parallel. Past that
	// count its read-ahead grows exponentially.
	ExpectedCount int
	// ReadAheadSize, if set, replaces maxWindowSize.
	ReadAheadSize uint64
}

// segment is a contiguous part of a scan. It starts as the children of a node with
// the buffered entries above them, and is divided on demand into units: either
// entries alone, or one subtree with the buffered entries within its bounds.
type segment struct {
	next     *segment
	pointers []Pointer
	// layers are non-empty sorted lists, from the highest node to the lowest.
	layers [][]Entry
	isUnit bool
	// done is not nil once a fetch has started, and is closed when it has ended.
	done chan struct{}
	err  error
	// leafSize is the byte count of the leaf that the segment has loaded.
	leafSize uint64
	// reservedSize is its share of Scanner.reservedSize.
	reservedSize int64
}

// Scanner yields every entry in a range in key order, tombstones and superseded
// entries included. Entries of one key come newest first in both directions. It
// is not safe for concurrent use.
type Scanner struct {
	source  Source
	options ScanOptions
	// The first fetch derives ctx, and sets cancel, under mutex. That arms the caller's timers, which a scan of cached nodes does not need.
	ctx     context.Context
	cancel  context.CancelFunc
	fetches sync.WaitGroup
	// current holds the rest of the layers that GetNextEntry is merging.
	current [][]Entry

	mutex sync.Mutex
	front *segment
	// takenCount counts the entries that have moved to current. Read-ahead covers
	// the scan up to entry number targetCount.
	takenCount, targetCount int
	// reservedSize is the bytes that the scan holds of the budget of a BudgetedSource.
	reservedSize int64
}

// NewScanner starts the first fetches and returns without waiting for them.
func NewScanner(ctx context.Context, source Source, root Root, options ScanOptions) *Scanner {
	return newScanner(ctx, source, nil, root, options)
}

// newScanner is NewScanner with the sorted entries in options.Keys that are above root.
func newScanner(ctx context.Context, source Source, buffer []Entry, root Root, options ScanOptions) *Scanner {
	s := &Scanner{source: source, options: options, ctx: ctx, targetCount: options.ExpectedCount}
	if options.ExpectedCount <= 0 {
		s.targetCount = math.MaxInt
	}
	if !options.Keys.IsEmpty() && len(root)+len(buffer) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.front = &segment{pointers: selectPointers(root, options.Keys)}
		if len(buffer) > 0 {
			s.front.layers = [][]Entry{buffer}
		}
		s.startFetches()
	}
	return s
}

// Close cancels the read-ahead and waits for its goroutines.
func (s *Scanner) Close() {
	s.mutex.Lock()
	s.front, s.current = nil, nil
	s.releaseBudget(s.reservedSize)
	if s.cancel != nil {
		s.cancel()
	}
	s.mutex.Unlock()
	s.fetches.Wait()
}

// GetNextEntry returns the next entry, or nil at the end. The entry is immutable and
// stays valid. A failed fetch is reported when the scan reaches its node.
func (s *Scanner) GetNextEntry() (*Entry, error) {
	for {
		var first *Entry
		var firstLayer *[]Entry
		for index, layer := range s.current {
			if len(layer) == 0 {
				continue
			}
			entry := &layer[0]
			if s.options.Reverse {
				entry = &layer[len(layer)-1]
			}
			if first == nil || entry.Key != first.Key && (entry.Key > first.Key) == s.options.Reverse {
				first, firstLayer = entry, &s.current[index]
			}
		}
		if first != nil {
			_, *firstLayer = splitList(*firstLayer, 1, s.options.Reverse)
			return first, nil
		}
		if found, err := s.takeSegment(); !found {
			return nil, err
		}
	}
}

// takeSegment waits until the front segment consists of entries and moves them to current.
func (s *Scanner) takeSegment() (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targetCount = max(s.targetCount, s.takenCount+max(2*(s.takenCount-s.options.ExpectedCount), 1))
	for s.front != nil {
		s.startFetches()
		front := s.front
		if front.err != nil {
			return false, front.err
		}
		if len(front.pointers) == 0 {
			s.front, s.current = front.next, front.layers
			s.takenCount += countEntries(front.layers)
			s.releaseBudget(front.reservedSize)
			return true, nil
		}
		done := front.done
		s.mutex.Unlock()
		<-done
		s.mutex.Lock()
	}
	return false, nil
}

// startFetches requests the nodes that the scan needs to reach targetCount, as far
// as the window allows. The caller holds the mutex.
func (s *Scanner) startFetches() {
	entryCount, readAheadSize := s.takenCount, cmp.Or(s.options.ReadAheadSize, maxWindowSize)
	var windowSize, leafCount uint64
	for current := s.front; current != nil && entryCount < s.targetCount && current.err == nil; {
		if windowSize >= 2*readAheadSize || leafCount >= 2*maxWindowLeafCount {
			return
		}
		s.isolateUnit(current)
		if len(current.pointers) == 1 {
			pointer := &current.pointers[0]
			if current.done == nil && (pointer.Height > 0 || windowSize < readAheadSize && leafCount < maxWindowLeafCount) {
				if s.expandFromCache(current) {
					continue
				}
				if windowSize >= minWindowSize && !s.reserveBudget(current) {
					return
				}
				s.startFetch(current)
			}
			entryCount += s.estimateEntryCount(pointer)
			windowSize += pointer.ByteCount
			leafCount += uint64(max(pointer.ChildCount, 1))
		} else if current.leafSize > 0 {
			windowSize += current.leafSize
			leafCount++
		}
		if len(current.pointers) == 0 {
			entryCount += countEntries(current.layers)
		}
		current = current.next
	}
}

// estimateEntryCount returns how many entries the scan can count on in a subtree.
// If the scan starts inside the subtree the estimate is low, because a further
// round trip costs more than an unused GET.
func (s *Scanner) estimateEntryCount(pointer *Pointer) int {
	count, keys := int(min(pointer.EntryCount, math.MaxInt32)), s.options.Keys
	startsInside := pointer.Keys.Start < keys.Start
	if s.options.Reverse {
		startsInside = keys.End != "" && pointer.Keys.EndsAfter(keys.End)
	}
	switch {
	case !startsInside:
		return count
	case pointer.Height == 0:
		return count / 128
	default:
		return count / 16
	}
}

// expandFromCache reports whether it has expanded unit without I/O.
func (s *Scanner) expandFromCache(unit *segment) bool {
	pointer := &unit.pointers[0]
	if pointer.Remote != nil {
		content := findRemoteContent(pointer, s.options)
		if content != nil {
			s.expandUnit(unit, content.Pointers, content.Layers...)
		}
		return content != nil
	}
	node := s.source.GetCachedNode(pointer.ID)
	if node == nil {
		return false
	}
	if unit.err = checkHeight(node, pointer); unit.err == nil {
		s.expandUnit(unit, node.Children, node.Entries)
	}
	return true
}

func (s *Scanner) startFetch(unit *segment) {
	done, pointer := make(chan struct{}), &unit.pointers[0]
	options := s.options
	if options.ExpectedCount > 0 {
		options.ExpectedCount = max(s.targetCount-s.takenCount, 1)
	}
	if unit.done = done; s.cancel == nil {
		s.ctx, s.cancel = context.WithCancel(s.ctx)
	}
	s.fetches.Go(func() {
		defer close(done)
		content, err := loadContent(s.ctx, s.source, pointer, options)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if unit.err = err; err == nil {
			s.expandUnit(unit, content.Pointers, content.Layers...)
		}
		if pointer.Height > 0 || s.takenCount < s.options.ExpectedCount {
			s.startFetches()
		}
	})
}

// expandUnit replaces the subtree of unit by its content.
func (s *Scanner) expandUnit(unit *segment, children []Pointer, layers ...[]Entry) {
	if unit.pointers[0].Height == 0 {
		unit.leafSize = unit.pointers[0].ByteCount
	}
	unit.pointers, unit.isUnit, unit.done = selectPointers(children, s.options.Keys), false, nil
	for _, layer := range layers {
		if entries := SelectEntries(layer, s.options.Keys); len(entries) > 0 {
			unit.layers = append(unit.layers, entries)
		}
	}
}

// isolateUnit reduces current to its first unit and links the rest behind it.
func (s *Scanner) isolateUnit(current *segment) {
	if current.isUnit {
		return
	}
	current.isUnit = true
	reverse := s.options.Reverse
	for len(current.pointers) > 0 {
		first, rest := splitList(current.pointers, 1, reverse)
		if !s.options.Window.selectsSubtree(first[0].Summary) {
			current.pointers = rest
			continue
		}
		before, others := splitLayers(current.layers, first[0].Keys, reverse, false)
		if len(before) > 0 {
			first, rest = nil, current.pointers
		} else {
			before, others = splitLayers(current.layers, first[0].Keys, reverse, true)
		}
		if len(rest) > 0 || len(others) > 0 {
			current.next = &segment{next: current.next, pointers: rest, layers: others}
		}
		current.pointers, current.layers = first, before
		return
	}
}

// splitLayers separates the entries that precede bounds in scan order, and with
// includeBounds also those within bounds, from the others.
func splitLayers(layers [][]Entry, bounds keyrange.Range, reverse, includeBounds bool) (leading, trailing [][]Entry) {
	for _, layer := range layers {
		count := len(layer)
		if reverse == includeBounds {
			count = searchEntries(layer, bounds.Start)
		} else if bounds.End != "" {
			count = searchEntries(layer, bounds.End)
		}
		if reverse {
			count = len(layer) - count
		}
		first, rest := splitList(layer, count, reverse)
		if len(first) > 0 {
			leading = append(leading, first)
		}
		if len(rest) > 0 {
			trailing = append(trailing, rest)
		}
	}
	return leading, trailing
}

// splitList separates the first count items in scan order from the rest.
func splitList[Item any](items []Item, count int, reverse bool) (first, rest []Item) {
	if reverse {
		return items[len(items)-count:], items[:len(items)-count]
	}
	return items[:count], items[count:]
}

func countEntries(layers [][]Entry) int {
	count := 0
	for _, layer := range layers {
		count += len(layer)
	}
	return count
}
