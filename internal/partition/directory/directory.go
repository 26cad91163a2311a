// Package directory creates and opens a database, and maps keys to heads.
//
// A head is named by its start key, which never changes, and its object is never
// removed. The directory is a set of such keys, and any set is correct: a missing key
// costs a hop along a split link, and that of a merged head a hop to its absorber.
package directory

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// After prefetchThreshold pages were needed, the instance loads the rest, up to maxPrefetchedPages.
	prefetchThreshold  = 4
	maxPrefetchedPages = 256
	prefetchBatchSize  = 8
)

// Directory is an instance's copy of the pages that it has needed.
type Directory struct {
	Format *Format
	// Standby is nil unless the database was a standby when it was opened.
	Standby    *Standby
	Names      storeio.Names
	client     *storeio.Client
	firstLoads background.SharedCalls[*page, listing]
	// routes is a copy of the start keys for lookups without a lock, or nil after a change.
	routes atomic.Pointer[routeTable]

	mutex      sync.RWMutex
	descriptor listing
	// pages has one element for each of descriptor.starts.
	pages       []*page
	loadedCount int
	// unpublished has start keys from this instance's splits that the stored pages may lack.
	unpublished                 []string
	isPublishing, isPrefetching bool
	// removed has start keys of merged heads, which links and stored pages may still list.
	removed *simplelru.LRU[string, struct{}]
}

// page is what the instance knows of one page's range. Directory.mutex guards it.
type page struct {
	// starts has the start keys of heads that are known to exist. It is replaced, never modified.
	starts []string
	// stored is the latest revision of the page that the instance has read or written.
	stored listing
	// loadedAt is zero until the page, or the one that it was split from, has been read.
	loadedAt                             time.Time
	isRefreshing, isRepairing, isPruning bool
}

func newDirectory(client *storeio.Client, descriptor listing) *Directory {
	d := &Directory{Names: storeio.NewNames(descriptor.databaseID), client: client, descriptor: descriptor}
	d.removed, _ = simplelru.NewLRU[string, struct{}](maxRemovedCount, nil) // Fails only for a size below 1.
	for _, start := range descriptor.starts {
		d.pages = append(d.pages, &page{starts: []string{start}})
	}
	return d
}

// Position is a point in the key space: Key or, if IsBefore is set, just below Key.
type Position struct {
	Key      string
	IsBefore bool
}

// IsAtOrAfter reports whether p is in a range that starts at start and has no end.
func (p Position) IsAtOrAfter(start string) bool {
	return p.Key > start || p.Key == start && !p.IsBefore
}

// IsIn reports whether p is in keys.
func (p Position) IsIn(keys keyrange.Range) bool {
	return p.IsAtOrAfter(keys.Start) && (keys.End == "" || !p.IsAtOrAfter(keys.End))
}

// findFloor returns the index of the last of starts that is at or before p.
func findFloor(starts []string, p Position) int {
	index, found := slices.BinarySearch(starts, p.Key)
	if found && !p.IsBefore {
		return index
	}
	return max(index-1, 0)
}

func (d *Directory) findPageLocked(p Position) *page {
	return d.pages[findFloor(d.descriptor.starts, p)]
}

// selectPagesLocked returns the pages whose ranges overlap keys.
func (d *Directory) selectPagesLocked(keys keyrange.Range) []*page {
	return d.pages[findFloor(d.descriptor.starts, Position{Key: keys.Start}):][:len(selectStarts(d.descriptor.starts, keys))]
}

// FindStart returns the start key of the closest known head at or before p.
func (d *Directory) FindStart(ctx context.Context, p Position) (string, error) {
	for {
		start, unloaded := d.getRoutes().findStart(p)
		if unloaded == nil {
			return start, nil
		}
		if err := d.loadPageOnce(ctx, unloaded); err != nil {
			return "", err
		}
	}
}

// FindKnownStart is FindStart without I/O. It returns "" if the page of key has not been loaded.
func (d *Directory) FindKnownStart(key string) string {
	start, _ := d.getRoutes().findStart(Position{Key: key})
	return start
}

// ListStarts returns keys.Start and every known start key above it in keys.
func (d *Directory) ListStarts(ctx context.Context, keys keyrange.Range) ([]string, error) {
	if err := d.loadPages(ctx, d.getUnloadedPages(keys)); err != nil {
		return nil, err
	}
	starts := d.listKnownStarts(keys, false, math.MaxInt)
	starts[0] = keys.Start
	return starts, nil
}

