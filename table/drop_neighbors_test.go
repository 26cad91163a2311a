package table_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// The tests of this file drop drafts. Only the parent "globex" has a record in it.
var (
	drafts = table.NewTable[string, string]("drafts", table.InGroup(Orgs))
	titles = table.NewTable[agentKey, string]("titles", table.InGroup(Orgs))
)

func putDraftAndTitles(tx *ledger.Tx) {
	drafts.PutRecord(tx, "globex", "draft")
	titles.PutRecord(tx, agentKey{"acme", 1}, "first")
	titles.PutRecord(tx, agentKey{"globex", 1}, "first")
}

func requireTitle(t *testing.T, db *ledger.DB, key agentKey, expected string) {
	t.Helper()
	if record := requireResult(titles.LoadRecord(t.Context(), db, key))(t); record.Value != expected {
		t.Fatalf("key=%v value=%q, expected %q", key, record.Value, expected)
	}
}

func TestDropKeepsEarlierListingOfSiblingTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, db := t.Context(), d.openDatabase()
		earlier := ledger.AsOf(requireResult(commitWrites(t, db, putDraftAndTitles))(t).Timestamp)
		first := requireResult(titles.ListPage(ctx, db, table.Query{Limit: 1}, ""))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { titles.DeleteRecord(tx, agentKey{"globex", 1}) }))(t)
		requireSuccess(t, drafts.DropTable(ctx, db, jobtest.WithNewID()))
		for name, records := range map[string][]table.Record[agentKey, string]{
			"range":   requireResult(titles.LoadRange(ctx, db, table.Query{}, earlier))(t),
			"reverse": requireResult(titles.LoadRange(ctx, db, table.Query{Reverse: true}, earlier))(t),
			"scan":    requireResult(collectRecords(titles.ScanRecords(ctx, db, table.Query{}, earlier)))(t),
			"pages":   append(first.Records, requireResult(titles.ListPage(ctx, db, table.Query{}, first.Cursor))(t).Records...),
		} {
			if len(records) != 2 || records[0].Key == records[1].Key {
				t.Errorf("%s: records=%v, expected one of each parent", name, records)
			}
		}
		requireError(t, getError(drafts.LoadRange(ctx, db, table.Query{}, earlier)), ledger.ErrHistoryUnavailable)
		// No key of the group is left for a seek to find.
		requireSuccess(t, titles.DropTable(ctx, db, jobtest.WithNewID()))
		requireError(t, getError(titles.LoadRange(ctx, db, table.Query{}, earlier)), ledger.ErrHistoryUnavailable)
	})
}

func TestEarlierListingAcrossErasedParentIsRefused(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		earlier := ledger.AsOf(requireResult(commitWrites(t, db, putDraftAndTitles))(t).Timestamp)
		requireSuccess(t, errors.Join(drafts.DropTable(t.Context(), db, jobtest.WithNewID()), Orgs.EraseParent(t.Context(), db, "globex", jobtest.WithNewID())))
		requireError(t, getError(titles.LoadRange(t.Context(), db, table.Query{}, earlier)), ledger.ErrHistoryUnavailable)
	})
}

func TestParentOperationsSucceedAtEveryStepOfDrop(t *testing.T) {
	for _, operation := range []string{"restore", "export"} {
		t.Run(operation, func(t *testing.T) {
			runInterruptedRemovals(t, putDraftAndTitles, func(ctx context.Context, db *ledger.DB) error { return drafts.DropTable(ctx, db, jobtest.WithNewID()) }, func(t *testing.T, _ deployment, db *ledger.DB) {
				for _, key := range []agentKey{{"acme", 1}, {"globex", 1}} {
					target := requireResult(titles.LoadRecord(t.Context(), db, key))(t).Timestamp
					requireResult(commitWrites(t, db, func(tx *ledger.Tx) { titles.PutRecord(tx, key, "second") }))(t)
					if operation == "restore" {
						requireResult(Orgs.RestoreParent(t.Context(), db, key.Org, target, table.RestoreOptions{JobID: jobtest.NewID()}))(t)
					} else if export := new(bytes.Buffer); key.Org == "acme" {
						requireResult(Orgs.ExportParent(t.Context(), db, key.Org, export, table.ExportOptions{AsOf: target}))(t)
						requireResult(Orgs.ImportParent(t.Context(), db, key.Org, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID(), Overwrite: true}))(t)
					} else {
						continue
					}
					requireTitle(t, db, key, "first")
				}
			})
		})
	}
}

