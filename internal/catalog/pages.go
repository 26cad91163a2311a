package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// CountEntries returns how many entries hold recordCount consecutive records, with the manifests between them.
func (l Layout) CountEntries(recordCount int) int {
	if recordCount > 0 && l.HasIndexes != nil && l.HasIndexes.Load() {
		return 2*min(recordCount, math.MaxInt/2) - 1
	}
	return recordCount
}

// GetRecords is source.GetRange without manifests, and without events outside l.interval.
func (l Layout) GetRecords(ctx context.Context, source engine.Source, scan read.Scan) (records []tree.Entry, err error) {
	if l.Interval != nil {
		return l.Interval.getEvents(ctx, source, scan)
	}
	rest := scan
	rest.OmitsValues, rest.Limit = l.OmitsValues, l.CountEntries(scan.Limit)
	for {
		page, err := source.GetRange(ctx, rest)
		if err != nil || !l.IsTable {
			return page, err
		}
		records = slices.Grow(records, len(page))
		for _, entry := range page {
			if !l.IsManifestKey(entry.Key) {
				records = append(records, entry)
			}
		}
		if scan.Limit > 0 && len(records) >= scan.Limit {
			return records[:scan.Limit], nil
		}
		if scan.Limit == 0 || len(page) < rest.Limit {
			return records, nil
		}
		rest.Keys, rest.Limit = rest.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse), 2*(scan.Limit-len(records))
	}
}

// ScanRecords passes the records in scan, which is contiguous, to visit until that returns false.
func (l Layout) ScanRecords(ctx context.Context, e *engine.Engine, scan read.Scan, options read.Options, visit func(tree.Entry) bool) error {
	limit, recordCount, entryCount, needsMore := scan.Limit, 0, 0, true
	if l.IsTable {
		scan.Limit = 2 * min(limit, math.MaxInt/2)
	}
	err := e.GetReader().ScanEntries(ctx, scan, options, func(entry tree.Entry) bool {
		if entryCount++; !l.IsManifestKey(entry.Key) {
			recordCount++
			needsMore = visit(entry) && recordCount != limit
		}
		return needsMore
	})
	if err == nil && needsMore && limit > 0 && entryCount == scan.Limit {
		return fmt.Errorf("%w: the scan has met index manifests without a record; Table.VerifyIndexes lists them", ledger.ErrCorrupt)
	}
	return err
}

// maxListWidth bounds the pieces that a listing across parents reads in one round. Those of a
// read-write transaction have to stay in the cache, so it takes maxCachedListWidth.
const maxListWidth, maxCachedListWidth = 1024, 64

