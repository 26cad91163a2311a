package service

import (
	"context"
	"errors"
	"net/http"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// legacySlugs has the slugs of versions 0.1 and 0.2, which kept them outside the group of their org. It is only read.
var legacySlugs = table.NewTable[string, versionKey]("slugs")

// mayHaveLegacySlugs returns true after an error, so that the caller reads the table itself.
func (s *Service) mayHaveLegacySlugs(ctx context.Context) bool {
	if s.hasLegacySlugs.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
		defer cancel()
		records, err := legacySlugs.LoadRange(ctx, s.db, table.Query{Limit: 1})
		if err != nil {
			return true
		}
		s.hasLegacySlugs.Store(new(len(records) > 0))
	}
	return *s.hasLegacySlugs.Load()
}

// commitSlugClaim is commitWrite for a request that also gives event.Slug to version. It fails if any release has given that slug to an org.
func (s *Service) commitSlugClaim(c *call, version versionKey, event auditEvent, run func(*ledger.Tx) error) (response, error) {
	mayHaveLegacySlugs := s.mayHaveLegacySlugs(c.Context())
	return commitWrite(s, c, http.StatusCreated, version, event, func(tx *ledger.Tx) error {
		if err := run(tx); err != nil {
			return err
		}
		slugs.InsertRecord(tx, slugKey{version.Org, event.Slug}, version)
		if !mayHaveLegacySlugs {
			return nil
		}
		records, err := legacySlugs.GetRecords(tx, event.Slug)
		if err == nil && records[0].Exists {
			return newProblem(http.StatusConflict, "the slug is taken")
		}
		return err
	})
}

func (s *Service) loadSlug(ctx context.Context, slug string) (versionKey, error) {
	record, err := slugsByName.LoadRecord(ctx, s.db, slug)
	if !errors.Is(err, ledger.ErrNotFound) || !s.mayHaveLegacySlugs(ctx) {
		return record.Value, err
	}
	legacy, err := legacySlugs.LoadRecord(ctx, s.db, slug)
	return legacy.Value, err
}

// BuildIndexes builds the indexes that earlier releases lack and, once the upgrade is finalized, converts their
// function indexes and builds the count. It waits until their instances have stopped.
func BuildIndexes(ctx context.Context, db *ledger.DB, options table.BuildOptions) error {
	var errs []error
	for _, buildIndex := range []func(context.Context, *ledger.DB, table.BuildOptions) error{
		membersByFoldedEmail.BuildIndex, membersByEmail.BuildIndex, slugsByName.BuildIndex, invitationCounts.BuildIndex,
	} {
		if err := buildIndex(ctx, db, options); !errors.Is(err, ledger.ErrUpgradePending) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
