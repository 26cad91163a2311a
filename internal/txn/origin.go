package txn

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// OriginSuffix follows the key of an idempotency record in the key of its Origin.
const OriginSuffix = "\x00\xfeorigin"

// Origin is the commit that first wrote an idempotency record of package table. A transaction
// that copies the record also writes its origin, which applies only to that version of the record.
type Origin struct {
	Timestamp   uint64
	Transaction tree.TransactionID
}

// EncodeOrigin returns the stored value of origin.
func EncodeOrigin(origin Origin) string {
	var e codec.Encoder
	e.PutUint(origin.Timestamp)
	e.PutFixed(origin.Transaction[:])
	return string(e.Bytes)
}

// SelectOrigin returns the origin of record. stored is a version of its origin's key, or the zero value.
func SelectOrigin(record, stored *tree.Entry) (Origin, error) {
	origin := Origin{record.Timestamp, record.Transaction}
	if origin != (Origin{stored.Timestamp, stored.Transaction}) || stored.Value == "" {
		return origin, nil
	}
	d := codec.NewDecoder(stored.Value)
	origin.Timestamp = d.GetUint()
	d.GetFixed(origin.Transaction[:])
	return origin, d.FinishDecoding()
}

// loadReplay returns the commit that first wrote record, which has result.
func (c *call) loadReplay(ctx context.Context, record *tree.Entry, result string) (_ Commit, err error) {
	stored := make([]tree.Entry, 1)
	if strings.HasPrefix(record.Key, keyrange.TableNamespace) {
		if stored, err = c.reader.NewSession(c.freshness, tree.TransactionID{}).GetEntries(ctx, record.Key+OriginSuffix); err != nil {
			return Commit{}, classifyError(err)
		}
	}
	origin, err := SelectOrigin(record, &stored[0])
	if err != nil {
		return Commit{}, err
	}
	return Commit{Timestamp: origin.Timestamp, Transaction: origin.Transaction, IsReplay: true, Result: result}, nil
}
