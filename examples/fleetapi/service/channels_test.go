package service_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

var orgGroup = table.NewGroup[string]("org")

func TestLongPollThatShutdownEndsHasCurrentConfig(t *testing.T) {
	runWithFixture(t, 2, func(_ *testing.T, f *fixture) {
		version := f.publishConfig(http.StatusCreated, "first").Version
		time.AfterFunc(10*time.Millisecond, func() {
			f.publishConfig(http.StatusCreated, "second")
			f.beginShutdown()
		})
		f.expectStatus(http.StatusOK, f.acme, "GET "+channelPath+"/config?wait=20", "", `If-None-Match: "`+version+`"`)
	})
}

func TestHistoryListsOnlyVersionsAfterRemovalOfOrg(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		db := f.instances[0].DB
		f.publishConfig(http.StatusCreated, "erased")
		requireNoError(t, orgGroup.EraseParent(t.Context(), db, "acme", jobtest.WithNewID()))
		f.recreateAcme()
		deleted := f.publishConfig(http.StatusCreated, "deleted").Version
		beforeDeletion := db.GetTimestamp()
		requireNoError(t, orgGroup.DeleteParent(t.Context(), db, "acme", jobtest.WithNewID()))
		_, err := orgGroup.RestoreParent(t.Context(), db, "acme", beforeDeletion, table.RestoreOptions{JobID: "restore"})
		requireNoError(t, err)
		expected := []string{f.publishConfig(http.StatusCreated, "current").Version, deleted, deleted} // The restore has written it again.
		if versions := f.listVersions(channelPath+"/history", func() {}); !slices.Equal(versions, expected) {
			t.Errorf("versions=%q, expected %q", versions, expected)
		}
	})
}
