// Package registry keeps the one object through which retention passes and long readers
// agree: the stored retention policies, the protected timestamps, and the unfinished trims.
//
// A pass registers its trim before it purges, with the conditional PUT that bounds the trim by every
// protected timestamp of its keys. So a reader that has stored a protection either bounds a trim or learns of it.
package registry

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Registry reads and writes the object. It is safe for concurrent use, and every method may be repeated after an error.
type Registry struct {
	store *storeio.Client
	name  string
}

// NewRegistry returns the Registry of the database that names describes.
func NewRegistry(store *storeio.Client, names storeio.Names) Registry {
	return Registry{store, names.GetRegistryName()}
}

// updateState calls edit with the current state until that changes nothing, or its change is stored.
// edit must be idempotent: a PUT that another has replaced may have been applied.
func (r Registry) updateState(ctx context.Context, edit func(*state) error) error {
	for lossCount := 1; ; lossCount++ {
		startedAt := time.Now()
		current, eTag, err := r.readState(ctx)
		if err != nil {
			return err
		}
		original := current.encodeState()
		if err := edit(current); err != nil || bytes.Equal(original, current.encodeState()) {
			return err
		}
		r.expireProtections(current)
		current.nonce = r.store.Settings.GetRandom()
		_, isOwn, err := r.store.SwapObject(ctx, storeio.Swap{Name: r.name, Body: current.sealState(), ExpectedETag: eTag})
		if err != nil || isOwn {
			return err
		}
		if err := background.SleepFor(ctx, r.store.Settings.AddJitter(policy.GetRegistryBackoff(time.Since(startedAt), lossCount))); err != nil {
			return err
		}
	}
}

func (r Registry) readState(ctx context.Context) (*state, objectstore.ETag, error) {
	object, err := r.store.GetObject(ctx, r.name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return &state{}, objectstore.NoETag, nil
	}
	if err != nil {
		return nil, objectstore.NoETag, err
	}
	current, err := decodeState(object.Body)
	if err != nil {
		err = &failure.ObjectError{Name: r.name, Err: err}
	}
	return current, object.ETag, err
}
