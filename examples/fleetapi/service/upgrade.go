package service

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

const migrationParallelism = 64

// The first and second release kept the slugs outside the group of their org.
var (
	legacySlugs = table.NewTable[string, versionKey]("slugs")
	// Those releases do not declare this index, so it makes their claims fail.
	legacySlugsByOrg = table.NewIndex(legacySlugs, "org", func(_ string, value versionKey) string { return value.Org })
)

// MigrateSlugs moves the slugs of earlier releases into their orgs. An instance must call it before it answers requests.
func MigrateSlugs(ctx context.Context, db *ledger.DB, logger *slog.Logger) error {
	if _, err := table.OpenCollection(ctx, db, legacySlugs.GetName(), table.KindTable); errors.Is(err, ledger.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := legacySlugsByOrg.BuildIndex(ctx, db, table.BuildOptions{RefuseOlderWriters: true}); err != nil {
		return err
	}
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(migrationParallelism)
	for record, err := range legacySlugs.ScanRecords(ctx, db, table.Query{}) {
		moves.Go(func() error {
			if err != nil {
				return err
			}
			err := moveSlug(ctx, db, record.Key)
			if errors.Is(err, ledger.ErrKeyExists) {
				logger.ErrorContext(ctx, "a slug was claimed twice, and the claim of the earlier release is ignored", "slug", record.Key, "org", record.Value.Org)
				return nil
			}
			return err
		})
	}
	return moves.Wait()
}

func moveSlug(ctx context.Context, db *ledger.DB, slug string) error {
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		records, err := legacySlugs.GetRecords(tx, slug)
		if err == nil && records[0].Exists { // Another instance may have moved it.
			slugs.InsertRecord(tx, slugKey{records[0].Value.Org, slug}, records[0].Value)
			legacySlugs.DeleteRecord(tx, slug)
		}
		return err
	})
	return err
}

// BuildIndexes builds the indexes that earlier releases lack. It waits until their instances have stopped.
func BuildIndexes(ctx context.Context, db *ledger.DB) error {
	return membersByFoldedEmail.BuildIndex(ctx, db, table.BuildOptions{})
}
