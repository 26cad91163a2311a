package feed

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// unsignedCursorPeriod is the time that consumers have to replace a cursor from before the first key. Nothing tells
// such a cursor from a forged one. A feed's first batch has a signed cursor, and a running feed delivers one within minutes.
const unsignedCursorPeriod = 30 * 24 * time.Hour

// checkSignature returns an error unless the database id, which is that of partitions or an ancestor, may have issued a cursor with signature.
// isTrusted accepts an unsigned cursor after unsignedCursorPeriod too.
func checkSignature(ctx context.Context, partitions *partition.Manager, id storeio.DatabaseID, signature codec.Signature, isTrusted bool) error {
	dir := partitions.Directory
	own, err := dir.LoadCursorKey(ctx)
	key, ancestorKeys := own.Feed, []directory.AncestorKey(nil)
	if err == nil && id != dir.Names.ID {
		ancestorKeys, err = dir.LoadAncestorKeys(ctx)
		key = directory.FindAncestorKey(ancestorKeys, id)
	}
	switch {
	case err != nil || key.IsPresent() && key.VerifySignature(signature):
		return err
	case key.IsPresent() && (signature.IsPresent() || !key.FollowsUnsigned):
		return fmt.Errorf("%w: the feed cursor has no valid signature of its database", failure.ErrInvalidArgument)
	case isTrusted || !own.IsPresent():
		return nil
	}
	startMicros := key.CreationMicros
	if !key.IsPresent() {
		lineage, err := directory.LoadLineage(ctx, partitions.Store, dir.Names)
		origin, isAncestor := lineage.FindOrigin(id)
		if !isAncestor {
			return cmp.Or(err, errForeignCursor)
		}
		startMicros = own.Feed.CreationMicros
		for _, ancestor := range ancestorKeys {
			startMicros = min(startMicros, ancestor.Key.CreationMicros)
		}
		startMicros = max(startMicros, origin.Timestamp) // A standby can have its key long before its primary stops issuing unsigned cursors.
	}
	end := time.UnixMicro(int64(startMicros)).Add(unsignedCursorPeriod)
	if now, _ := partitions.Store.GetConfirmedTime(); now.After(end) {
		return fmt.Errorf("%w: the feed cursor is from before storage format 4, and was accepted until %s; unless a client has supplied it, sign it with admin.RewindFeedCursor or ledger watch --rewind",
			failure.ErrInvalidArgument, end.UTC().Format(time.RFC3339))
	}
	return nil
}
