package admin_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// useSmallParts divides a partition of a few hundred records into several parts.
func useSmallParts(c *config.Config) {
	useSmallThresholds(c)
	c.LeafSize = 16
}

func backUpDatabase(t *testing.T, db *ledger.DB, destination objectstore.Store, hasHistory bool) admin.BackupReport {
	t.Helper()
	report, err := admin.BackUpDatabase(t.Context(), db, destination, admin.BackupOptions{History: hasHistory})
	mustSucceed(t, err)
	return report
}

var restoreOptions = admin.RestoreOptions{JobID: "restore", DatabaseOptions: []ledger.Option{useSmallThresholds}}

// restoreBackup uses three processes, and requires an intact store without garbage.
func restoreBackup(t *testing.T, store, source objectstore.Store, options admin.RestoreOptions) *ledger.DB {
	t.Helper()
	readOnly := &interceptedStore{Store: source, beforePut: func(name string, _ []byte) error {
		t.Errorf("the restore wrote %q to its source", name)
		return objectstore.ErrRejected
	}}
	mustSucceed(t, background.RunParallel(t.Context(), 3, func(ctx context.Context, _ int) error {
		return getError(admin.RestoreDatabase(ctx, store, readOnly, options))
	}))
	if garbageCount := countGarbage(t, store); garbageCount != 0 {
		t.Errorf("garbageCount=%d, expected 0", garbageCount)
	}
	return openDatabase(t, store, useSmallThresholds)
}

func requireSameState(t *testing.T, restored, source *ledger.DB, options admin.ExportOptions) {
	t.Helper()
	if actual, expected := getRecordLines(exportDatabase(t, restored, options)), getRecordLines(exportDatabase(t, source, options)); actual != expected {
		t.Fatalf("export of the restored database:\n%.3000s\nexpected:\n%.3000s", actual, expected)
	}
}

func countObjects(t *testing.T, store objectstore.Store, prefix string) int {
	return len(slices.DeleteFunc(listObjects(t, store), func(object objectstore.ObjectInfo) bool { return !strings.HasPrefix(object.Name, prefix) }))
}

func TestProcessesShareBackupsBesideWriters(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		store, backup := newSlowConnection(t, loadRecords(t, 300, useSmallThresholds), 1), newSlowStore(t, 2)
		db := openDatabase(t, store, useSmallParts)
		var timestamps []ledger.Timestamp
		addBackup := func() {
			reports := make([]admin.BackupReport, 3)
			mustSucceed(t, background.RunParallel(t.Context(), len(reports), func(ctx context.Context, index int) (err error) {
				reports[index], err = admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{History: chain.options.History})
				return err
			}))
			timestamps = append(timestamps, reports[0].Timestamp)
		}
		addBackup()
		repeatUntil(new(workload).startWriters(t, store, 1, 6*time.Second), addBackup)
		addBackup()
		if partCount := countObjects(t, backup, "parts/000000/results/"); partCount < 5 {
			t.Fatalf("partCount=%d, expected that the largest of 3 partitions has several parts", partCount)
		}
		for _, timestamp := range timestamps[1:] {
			options := restoreOptions
			options.Until, chain.options.AsOf = timestamp, timestamp
			restored := restoreBackup(t, newSlowStore(t, 3), backup, options)
			if snapshot, err := restored.OpenSnapshot(t.Context()); err != nil || snapshot.GetTimestamp() != timestamp {
				t.Fatalf("snapshot=%v err=%v, expected timestamp %d", snapshot, err, timestamp)
			}
			requireSameState(t, restored, db, chain.options)
		}
	})
}

// newFailingConnection returns a connection that refuses all PUTs after the first putCount.
func newFailingConnection(store objectstore.Store, putCount int64) *interceptedStore {
	var attemptCount atomic.Int64
	return &interceptedStore{Store: store, beforePut: func(string, []byte) error {
		if attemptCount.Add(1) > putCount {
			return objectstore.ErrRejected
		}
		return nil
	}}
}