// An import needs no dropped data unless its input has a record of that table. The drop finishes before each request of the import in turn.
func TestImportBesideRunningDrop(t *testing.T) {
	for _, parent := range []string{"acme", "globex"} {
		for requestIndex, isLast := int64(0), false; !isLast && !t.Failed(); requestIndex++ {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				ctx, db, key := t.Context(), d.openDatabase(), agentKey{parent, 1}
				var export bytes.Buffer
				requireResult(commitWrites(t, db, putDraftAndTitles))(t)
				requireResult(Orgs.ExportParent(ctx, db, parent, &export, table.ExportOptions{}))(t)
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) { titles.PutRecord(tx, key, "second") }))(t)
				requireSuccess(t, table.MarkTableDropping(ctx, db, "orgs/drafts"))
				connection := scenario.NewConnection(d.database.GetStore())
				importer := requireResult(ledger.OpenDatabase(ctx, connection, ledger.WithOperationTimeout(time.Hour)))(t)
				defer func() { requireSuccess(t, importer.Close(ctx)) }()
				var requestCount atomic.Int64
				suspension := connection.SuspendRequests(func(scenario.Request) bool { return requestCount.Add(1) > requestIndex })
				finished := make(chan struct{})
				var err error
				go func() {
					defer close(finished)
					_, err = Orgs.ImportParent(ctx, importer, parent, &export, table.ImportOptions{JobID: "import", Overwrite: true})
				}()
				select {
				case <-suspension.GetMatched():
				case <-finished:
					isLast = true
				}
				hasStarted := len(requireResult(collectRecords(admin.ListJobs(ctx, db, admin.ListJobsOptions{})))(t)) > 0
				requireSuccess(t, drafts.DropTable(ctx, db, jobtest.WithNewID()))
				suspension.ReleaseRequests()
				<-finished
				switch {
				case errors.Is(err, ledger.ErrJobSuperseded) && parent == "acme": // The job of the drop has started after that of the import.
					requireResult(admin.CancelJob(ctx, db, "import"))(t)
					requireTitle(t, db, key, "second")
				case parent == "acme" || err == nil && !isLast:
					requireSuccess(t, err)
					requireTitle(t, db, key, "first")
					if parent == "globex" { // The import has followed the drop, and created the table again.
						requireResult(drafts.LoadRecord(ctx, db, parent))(t)
					}
				default:
					requireError(t, err, table.ErrSchemaMismatch)
					requireTitle(t, db, key, "second")
				}
				if errors.Is(err, ledger.ErrJobSuperseded) && !hasStarted {
					t.Errorf("requestIndex=%d: err=%v, expected no refusal of an import whose job has not started", requestIndex, err)
				}
			})
		}
	}
}

func TestRestoreBeforeDropOfRecreatedTableNeedsExclusion(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, db, key := t.Context(), d.openDatabase(), agentKey{"globex", 1}
		target := requireResult(commitWrites(t, db, putDraftAndTitles))(t).Timestamp
		requireSuccess(t, drafts.DropTable(ctx, db, jobtest.WithNewID()))
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			drafts.PutRecord(tx, "globex", "draft")
			titles.PutRecord(tx, key, "second")
		}))(t)
		requireError(t, getError(Orgs.RestoreParent(ctx, db, "globex", target, table.RestoreOptions{JobID: jobtest.NewID()})), ledger.ErrHistoryUnavailable)
		requireResult(Orgs.RestoreParent(ctx, db, "globex", target, table.RestoreOptions{JobID: jobtest.NewID(), Exclude: []string{"orgs/drafts"}}))(t)
		requireTitle(t, db, key, "first")
		requireResult(drafts.LoadRecord(ctx, db, "globex"))(t)
	})
}

