package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/migration"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// FormatStatus is the result of [GetFormatStatus]. An upgrade is pending while the versions differ.
type FormatStatus struct {
	DatabaseVersion int `json:"database_version"`
	// LibraryVersion is the storage format that this release writes.
	LibraryVersion int `json:"library_version"`
	// IsFinalizing means that a call of [FinalizeUpgrade] is running or was interrupted. No rollback is possible.
	IsFinalizing bool `json:"is_finalizing,omitempty"`
	// FinalizingVersion is the format of that call, which is below LibraryVersion if an earlier release has made it.
	FinalizingVersion int `json:"finalizing_version,omitempty"`
}

// GetFormatStatus returns the storage format of the database.
func GetFormatStatus(ctx context.Context, db *ledger.DB) (FormatStatus, error) {
	e := engine.UnwrapHandle(db)
	format := e.GetResolver().Partitions.Directory.Format
	err := e.RunOperation(ctx, "get_format_status", format.ReloadMarker)
	status := FormatStatus{DatabaseVersion: format.GetVersion(), LibraryVersion: codec.FormatVersion}
	if upgrade := format.GetUpgrade(); upgrade.Stage > directory.StagePending && upgrade.Stage < directory.StageComplete {
		status.IsFinalizing, status.FinalizingVersion = true, upgrade.Target
	}
	return status, err
}

// A FinalizeOption configures [FinalizeUpgrade].
type FinalizeOption func(*finalizeSettings)

type finalizeSettings struct{ onProgress ProgressFunc }

// WithFinalizeProgress reports the running step, and the count of partitions that it has finished.
func WithFinalizeProgress(onProgress ProgressFunc) FinalizeOption {
	return func(settings *finalizeSettings) { settings.onProgress = onProgress }
}

// FinalizeUpgrade converts the database to the storage format of this release, while its instances keep running. Instances
// of earlier releases then fail with ledger.ErrNewerFormat, and none of their writes commits. It cannot be undone.
//
// It takes two PUTs per partition, and rewrites the tables with a dropped index. After an error, call it again. It does nothing if no upgrade is pending.
// A standby follows the format of its primary, and gets ledger.ErrReadOnly.
func FinalizeUpgrade(ctx context.Context, db *ledger.DB, options ...FinalizeOption) error {
	var settings finalizeSettings
	for _, option := range options {
		option(&settings)
	}
	e := engine.UnwrapHandle(db)
	if dir := e.GetResolver().Partitions.Directory; dir.Standby != nil && dir.Format.GetVersion() < codec.FormatVersion {
		return fmt.Errorf("a standby is upgraded by its replicator, once its primary is finalized: %w", directory.ErrStandby)
	}
	position := new(migration.Position)
	if settings.onProgress != nil {
		var reporter sync.WaitGroup
		defer reporter.Wait()
		reportContext, cancel := context.WithCancel(ctx)
		defer cancel()
		reporter.Go(func() { reportPosition(reportContext, position, settings.onProgress) })
	}
	return e.RunUnboundedOperation(ctx, "finalize_upgrade", func(ctx context.Context) error { return migration.FinalizeUpgrade(ctx, e, position) })
}

// reportPosition calls onProgress at intervals until ctx ends, so that a step that counts nothing is reported too.
func reportPosition(ctx context.Context, position *migration.Position, onProgress ProgressFunc) {
	const interval = 250 * time.Millisecond
	for background.SleepFor(ctx, interval) == nil {
		if step := position.Step.Load(); step != nil {
			onProgress(Progress{Unit: fmt.Sprintf("partitions done in the step %q", *step), Count: position.HeadCount.Load()})
		}
	}
}

// DeclareLegacyIdempotencyPrefix makes the idempotency records of version 0.1 replay, for
// every call whose ledger.WithIdempotencyPrefix starts with prefix. Exports and backups carry the declaration.
//
// That version stored a record as the ordinary key prefix + idempotency key, so Ledger cannot tell it from another
// value. Until its prefix is declared, a call that finds such a key gets ledger.ErrIdempotencyKeyReused. Declare
// a prefix only if no ordinary key of that version can equal the prefix and key of such a call.
func DeclareLegacyIdempotencyPrefix(ctx context.Context, db *ledger.DB, prefix string) error {
	if prefix == "" {
		return fmt.Errorf("%w: the idempotency prefix is empty; records without a prefix need no declaration", ledger.ErrInvalidArgument)
	}
	e := engine.UnwrapHandle(db)
	return e.RunStep(ctx, "declare_legacy_prefix", func(ctx context.Context) error {
		_, err := e.GetRunner().RunTransaction(ctx, nil, func(t *txn.Transaction) error {
			t.AddWrite(head.Write{Operation: head.OperationPut, Key: txn.GetLegacyDeclarationKey(prefix)})
			return nil
		})
		return err
	})
}
