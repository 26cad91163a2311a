package tabletype

import (
	"github.com/nuvola-fleet/ledger"
)

// ExportOptions configure Group.ExportParent. The zero value is valid.
type ExportOptions struct {
	// AsOf, if set, exports the state at that timestamp, without idempotency records.
	// A parent that had no value then gives ledger.ErrNotFound.
	AsOf ledger.Timestamp
	// Exclude names tables, logs and counters to leave out, as "group/name".
	Exclude []string
}

// ExportReport is the result of Group.ExportParent.
type ExportReport struct {
	Timestamp   ledger.Timestamp
	RecordCount int64
}

// ChangeReport is the result of Group.ImportParent and Group.RestoreParent. Values that were equal get no new version.
type ChangeReport struct {
	WrittenCount int64 `json:"written_count"`
	DeletedCount int64 `json:"deleted_count"`
	// ErasedCount counts the records that a restore has left as they are, because the value to restore has been erased.
	ErasedCount int64 `json:"erased_count"`
}