// GetPage returns the first scan.Limit entries of the table in scan. Across parents, it reads as many
// leaves in parallel as the rest of the page needs at the density of the records so far.
func (l Layout) GetPage(ctx context.Context, e *engine.Engine, source engine.Source, scan read.Scan) (entries []tree.Entry, err error) {
	if l.IsContiguous(scan.Keys) {
		return l.GetRecords(ctx, source, scan)
	}
	session, isConcurrent := source.(*read.Session)
	wholeScan := scan
	for pieceCount := 0; !scan.Keys.IsEmpty() && len(entries) < scan.Limit; {
		missingCount := scan.Limit - len(entries)
		width := min(1+missingCount*pieceCount/max(len(entries), 1), 1+32*pieceCount, maxListWidth)
		width = max(width, min(4*missingCount/maxListWidth, MinPageSize)) // Few parents fill such a page alone.
		if !isConcurrent {
			session, width = NewCurrentSession(e), min(width, maxCachedListWidth)
		}
		var pieces []keyrange.Range
		pieces, scan.Keys = e.GetReader().CutRange(ctx, scan, width, l.GetParentPrefix)
		pages, pieceLimit := make([][]tree.Entry, len(pieces)), min(missingCount, max(4*missingCount/len(pieces), MinPageSize))
		err := background.RunParallel(ctx, len(pieces), func(ctx context.Context, index int) (err error) {
			pages[index], err = l.walkParents(ctx, session, wholeScan.SelectPart(pieces[index], pieceLimit))
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, unread := range pieces {
			if page := pages[index]; isConcurrent {
				if entries = append(entries, page...); len(page) < pieceLimit {
					continue
				}
				unread = unread.GetRemainder(page[len(page)-1].Key, scan.Reverse)
			}
			page, err := l.walkParents(ctx, source, wholeScan.SelectPart(unread, scan.Limit-len(entries)))
			if entries = append(entries, page...); err != nil {
				return nil, err
			}
		}
		pieceCount += len(pieces)
	}
	return entries[:min(len(entries), scan.Limit)], nil
}

// NewCurrentSession returns a session whose reads nothing validates.
func NewCurrentSession(e *engine.Engine) *read.Session {
	return e.GetReader().NewSession(e.GetResolver().Partitions.RequireFresh(), tree.TransactionID{})
}

// walkParents takes two seeks per parent, whatever the size of its other tables:
// one finds the parent, and one reads its records.
func (l Layout) walkParents(ctx context.Context, source engine.Source, scan read.Scan) ([]tree.Entry, error) {
	scan.RequiredInfix = l.Infix
	return walkPrefixes(ctx, source, scan, func(key string) (string, keyrange.Range) {
		prefix := cmp.Or(l.GetParentPrefix(key), key)
		return prefix, keyrange.ForPrefix(prefix + l.Infix)
	}, func(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
		records, err := l.GetRecords(ctx, source, scan)
		for index := range records { // Each parent may have a leaf of its own.
			records[index].DetachFromNode()
		}
		return records, err
	})
}

// walkPrefixes returns the first scan.Limit selected entries. For the next key in scan, SelectKeys
// returns a prefix of it and the keys with that prefix to pass to getRange. The walk skips the others.
func walkPrefixes(
	ctx context.Context, source engine.Source, scan read.Scan,
	selectKeys func(key string) (string, keyrange.Range), getRange func(context.Context, read.Scan) ([]tree.Entry, error),
) (entries []tree.Entry, err error) {
	for !scan.Keys.IsEmpty() && len(entries) < scan.Limit {
		seek := scan.SelectPart(scan.Keys, 1)
		seek.OmitsValues, seek.RequiredInfix = true, scan.RequiredInfix
		first, err := source.GetRange(ctx, seek)
		if err != nil || len(first) == 0 {
			return entries, err
		}
		first[0].DetachFromNode() // The source retains the bounds of its reads.
		prefix, keys := selectKeys(first[0].Key)
		page, err := getRange(ctx, scan.SelectPart(scan.Keys.IntersectRange(keys), scan.Limit-len(entries)))
		if err != nil {
			return nil, err
		}
		if entries = append(entries, page...); scan.Reverse {
			scan.Keys.End = prefix
		} else {
			scan.Keys.Start = keyrange.ForPrefix(prefix).End
		}
	}
	return entries, nil
}

// Long reads take pages of between these counts of records, and of about TargetPageBytes.
const (
	MinPageSize = 16
	maxPageSize = 2048
	// maxKeyPageSize replaces maxPageSize if the caller needs only keys.
	maxKeyPageSize  = 32768
	TargetPageBytes = 8 << 20
)

// GetNextPageSize returns the size of the page that follows the records of a full page.
func GetNextPageSize(records []tree.Entry) int { return min(getNextKeyPageSize(records), maxPageSize) }

func getNextKeyPageSize(records []tree.Entry) int {
	return min(max(len(records)*TargetPageBytes/head.GetEntriesSize(records), MinPageSize), 4*len(records), maxKeyPageSize)
}

// VisitPages passes the entries in scan to visit, page by page, until that returns
// false. It reads snapshot or, if that is nil, the current state of each page.
func (l Layout) VisitPages(ctx context.Context, e *engine.Engine, snapshot *read.Snapshot, scan read.Scan, visit func([]tree.Entry) (bool, error)) error {
	var values read.ValueLoader
	for isLimited, pageSize := scan.Limit > 0, 2*MinPageSize; !isLimited || scan.Limit > 0; {
		session := e.GetReader().NewSnapshotSession(snapshot, nil)
		if snapshot == nil {
			session = NewCurrentSession(e)
		}
		if isLimited {
			pageSize = min(pageSize, scan.Limit)
		}
		page, err := l.GetPage(read.WithoutValues(ctx), e, session, scan.SelectPart(scan.Keys, pageSize))
		if err != nil || len(page) == 0 {
			return err
		}
		var hasMore bool
		if l.OmitsValues {
			hasMore, err = visit(page)
		} else {
			hasMore, err = values.VisitChunks(ctx, page, session.LoadValues, func(_ int, chunk []tree.Entry) (bool, error) { return visit(chunk) })
		}
		if err != nil || !hasMore || len(page) < pageSize {
			return err
		}
		scan = scan.SelectPart(scan.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse), scan.Limit-len(page))
		if pageSize = GetNextPageSize(page); l.OmitsValues {
			pageSize = getNextKeyPageSize(page)
		}
	}
	return nil
}

// ConsumeEntries runs scan with a visitor that can fail.
func ConsumeEntries(scan func(visit func(tree.Entry) bool) error, visit func(tree.Entry) (bool, error)) error {
	var visitErr error
	err := scan(func(entry tree.Entry) (hasMore bool) {
		hasMore, visitErr = visit(entry)
		return hasMore && visitErr == nil
	})
	if visitErr != nil {
		return visitErr
	}
	return err
}

// VisitIndex passes the index entries in scan to visit, page by page and with the
// records that load returns for them, until that returns false. load must read with its ctx.
func VisitIndex(
	ctx context.Context, e *engine.Engine, scan read.Scan, options read.Options,
	load func(ctx context.Context, entries []tree.Entry) ([]tree.Entry, error), visit func(entries, records []tree.Entry) (bool, error),
) error {
	var page []tree.Entry
	var values read.ValueLoader
	pageSize := 2 * MinPageSize
	finishPage := func() (bool, error) {
		entries := page
		page = nil
		records, err := load(read.WithoutValues(ctx), entries)
		if err != nil {
			return false, err
		}
		pageSize = GetNextPageSize(records)
		loadValues := func(ctx context.Context, chunk []tree.Entry) error {
			return e.GetReader().LoadValues(ctx, chunk, false)
		}
		return values.VisitChunks(ctx, records, loadValues, func(offset int, chunk []tree.Entry) (bool, error) {
			return visit(entries[offset:offset+len(chunk)], chunk)
		})
	}
	err := ConsumeEntries(func(visitEntry func(tree.Entry) bool) error {
		return e.GetReader().ScanEntries(ctx, scan, options, visitEntry)
	}, func(entry tree.Entry) (bool, error) {
		if page = append(page, entry); len(page) < pageSize {
			return true, nil
		}
		return finishPage()
	})
	if err == nil && len(page) > 0 {
		_, err = finishPage()
	}
	return err
}
