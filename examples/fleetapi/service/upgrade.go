package service

import (
	"context"
	"errors"
	"net/http"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// The first and second release kept the slugs outside the group of their org.
var (
	legacySlugs = table.NewTable[string, versionKey]("slugs")
	// Those releases do not declare this index, so it makes their claims fail.
	legacySlugsByOrg = table.NewIndex(legacySlugs, "org", func(_ string, value versionKey) string { return value.Org })
)

// FenceLegacySlugs makes further claims by the first and second release fail. It must precede the first request.
func (s *Service) FenceLegacySlugs(ctx context.Context) error {
	if err := legacySlugsByOrg.BuildIndex(ctx, s.db, table.BuildOptions{RefuseOlderWriters: true}); err != nil {
		return err
	}
	records, err := legacySlugs.LoadRange(ctx, s.db, table.Query{Limit: 1})
	s.hasLegacySlugs = len(records) > 0
	return err
}

// insertSlug makes tx fail if any release has given slug to an org.
func (s *Service) insertSlug(tx *ledger.Tx, slug string, version versionKey) error {
	slugs.InsertRecord(tx, slugKey{version.Org, slug}, version)
	if !s.hasLegacySlugs {
		return nil
	}
	records, err := legacySlugs.GetRecords(tx, slug)
	if err == nil && records[0].Exists {
		return newProblem(http.StatusConflict, "the slug is taken")
	}
	return err
}

func (s *Service) loadSlug(ctx context.Context, slug string) (versionKey, error) {
	record, err := slugsByName.LoadRecord(ctx, s.db, slug)
	if !errors.Is(err, ledger.ErrNotFound) || !s.hasLegacySlugs {
		return record.Value, err
	}
	legacy, err := legacySlugs.LoadRecord(ctx, s.db, slug)
	return legacy.Value, err
}

// BuildIndexes builds the indexes that earlier releases lack. It waits until their instances have stopped.
func BuildIndexes(ctx context.Context, db *ledger.DB) error {
	return membersByFoldedEmail.BuildIndex(ctx, db, table.BuildOptions{})
}
