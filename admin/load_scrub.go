package admin

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// scrubLoadedManifests erases, in a restored or imported database, the values of the indexes that its source had dropped before format 4.
// The copy has that format from its start, so no finalization does it. It writes nothing if there are none.
func scrubLoadedManifests(ctx context.Context, store objectstore.Store, options []ledger.Option) error {
	db, err := ledger.OpenDatabase(ctx, store, append([]ledger.Option{ledger.WithoutCreate()}, options...)...)
	if err == nil {
		defer func() { _ = db.Close(ctx) }() // Its timeout says nothing about the scrub, and loses nothing.
		e := engine.UnwrapHandle(db)
		err = e.RunUnboundedOperation(ctx, "scrub_manifests", func(ctx context.Context) error { return schema.ScrubLoadedManifests(ctx, e) })
	}
	if err != nil {
		return fmt.Errorf("the database is complete; repeat the call to erase the values of dropped indexes: %w", err)
	}
	return nil
}
