package directory

import (
	"bytes"
	"context"
	"path"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// removedPage is the content of a page whose start key has been erased.
var removedPage = codec.SealEnvelope(codec.KindDirectoryPage, nil)

// EraseStarts removes the start keys for which isErased is true from the descriptor and from all stored pages.
// A page that starts at one becomes removedPage, and its lower neighbor takes over its range.
func (d *Directory) EraseStarts(ctx context.Context, isErased func(start string) bool) error {
	if err := d.reloadDescriptor(ctx); err != nil {
		return err
	}
	if err := d.updatePageList(ctx, func(starts []string) []string { return slices.DeleteFunc(slices.Clone(starts), isErased) }); err != nil {
		return err
	}
	d.updateState(func() {
		for _, known := range d.pages {
			d.forgetStartsLocked(known, slices.DeleteFunc(slices.Clone(known.starts[1:]), func(start string) bool { return !isErased(start) }))
		}
	})
	var names []string // An unfinished split may have left pages that the descriptor lacks.
	err := d.client.VisitObjects(ctx, path.Dir(path.Dir(d.Names.GetPageName(tree.HeadID{})))+"/", func(info objectstore.ObjectInfo) { names = append(names, info.Name) })
	if err != nil {
		return err
	}
	return background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error { return d.erasePageStarts(ctx, names[index], isErased) })
}

func (d *Directory) erasePageStarts(ctx context.Context, name string, isErased func(start string) bool) error {
	for {
		object, err := d.client.GetRequiredObject(ctx, name)
		if err != nil || bytes.Equal(object.Body, removedPage) {
			return err
		}
		next, err := decodeAnyListing(codec.KindDirectoryPage, name, object)
		if err != nil || !slices.ContainsFunc(next.starts, isErased) && !isErased(next.end) {
			return err
		}
		swap, start := storeio.Swap{Name: name, Body: removedPage, ExpectedETag: object.ETag}, next.starts[0]
		next.revision, next.end, next.starts = next.revision+1, d.getPageRange(start).End, slices.DeleteFunc(next.starts, isErased)
		if !isErased(start) {
			swap.Body = encodeListing(codec.KindDirectoryPage, next)
		}
		switch _, isStored, err := d.client.SwapObject(ctx, swap); {
		case isStored && isErased(start):
			d.updateState(func() { d.addStartsLocked(next.starts) })
			return d.publishGroup(ctx, next.starts)
		case isStored || err != nil:
			return err
		}
	}
}

// forgetStartsLocked keeps the instance from using or publishing starts, which ascend and are not the first of owner.
func (d *Directory) forgetStartsLocked(owner *page, starts []string) {
	for _, start := range starts {
		d.removed.Add(start, struct{}{})
	}
	owner.starts = excludeStarts(owner.starts, starts)
	d.routes.Store(nil)
}

// noticeRemovalsLocked forgets the start keys that another instance has removed from the page owner, whose stored content is stored.
func (d *Directory) noticeRemovalsLocked(owner *page, stored listing) {
	if owner.starts[0] != stored.starts[0] || stored.revision < owner.stored.revision {
		return
	}
	keys := keyrange.Range{Start: stored.starts[0], End: stored.end}
	d.forgetStartsLocked(owner, slices.DeleteFunc(excludeStarts(owner.stored.starts, stored.starts), func(start string) bool { return !keys.ContainsKey(start) }))
	owner.stored = stored
}
