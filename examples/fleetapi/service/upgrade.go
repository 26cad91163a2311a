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
	// Those releases do not declare this index, so it makes their claims fail. Their error shows its name, and suggests a drop.
	legacySlugFence = table.NewIndex(legacySlugs, "prevents-duplicate-slugs-do-not-drop", func(_ string, value versionKey) string { return value.Org })
)

// FenceLegacySlugs makes further claims by the first and second release fail. A claim calls it if it has not succeeded yet.
func (s *Service) FenceLegacySlugs(ctx context.Context) error {
	if err := legacySlugFence.BuildIndex(ctx, s.db, table.BuildOptions{RefuseOlderWriters: true, RebuildDropped: true}); err != nil {
		return err
	}
	records, err := legacySlugs.LoadRange(ctx, s.db, table.Query{Limit: 1})
	if err == nil {
		s.hasLegacySlugs.Store(new(len(records) > 0))
	}
	return err
}

func (s *Service) mayHaveLegacySlugs() bool {
	hasLegacySlugs := s.hasLegacySlugs.Load()
	return hasLegacySlugs == nil || *hasLegacySlugs
}

// commitSlugClaim is commitWrite for a request that also gives event.Slug to version. It fails if any release has given that slug to an org.
func (s *Service) commitSlugClaim(c *call, version versionKey, event auditEvent, run func(*ledger.Tx) error) (response, error) {
	if s.hasLegacySlugs.Load() == nil {
		ctx, cancel := context.WithTimeout(c.Context(), RequestTimeout)
		defer cancel()
		if err := s.FenceLegacySlugs(ctx); err != nil {
			s.logger.WarnContext(ctx, "the slugs of earlier releases are not fenced", "error", err)
			// The transaction still replays a committed request. It writes no new one, whatever the outcome of the fence.
			run = func(*ledger.Tx) error { return ledger.ErrRetryable }
		}
	}
	return commitWrite(s, c, http.StatusCreated, version, event, func(tx *ledger.Tx) error {
		if err := run(tx); err != nil {
			return err
		}
		slugs.InsertRecord(tx, slugKey{version.Org, event.Slug}, version)
		if !s.mayHaveLegacySlugs() {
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
	if !errors.Is(err, ledger.ErrNotFound) || !s.mayHaveLegacySlugs() {
		return record.Value, err
	}
	legacy, err := legacySlugs.LoadRecord(ctx, s.db, slug)
	return legacy.Value, err
}

// BuildIndexes builds the indexes that earlier releases lack and, once the upgrade is finalized, converts their
// function indexes. It waits until their instances have stopped.
func BuildIndexes(ctx context.Context, db *ledger.DB, options table.BuildOptions) error {
	var errs []error
	for _, buildIndex := range []func(context.Context, *ledger.DB, table.BuildOptions) error{membersByFoldedEmail.BuildIndex, membersByEmail.BuildIndex, slugsByName.BuildIndex} {
		if err := buildIndex(ctx, db, options); !errors.Is(err, ledger.ErrUpgradePending) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
