package read

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// ErrErasedDuringRead is the ErrRetryable of a read of the present that an erasure has overtaken.
var ErrErasedDuringRead = fmt.Errorf("%w: a value was replaced and erased during the read", failure.ErrRetryable)

// ErrCursorMismatch is the ErrInvalidArgument of a well-formed cursor of another scan.
var ErrCursorMismatch = fmt.Errorf("%w: cursor belongs to another database, range or direction", failure.ErrInvalidArgument)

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
	digest, pageSize := r.getScanDigest(scan), scan.Limit
	scan.Limit++ // One more entry tells whether there is another page.
	if cursor != "" {
		snapshot, lastKey, err := decodeCursor(cursor, digest)
		if err != nil {
			return Page{}, err
		}
		options.AsOf, scan.Keys, scan.firstPageStart = snapshot, scan.Keys.GetRemainder(lastKey, scan.Reverse), scan.Keys.Start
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
	if err != nil || len(entries) <= pageSize {
		return Page{Entries: entries, Snapshot: s.snapshot}, err
	}
	return Page{entries[:pageSize], encodeCursor(s.snapshot, entries[pageSize-1].Key, digest), s.snapshot}, nil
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

// scanDigest binds a cursor to its database, range and direction.
type scanDigest [8]byte

func (r Reader) getScanDigest(scan Scan) (digest scanDigest) {
	var e codec.Encoder
	e.PutFixed(r.Partitions.Directory.Names.ID[:])
	e.PutRange(scan.Keys)
	e.PutBool(scan.Reverse)
	sum := sha256.Sum256(e.Bytes)
	copy(digest[:], sum[:])
	return digest
}

// MatchesCursor reports whether cursor continues scan.
func (r Reader) MatchesCursor(scan Scan, cursor string) bool {
	_, _, err := decodeCursor(cursor, r.getScanDigest(scan))
	return err == nil
}

func encodeCursor(snapshot *Snapshot, lastKey string, digest scanDigest) string {
	var e codec.Encoder
	e.PutFixed(digest[:])
	e.PutUint(snapshot.Timestamp)
	e.PutDelta(snapshot.StableTimestamp, snapshot.Timestamp)
	codec.PutList(&e, snapshot.Excluded, head.PutTransactionID)
	e.PutString(lastKey)
	e.PutDelta(snapshot.MaxTimestamp, snapshot.Timestamp)
	codec.PutList(&e, snapshot.Included, head.PutTransactionID)
	return codec.SealText(codec.KindCursor, e.Bytes)
}

func decodeCursor(cursor string, expectedDigest scanDigest) (*Snapshot, string, error) {
	d, err := codec.OpenText(codec.KindCursor, cursor)
	if err != nil {
		return nil, "", fmt.Errorf("%w: cursor: %s", failure.ErrInvalidArgument, err.Error())
	}
	var digest scanDigest
	d.GetFixed(digest[:])
	snapshot := &Snapshot{Timestamp: d.GetUint()}
	snapshot.StableTimestamp, snapshot.Excluded = d.GetDelta(snapshot.Timestamp), codec.GetList(d, head.GetTransactionID)
	lastKey := d.GetString()
	if snapshot.MaxTimestamp = snapshot.Timestamp; d.GetVersion() >= 2 {
		snapshot.MaxTimestamp, snapshot.Included = d.GetDelta(snapshot.Timestamp), codec.GetList(d, head.GetTransactionID)
	}
	if d.FinishDecoding() != nil || lastKey == "" || snapshot.StableTimestamp > snapshot.Timestamp ||
		snapshot.Timestamp > snapshot.MaxTimestamp || snapshot.MaxTimestamp > head.MaxTimestamp {
		return nil, "", fmt.Errorf("%w: cursor is malformed", failure.ErrInvalidArgument)
	}
	if digest != expectedDigest {
		return nil, "", ErrCursorMismatch
	}
	return snapshot, lastKey, nil
}
