package releases

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

type file struct{ Size int64 }

const fileCount = 1500

var (
	files       = table.NewTable[memberKey, file]("files", table.InGroup(orgs), table.WithSchemaVersion(2))
	filesBySize = table.DeclareIndex[int64](files, "size", table.OnField("Size"))
	fileSizes   = table.DeclareSum[string](files, "sizes", "Size", table.OnKeyField("Org"))
	leaders     = table.NewLeaseTable[string]("leaders")
)

// requireFiles checks the records, the index and the sum of an org whose files all have one size.
func (f *fixture) requireFiles(db *ledger.DB, org string, count int, size int64) {
	f.Helper()
	records, recordErr := files.LoadRange(f.Context(), db, table.Query{})
	indexed, indexErr := filesBySize.LoadRange(f.Context(), db, table.Query{})
	total, totalErr := fileSizes.LoadTotal(f.Context(), db, org)
	f.requireNoError(errors.Join(recordErr, indexErr, totalErr))
	requireEqual(f, "records, index entries and total", [3]int{len(records), len(indexed), int(total)}, [3]int{count, count, count * int(size)})
	for index, record := range records {
		requireEqual(f, "key", record.Key, memberKey{org, fmt.Sprintf("%04d", index)})
		requireEqual(f, "size", record.Value.Size, size)
	}
}

func (f *fixture) requireJobState(db *ledger.DB, id string, expected admin.JobState) {
	f.Helper()
	job, err := admin.GetJob(f.Context(), db, id)
	f.requireNoError(err)
	requireEqual(f, "state of "+id, job.State, expected)
}

func (f *fixture) requireTotalsAndLease(db *ledger.DB) {
	f.requireFiles(db, "globex", 3, 7)
	f.requireJobState(db, "completed-erasure", admin.JobCompleted)
	lease, err := leaders.RenewLease(f.Context(), db, table.Lease[string]{Key: "billing", Token: f.LeaseToken, Duration: time.Hour})
	f.requireNoError(err)
	requireEqual(f, "token", lease.Token, f.LeaseToken)
}

func (f *fixture) finalizeUpgrade(db *ledger.DB) {
	f.requireNoError(admin.FinalizeUpgrade(f.Context(), db))
	f.requireFormatVersion(db, codec.FormatVersion)
}

func TestTotalsAndLeasesAreInDatabaseBackupAndExport(t *testing.T) {
	runOnFixtures(t, "0.5", func(f *fixture) {
		db := f.openDatabase(f.createStore(f.Database))
		f.requireTotalsAndLease(db)
		f.finalizeUpgrade(db)
		f.requireTotalsAndLease(db)
		f.requireTotalsAndLease(f.restoreBackup(f.createStore(f.Backup)))
		f.requireTotalsAndLease(f.importExport(strings.NewReader(f.Increment)))
	})
}

// The standby has the first three signups.
func TestStandbyCatchesUpAndIsPromoted(t *testing.T) {
	for _, finalizesPrimary := range []bool{false, true} {
		runOnFixtures(t, "0.5", func(f *fixture) {
			store, primary := f.createStore(f.Standby), f.openDatabase(f.createStore(f.Database))
			standby := f.openDatabase(store)
			f.requireTenant(standby, 3)
			requireEqual(f, "the standby refuses a finalization", errors.Is(admin.FinalizeUpgrade(f.Context(), standby), ledger.ErrReadOnly), true)
			if finalizesPrimary {
				f.finalizeUpgrade(primary)
			}
			status, err := admin.PromoteStandby(f.Context(), standby, admin.PromoteOptions{Primary: primary})
			f.requireNoError(err)
			requireEqual(f, "IsLossless", status.IsLossless, true)
			promoted := f.openDatabase(store)
			f.finalizeUpgrade(promoted)
			f.requireSignups(promoted, 6)
			f.requireTotalsAndLease(promoted)
		})
	}
}

// jobFixture has databases with unfinished jobs, whose IDs are their kinds. The files of acme had size 1 at
// Timestamp and in TenantExport, and size 2 before the jobs. RecordExport has 3 * fileCount keys.
type jobFixture struct {
	*fixture `json:"-"`
	store    objectstore.Store
	db       *ledger.DB

	Base                       map[string][]byte
	Databases                  map[string]map[string][]byte
	Timestamp                  ledger.Timestamp
	TenantExport, RecordExport string
}

