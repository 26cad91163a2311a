package service_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type legacySlug struct {
	Org string `json:"org"`
}

var legacySlugs = table.NewTable[string, legacySlug]("slugs")

// claimLegacySlug claims slug for globex as version 0.2 does.
func (f *fixture) claimLegacySlug(slug string) error {
	_, err := f.instances[0].RunTransaction(f.t.Context(), func(tx *ledger.Tx) error {
		legacySlugs.InsertRecord(tx, slug, legacySlug{"globex"})
		return nil
	})
	return err
}

func TestSlugsOfVersion02KeepTheirOwner(t *testing.T) {
	type slugKey struct{ Org, Slug string }
	groupedSlugs := table.NewTable[slugKey, legacySlug]("slugs", table.InGroup(table.NewGroup[string]("org")))
	table.NewUniqueIndex(groupedSlugs, "name", func(key slugKey, _ legacySlug) string { return key.Slug })
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		_, err := f.instances[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			groupedSlugs.InsertRecord(tx, slugKey{"acme", "duplicate"}, legacySlug{"acme"})
			return nil
		})
		requireNoError(t, errors.Join(err, f.claimLegacySlug("duplicate"), f.claimLegacySlug("production")))
		beforeUpgrade := f.instances[0].GetTimestamp()
		time.Sleep(time.Second)
		fencedSlugs := table.NewTable[string, legacySlug]("slugs") // Version 0.4 has built an index on it.
		fence := table.NewIndex(fencedSlugs, "prevents-duplicate-slugs-do-not-drop", func(_ string, value legacySlug) string { return value.Org })
		requireNoError(t, fence.BuildIndex(t.Context(), f.instances[0].DB, table.BuildOptions{RefuseOlderWriters: true}))
		_, restoreErr := orgGroup.RestoreParent(t.Context(), f.instances[0].DB, "globex", beforeUpgrade, table.RestoreOptions{JobID: "restore"})
		_, readErr := legacySlugs.LoadRecord(t.Context(), f.instances[0].DB, "production")
		requireNoError(t, errors.Join(restoreErr, readErr))
		f.publishConfig(http.StatusConflict, "production")
		f.expectStatus(http.StatusOK, f.globex, "GET /v1/orgs/globex/slugs/production", "")
		f.expectStatus(http.StatusOK, f.acme, "GET /v1/orgs/acme/slugs/duplicate", "")
	})
}

func TestFirstUseOfReadOnlyDatabase(t *testing.T) {
	for hasLegacySlugs, lookupStatus := range map[bool]int{false: http.StatusNotFound, true: http.StatusOK} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			if hasLegacySlugs {
				requireNoError(t, f.claimLegacySlug("first"))
			}
			requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[0].DB, true))
			f.expectStatus(lookupStatus, f.globex, "GET /v1/orgs/globex/slugs/first", "")
			f.publishConfig(http.StatusServiceUnavailable, "production")
			requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[0].DB, false))
			f.publishConfig(http.StatusCreated, "production")
		})
	}
}

func TestReadOnlyDatabaseReplaysCommittedPublish(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.publishConfig(http.StatusCreated, "production", "Idempotency-Key: first").Version
		requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[0].DB, true))
		for range f.services {
			if replayed := f.publishConfig(http.StatusCreated, "production", "Idempotency-Key: first").Version; replayed != version {
				t.Errorf("version=%q, expected %q", replayed, version)
			}
		}
		for range f.services {
			f.publishConfig(http.StatusServiceUnavailable, "staging", "Idempotency-Key: second")
		}
		requireNoError(t, admin.SetReadOnly(t.Context(), f.instances[0].DB, false))
		f.publishConfig(http.StatusCreated, "staging", "Idempotency-Key: second")
	})
}

func TestEmailsStayUniqueAcrossDropAndRebuildOfFoldedIndex(t *testing.T) {
	type memberKey struct{ Org, ID string }
	members := table.NewTable[memberKey, map[string]string]("members", table.InGroup(table.NewGroup[string]("org")))
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		db := f.instances[0].DB
		f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", `{"name":"A","email":"ada@example.com"}`)
		requireNoError(t, members.DropIndex(t.Context(), db, "folded-email", jobtest.WithNewID()))
		f.expectStatus(http.StatusCreated, f.acme, "POST /v1/orgs/acme/members", `{"name":"A","email":"weiß@example.com"}`)
		for _, expectedErr := range []error{table.ErrIndexDropped, nil} {
			if err := service.BuildIndexes(t.Context(), db, table.BuildOptions{RebuildDropped: expectedErr == nil}); !errors.Is(err, expectedErr) {
				t.Errorf("BuildIndexes: err=%v, expected %v", err, expectedErr)
			}
			f.expectStatus(http.StatusConflict, f.globex, "POST /v1/orgs/globex/members", `{"name":"B","email":"weiss@example.com"}`)
		}
	})
}