func TestBackupAndRestoreResumeAfterAnyPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db := t.Context(), openDatabase(t, loadRecords(t, 200, useSmallThresholds), useSmallParts)
		var backup objectstore.Store
		for putCount, isInterrupted := int64(0), true; isInterrupted; putCount++ {
			backup = memstore.NewStore()
			isInterrupted = getError(admin.BackUpDatabase(ctx, db, newFailingConnection(backup, putCount), admin.BackupOptions{})) != nil
			commit := mustPutValue(t, db, "last", fmt.Append(nil, putCount))
			if report := backUpDatabase(t, db, backup, false); report.Timestamp < commit.Timestamp {
				t.Fatalf("putCount=%d report=%+v, expected the commit at %d that preceded the call", putCount, report, commit.Timestamp)
			}
			requireSameState(t, restoreBackup(t, memstore.NewStore(), backup, admin.RestoreOptions{JobID: "restore"}), db, admin.ExportOptions{})
		}
		for putCount, isInterrupted := int64(0), true; isInterrupted; putCount++ {
			store := memstore.NewStore()
			isInterrupted = getError(admin.RestoreDatabase(ctx, newFailingConnection(store, putCount), backup, admin.RestoreOptions{JobID: "restore"})) != nil
			requireSameState(t, restoreBackup(t, store, backup, admin.RestoreOptions{JobID: "restore"}), db, admin.ExportOptions{})
		}
	})
}

func TestResumedBackupPassesErasure(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		ctx, db, backup, ada := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore(), accountKey{"acme", "ada"}
		mustSucceed(t, errors.Join(putAccount(ctx, db, ada, "leaked@test leaked"), putAccount(ctx, db, accountKey{"acme", "bob"}, "bob@test kept")))
		separateIndexesFromRecords(t, db)
		interrupted, cancel := context.WithCancel(ctx)
		defer cancel()
		_, err := admin.BackUpDatabase(interrupted, db, backup, admin.BackupOptions{History: chain.options.History, OnProgress: func(admin.Progress) { cancel() }})
		if restoreErr := getError(admin.RestoreDatabase(ctx, memstore.NewStore(), backup, restoreOptions)); err == nil || !errors.Is(restoreErr, ledger.ErrInvalidArgument) {
			t.Fatalf("err=%v restoreErr=%v, expected an unfinished backup that cannot be restored", err, restoreErr)
		}
		mustSucceed(t, errors.Join(putAccount(ctx, db, ada, "ada@test rotated"), accounts.EraseHistory(ctx, db, ada, jobtest.WithNewID())))
		backUpDatabase(t, db, backup, chain.options.History)
		requireSameState(t, restoreBackup(t, memstore.NewStore(), backup, restoreOptions), db, chain.options)

		rotated, err := accounts.LoadRecord(ctx, db, ada)
		mustSucceed(t, err)
		options := admin.RestoreOptions{JobID: "restore", Until: rotated.Timestamp - 1}
		if report, err := admin.RestoreDatabase(ctx, memstore.NewStore(), backup, options); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("report=%+v err=%v, expected that the overtaken pass cannot be restored alone", report, err)
		}
	})
}

func TestRestoredDatabaseKeepsNoErasedData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, backup, store := openDatabase(t, memstore.NewStore()), memstore.NewStore(), memstore.NewStore()
		for _, pair := range [][2]string{{"password", "secret"}, {"password", "rotated"}, {"user/secret", ""}} {
			mustPutValue(t, db, pair[0], []byte(pair[1]))
		}
		backUpDatabase(t, db, backup, true)
		mustSucceed(t, db.EraseHistory(t.Context(), "password", jobtest.WithNewID()))
		backUpDatabase(t, db, backup, true)
		mustSucceed(t, restoreBackup(t, store, backup, restoreOptions).EraseRange(t.Context(), ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID()))
		if report, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile("secret|leaves_base64")); err != nil || len(report.ObjectNames) > 0 {
			t.Errorf("remnants=%v err=%v, expected none", report.ObjectNames, err)
		}
	})
}

func TestBackupAndRestoreRefuseWrongLocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store, backup := t.Context(), memstore.NewStore(), memstore.NewStore()
		db := openDatabase(t, store)
		mustPutValue(t, db, "key", nil)
		copied := openDatabase(t, copyStore(t, store))
		backUpDatabase(t, db, backup, false)
		damaged, target := copyStore(t, backup), memstore.NewStore()
		records := slices.DeleteFunc(listObjects(t, damaged), func(object objectstore.ObjectInfo) bool { return !strings.HasPrefix(object.Name, "records/") })
		mustSucceed(t, getError(damaged.PutObject(ctx, records[0].Name, []byte("damaged"), records[0].ETag)))
		for expected, err := range map[string]error{
			"the backup holds a database": getError(admin.BackUpDatabase(ctx, db, store, admin.BackupOptions{})),
			"and history=true":            getError(admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{History: true})),
			"and history=false":           getError(admin.BackUpDatabase(ctx, openDatabase(t, memstore.NewStore()), backup, admin.BackupOptions{})),
			"not taken from this copy":    getError(admin.BackUpDatabase(ctx, copied, backup, admin.BackupOptions{})),
			"already holds a database":    getError(admin.RestoreDatabase(ctx, store, backup, restoreOptions)),
			"no complete backup":          getError(admin.RestoreDatabase(ctx, target, store, restoreOptions)),
			records[0].Name:               getError(admin.RestoreDatabase(ctx, target, damaged, restoreOptions)),
			"database not found":          getError(ledger.OpenDatabase(ctx, target, ledger.WithoutCreate())),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("err=%v, expected %q", err, expected)
			}
		}
	})
}

