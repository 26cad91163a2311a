package read

import (
	"context"
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// Package jobs stores its records under jobRecordPrefix. Versions up to 0.4 stored the progress of an import under importProgressPrefix.
const (
	jobRecordPrefix      = keyrange.JobNamespace + "r"
	importProgressPrefix = keyrange.IdempotencyNamespace + "import/"
	rawImportKind        = "import"
)

// checkForeignAppends reports whether a load or an import may have continued a raw stream of another database that had an append at timestamp.
func (r Reader) checkForeignAppends(ctx context.Context, timestamp uint64) (isPossible bool, _ error) {
	lastLoaded, err := bulk.FindLastTimestamp(ctx, r.Store, r.Partitions.Directory.Names)
	if err != nil || timestamp <= lastLoaded {
		return true, err
	}
	for _, prefix := range []string{importProgressPrefix, jobRecordPrefix} {
		err := r.ScanEntries(ctx, Scan{Keys: keyrange.ForPrefix(prefix)}, Options{}, func(entry tree.Entry) bool {
			var job struct{ Kind string }
			isPossible = prefix == importProgressPrefix || json.Unmarshal([]byte(entry.Value), &job) != nil || job.Kind == rawImportKind
			return !isPossible
		})
		if err != nil || isPossible {
			return true, err
		}
	}
	return false, nil
}
