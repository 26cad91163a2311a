package migration

import (
	"bytes"
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// revokeExports keeps increments from continuing the exports that version 0.3 took of format 1. The heads have not stored their timestamps.
func (u *upgrade) revokeExports(ctx context.Context) error {
	exports, err := u.partitions.Store.ListObjects(ctx, u.partitions.Directory.Names.GetExportPrefix())
	if err == nil {
		err = u.format.ReloadMarker(ctx) // After the listing, so that the listed exports precede the upgrade.
	}
	if err != nil || u.format.IsWritable() {
		return err
	}
	for _, export := range exports {
		_, err := u.partitions.Store.PutIdempotently(ctx, export.Name, codec.SealEnvelope(codec.KindProbe, nil), export.ETag)
		if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
	return nil
}

// rewriteRegistry keeps earlier releases from storing a retention policy, which current instances would apply.
func (u *upgrade) rewriteRegistry(ctx context.Context) error {
	name := u.partitions.Directory.Names.GetRegistryName()
	return u.runStep(ctx, func(ctx context.Context) error {
		if err := u.partitions.Store.CreateObject(ctx, name, registry.EncodeEmptyRegistry(u.target)); err != nil {
			return err
		}
		return u.upgradeEnvelope(ctx, codec.KindRegistry, name)
	})
}

// rewriteRoster keeps the members of earlier releases from joining again after a pause, and from evicting others.
// Current members stop calling those once they have read the roster, so it gives them the time before any head is rewritten.
func (u *upgrade) rewriteRoster(ctx context.Context) error {
	var members []mesh.Member
	names := u.partitions.Directory.Names
	err := u.runStep(ctx, func(ctx context.Context) (err error) {
		if err = u.upgradeEnvelope(ctx, codec.KindRoster, names.GetRosterName()); err == nil {
			members, err = mesh.ListMembers(ctx, u.partitions.Store, names)
		}
		return err
	})
	if err != nil || len(members) == 0 {
		return err
	}
	return background.SleepFor(ctx, 2*policy.RosterPollInterval)
}

func (u *upgrade) upgradeEnvelope(ctx context.Context, kind codec.Kind, name string) error {
	return u.convertObject(ctx, name, func(body []byte) ([]byte, error) { return codec.UpgradeEnvelope(kind, body, u.target) })
}

// convertObject replaces the object called name with the result of convert, until that returns its argument. It accepts an absent object.
func (u *upgrade) convertObject(ctx context.Context, name string, convert func(body []byte) ([]byte, error)) error {
	object, err := u.partitions.Store.GetObject(ctx, name, objectstore.NoETag)
	for err == nil {
		var converted []byte
		if converted, err = convert(object.Body); err != nil {
			return &failure.ObjectError{Name: name, Err: err}
		}
		if bytes.Equal(converted, object.Body) {
			return nil
		}
		object, _, err = u.partitions.Store.SwapObject(ctx, storeio.Swap{Name: name, Body: converted, ExpectedETag: object.ETag})
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	return err
}

// addCursorKey precedes rewriteHeads, so an instance that reads a head of format 4 finds the key.
func (u *upgrade) addCursorKey(ctx context.Context) error {
	return u.runStep(ctx, u.partitions.Directory.AddCursorKey)
}
