package read

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// legacyProgressPrefix starts the key that every transaction of a format 1 import wrote.
const legacyProgressPrefix = keyrange.IdempotencyNamespace + "import/1/"

// LegacyImports is the set of transactions with which format 1 imported records.
type LegacyImports map[tree.TransactionID]bool

// LoadLegacyImports reads the LegacyImports from the history of the imports' progress records.
func (r Reader) LoadLegacyImports(ctx context.Context) (LegacyImports, error) {
	session := r.NewSession(r.Partitions.RequireFresh(), tree.TransactionID{})
	records, err := session.GetRange(ctx, Scan{Keys: keyrange.ForPrefix(legacyProgressPrefix)})
	imports := LegacyImports{}
	for index := 0; index < len(records) && err == nil; index++ {
		err = r.ScanHistory(ctx, HistoryScan{Key: records[index].Key}, Options{}, func(version tree.Entry) bool {
			if version.Flags&tree.FlagLegacyPut != 0 {
				imports[version.Transaction] = true
			}
			return true
		})
	}
	return imports, err
}

// MayBeRecord reports whether entry can be an idempotency record of format 1, which
// was an ordinary key: an insert created it, or an import copied it with a put.
func (imports LegacyImports) MayBeRecord(entry tree.Entry) bool {
	return strings.HasPrefix(entry.Key, keyrange.UserNamespace) &&
		(entry.Flags&tree.FlagLegacyInsert != 0 || entry.Flags&tree.FlagLegacyPut != 0 && imports[entry.Transaction])
}

// GetDeletedLegacyKey returns the hidden key with which an import into an existing database records that key had a value
// of format 1. No call uses it, because its idempotency key would be empty.
func GetDeletedLegacyKey(key string) string {
	return strings.TrimSuffix(key, keyrange.RecordMarker) + keyrange.RecordMarker
}

// FindLegacyRecord returns the newest version of key that is not a tombstone, and whether that may be a record.
// A range deletion or a retention cannot tell a record of format 1 from an ordinary key, so a deleted one still counts.
func (r Reader) FindLegacyRecord(ctx context.Context, key string, freshness partition.Freshness) (newest tree.Entry, isRecord bool, err error) {
	findNewest := func(limit int) error {
		return r.ScanHistory(ctx, HistoryScan{Key: key, Reverse: true, Limit: limit}, Options{Freshness: freshness}, func(version tree.Entry) bool {
			newest = version
			return version.IsTombstone()
		})
	}
	if err = findNewest(1); err == nil && newest.IsTombstone() { // A scan without a limit downloads the head.
		err = findNewest(0)
	}
	var imports LegacyImports
	if err == nil && newest.Flags&tree.FlagLegacyPut != 0 {
		imports, err = r.LoadLegacyImports(ctx)
	}
	return newest, err == nil && imports.MayBeRecord(newest), err
}