// readFeed returns the values of the changes after cursor, and the last cursor.
func readFeed(ctx context.Context, db *ledger.DB, cursor string, until ledger.Timestamp) (values, lastCursor string, err error) {
	for batch, err := range db.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{Cursor: cursor, Until: until}) {
		if err != nil {
			return "", "", err
		}
		for _, change := range batch.Changes {
			values += string(change.Value)
		}
		lastCursor = batch.Cursor
	}
	return values, lastCursor, nil
}

func TestFeedContinuesOnRestoredDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		_, behind, err := readFeed(ctx, db, "", mustPutValue(t, db, "key", []byte("a")).Timestamp)
		mustSucceed(t, err)
		mustPutValue(t, db, "key", []byte("b"))
		backUpDatabase(t, db, backup, true)
		export := exportDatabase(t, db, admin.ExportOptions{History: true})
		_, ahead, err := readFeed(ctx, db, "", mustPutValue(t, db, "key", []byte("lost")).Timestamp)
		mustSucceed(t, err)
		for _, restored := range []*ledger.DB{restoreBackup(t, memstore.NewStore(), backup, restoreOptions), restoreDatabase(t, export)} {
			until := mustPutValue(t, restored, "key", []byte("c")).Timestamp
			if values, _, err := readFeed(ctx, restored, behind, until); err != nil || values != "bc" {
				t.Errorf("earlier cursor: values=%q err=%v, expected \"bc\"", values, err)
			}
			if _, _, err := readFeed(ctx, restored, ahead, until); !errors.Is(err, ledger.ErrInvalidArgument) {
				t.Errorf("later cursor: err=%v, expected ErrInvalidArgument", err)
			}
			rewound, err := admin.RewindFeedCursor(ctx, restored, ahead)
			mustSucceed(t, err)
			if values, _, err := readFeed(ctx, restored, rewound, until); err != nil || values != "c" {
				t.Errorf("rewound cursor: values=%q err=%v, expected \"c\"", values, err)
			}
		}
		if _, err := admin.RewindFeedCursor(ctx, openDatabase(t, memstore.NewStore()), behind); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("unrelated database: err=%v, expected ErrInvalidArgument", err)
		}
	})
}

// jobLinePattern matches the lines of jobs in an export, and that of their history floor.
var jobLinePattern = regexp.MustCompile(`(?m)^\{("namespace":"job"|"ledger_history_floor":\{"start_base64":"amE="|"ledger_export_end").*\n`)

// requireSameData is requireSameState for a copy that may precede the end of the erasures of source. With hasJobs,
// it must have the same jobs once it has resumed them, and otherwise none.
func requireSameData(t *testing.T, restored, source *ledger.DB, options admin.ExportOptions, hasJobs bool) {
	t.Helper()
	exportData := func(db *ledger.DB) string {
		return jobLinePattern.ReplaceAllString(getRecordLines(exportDatabase(t, db, options)), "")
	}
	if actual, expected := exportData(restored), exportData(source); actual != expected {
		t.Fatalf("data of the restored database:\n%.3000s\nexpected:\n%.3000s", actual, expected)
	}
	finishJobs := func(db *ledger.DB) (descriptions []string) {
		for job, err := range admin.ListJobs(t.Context(), db, admin.ListJobsOptions{IncludeFinished: true}) {
			if mustSucceed(t, err); job.State == admin.JobRunning {
				job, err = admin.ResumeJob(t.Context(), db, job.ID)
				mustSucceed(t, err)
			}
			if strings.HasPrefix(job.Kind, "erase") { // The restore itself may be a job of the copy.
				descriptions = append(descriptions, fmt.Sprint(job.ID, " ", job.Kind, " ", job.State, " ", job.Cutoff, " ", string(job.Result)))
			}
		}
		return descriptions
	}
	var expected []string
	if hasJobs {
		expected = finishJobs(source)
	}
	if actual := finishJobs(restored); !slices.Equal(actual, expected) {
		t.Fatalf("jobs of the restored database: %.3000q, expected %.3000q", actual, expected)
	}
}
