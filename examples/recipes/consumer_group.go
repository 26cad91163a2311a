package recipes

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

var (
	Events  = table.NewLog[string, string]("events")
	Cursors = table.NewTable[int, string]("event-cursors")
)

// CreateGroup stores up to maxPartCount cursors, unless the group exists. It returns their count.
func CreateGroup(ctx context.Context, db *ledger.DB, maxPartCount int) (partCount int, err error) {
	var cursors []string
	for batch, err := range Events.FollowChanges(ctx, db, table.Query{}, ledger.FeedOptions{}) {
		if err == nil {
			cursors, err = db.DivideFeed(ctx, maxPartCount, batch.Cursor)
		}
		if err != nil {
			return 0, err
		}
		break // The first batch has the starting cursor.
	}
	_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		stored, err := Cursors.GetRange(tx, table.Query{})
		if partCount = len(stored); partCount == 0 {
			for part, cursor := range cursors {
				Cursors.InsertRecord(tx, part, cursor)
			}
			partCount = len(cursors)
		}
		return err
	})
	return partCount, err
}

func RunConsumer(ctx context.Context, db *ledger.DB, part int, holder string, applyEvent func(*ledger.Tx, table.Record[string, string])) {
	RunRole(ctx, db, fmt.Sprint("events-", part), holder, func(ctx context.Context, commit Commit) error {
		saved, err := Cursors.LoadRecord(ctx, db, part)
		if err != nil {
			return err
		}
		for batch, err := range Events.FollowChanges(ctx, db, table.Query{}, ledger.FeedOptions{Cursor: saved.Value, Name: "events", AcceptsRemovals: true}) {
			if len(batch.Gaps) > 0 {
				slog.WarnContext(ctx, "events may have been removed before they were applied", "part", part)
			}
			if err == nil {
				err = commit(func(tx *ledger.Tx) error {
					for _, change := range batch.Changes {
						if change.Exists { // The deletion, expiry or erasure of an event is a change too.
							applyEvent(tx, change)
						}
					}
					Cursors.PutRecord(tx, part, batch.Cursor)
					return nil
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
