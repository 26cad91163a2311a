package removal_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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
					d.requireError(err, nil)
					d.putMember(memberKey{"acme", profileCount}, member{Email: "later"})
					err = resume()
					d.requireIntact(profileCount + 1)
					d.requireError(err, ledger.ErrConcurrentWrite)
					d.requireError(recordRemovals[name](d.t.Context(), d.db), nil)
					d.requireIntact(0)
				})
			})
		}
	}
}

// The deletion has deleted nothing and the restore writes no record, so only the acquisition of the claim can stop the deletion.
func TestResumedDeletionKeepsParentAfterRestoreWithoutChange(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target := d.putWideMembers()
		resume, _ := d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error {
			return orgs.DeleteParent(t.Context(), db, "acme")
		}, nil, func() { time.Sleep(400 * time.Millisecond) })
		d.expectReport(0, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		d.requireError(resume(), ledger.ErrConcurrentWrite)
		d.requireIntact(profileCount)
	})
}

// Nothing is paused, so the restore starts beside the transactions of the deletion.
func TestConcurrentDeletionAndRestoreLeaveWholeParent(t *testing.T) {
	restoreCount := 0
	for delay := time.Duration(0); delay < 3*time.Second && !t.Failed(); delay += 150 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putWideMembers(), make(chan error, 1)
			go func() { result <- orgs.DeleteParent(t.Context(), d.openInstance().DB, "acme") }()
			time.Sleep(delay)
			_, restoreErr := orgs.RestoreParent(t.Context(), d.OpenInstance().DB, "acme", target.Timestamp, table.RestoreOptions{})
			switch deletionErr := <-result; {
			case restoreErr != nil:
				d.requireError(restoreErr, table.ErrParentChanged)
				d.requireError(deletionErr, nil)
				d.requireIntact(0)
			case deletionErr != nil:
				restoreCount++
				d.requireError(deletionErr, ledger.ErrConcurrentWrite)
				d.requireIntact(profileCount)
			case d.countMembers(d.db) > 0:
				d.requireIntact(profileCount)
			}
		}, withSmallBatches)
	}
	if restoreCount == 0 {
		t.Error("restoreCount=0, expected a restore that stops the deletion")
	}
}

// restoreWithoutClaim has the transactions of a restore by an earlier release.
func (d *database) restoreWithoutClaim() { d.putOldMembers(d.findDeletedMembers()) }

func (d *database) findDeletedMembers() (ids []int) {
	for id := range profileCount {
		if _, err := members.LoadRecord(d.t.Context(), d.db, memberKey{"acme", id}); errors.Is(err, ledger.ErrNotFound) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (d *database) putOldMembers(ids []int) {
	for _, id := range ids {
		d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint("old", id)})
	}
}

func TestResumedDeletionReportsUnclaimedRestore(t *testing.T) {
	pauseAtEachBatch(t, recordRemovals["DeleteParent"], func(d *database, _ ledger.Commit, _ string, resume func() error) {
		d.restoreWithoutClaim()
		d.requireError(resume(), ledger.ErrConcurrentWrite)
	})
}

func TestResumedDeletionKeepsRecordsOfUnclaimedRestore(t *testing.T) {
	for _, name := range []string{"DeleteParent", "EraseParent"} {
		t.Run(name, func(t *testing.T) {
			pauseAtEachBatch(t, recordRemovals[name], func(d *database, _ ledger.Commit, _ string, resume func() error) {
				d.restoreWithoutClaim()
				err := resume()
				d.requireIntact(profileCount)
				d.requireError(err, ledger.ErrConcurrentWrite)
				d.requireError(recordRemovals[name](d.t.Context(), d.db), nil)
				d.requireIntact(0)
			})
		})
	}
}

// The restore selects its writes before the last transactions of the deletion, and commits them afterwards.
func TestDeletionKeepsRecordsOfRunningUnclaimedRestore(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "deletion-continues-after-restore")
	pauseAtEachBatch(t, recordRemovals["DeleteParent"], func(d *database, _ ledger.Commit, _ string, resume func() error) {
		ids := d.findDeletedMembers()
		err := resume()
		d.putOldMembers(ids)
		if memberCount := d.countMembers(d.db); memberCount != profileCount {
			bug.Errorf("memberCount=%d err=%v, expected %d", memberCount, err, profileCount)
		}
	})
}

