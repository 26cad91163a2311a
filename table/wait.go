package table

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// WaitForChange reads the partitions of query, and returns when a later commit has written one of its records or, on an
// index, has written a record into, in or out of query. Across the parents of a group, the deletion of a range of
// any collection there ends it too. To miss no change since an earlier read, use ledger.DB.WaitUntil. It affects an index as ListPage does,
// and gets ledger.ErrReadOnly if a read-only database refuses that.
func (l listing[K, V]) WaitForChange(ctx context.Context, db *ledger.DB, query Query) error {
	if query.getInterval() != nil {
		return fmt.Errorf("%w: the query of a wait has Since or Until", ledger.ErrInvalidArgument)
	}
	e := engine.UnwrapHandle(db)
	// A change of the catalog repeats the function. The wait continues, so that it misses no commit in between.
	var wait read.Wait
	var keys keyrange.Range
	return l.runSnapshotRead(ctx, e, query, nil, func(r snapshotRead) error {
		if wait.IsOpen() && (r.isUnversioned() || r.scan.Keys != keys) {
			return nil // The index has been dropped, and another one has its name.
		}
		if r.index != nil && r.index.isUnregistered() {
			return fmt.Errorf("%w: a wait cannot register %v", ledger.ErrReadOnly, l.index)
		}
		if r.isUnversioned() {
			return errUnversioned
		}
		keys = r.scan.Keys
		return e.WaitForChange(ctx, &wait, keys, r.layout.hasRecordKey, r.options.Fences)
	})
}
