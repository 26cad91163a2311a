package ledger

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// DB is one instance's handle on a database. It is safe for concurrent use. A
// process opens one and shares it, so that its requests share caches and PUTs.
type DB struct{ engineHandle }

type engineHandle = engine.Handle[engine.Engine]

func (db *DB) getEngine() *engine.Engine { return engine.UnwrapHandle(db) }

// OpenDatabase opens the database in store, and creates it if there is none. It
// returns ErrUnsafeStore if the store ignores conditional writes.
func OpenDatabase(ctx context.Context, store objectstore.Store, options ...Option) (*DB, error) {
	settings, err := config.BuildConfig(options)
	if err != nil {
		return nil, err
	}
	opened, err := engine.OpenEngine(ctx, store, settings)
	if err != nil {
		return nil, fmt.Errorf("open database: %w", err)
	}
	return &DB{engine.NewHandle(opened)}, nil
}

// Close refuses new calls, waits until ctx ends for running calls and background
// work, and then stops every goroutine. It returns an error if it could not store a declared
// retention policy. Skipping it loses no commit: other instances finish the background work.
func (db *DB) Close(ctx context.Context) error { return db.getEngine().Close(ctx) }

// Stats describes one instance.
type Stats struct {
	// IsCombiner reports whether it writes hot partitions on behalf of others.
	IsCombiner bool
	// CacheSize is the bytes in its caches.
	CacheSize int
	// Counters has the values of its OpenTelemetry counters, by metric and type, as in "ledger.store.requests:get".
	Counters map[string]uint64
}

// GetStats returns the instance's current statistics.
func (db *DB) GetStats() Stats {
	resolver := db.getEngine().GetResolver()
	return Stats{IsCombiner: resolver.Partitions.IsCombiner(), CacheSize: resolver.Partitions.GetCacheSize(), Counters: resolver.Telemetry.ExportCounters()}
}