// importDuringRemoval pauses call before its first commit, and extends the wide members from initialCount to totalCount without a claim.
func (d *database) importDuringRemoval(call removalCall, initialCount, totalCount int) error {
	putMembers := func(start, end int) {
		for id := start; id < end; id++ {
			d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Team: strings.Repeat(".", 900)})
		}
	}
	putMembers(0, initialCount)
	resume, _ := d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error { return call(d.t.Context(), db) }, nil, func() { time.Sleep(400 * time.Millisecond) })
	d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
	time.Sleep(time.Second)
	putMembers(initialCount, totalCount)
	return resume()
}

func TestResumedRemovalDeletesAllOrNoneOfUnclaimedImport(t *testing.T) {
	for _, name := range []string{"DeleteParent", "EraseParent"} {
		for totalCount := 4; totalCount <= profileCount; totalCount += 8 {
			t.Run(fmt.Sprintf("%s/totalCount=%d", name, totalCount), func(t *testing.T) {
				runInDatabase(t, func(t *testing.T, d *database) {
					if err := d.importDuringRemoval(recordRemovals[name], 3, totalCount); err != nil {
						d.requireError(err, ledger.ErrConcurrentWrite)
						d.requireIntact(totalCount)
						d.requireError(recordRemovals[name](t.Context(), d.db), nil)
					}
					d.requireIntact(0)
				}, withSmallBatches)
			})
		}
	}
}

// Several batches precede the imported records.
func TestResumedDeletionOfLargeParentDeletesAllOrNoneOfUnclaimedImport(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		err := d.importDuringRemoval(recordRemovals["DeleteParent"], profileCount, 2*profileCount)
		d.requireIntact(2 * profileCount)
		d.requireError(err, ledger.ErrConcurrentWrite)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme"), nil)
		d.requireIntact(0)
	}, withSmallBatches)
}

// The events take five transactions of an erasure.
func TestResumedErasureOfStreamKeepsRestoredEvents(t *testing.T) {
	const eventCount, eventSize = 72, 500 << 10
	for _, isPartial := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPartial=%t", isPartial), func(t *testing.T) {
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
				eraseStream := func(db *ledger.DB, _ []table.Declaration) error { return events.EraseStream(t.Context(), db, "acme") }
				resume, _ := d.startAndDisconnect(eraseStream, nil, func() {
					time.Sleep(400 * time.Millisecond) // The erasure has read its start timestamp, and has deleted nothing.
					for isPartial && loadEvents(1)[0].Value == "" {
						time.Sleep(10 * time.Millisecond)
					}
				})
				report, err := d.restoreParent("acme", target, table.RestoreOptions{})
				if d.requireError(err, nil); isPartial != (report.WrittenCount > 0) || report.WrittenCount == eventCount {
					t.Fatalf("report=%+v, expected a part of the events if isPartial, and otherwise none", report)
				}
				d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "later") })
				err = resume()
				if listedCount := len(loadEvents(0)); listedCount != eventCount+1 {
					t.Fatalf("listedCount=%d err=%v, expected %d", listedCount, err, eventCount+1)
				}
				d.requireError(err, ledger.ErrConcurrentWrite)
				d.requireError(eraseStream(d.db, nil), nil)
				if listedCount := len(loadEvents(0)); listedCount != 0 {
					t.Fatalf("listedCount=%d, expected 0 after the repetition", listedCount)
				}
			})
		})
	}
}

func TestConcurrentRemovalsOfParentSucceed(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second && !t.Failed(); delay += 400 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target, result := d.putWideMembers(), make(chan error, 1)
			d.expectReport(0, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
			go func() { result <- orgs.EraseParent(t.Context(), d.openInstance().DB, "acme") }()
			time.Sleep(delay)
			d.requireError(errors.Join(orgs.DeleteParent(t.Context(), d.db, "acme"), <-result), nil)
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
						d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme"), nil)
					} else {
						d.commitWrites(func(tx *ledger.Tx) {
							tx.DeleteValue(stalledKey)
							members.DeleteRecord(tx, stalledMember)
						})
					}
					err := resume()
					d.requireLastVersions("", "kept")
					d.requireError(err, ledger.ErrConcurrentWrite)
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