func TestDropEndsEarlierFeedOnlyOfParentWithRecords(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, db := t.Context(), d.openDatabase()
		options := ledger.FeedOptions{Until: requireResult(commitWrites(t, db, putDraftAndTitles))(t).Timestamp}
		requireSuccess(t, drafts.DropTable(ctx, db, jobtest.WithNewID()))
		requireResult(collectRecords(titles.FollowChanges(ctx, db, table.Query{}, options)))(t)
		requireResult(collectRecords(Orgs.FollowParent(ctx, db, "acme", options)))(t)
		requireError(t, getError(collectRecords(Orgs.FollowParent(ctx, db, "globex", options))), ledger.ErrHistoryUnavailable)
	})
}

// The first batch of the import changes the draft, and all later ones belong to the dropped table.
func TestImportIsCanceledAfterDropOfItsLastTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, db := t.Context(), d.openDatabase()
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			drafts.PutRecord(tx, "acme", "exported")
			for number := range 600 {
				titles.PutRecord(tx, agentKey{"acme", number}, strings.Repeat(".", 500))
			}
		}))(t)
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, db, "acme", &export, table.ExportOptions{}))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			drafts.PutRecord(tx, "acme", "current")
			for number := range 600 {
				titles.DeleteRecord(tx, agentKey{"acme", number})
			}
		}))(t)
		loadDraft := func() string { return requireResult(drafts.LoadRecord(ctx, db, "acme"))(t).Value }
		importer := openWithHookAfterFlips(d, func() bool { return loadDraft() == "exported" }, func() error { return titles.DropTable(ctx, db, jobtest.WithNewID()) })
		_, err := Orgs.ImportParent(ctx, importer, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: "import", Overwrite: true})
		requireError(t, err, ledger.ErrJobSuperseded)
		requireResult(admin.CancelJob(ctx, db, "import"))(t)
		if draft := loadDraft(); draft != "current" {
			t.Errorf("draft=%q, expected the value before the import", draft)
		}
	})
}

// The drop begins and ends after the first batch of the import.
func TestImportIsCanceledAfterDropInItsGroup(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		const recordCount = 600
		ctx, db, lastKey := t.Context(), d.openDatabase(), agentKey{"acme", recordCount - 1}
		putTitles := func(value string) {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				drafts.PutRecord(tx, "globex", value)
				for number := range recordCount {
					titles.PutRecord(tx, agentKey{"acme", number}, value)
				}
			}))(t)
		}
		var export bytes.Buffer
		putTitles("first")
		requireResult(Orgs.ExportParent(ctx, db, "acme", &export, table.ExportOptions{}))(t)
		putTitles("second")
		importer := openWithHookAfterFlips(d, func() bool {
			return requireResult(titles.LoadRecord(ctx, db, agentKey{"acme", 0}))(t).Value == "first"
		}, func() error {
			return errors.Join(drafts.DropTable(ctx, db, jobtest.WithNewID()), getError(commitWrites(t, db, func(tx *ledger.Tx) { titles.PutRecord(tx, lastKey, "later") })))
		})
		_, err := Orgs.ImportParent(ctx, importer, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: "import", Overwrite: true})
		requireError(t, err, table.ErrParentChanged)
		if listed := requireResult(collectRecords(admin.ListJobs(ctx, db, admin.ListJobsOptions{})))(t); len(listed) != 1 || listed[0].State != admin.JobInterrupted {
			t.Fatalf("jobs=%+v, expected the interrupted import", listed)
		}
		requireResult(admin.CancelJob(ctx, db, "import"))(t)
		requireTitle(t, db, agentKey{"acme", 0}, "second")
		requireTitle(t, db, lastKey, "later")
	})
}

// openWithHookAfterFlips returns an instance with small batches. It calls hook once, after the first of its commits at which isReached is true.
func openWithHookAfterFlips(d deployment, isReached func() bool, hook func() error) *ledger.DB {
	hookLock, isCalled := make(chan struct{}, 1), false
	return d.openDatabase(func(c *config.Config) {
		c.MaxHeadSize, c.OperationTimeout = 64<<10, time.Hour
		c.AfterFlip = func(context.Context) error {
			hookLock <- struct{}{}
			defer func() { <-hookLock }()
			if isCalled || !isReached() {
				return nil
			}
			isCalled = true
			return hook()
		}
	})
}
