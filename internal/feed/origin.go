package feed

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// adoptCursor is decodeCursor that checks the signature, and gives a cursor of an ancestor of a restored database the identity of
// the copy. The two have the same changes up to the timestamp of the restore. A cursor beyond that is refused, or with rewinds lowered to it.
// With rewinds, the caller is an operator, whose unsigned cursors do not expire.
func adoptCursor(ctx context.Context, partitions *partition.Manager, cursor string, rewinds bool) (identity, frontier, error) {
	names := partitions.Directory.Names
	id, f, signature, err := decodeCursor(cursor)
	if err == nil {
		err = checkSignature(ctx, partitions, id.database, signature, rewinds)
	}
	if err != nil || id.database == names.ID {
		return id, f, err
	}
	lineage, lineageErr := directory.LoadLineage(ctx, partitions.Store, names)
	origin, isAncestor := lineage.FindOrigin(id.database)
	switch {
	case !isAncestor:
		err = cmp.Or(lineageErr, errForeignCursor)
	case f.getMaxTimestamp() > origin.Timestamp && !rewinds:
		// After a planned promotion, the primary has no later change that the consumer could have seen.
		var promotion directory.Checkpoint
		if promotion, err = directory.LoadCheckpoint(ctx, partitions.Store, names); err != nil || slices.Contains(promotion.ListStoppedAncestors(), id.database) {
			break
		}
		err = fmt.Errorf("%w: the feed cursor is at timestamp %d, and the database was restored to timestamp %d; discard the later changes, and rewind the cursor",
			failure.ErrInvalidArgument, f.getMaxTimestamp(), origin.Timestamp)
	}
	return identity{names.ID, id.selection}, f.clampTimestamps(0, origin.Timestamp), err
}

// RewindCursor returns the cursor of a restored database that is nearest to one of its original. It signs an unsigned one.
func RewindCursor(ctx context.Context, partitions *partition.Manager, cursor string) (string, error) {
	id, f, err := adoptCursor(ctx, partitions, cursor, true)
	if err != nil {
		return "", err
	}
	_, err = partitions.Directory.LoadCursorKey(ctx)
	return encodeCursor(partitions.Directory, id, f), err
}
