package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// ErrErasedDuringRead is the ErrRetryable of a read of the present that an erasure has overtaken.
var ErrErasedDuringRead = fmt.Errorf("%w: a value was replaced and erased during the read", failure.ErrRetryable)

// Page is one page of a snapshot. Cursor is empty on the last page.
type Page struct {
	Entries  []tree.Entry
	Cursor   string
	Snapshot *Snapshot
}

// ListPage returns scan.Limit entries, or DefaultPageSize if that is 0,
// from a new snapshot or from that of cursor.
func (r Reader) ListPage(ctx context.Context, scan Scan, cursor string, options Options) (Page, error) {
	if err := checkPageLimit(scan.Limit); err != nil {
		return Page{}, err
	}
	scan.Limit = cmp.Or(scan.Limit, DefaultPageSize)
	wholeScan, pageSize := scan, scan.Limit
	scan.Limit++ // One more entry tells whether there is another page.
	var previous pageCursor
	if cursor != "" {
		var err error
		if previous, err = r.openCursor(ctx, cursor, wholeScan); err != nil {
			return Page{}, err
		}
		options.AsOf, scan.Keys, scan.firstPageStart = previous.snapshot, scan.Keys.GetRemainder(previous.lastKey, scan.Reverse), scan.Keys.Start
	}
	expected := scan
	if options.CountEntries != nil { // The first reply of a peer then has the whole page.
		expected.Limit = max(scan.Limit, min(options.CountEntries(scan.Limit), policy.MaxPartialViewCount))
	}
	s, err := r.openListingSession(ctx, expected, options)
	if err != nil {
		return Page{}, err
	}
	entries, err := options.getPage(ctx, s, scan)
	if options.AsOf == nil && (errors.Is(err, ErrVersionErased) || errors.Is(err, errBelowFloor)) {
		err = ErrErasedDuringRead
	}
	if err != nil || len(entries) <= pageSize && cursor == "" {
		return Page{Entries: entries, Snapshot: s.snapshot}, err
	}
	key, err := s.loadCursorKey(ctx)
	if err == nil && cursor != "" && !previous.signature.IsPresent() {
		err = checkSignature(key, previous.signature) // The heads may have told the instance of the upgrade.
	}
	if err != nil {
		return Page{}, err
	}
	if len(entries) <= pageSize {
		return Page{Entries: entries, Snapshot: s.snapshot}, nil
	}
	return Page{entries[:pageSize], encodeCursor(key.Page, s.snapshot, entries[pageSize-1].Key, r.getScanDigest(wholeScan, key.IsPresent())), s.snapshot}, nil
}

// ScanEntries passes the entries of scan in one snapshot to yield, in bounded memory.
func (r Reader) ScanEntries(ctx context.Context, scan Scan, options Options, yield func(tree.Entry) bool) error {
	s, err := r.openListingSession(ctx, scan, options)
	if err != nil {
		return err
	}
	s.includesRecords = scan.IncludesRecords
	values := &batcher{reader: r, yield: yield}
	err = s.visitRange(ctx, scan, func(entry tree.Entry) bool { return values.addEntry(ctx, entry) })
	return values.finishStream(ctx, err)
}
