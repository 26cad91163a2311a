package directory

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Format is what the creation marker states about a database.
type Format struct {
	client *storeio.Client
	names  storeio.Names
	// version is that of the marker's envelope.
	version atomic.Int64
	// hasLegacyValues is the marker's optional payload.
	hasLegacyValues atomic.Bool

	// These fields are used only while an upgrade is pending.
	hasSearchedHeads atomic.Bool
	sharedWork       singleflight.Group
}

// GetVersion returns the storage format of the database, as of the last ReloadMarker.
func (f *Format) GetVersion() int { return cmp.Or(int(f.version.Load()), codec.FormatVersion) }

// MayHaveLegacyValues reports whether format 1 has written the database, or an export that was imported into it.
func (f *Format) MayHaveLegacyValues() bool { return f.GetVersion() == 1 || f.hasLegacyValues.Load() }

// ReloadMarker reads the creation marker.
func (f *Format) ReloadMarker(ctx context.Context) error {
	_, err := f.readMarker(ctx)
	return err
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
	return object.ETag, f.decodeMarker(object.Body)
}

func (f *Format) decodeMarker(body []byte) error {
	d, err := codec.OpenEnvelope(codec.KindProbe, body)
	if err != nil {
		return &failure.ObjectError{Name: creationMarkerName, Err: err}
	}
	if d.GetRemainingSize() > 0 && d.GetBool() {
		f.hasLegacyValues.Store(true)
	}
	if known := f.version.Load(); int64(d.GetVersion()) > known {
		f.version.CompareAndSwap(known, int64(d.GetVersion()))
	}
	return d.FinishDecoding()
}

// RecordLegacyValues stores the marker in the current format, with the flag that MayHaveLegacyValues reads.
func (f *Format) RecordLegacyValues(ctx context.Context) error {
	eTag, err := f.readMarker(ctx)
	for err == nil && !f.hasLegacyValues.Load() {
		object, _, swapErr := f.client.SwapObject(ctx, storeio.Swap{Name: creationMarkerName, Body: codec.SealEnvelope(codec.KindProbe, []byte{1}), ExpectedETag: eTag})
		if swapErr != nil {
			return swapErr
		}
		eTag, err = object.ETag, f.decodeMarker(object.Body)
	}
	return err
}

// AnnounceLegacyValues sets the flag of MayHaveLegacyValues for a database that has no marker yet.
func AnnounceLegacyValues(ctx context.Context, client *storeio.Client, names storeio.Names) error {
	return client.CreateObject(ctx, names.GetLegacyValuesName(), codec.SealEnvelope(codec.KindProbe, nil))
}

// loadAnnouncement reads what AnnounceLegacyValues has stored.
func (f *Format) loadAnnouncement(ctx context.Context) error {
	_, err := f.client.GetObject(ctx, f.names.GetLegacyValuesName(), objectstore.NoETag)
	if err == nil {
		f.hasLegacyValues.Store(true)
	} else if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}

// createMarker stores the marker of a new database, with the announced flag.
func (f *Format) createMarker(ctx context.Context) error {
	if err := f.loadAnnouncement(ctx); err != nil {
		return err
	}
	var payload []byte
	if f.hasLegacyValues.Load() {
		payload = []byte{1}
	}
	return f.client.CreateObject(ctx, creationMarkerName, codec.SealEnvelope(codec.KindProbe, payload))
}
