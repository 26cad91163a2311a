package read

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// maxExcludedCount bounds the size of a cursor.
const maxExcludedCount = 16

// Page is one page of a snapshot. Cursor is empty on the last page.
type Page struct {
	Entries []tree.Entry
	Cursor  string
}

// ListPage returns scan.Limit entries, from a new snapshot or from that of cursor.
func (r Reader) ListPage(ctx context.Context, scan Scan, cursor string, options Options) (Page, error) {
	digest, pageSize := r.getScanDigest(scan), scan.Limit
	scan.Limit++ // One more entry tells whether there is another page.
	snapshot := options.AsOf
	var entries []tree.Entry
	var err error
	if cursor != "" {
		var lastKey string
		if snapshot, lastKey, err = decodeCursor(cursor, digest); err != nil {
			return Page{}, err
		}
		scan.Keys = scan.Keys.GetRemainder(lastKey, scan.Reverse)
	}
	if snapshot == nil && !scan.Keys.IsEmpty() {
		freshness := r.getFreshness(options)
		if entries, snapshot, err = r.readFromOneHead(ctx, scan, freshness, options); err == nil && snapshot == nil {
			snapshot, err = r.OpenSnapshot(ctx, scan.Keys, freshness)
		}
	}
	if err == nil && entries == nil && snapshot != nil {
		entries, err = options.getPage(ctx, r.NewSnapshotSession(snapshot, options.Fences), scan)
	}
	if err != nil || len(entries) <= pageSize {
		return Page{Entries: entries}, err
	}
	return Page{entries[:pageSize], encodeCursor(snapshot, entries[pageSize-1].Key, digest)}, nil
}

// readFromOneHead reads scan from a single GET, if one head owns the whole range
// and none of its intents there has committed. That revision is a snapshot without any PUT.
func (r Reader) readFromOneHead(ctx context.Context, scan Scan, freshness partition.Freshness, options Options) ([]tree.Entry, *Snapshot, error) {
	if len(r.Partitions.Directory.ListNextStarts(scan.Keys, false, 1)) > 0 {
		return nil, nil, nil
	}
	s := r.newReadOnlySession(freshness, options)
	p, err := s.getPin(ctx, scan.getFirstPosition())
	if err != nil || !p.view.Keys.ContainsRange(scan.Keys) {
		return nil, nil, err
	}
	entries, err := options.getPage(ctx, s, scan)
	if err != nil || len(s.pins) > 1 || len(p.observed) > 0 {
		return nil, nil, err
	}
	snapshot := NewSnapshot(p.view.MaxCommitTimestamp)
	for _, in := range selectIntents(p.view, scan.Keys) {
		if in.MinTimestamp <= snapshot.Timestamp && p.statuses[in.ID].State == head.StatePending {
			snapshot.Excluded = append(snapshot.Excluded, in.ID)
			snapshot.StableTimestamp = min(snapshot.StableTimestamp, in.MinTimestamp-1)
		}
	}
	if len(snapshot.Excluded) > maxExcludedCount {
		return nil, nil, nil
	}
	return entries, snapshot, nil
}

// ScanEntries passes the entries of scan in one snapshot to yield, in bounded memory.
func (r Reader) ScanEntries(ctx context.Context, scan Scan, options Options, yield func(tree.Entry) bool) (err error) {
	snapshot := options.AsOf
	if snapshot == nil {
		if snapshot, err = r.OpenSnapshot(ctx, scan.Keys, r.getFreshness(options)); err != nil {
			return err
		}
	}
	values := &batcher{reader: r, yield: yield}
	err = r.NewSnapshotSession(snapshot, options.Fences).visitRange(ctx, scan, func(entry tree.Entry) bool { return values.addEntry(ctx, entry) })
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

func encodeCursor(snapshot *Snapshot, lastKey string, digest scanDigest) string {
	var e codec.Encoder
	e.PutFixed(digest[:])
	e.PutUint(snapshot.Timestamp)
	e.PutDelta(snapshot.StableTimestamp, snapshot.Timestamp)
	codec.PutList(&e, snapshot.Excluded, head.PutTransactionID)
	e.PutString(lastKey)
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
	if d.FinishDecoding() != nil || lastKey == "" || snapshot.StableTimestamp > snapshot.Timestamp || snapshot.Timestamp > head.MaxTimestamp {
		return nil, "", fmt.Errorf("%w: cursor is malformed", failure.ErrInvalidArgument)
	}
	if digest != expectedDigest {
		return nil, "", fmt.Errorf("%w: cursor belongs to another database, range or direction", failure.ErrInvalidArgument)
	}
	return snapshot, lastKey, nil
}
