package removal_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// putWideMembers gives acme members whose index entries take several transactions of a deletion under withSmallBatches.
func (d *database) putWideMembers() (commit ledger.Commit) {
	for first := 0; first < profileCount; first += 10 {
		commit = d.commitWrites(func(tx *ledger.Tx) {
			for id := first; id < first+10; id++ {
				members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Team: strings.Repeat(".", 900)})
			}
		})
	}
	return commit
}

func (d *database) countMembers(db *ledger.DB) int {
	d.t.Helper()
	records, err := members.LoadRange(d.t.Context(), db, table.Query{})
	d.requireError(err, nil)
	return len(records)
}

// pauseAtEachBatch calls script with a removal of acme that is paused when it has deleted a part of the wide members.
func pauseAtEachBatch(t *testing.T, call removalCall, script func(d *database, target ledger.Commit, export string, resume func() error)) {
	partialCount := 0
	for delay, hasMembers := time.Duration(0), true; hasMembers && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target := d.putWideMembers()
			export := d.exportParent("acme", table.ExportOptions{})
			observer := d.OpenInstance().DB // Its requests take no time.
			resume, _ := d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error { return call(t.Context(), db) }, nil, func() {
				for d.countMembers(observer) == profileCount {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(delay)
			})
			if hasMembers = d.countMembers(d.db) > 0; !hasMembers {
				d.requireError(resume(), nil)
				return
			}
			partialCount++
			script(d, target, export, resume)
		}, withSmallBatches)
	}
	if partialCount == 0 {
		t.Error("partialCount=0, expected a pause between two transactions")
	}
}

// The import or restore finishes the removal first. After an erasure, that leaves nothing to restore.
func TestResumedRemovalKeepsRestoredParent(t *testing.T) {
	for _, name := range []string{"DeleteParent", "EraseParent"} {
		for _, isImport := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isImport=%t", name, isImport), func(t *testing.T) {
				t.Parallel()
				pauseAtEachBatch(t, recordRemovals[name], func(d *database, target ledger.Commit, export string, resume func() error) {
					var err error
					if isImport {
						_, err = d.importParent("acme", export, table.ImportOptions{Overwrite: true})
					} else {
						_, err = d.restoreParent("acme", target, table.RestoreOptions{})
					}
					restoredCount, expectedErr := profileCount, error(nil)
					if name == "EraseParent" && !isImport {
						restoredCount, expectedErr = 0, ledger.ErrHistoryUnavailable
					}
					d.requireError(err, expectedErr)
					d.putMember(memberKey{"acme", profileCount}, member{Email: "later"})
					d.requireError(errors.Join(resume(), recordRemovals[name](d.t.Context(), d.db)), nil)
					d.requireIntact(restoredCount + 1)
				})
			})
		}
	}
}

// Nothing is paused, so the restore starts beside the transactions of the deletion.
func TestConcurrentDeletionAndRestoreLeaveWholeParent(t *testing.T) {
	restoreCount := 0
	for delay := time.Duration(0); delay < 3*time.Second && !t.Failed(); delay += 150 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result, restorer := d.putWideMembers(), make(chan error, 1), d.OpenInstance().DB
			go func() { result <- recordRemovals["DeleteParent"](t.Context(), d.openInstance().DB) }()
			time.Sleep(delay)
			initialCount := d.countMembers(restorer)
			restoreErr := d.restoreThrough(restorer, target, nil)
			switch d.requireError(<-result, nil); {
			case restoreErr != nil:
				d.requireError(restoreErr, table.ErrParentChanged)
				d.requireIntact(0)
			case initialCount < profileCount || d.countMembers(d.db) > 0:
				restoreCount += min(initialCount%profileCount, 1)
				d.requireIntact(profileCount)
			}
		}, withSmallBatches)
	}
	if restoreCount == 0 {
		t.Error("restoreCount=0, expected a restore between two batches of the deletion")
	}
}

// The events take five transactions of an erasure.
func TestRestoreFinishesPausedErasureOfStream(t *testing.T) {
	const eventCount, eventSize = 72, 500 << 10
	runInDatabase(t, func(t *testing.T, d *database) {
		var target ledger.Commit
		for index := range eventCount {
			target = d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", strings.Repeat(".", min(index, 1)*eventSize)) })
		}
		observer := d.OpenInstance().DB // Its requests take no time.
		loadEvents := func(limit int) []table.Record[string, string] {
			listed, err := events.LoadRange(t.Context(), observer, table.Query{Limit: limit})
			d.requireError(err, nil)
			return listed
		}
		resume := d.pauseAfterStart(func(ctx context.Context, db *ledger.DB) error {
			return events.EraseStream(ctx, db, "acme", withStalledJobID)
		})
		if first := loadEvents(1); len(first) == 0 || first[0].Value == "" {
			t.Fatal("expected a pause between two batches")
		}
		_, err := d.restoreParent("acme", target, table.RestoreOptions{})
		d.requireError(err, ledger.ErrHistoryUnavailable)
		d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "later") })
		d.requireError(resume(), nil)
		if listed := loadEvents(0); len(listed) != 1 || listed[0].Value != "later" {
			t.Fatalf("listedCount=%d, expected only the later event", len(listed))
		}
	})
}

func TestConcurrentRemovalsOfParentSucceed(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 400 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putWideMembers(), make(chan error, 1)
			d.expectReport(0, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
			go func() { result <- orgs.EraseParent(t.Context(), d.openInstance().DB, "acme", jobtest.WithNewID()) }()
			time.Sleep(delay)
			d.requireError(errors.Join(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), <-result), nil)
			d.requireIntact(0)
		}, withSmallBatches)
	}
}

func TestStalledErasureOfHistoryKeepsValueDeletedAfterItsRepetition(t *testing.T) {
	erasures := map[string]removalCall{"key": keyRemovals["EraseHistory"], "record": recordRemovals["Table.EraseHistory"]}
	for name, call := range erasures {
		for _, isRangeDeletion := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRangeDeletion=%t", name, isRangeDeletion), func(t *testing.T) {
				runInDatabase(t, func(t *testing.T, d *database) {
					d.putKeyAndMember("earlier")
					d.putKeyAndMember("kept")
					resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return call(t.Context(), db) })
					d.requireError(call(t.Context(), d.db), nil)
					if isRangeDeletion {
						d.commitWrites(func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "user/"}) })
						d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
					} else {
						d.commitWrites(func(tx *ledger.Tx) {
							tx.DeleteValue(stalledKey)
							members.DeleteRecord(tx, stalledMember)
						})
					}
					err := resume()
					d.requireLastVersions("", "kept")
					d.requireError(err, nil)
				})
			})
		}
	}
}

func TestInterruptedRemovalOfParentIsNotCalledUnapplied(t *testing.T) {
	for _, name := range []string{"DeleteParent", "EraseParent"} {
		t.Run(name, func(t *testing.T) {
			retryableCount := 0
			for timeout := 500 * time.Millisecond; timeout < 3*time.Second && retryableCount < 3; timeout += 10 * time.Millisecond {
				runInDatabase(t, func(t *testing.T, d *database) {
					d.putWideMembers()
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					if err := recordRemovals[name](ctx, d.db); errors.Is(err, ledger.ErrRetryable) && d.countMembers(d.db) < profileCount {
						if retryableCount++; strings.Contains(err.Error(), "not applied") {
							t.Errorf("timeout=%v: err=%v, expected it to admit the deletions", timeout, err)
						}
					}
				}, withSmallBatches)
			}
			if retryableCount == 0 {
				t.Error("retryableCount=0, expected a timeout between two steps")
			}
		})
	}
}
