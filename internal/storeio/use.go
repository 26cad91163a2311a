package storeio

import (
	"cmp"
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// UseClient calls work with a client of store, and closes the client.
func UseClient[Option ~func(*config.Config)](ctx context.Context, store objectstore.Store, options []Option, work func(*Client) error) error {
	settings, err := config.BuildConfig(options)
	if err != nil {
		return err
	}
	client, err := NewClient(store, settings)
	if err != nil {
		return err
	}
	return cmp.Or(work(client), client.Close(ctx))
}
