package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A database keeps the format of its creation marker until FinalizeUpgrade. Until then, these rules
// keep the instances of the earlier release running, and a rollback possible:
//
//   - No PUT reaches an object that the earlier release reads.
//   - A read that must advance a head's clock therefore fails, unless it runs under an Observation.
//
// Only an operator finalizes an upgrade, because an idle instance of the earlier release leaves no trace. The second
// release converted format 1 without that step and kept the marker, so a head in a later format counts as finalization.

// errUpgradePending matches objectstore.ErrRejected, because all layers already handle credentials that cannot write.
var errUpgradePending error = pendingError{}

type pendingError struct{}

func (pendingError) Error() string {
	return fmt.Sprintf(`%v: the database has storage format 1; stop all instances of the first release, and run "ledger upgrade --finalize"`, failure.ErrUpgradePending)
}

func (pendingError) Unwrap() []error {
	return []error{failure.ErrUpgradePending, objectstore.ErrRejected}
}

var errHeadConverted = errors.New("a head has a later format than 1")

// IsUpgradePending reports whether the database has a format that this release does not write.
func (f *Format) IsUpgradePending() bool { return f.GetVersion() < codec.FormatVersion }

// FinalizeUpgrade lets all instances write the current format. It cannot be undone.
func (f *Format) FinalizeUpgrade(ctx context.Context) error {
	if !f.IsUpgradePending() {
		return nil
	}
	// The marker is read after the listing, so these exports were taken while the upgrade was pending.
	exports, err := f.client.ListObjects(ctx, f.names.GetExportPrefix())
	if err == nil {
		err = f.ReloadMarker(ctx)
	}
	if err != nil || !f.IsUpgradePending() {
		return err
	}
	for _, export := range exports {
		// The heads have not stored its timestamp, so no increment may continue it.
		_, err := f.client.PutIdempotently(ctx, export.Name, codec.SealEnvelope(codec.KindProbe, nil), export.ETag)
		if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
	return f.RecordLegacyValues(ctx)
}

// checkPut is the client's write gate. It passes the side objects that an export and FinalizeUpgrade write.
func (f *Format) checkPut(ctx context.Context, name string) error {
	if name == creationMarkerName || name == f.names.GetRegistryName() || strings.HasPrefix(name, f.names.GetExportPrefix()) {
		return nil
	}
	return f.RequireCurrentFormat(ctx)
}

// RequireCurrentFormat returns ErrUpgradePending until the upgrade is finalized.
func (f *Format) RequireCurrentFormat(ctx context.Context) error {
	if !f.IsUpgradePending() {
		return nil
	}
	if err := f.RefreshState(ctx); err != nil || !f.IsUpgradePending() {
		return err
	}
	return errUpgradePending
}

// RefreshState notices that another instance has finalized the upgrade or, once per instance, converted a head.
func (f *Format) RefreshState(ctx context.Context) error {
	if err := f.ReloadMarker(ctx); err != nil || f.GetVersion() != 1 || f.hasSearchedHeads.Load() {
		return err
	}
	return f.runShared(ctx, "search", func(ctx context.Context) error {
		eTags, err := f.listHeads(ctx)
		if err == nil {
			err = f.finalizeIfConverted(ctx, slices.Sorted(maps.Keys(eTags)))
		}
		f.hasSearchedHeads.Store(err == nil)
		return err
	})
}

// runShared waits for work, which concurrent callers share. It outlives them, so calls with short deadlines succeed afterwards.
func (f *Format) runShared(ctx context.Context, name string, work func(context.Context) error) error {
	select {
	case result := <-f.sharedWork.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(f.client.Tasks.GetContext(), time.Minute)
		defer cancel()
		return nil, work(ctx)
	}):
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("%w: searching for converted heads: %w", failure.ErrUpgradePending, ctx.Err())
	}
}

func (f *Format) listHeads(ctx context.Context) (map[string]objectstore.ETag, error) {
	eTags := map[string]objectstore.ETag{}
	return eTags, f.client.VisitObjects(ctx, f.names.GetHeadPrefix(), func(info objectstore.ObjectInfo) { eTags[info.Name] = info.ETag })
}

// finalizeIfConverted finalizes the upgrade if one of the heads called names is no longer in format 1.
func (f *Format) finalizeIfConverted(ctx context.Context, names []string) error {
	err := background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error {
		object, err := f.client.GetRequiredObject(ctx, names[index])
		if d, openErr := codec.OpenEnvelope(codec.KindHead, object.Body); openErr == nil && d.GetVersion() > 1 {
			return errHeadConverted
		}
		return err
	})
	if errors.Is(err, errHeadConverted) {
		return f.FinalizeUpgrade(ctx)
	}
	return err
}
