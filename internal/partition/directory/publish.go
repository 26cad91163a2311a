package directory

import (
	"context"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	maxTriesDuringClose = 6
	maxBackoffShift     = 2
	maxUnpublishedCount = 4096
)

// PublishStarts records that this instance has created the heads with the ascending
// keys starts, and adds them to the stored pages in the background. That is best
// effort: an instance that learns of them from a split link tries again.
func (d *Directory) PublishStarts(starts []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addStartsLocked(starts)
	if len(d.unpublished) < maxUnpublishedCount {
		d.unpublished = mergeStarts(d.unpublished, starts)
	}
	if !d.isPublishing {
		d.isPublishing = true
		d.client.Tasks.StartTask(policy.MaintenanceTimeout, d.publishStarts)
	}
}

func (d *Directory) publishStarts(ctx context.Context) {
	for {
		d.mutex.Lock()
		starts := d.unpublished
		d.unpublished, d.isPublishing = nil, len(starts) > 0
		d.mutex.Unlock()
		if len(starts) == 0 {
			return
		}
		var groups [][]string
		for len(starts) > 0 {
			count := len(selectStarts(starts, d.getPageRange(starts[0])))
			groups, starts = append(groups, starts[:count]), starts[count:]
		}
		d.logFailure(ctx, background.RunParallel(ctx, len(groups), func(ctx context.Context, index int) error { return d.publishGroup(ctx, groups[index]) }))
	}
}

// publishGroup adds starts, which were in one page, to their pages. One page takes
// about ten PUTs per second, so each PUT also carries every other known start key.
// A lost race means that another instance has made progress, so only ctx and Close limit the tries.
func (d *Directory) publishGroup(ctx context.Context, starts []string) error {
	for tryCount := 0; len(starts) > 0 && (tryCount < maxTriesDuringClose || !d.client.Tasks.IsDraining()); {
		stored, err := d.loadPage(ctx, d.getPageRange(starts[0]).Start)
		if err != nil {
			return err
		}
		keys := d.getPageRange(stored.starts[0])
		if !keys.ContainsKey(starts[0]) || keys.Start != stored.starts[0] {
			continue // loadPage found that the page was split or removed.
		}
		count := len(selectStarts(starts, keys))
		stored.end, stored.starts = keys.End, selectStarts(stored.starts, keys)
		isStored := len(excludeStarts(starts[:count], stored.starts)) == 0
		if !isStored && !d.isOverfull(stored) {
			stored.starts = d.listKnownStarts(keys, false, math.MaxInt)
			if stored, isStored, err = d.writePage(ctx, stored); err != nil {
				return err
			}
			if !isStored {
				stored = listing{} // The winner splits the page if it has to.
			}
		}
		if d.isOverfull(stored) {
			if err := d.splitPage(ctx, stored); err != nil {
				return err
			}
		}
		if isStored {
			starts = starts[count:]
			continue
		}
		if err := background.SleepFor(ctx, d.client.Settings.AddJitter(d.client.GetSlowRoundTrip()<<min(tryCount, maxBackoffShift))); err != nil {
			return err
		}
		tryCount++
	}
	return nil
}

func (d *Directory) isOverfull(stored listing) bool {
	return len(stored.starts) > d.client.Settings.DirectoryPageSize
}

// writePage stores next in place of the revision whose number and ETag it has.
func (d *Directory) writePage(ctx context.Context, next listing) (stored listing, isStored bool, err error) {
	next.revision++
	object, isStored, err := d.client.SwapObject(ctx, storeio.Swap{
		Name: d.Names.GetPageName(head.GetID(next.starts[0])), Body: encodeListing(codec.KindDirectoryPage, next), ExpectedETag: next.eTag,
	})
	if next.eTag = object.ETag; isStored {
		d.updateState(func() { d.noticeRemovalsLocked(d.findPageLocked(Position{Key: next.starts[0]}), next) })
	}
	return next, isStored, err
}

// splitPage divides a stored page into pages that are about half full. Nobody adds to
// an overfull page, so instances that race for the split choose the same boundaries.
// The descriptor lists the new pages before the old one shrinks, so the keys are always in some page.
func (d *Directory) splitPage(ctx context.Context, stored listing) error {
	pieceCount := len(stored.starts) / max(d.client.Settings.DirectoryPageSize/2, 1)
	pieces := slices.Collect(slices.Chunk(stored.starts, (len(stored.starts)+pieceCount-1)/pieceCount))
	if err := createPages(ctx, d.client, d.Names, pieces[1:], stored.end); err != nil {
		return err
	}
	if err := d.updatePageList(ctx, func(starts []string) []string { return mergeStarts(starts, getFirstStarts(pieces[1:])) }); err != nil {
		return err
	}
	stored.end, stored.starts = pieces[1][0], pieces[0]
	_, _, err := d.writePage(ctx, stored)
	return err
}

// createPages creates one page for each of the adjacent pieces, of which the last ends at end.
func createPages(ctx context.Context, client *storeio.Client, names storeio.Names, pieces [][]string, end string) error {
	return background.RunParallel(ctx, len(pieces), func(ctx context.Context, index int) error {
		content := listing{databaseID: names.ID, end: end, starts: pieces[index]}
		if index+1 < len(pieces) {
			content.end = pieces[index+1][0]
		}
		return client.CreateObject(ctx, names.GetPageName(head.GetID(content.starts[0])), encodeListing(codec.KindDirectoryPage, content))
	})
}

func getFirstStarts(pieces [][]string) (starts []string) {
	for _, piece := range pieces {
		starts = append(starts, piece[0])
	}
	return starts
}

// updatePageList stores the result of edit as the start keys of the pages in the descriptor.
func (d *Directory) updatePageList(ctx context.Context, edit func(starts []string) []string) error {
	return d.updateDescriptor(ctx, func(next *listing) bool {
		previous := next.starts
		next.starts = edit(previous)
		return !slices.Equal(previous, next.starts)
	})
}

// updateDescriptor applies edit to the descriptor and stores that, until edit reports no change.
func (d *Directory) updateDescriptor(ctx context.Context, edit func(next *listing) (isChanged bool)) error {
	for ctx.Err() == nil {
		d.mutex.RLock()
		next := d.descriptor
		d.mutex.RUnlock()
		if !edit(&next) {
			return nil
		}
		next.revision++
		object, _, err := d.client.SwapObject(ctx, storeio.Swap{Name: DescriptorName, Body: encodeListing(codec.KindDescriptor, next), ExpectedETag: next.eTag})
		if err != nil {
			return err
		}
		if next, err = decodeListing(codec.KindDescriptor, DescriptorName, "", object); err != nil {
			return err
		}
		d.setDescriptor(next)
	}
	return ctx.Err()
}
