package read

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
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