// ListNextStarts returns, without I/O, the start keys of up to count known heads
// that overlap keys, in scan order, except the first.
func (d *Directory) ListNextStarts(keys keyrange.Range, reverse bool, count int) []string {
	return d.listKnownStarts(keys, reverse, count+1)[1:]
}

// LoadNextStarts is ListNextStarts that first loads the pages of those heads. count is at least 1.
// After an error, it returns the known start keys too.
func (d *Directory) LoadNextStarts(ctx context.Context, keys keyrange.Range, reverse bool, count int) ([]string, error) {
	for pageCount := 1; ; pageCount *= 2 {
		starts, covered := d.ListNextStarts(keys, reverse, count), keys
		if len(starts) == count && reverse {
			covered.Start = starts[count-1]
		} else if len(starts) == count {
			covered.End = starts[count-1]
		}
		pages := d.getUnloadedPages(covered)
		if reverse {
			slices.Reverse(pages)
		}
		pageCount = min(pageCount, len(pages))
		if err := d.loadPages(ctx, pages[:pageCount]); err != nil || pageCount == 0 {
			return starts, err
		}
	}
}

// listKnownStarts returns the start keys of 1 to count known heads that overlap keys, in scan order.
func (d *Directory) listKnownStarts(keys keyrange.Range, reverse bool, count int) (starts []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, overlapping := range iterateInOrder(d.selectPagesLocked(keys), reverse) {
		for _, start := range iterateInOrder(selectStarts(overlapping.starts, keys), reverse) {
			if starts = append(starts, start); len(starts) == count {
				return starts
			}
		}
	}
	return starts
}

func iterateInOrder[T any](elements []T, reverse bool) iter.Seq2[int, T] {
	if reverse {
		return slices.Backward(elements)
	}
	return slices.All(elements)
}

// ReadAllStarts reads every page. It returns the start keys that are known then, and
// the error of each page that could not be read.
func (d *Directory) ReadAllStarts(ctx context.Context) (starts []string, pageErrors []error) {
	pages := d.getUnloadedPages(keyrange.Range{})
	pageErrors = make([]error, len(pages))
	_ = background.RunParallel(ctx, len(pages), func(ctx context.Context, index int) error {
		pageErrors[index] = d.loadPageOnce(ctx, pages[index])
		return nil
	})
	return d.listKnownStarts(keyrange.Range{}, false, math.MaxInt), slices.DeleteFunc(pageErrors, func(err error) bool { return err == nil })
}

// selectStarts returns the start keys whose ranges overlap keys.
func selectStarts(starts []string, keys keyrange.Range) []string {
	starts = starts[findFloor(starts, Position{Key: keys.Start}):]
	if keys.End != "" {
		starts = starts[:findFloor(starts, Position{keys.End, true})+1]
	}
	return starts
}

func (d *Directory) getUnloadedPages(keys keyrange.Range) []*page {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(d.selectPagesLocked(keys)), func(p *page) bool { return !p.loadedAt.IsZero() })
}

func (d *Directory) loadPages(ctx context.Context, pages []*page) error {
	return background.RunParallel(ctx, len(pages), func(ctx context.Context, index int) error { return d.loadPageOnce(ctx, pages[index]) })
}

// loadPageOnce reads p unless it has been read. Concurrent calls share a GET.
func (d *Directory) loadPageOnce(ctx context.Context, p *page) error {
	_, err := d.firstLoads.ShareCall(ctx, p, func() (listing, error) {
		d.mutex.RLock()
		start, isLoaded := p.starts[0], !p.loadedAt.IsZero()
		d.mutex.RUnlock()
		if isLoaded {
			return listing{}, nil
		}
		return d.loadPage(ctx, start)
	})
	return err
}

func (d *Directory) updateState(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
}

