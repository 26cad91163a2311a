package admin

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/feed"
)

// RewindFeedCursor returns a cursor with which a feed of the original database continues on db, which was restored from it.
//
// A cursor that is not beyond the restored timestamp works as it is. A later one is refused, because its consumer may have
// changes that db lacks. The result continues at the restored timestamp instead. A cursor of db itself keeps its position.
//
// It also signs a cursor from before storage format 4, which feeds accept for only 30 days after that upgrade. Never pass it a cursor from a client.
func RewindFeedCursor(ctx context.Context, db *ledger.DB, cursor string) (rewound string, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "rewind_feed", func(ctx context.Context) (err error) {
		rewound, err = feed.RewindCursor(ctx, e.GetReader().Partitions, cursor)
		return err
	})
	return rewound, err
}
