package admin

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// FormatStatus is the result of [GetFormatStatus]. An upgrade is pending while the versions differ.
type FormatStatus struct {
	DatabaseVersion int `json:"database_version"`
	// LibraryVersion is the storage format that this release writes.
	LibraryVersion int `json:"library_version"`
}

// GetFormatStatus returns the storage format of the database.
func GetFormatStatus(ctx context.Context, db *ledger.DB) (FormatStatus, error) {
	e := engine.UnwrapHandle(db)
	format := e.GetResolver().Partitions.Directory.Format
	err := e.RunOperation(ctx, "get_format_status", format.RefreshState)
	return FormatStatus{format.GetVersion(), codec.FormatVersion}, err
}

// FinalizeUpgrade lets all instances write the storage format of this release. Instances of a release that cannot
// read that format then fail with ledger.ErrNewerFormat. It cannot be undone. It does nothing if no upgrade is pending.
func FinalizeUpgrade(ctx context.Context, db *ledger.DB) error {
	e := engine.UnwrapHandle(db)
	return e.RunOperation(ctx, "finalize_upgrade", e.GetResolver().Partitions.Directory.Format.FinalizeUpgrade)
}