// loadPage reads a page, and the descriptor too if the range of the page has changed.
func (d *Directory) loadPage(ctx context.Context, start string) (listing, error) {
	name := d.Names.GetPageName(head.GetID(start))
	object, err := d.client.GetRequiredObject(ctx, name)
	if err != nil {
		return listing{}, err
	}
	stored := listing{databaseID: d.Names.ID, end: start, starts: []string{start}, eTag: object.ETag} // That of a page that EraseStarts has emptied.
	if !bytes.Equal(object.Body, removedPage) || start == "" {
		if stored, err = decodeListing(codec.KindDirectoryPage, name, start, object); err != nil {
			return listing{}, err
		}
	}
	if stored.end != d.getPageRange(start).End {
		if err := d.reloadDescriptor(ctx); err != nil {
			return listing{}, err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addStartsLocked(stored.starts)
	loaded := d.findPageLocked(Position{Key: start})
	d.noticeRemovalsLocked(loaded, stored)
	if loaded.loadedAt.IsZero() {
		d.loadedCount++
	}
	loaded.loadedAt = time.Now()
	d.routes.Store(nil)
	if d.loadedCount >= prefetchThreshold && !d.isPrefetching {
		d.isPrefetching = true
		d.client.Tasks.StartGoroutine(d.prefetchPages)
	}
	return stored, nil
}

// addStartsLocked adds ascending start keys to their pages.
func (d *Directory) addStartsLocked(starts []string) {
	for len(starts) > 0 {
		owner := d.findPageLocked(Position{Key: starts[0]})
		count := len(selectStarts(starts, d.getPageRangeLocked(starts[0])))
		if unknown := slices.DeleteFunc(excludeStarts(starts[:count], owner.starts), d.removed.Contains); len(unknown) > 0 {
			for index, start := range unknown {
				unknown[index] = strings.Clone(start) // Not a part of a head's or page's payload.
			}
			owner.starts = mergeStarts(owner.starts, unknown)
			d.routes.Store(nil)
		}
		starts = starts[count:]
	}
}

// prefetchOnlyPage loads the page of a directory that has only one, because every call needs that.
func (d *Directory) prefetchOnlyPage(ctx context.Context) {
	if len(d.pages) == 1 {
		ctx, cancel := context.WithTimeout(ctx, policy.PrefetchTimeout)
		defer cancel()
		d.prefetchPages(ctx)
	}
}

func (d *Directory) prefetchPages(ctx context.Context) {
	pages := d.getUnloadedPages(keyrange.Range{})
	for batch := range slices.Chunk(pages[:min(len(pages), maxPrefetchedPages)], prefetchBatchSize) {
		if d.loadPages(ctx, batch) != nil {
			return // A call that needs the page reports the error.
		}
	}
}

// getPageRange returns the keys of the known page that contains key.
func (d *Directory) getPageRange(key string) keyrange.Range {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.getPageRangeLocked(key)
}

func (d *Directory) getPageRangeLocked(key string) keyrange.Range {
	index := findFloor(d.descriptor.starts, Position{Key: key})
	keys := keyrange.Range{Start: d.descriptor.starts[index]}
	if index+1 < len(d.descriptor.starts) {
		keys.End = d.descriptor.starts[index+1]
	}
	return keys
}

func (d *Directory) reloadDescriptor(ctx context.Context) error {
	descriptor, err := readDescriptor(ctx, d.client)
	if err == nil {
		d.setDescriptor(descriptor)
	}
	return err
}

func (d *Directory) setDescriptor(descriptor listing) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if descriptor.databaseID != d.Names.ID || descriptor.revision <= d.descriptor.revision {
		return
	}
	for _, start := range excludeStarts(d.descriptor.starts, descriptor.starts) {
		index := findFloor(d.descriptor.starts, Position{Key: start})
		d.removed.Add(start, struct{}{})
		d.pages[index-1].loadedAt = time.Time{} // Its stored form gets the remaining start keys.
		d.pages, d.descriptor.starts = slices.Delete(d.pages, index, index+1), excludeStarts(d.descriptor.starts, []string{start})
	}
	for _, start := range excludeStarts(descriptor.starts, d.descriptor.starts) {
		index := findFloor(d.descriptor.starts, Position{Key: start})
		lower := d.pages[index]
		count, _ := slices.BinarySearch(lower.starts, start)
		upper := &page{starts: mergeStarts(lower.starts[count:], []string{start}), loadedAt: lower.loadedAt}
		lower.starts = lower.starts[:count]
		d.pages = slices.Insert(d.pages, index+1, upper)
		d.descriptor.starts = mergeStarts(d.descriptor.starts, []string{start})
	}
	d.descriptor.revision, d.descriptor.eTag, d.descriptor.cursorKey = descriptor.revision, descriptor.eTag, descriptor.cursorKey
	d.routes.Store(nil)
}
