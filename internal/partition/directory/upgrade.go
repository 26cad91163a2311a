package directory

import (
	"context"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A database keeps its format until an operator finalizes the upgrade, because an idle instance of an earlier release leaves
// no trace. Until then this release writes a database of codec.BaseVersion or later in its own format, and only reads an older one.

// errReadOnlyFormat matches objectstore.ErrRejected, because all layers already handle credentials that cannot write.
var errReadOnlyFormat error = readOnlyFormatError{}

type readOnlyFormatError struct{}

func (readOnlyFormatError) Error() string {
	return fmt.Sprintf(`%v: the database has storage format 1; stop all instances of earlier versions, and run "ledger upgrade --finalize"`, failure.ErrUpgradePending)
}

func (readOnlyFormatError) Unwrap() []error {
	return []error{failure.ErrUpgradePending, objectstore.ErrRejected}
}

// GetActiveVersion returns the highest format that no release without it can read or commit to. It sends no request, so the result may
// be outdated. A transaction whose closure gets it commits before any RequireFormat of a higher version succeeds, or runs again.
func (f *Format) GetActiveVersion() int {
	known := f.known.Load()
	if known.upgrade.Stage >= StageActivating {
		return known.upgrade.Target
	}
	return known.version
}

// HasFormat reports whether GetActiveVersion has reached version. Outside a closure, false may be outdated: see RequireFormat.
func (f *Format) HasFormat(version int) bool { return f.GetActiveVersion() >= version }

// RequireFormat returns ErrUpgradePending until an upgrade to at least version is complete. Until then it reads the marker.
func (f *Format) RequireFormat(ctx context.Context, version int) error {
	if f.GetVersion() >= version {
		return nil
	}
	if err := f.ReloadMarker(ctx); err != nil || f.GetVersion() >= version {
		return err
	}
	return fmt.Errorf(`%w: this call needs storage format %d, and the database has format %d; when all instances run this version, run "ledger upgrade --finalize"`,
		failure.ErrUpgradePending, version, f.GetVersion())
}

// IsWritable reports whether this release may write the database. It sends no request, so false may be outdated.
func (f *Format) IsWritable() bool {
	return f.GetVersion() >= codec.BaseVersion || f.GetUpgrade().Stage > StagePending
}

// RequireWritableFormat returns ErrUpgradePending unless this release may write the database.
func (f *Format) RequireWritableFormat(ctx context.Context) error {
	if f.IsWritable() {
		return nil
	}
	if err := f.ReloadMarker(ctx); err != nil || f.IsWritable() {
		return err
	}
	return errReadOnlyFormat
}

// checkPut is the client's write gate. It passes the objects that an upgrade writes before the database is writable.
func (f *Format) checkPut(ctx context.Context, name string) error {
	if name == creationMarkerName || strings.HasPrefix(name, f.names.GetExportPrefix()) {
		return nil
	}
	return f.RequireWritableFormat(ctx)
}
