package read

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// ErrCursorMismatch is the ErrInvalidArgument of a well-formed cursor of another scan.
var ErrCursorMismatch = fmt.Errorf("%w: cursor belongs to another database, range or direction", failure.ErrInvalidArgument)

var (
	errAlteredCursor  = fmt.Errorf("%w: cursor has no valid signature of this database", failure.ErrInvalidArgument)
	errUnsignedCursor = fmt.Errorf("%w: cursor is from before the upgrade to storage format 4, and has no signature; start the listing again", failure.ErrHistoryUnavailable)
)

// pageCursor is a decoded Page.Cursor. A client could choose any snapshot, unless signature is valid.
type pageCursor struct {
	snapshot  *Snapshot
	lastKey   string
	signature codec.Signature
}

// scanDigest binds a cursor to its database, range and direction, and a signed one to its collection too.
type scanDigest [8]byte

func (r Reader) getScanDigest(scan Scan, isSigned bool) (digest scanDigest) {
	var e codec.Encoder
	e.PutFixed(r.Partitions.Directory.Names.ID[:])
	e.PutRange(scan.Keys)
	e.PutBool(scan.Reverse)
	if isSigned && scan.CollectionInfix != "" { // Version 0.5 must compute the same digest for an unsigned cursor.
		e.PutString(scan.CollectionInfix)
	}
	sum := sha256.Sum256(e.Bytes)
	copy(digest[:], sum[:])
	return digest
}

// MatchesCursor reports whether cursor continues scan.
func (r Reader) MatchesCursor(scan Scan, cursor string) bool {
	_, err := r.decodeScanCursor(cursor, scan)
	return err == nil
}

func (r Reader) decodeScanCursor(cursor string, scan Scan) (pageCursor, error) {
	_, signature, _ := codec.OpenSignedText(codec.KindCursor, cursor) // decodeCursor reports the error.
	return decodeCursor(cursor, r.getScanDigest(scan, signature.IsPresent()))
}

func encodeCursor(key codec.SigningKey, snapshot *Snapshot, lastKey string, digest scanDigest) string {
	var e codec.Encoder
	e.PutFixed(digest[:])
	e.PutUint(snapshot.Timestamp)
	e.PutDelta(snapshot.StableTimestamp, snapshot.Timestamp)
	codec.PutList(&e, snapshot.Excluded, head.PutTransactionID)
	e.PutString(lastKey)
	e.PutDelta(snapshot.MaxTimestamp, snapshot.Timestamp)
	codec.PutList(&e, snapshot.Included, head.PutTransactionID)
	return key.SignText(codec.KindCursor, e.Bytes)
}

func decodeCursor(cursor string, expectedDigest scanDigest) (pageCursor, error) {
	d, signature, err := codec.OpenSignedText(codec.KindCursor, cursor)
	if err != nil {
		return pageCursor{}, fmt.Errorf("%w: cursor: %s", failure.ErrInvalidArgument, err.Error())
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
		return pageCursor{}, fmt.Errorf("%w: cursor is malformed", failure.ErrInvalidArgument)
	}
	if digest != expectedDigest {
		return pageCursor{}, ErrCursorMismatch
	}
	return pageCursor{snapshot, lastKey, signature}, nil
}

// openCursor is decodeScanCursor that checks the signature too.
func (r Reader) openCursor(ctx context.Context, text string, scan Scan) (pageCursor, error) {
	cursor, err := r.decodeScanCursor(text, scan)
	if err != nil {
		return pageCursor{}, err
	}
	key := r.Partitions.Directory.GetCursorKey()
	if cursor.signature.IsPresent() {
		if key, err = r.Partitions.Directory.LoadCursorKey(ctx); err != nil {
			return pageCursor{}, err
		}
	}
	return cursor, checkSignature(key, cursor.signature)
}

// checkSignature accepts an unsigned cursor only without a key, when releases that do not sign may run.
func checkSignature(key directory.CursorKey, signature codec.Signature) error {
	switch {
	case key.Page.VerifySignature(signature) || !key.IsPresent() && !signature.IsPresent():
		return nil
	case key.Feed.FollowsUnsigned && !signature.IsPresent():
		return errUnsignedCursor
	}
	return errAlteredCursor
}

// loadCursorKey sends a request only if the instance is from before the upgrade that added the key, and s has read a later head.
func (s *Session) loadCursorKey(ctx context.Context) (directory.CursorKey, error) {
	dir := s.reader.Partitions.Directory
	s.mutex.Lock()
	hasLaterHead := slices.ContainsFunc(s.pins, func(p *pin) bool { return p.view.HasFormat(codec.Format4) })
	s.mutex.Unlock()
	if hasLaterHead || dir.Format.HasFormat(codec.Format4) {
		return dir.LoadCursorKey(ctx)
	}
	return dir.GetCursorKey(), nil
}
