package service_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSlugsOfSecondReleaseKeepTheirOwner(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		legacySlugs := table.NewTable[string, map[string]string]("slugs")
		claimLegacySlug := func(slug string) error {
			_, err := f.instances[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				legacySlugs.InsertRecord(tx, slug, map[string]string{"org": "globex", "channel": "stable", "version": "v1"})
				return nil
			})
			return err
		}
		f.publishConfig(http.StatusCreated, "duplicate")
		requireNoError(t, errors.Join(claimLegacySlug("duplicate"), claimLegacySlug("production")))
		beforeUpgrade := f.instances[0].GetTimestamp()
		time.Sleep(time.Second)
		for _, instance := range f.services {
			requireNoError(t, instance.FenceLegacySlugs(t.Context()))
		}
		_, restoreErr := orgGroup.RestoreParent(t.Context(), f.instances[0].DB, "globex", beforeUpgrade, table.RestoreOptions{})
		_, readErr := legacySlugs.LoadRecord(t.Context(), f.instances[0].DB, "production")
		requireNoError(t, errors.Join(restoreErr, readErr))
		f.publishConfig(http.StatusConflict, "production")
		f.expectStatus(http.StatusOK, f.globex, "GET /v1/orgs/globex/slugs/production", "")
		f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/slugs/duplicate", "")
		if err := claimLegacySlug("staging"); !errors.Is(err, table.ErrSchemaMismatch) {
			t.Errorf("claim by the second release: err=%v, expected ErrSchemaMismatch", err)
		}
	})
}
