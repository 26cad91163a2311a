package directory

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const markerReloadInterval = 5 * time.Second

// Format is what an instance knows of the creation marker of its database.
type Format struct {
	client *storeio.Client
	names  storeio.Names
	// known is nil only within OpenDirectory.
	known atomic.Pointer[marker]
	// nextReloadUptime is the earliest time of the next reload by ObserveHeadFormat.
	nextReloadUptime atomic.Int64
}

// GetVersion returns the last storage format whose upgrade is complete.
func (f *Format) GetVersion() int { return f.known.Load().version }

// GetUpgrade returns the upgrade that has begun and is not complete, or else that to codec.FormatVersion.
func (f *Format) GetUpgrade() Upgrade {
	if known := f.known.Load(); known.version < known.upgrade.Target || known.version == codec.FormatVersion {
		return known.upgrade
	}
	return Upgrade{codec.FormatVersion, StagePending}
}

// MayHaveLegacyValues reports whether format 1 has written the database, or an export that was imported into it.
func (f *Format) MayHaveLegacyValues() bool { return f.known.Load().hasLegacyValues }

// ReloadMarker reads the creation marker.
func (f *Format) ReloadMarker(ctx context.Context) error {
	_, err := f.readMarker(ctx)
	return err
}

// ObserveHeadFormat reloads the marker in the background if a head has a later format than the active one. An instance
// that commits nothing would otherwise never learn of an upgrade. During one, it sends a GET per markerReloadInterval.
func (f *Format) ObserveHeadFormat(version int) {
	if f.HasFormat(version) || version <= codec.BaseVersion {
		return
	}
	if due, uptime := f.nextReloadUptime.Load(), f.client.GetUptime(); int64(uptime) >= due && f.nextReloadUptime.CompareAndSwap(due, int64(uptime+markerReloadInterval)) {
		f.client.Tasks.StartGoroutine(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, markerReloadInterval)
			defer cancel()
			_ = f.ReloadMarker(ctx) // The next head repeats it.
		})
	}
}

// readMarker accepts a missing marker, whose creator stopped after the descriptor.
func (f *Format) readMarker(ctx context.Context) (objectstore.ETag, error) {
	object, err := f.client.GetObject(ctx, creationMarkerName, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return objectstore.NoETag, nil
	}
	if err != nil {
		return objectstore.NoETag, err
	}
	return object.ETag, f.recordStoredMarker(object.Body)
}

func (f *Format) recordStoredMarker(body []byte) error {
	stored, err := decodeMarker(body)
	for err == nil {
		known := f.known.Load()
		if known != nil {
			stored = stored.mergeMarker(*known)
		}
		if f.known.CompareAndSwap(known, new(stored)) {
			break
		}
	}
	return err
}

// updateMarker merges change into the stored marker.
func (f *Format) updateMarker(ctx context.Context, change marker) error {
	eTag, err := f.readMarker(ctx)
	for err == nil {
		known := *f.known.Load()
		if known.mergeMarker(change) == known {
			break
		}
		var object objectstore.Object
		swap := storeio.Swap{Name: creationMarkerName, Body: known.mergeMarker(change).encodeMarker(), ExpectedETag: eTag}
		if object, _, err = f.client.SwapObject(ctx, swap); err == nil {
			eTag, err = object.ETag, f.recordStoredMarker(object.Body)
		}
	}
	return err
}

// RecordLegacyValues stores the flag that MayHaveLegacyValues reads.
func (f *Format) RecordLegacyValues(ctx context.Context) error {
	return f.updateMarker(ctx, marker{hasLegacyValues: true})
}

// AdvanceStage stores upgrade, unless the database has reached it. Its stage must follow StagePending.
func (f *Format) AdvanceStage(ctx context.Context, upgrade Upgrade) error {
	if upgrade.Stage == StageComplete {
		return f.updateMarker(ctx, newMarker(upgrade.Target))
	}
	return f.updateMarker(ctx, marker{upgrade: upgrade})
}

// AnnounceLegacyValues sets the flag of MayHaveLegacyValues for a database that has no marker yet.
func AnnounceLegacyValues(ctx context.Context, client *storeio.Client, names storeio.Names) error {
	return client.CreateObject(ctx, names.GetLegacyValuesName(), codec.SealEnvelope(codec.KindProbe, nil))
}

// readCreationVersion returns the format of the creator of the database, which is that of the first head.
func readCreationVersion(ctx context.Context, client *storeio.Client, names storeio.Names) (int, error) {
	name := names.GetHeadName(head.GetID(""))
	object, err := client.GetRequiredObject(ctx, name)
	if err != nil {
		return 0, err
	}
	d, err := codec.OpenEnvelope(codec.KindHead, object.Body)
	if err != nil {
		return 0, &failure.ObjectError{Name: name, Err: err}
	}
	return d.GetVersion(), nil
}

// readInitialMarker returns the marker that the creator of the database stores.
func (f *Format) readInitialMarker(ctx context.Context) (marker, error) {
	version, err := readCreationVersion(ctx, f.client, f.names)
	if err != nil {
		return marker{}, err
	}
	initial := newMarker(version)
	if initial.role, err = f.readInitialRole(ctx); err != nil {
		return marker{}, err
	}
	if _, err = f.client.GetObject(ctx, f.names.GetLegacyValuesName(), objectstore.NoETag); errors.Is(err, objectstore.ErrNotFound) {
		return initial, nil
	}
	initial.hasLegacyValues = true
	return initial, err
}

// loadMissingMarker sets f.known for a database whose marker was absent.
func (f *Format) loadMissingMarker(ctx context.Context) error {
	initial, err := f.readInitialMarker(ctx)
	if err == nil {
		err = f.ReloadMarker(ctx) // An upgrade stores the marker before it rewrites the first head.
	}
	f.known.CompareAndSwap(nil, &initial)
	return err
}

// createMarker stores the marker of a new database, unless version 0.1 has won the race to create that.
func (f *Format) createMarker(ctx context.Context) error {
	initial, err := f.readInitialMarker(ctx)
	if err != nil || initial.version < codec.BaseVersion {
		return err
	}
	return f.client.CreateObject(ctx, creationMarkerName, initial.encodeMarker())
}