// runOnJobFixture runs script on the database called name, before and after the finalization of its upgrade.
func runOnJobFixture(t *testing.T, name string, script func(*jobFixture)) {
	for _, isFinalized := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s/isFinalized=%t", name, isFinalized), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &jobFixture{fixture: &fixture{T: t, version: "0.5"}}
				content, err := os.ReadFile("testdata/0.5-jobs.json")
				f.requireNoError(err)
				f.requireNoError(json.Unmarshal(content, f))
				time.Sleep(24 * time.Hour) // Past the virtual time at which the fixture was written.
				maps.Copy(f.Base, f.Databases[name])
				f.store = f.createStore(f.Base)
				if f.db = f.openDatabase(f.store); isFinalized {
					f.finalizeUpgrade(f.db)
				}
				script(f)
			})
		})
	}
}

func (f *jobFixture) resumeJob(id string) {
	f.Helper()
	_, err := admin.ResumeJob(f.Context(), f.db, id)
	f.requireNoError(err)
	f.requireJobState(f.db, id, admin.JobCompleted)
}

func (f *jobFixture) cancelJob(id string) {
	f.Helper()
	_, err := admin.CancelJob(f.Context(), f.db, id)
	f.requireNoError(err)
	f.requireJobState(f.db, id, admin.JobCanceled)
}

func (f *jobFixture) requireImportedCount(expected int) {
	f.Helper()
	count := 0
	for _, err := range f.db.ScanEntries(f.Context(), ledger.Query{Prefix: "raw/"}) {
		f.requireNoError(err)
		count++
	}
	requireEqual(f.fixture, "imported keys", count, expected)
}

func TestUnfinishedJobsResume(t *testing.T) {
	for _, name := range []string{"restore-parent", "overlap"} {
		runOnJobFixture(t, name, func(f *jobFixture) {
			_, err := orgs.RestoreParent(f.Context(), f.db, "acme", f.Timestamp, table.RestoreOptions{JobID: "restore-parent", Tables: []table.Declaration{files}})
			f.requireNoError(err)
			f.requireFiles(f.db, "acme", fileCount, 1)
		})
	}
	runOnJobFixture(t, "restore-parent", func(f *jobFixture) {
		f.resumeJob("restore-parent")
		f.requireFiles(f.db, "acme", fileCount, 1)
	})
	runOnJobFixture(t, "import-parent", func(f *jobFixture) {
		options := table.ImportOptions{JobID: "import-parent", Overwrite: true, Tables: []table.Declaration{files}}
		_, err := orgs.ImportParent(f.Context(), f.db, "acme", strings.NewReader(f.TenantExport), options)
		f.requireNoError(err)
		f.requireFiles(f.db, "acme", fileCount, 1)
	})
	runOnJobFixture(t, "import", func(f *jobFixture) {
		_, err := admin.ImportRecords(f.Context(), f.store, strings.NewReader(f.RecordExport), admin.ImportOptions{JobID: "import"})
		f.requireNoError(err)
		f.requireImportedCount(3 * fileCount)
	})
	for _, name := range []string{"delete-parent", "erase-parent", "drop-table"} {
		runOnJobFixture(t, name, func(f *jobFixture) {
			f.resumeJob(name)
			f.requireFiles(f.db, "acme", 0, 0)
		})
	}
	runOnJobFixture(t, "drop-index", func(f *jobFixture) {
		f.resumeJob("drop-index")
		_, err := filesBySize.LoadRange(f.Context(), f.db, table.Query{})
		requireEqual(f.fixture, "index is refused", err != nil, true)
		count, err := files.CountRange(f.Context(), f.db, table.Query{})
		f.requireNoError(err)
		requireEqual(f.fixture, "records", count, fileCount)
	})
}

func TestUnfinishedJobsAreCanceled(t *testing.T) {
	for name, ids := range map[string][]string{
		"restore-parent": {"restore-parent"}, "import-parent": {"import-parent"}, "canceling": {"import-parent"}, "overlap": {"restore-parent", "import-parent"},
	} {
		runOnJobFixture(t, name, func(f *jobFixture) {
			for _, id := range ids {
				f.cancelJob(id)
			}
			f.requireFiles(f.db, "acme", fileCount, 2)
		})
	}
	runOnJobFixture(t, "import", func(f *jobFixture) {
		f.cancelJob("import")
		f.requireImportedCount(0)
	})
}
