package tenant

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/tuple"
)

// originField is the member of parentLine.Indexes that has the origin of an idempotency
// record. Releases without origins ignore it there, and would refuse a new field of the line.
const originField = "commit"

func isOriginKey(p *recordremoval.ParentScope, key string) bool {
	idempotencyKey, hasPrefix := strings.CutPrefix(key, p.Prefix+catalog.IdempotencyTag)
	return hasPrefix && strings.HasSuffix(idempotencyKey, txn.OriginSuffix)
}

// loadOrigin returns the origin of a version of an idempotency record. nextKey follows its key in a scan, and is "" at the end.
func loadOrigin(ctx context.Context, r *recordremoval.RecordRange, record *tree.Entry, nextKey string, snapshotTimestamp uint64) (txn.Origin, error) {
	var stored tree.Entry
	if key := record.Key + txn.OriginSuffix; nextKey != "" && nextKey <= key {
		_, _, err := r.Engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForKey(key), record.Timestamp-1, snapshotTimestamp, func(version tree.Entry) bool {
			stored = version
			return version.Timestamp < record.Timestamp
		})
		if err != nil {
			return txn.Origin{}, err
		}
	}
	return txn.SelectOrigin(record, &stored)
}

// newOriginWrite returns the write that accompanies each copy of an idempotency record. It is a deletion if the origin is unknown.
func newOriginWrite(record *ParentRecord) head.Write {
	if record.origin.Timestamp == 0 {
		return head.Write{Operation: head.OperationDelete, Key: record.Key + txn.OriginSuffix}
	}
	return head.Write{Operation: head.OperationPut, Key: record.Key + txn.OriginSuffix, Value: txn.EncodeOrigin(record.origin)}
}

// isCopiedRecord reports whether an import or restore has written record, a version of an idempotency record.
func isCopiedRecord(ctx context.Context, r *recordremoval.RecordRange, record *tree.Entry) (isCopy bool, _ error) {
	_, _, err := r.Engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForKey(record.Key+txn.OriginSuffix), record.Timestamp-1, record.Timestamp, func(origin tree.Entry) bool {
		isCopy = origin.Transaction == record.Transaction
		return !isCopy
	})
	return isCopy, err
}

func formatOrigin(origin txn.Origin) map[string][]json.RawMessage {
	return map[string][]json.RawMessage{originField: {formatTuple(tuple.Tuple{time.UnixMicro(int64(origin.Timestamp)).UTC(), hex.EncodeToString(origin.Transaction[:])})}}
}

// parseOrigin returns the zero value for a line without an origin.
func (p *ParentParser) parseOrigin(line *parentLine) (origin txn.Origin, err error) {
	texts := line.Indexes[originField]
	if len(texts) == 0 {
		return origin, nil
	}
	encoded, err := tupletext.ParseJSON(texts[0], eventCodec.GetElementTypes())
	if err != nil {
		return origin, err
	}
	commit, err := eventCodec.DecodeKey(encoded)
	id, hexErr := hex.DecodeString(commit.ID)
	if err != nil || hexErr != nil || len(texts) > 1 || len(id) != len(origin.Transaction) || commit.Time.UnixMicro() <= 0 {
		return origin, newInputError("%q must have one commit time and transaction ID of %d hexadecimal digits", originField, hex.EncodedLen(len(origin.Transaction)))
	}
	origin = txn.Origin{Timestamp: uint64(commit.Time.UnixMicro()), Transaction: tree.TransactionID(id)}
	p.maxEventTimestamp = max(p.maxEventTimestamp, origin.Timestamp) // A replay would wait for a time in the future.
	return origin, nil
}
