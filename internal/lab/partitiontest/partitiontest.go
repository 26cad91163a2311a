// Package partitiontest assembles the layers below the commit protocol for tests in virtual time.
package partitiontest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// RoundTrip is the duration of each request to a store from CreateStore.
const RoundTrip = 50 * time.Millisecond

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// CreateStore returns a database in which a partition starts at each of the application keys in starts.
func CreateStore(t *testing.T, starts ...string) *faultstore.Store {
	t.Helper()
	store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: RoundTrip, MaxLatency: RoundTrip}, 1)
	t.Cleanup(store.Close)
	manager := OpenManager(t, store)
	for _, start := range starts {
		requireNoError(t, manager.Maintenance.SplitHead(t.Context(), LoadHead(t, manager, start), []string{keyrange.UserNamespace + start}))
		time.Sleep(8 * RoundTrip) // The directory is updated in the background.
	}
	return store
}

// OpenManager opens an instance that is closed when the test ends.
func OpenManager(t *testing.T, store objectstore.Store, options ...func(*config.Config)) *partition.Manager {
	t.Helper()
	settings := config.NewConfig()
	settings.Logger = slog.New(slog.DiscardHandler)
	for _, option := range options {
		option(settings)
	}
	client, err := storeio.NewClient(store, settings)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close(t.Context()) }) // The context has ended, so Close reports that.
	dir, err := directory.OpenDirectory(t.Context(), client)
	requireNoError(t, err)
	return partition.NewManager(client, dir)
}

// LoadHead returns the stored head that owns an application key.
func LoadHead(t *testing.T, manager *partition.Manager, key string) *partition.View {
	t.Helper()
	view, err := manager.LoadHead(t.Context(), keyrange.UserNamespace+key, manager.RequireFresh())
	requireNoError(t, err)
	return view
}
