package removal_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// cancelStalledJob requires that the job "stalled" is the only listed one, and cancels it.
func (d *database) cancelStalledJob(expectedUnrevertedCount int) {
	d.t.Helper()
	d.requireJobs("stalled")
	job, err := admin.CancelJob(d.t.Context(), d.db, "stalled")
	if expected := fmt.Sprintf(`{"unreverted_count":%d}`, expectedUnrevertedCount); err != nil || string(job.Result) != expected {
		d.t.Fatalf("result=%s err=%v, expected %s", job.Result, err, expected)
	}
	d.requireJobs("")
}

func (d *database) requireJobs(expectedIDs string) {
	d.t.Helper()
	var ids []string
	for job, err := range admin.ListJobs(d.t.Context(), d.db, admin.ListJobsOptions{}) {
		d.requireError(err, nil)
		ids = append(ids, job.ID)
	}
	if strings.Join(ids, " ") != expectedIDs {
		d.t.Fatalf("jobs=%q, expected %q", ids, expectedIDs)
	}
}

// failAtLastBatch leaves the job of operation unfinished, with all but its last batch committed.
func (d *database) failAtLastBatch(operation parentOperation) {
	d.t.Helper()
	d.requireError(operation(d.db, declareInterruptedMembers(lastOldEmail, d.takeLastEmail)), ledger.ErrKeyExists)
	d.releaseLastEmail()
	_, err := membersByEmail.LoadRecord(d.t.Context(), d.db, "old1")
	d.requireError(err, nil)
}

// pauseAtEachStep calls script with an operation that is paused between its start and its completion. earlier is the export before it.
func pauseAtEachStep(t *testing.T, script func(d *database, earlier, export string, resume func() error)) {
	pauseCount := 0
	for delay, isInterrupted := 100*time.Millisecond, true; isInterrupted && !t.Failed(); delay += 150 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
			earlier := d.exportParent("acme", table.ExportOptions{})
			resume, isFinished := d.startAndDisconnect(operation, nil, func() { time.Sleep(delay) })
			isInterrupted = isInterrupted || !isFinished
			if job, _ := admin.GetJob(d.t.Context(), d.db, "stalled"); job.State != admin.JobRunning {
				d.requireError(resume(), nil)
				return
			}
			pauseCount++
			script(d, earlier, export, resume)
		})
	}
	if pauseCount < 9 {
		t.Errorf("pauseCount=%d, expected 3 in each kind of job", pauseCount)
	}
}

func TestCancellationAtEachStepRevertsParent(t *testing.T) {
	pauseAtEachStep(t, func(d *database, earlier, _ string, resume func() error) {
		d.cancelStalledJob(0)
		d.requireError(resume(), ledger.ErrJobCanceled)
		d.requireParent("acme", earlier)
		d.requireIntact(d.countMembers(d.db))
	})
}

func TestOperatorResumesRestoreWithoutItsArguments(t *testing.T) {
	pauseAtEachStep(t, func(d *database, _, export string, resume func() error) {
		job, err := admin.ResumeJob(d.t.Context(), d.db, "stalled")
		if job.Kind == "import-parent" {
			d.requireError(err, ledger.ErrInvalidArgument)
			d.requireError(resume(), nil)
			return
		}
		var report table.ChangeReport
		err = errors.Join(err, json.Unmarshal(job.Result, &report))
		d.expectReport(profileCount, 0, 0)(report, err)
		d.requireParent("acme", export)
		d.requireError(resume(), nil)
	})
}

func TestRepetitionKeepsCommitsOnKeysThatItsJobHasWritten(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		d.failAtLastBatch(operation)
		d.putMember(memberKey{"acme", 0}, member{Email: "later"})
		d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, memberKey{"acme", 1}) })
		d.requireError(operation(d.db, nil), nil)
		for email, expectedErr := range map[string]error{"later": nil, "old1": ledger.ErrNotFound, lastOldEmail: nil} {
			d.requireError(getError(membersByEmail.LoadRecord(d.t.Context(), d.db, email)), expectedErr)
		}
	})
}

func TestRepetitionKeepsDeletionOfKeyThatWasAbsentAtItsStart(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		d.failAtLastBatch(operation)
		d.commitWrites(laterWrites["update"])
		d.commitWrites(laterWrites["delete"])
		d.insertMembers("initech", 300)
		time.Sleep(time.Minute) // After a flush, a read finds no version of the key.
		d.requireError(operation(d.db, nil), table.ErrParentChanged)
		d.cancelStalledJob(0)
		d.requireError(getError(members.LoadRecord(d.t.Context(), d.db, lastProfileKey)), ledger.ErrNotFound)
	})
}

func TestErasureOfRecordLeavesFailedJobCancelable(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		erasedKey, earlierCount := memberKey{"acme", 0}, d.countMembers(d.db)
		d.failAtLastBatch(operation)
		d.requireError(members.EraseRecord(d.t.Context(), d.db, erasedKey, jobtest.WithNewID()), nil)
		d.requireError(operation(d.db, nil), ledger.ErrJobSuperseded)
		d.cancelStalledJob(0)
		d.requireError(getError(members.LoadRecord(d.t.Context(), d.db, erasedKey)), ledger.ErrNotFound)
		d.requireError(getError(membersByEmail.LoadRecord(d.t.Context(), d.db, "old1")), ledger.ErrNotFound)
		d.requireIntact(max(earlierCount, 1))
	})
}

func TestCancellationCountsRecordWhoseEarlierValueIsErased(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target := d.putProfiles("old")
		d.putProfiles("new")
		d.failAtLastBatch(func(_ *ledger.DB, tables []table.Declaration) error {
			return getError(d.restoreParent("acme", target, table.RestoreOptions{JobID: "stalled", Tables: tables}))
		})
		d.requireError(members.EraseHistory(t.Context(), d.db, memberKey{"acme", 0}, jobtest.WithNewID()), nil)
		d.cancelStalledJob(1)
		for _, email := range []string{"old0", "new1"} {
			d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, email)), nil)
		}
	}, withSmallBatches)
}

// The new job finds the records of the failed one equal to its target. The cancellation is paused at each point.
func TestResumedCancellationKeepsResultOfLaterJob(t *testing.T) {
	for name, removeAfterwards := range map[string]func(*database){
		"nothing": func(*database) {},
		"record": func(d *database) {
			d.requireError(members.EraseRecord(d.t.Context(), d.db, lastProfileKey, jobtest.WithNewID()), nil)
		},
		"stream": func(d *database) {
			d.requireError(events.EraseStream(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
				isInterrupted = false
				runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
					d.failAtLastBatch(operation)
					resume, isFinished := d.startCancellationAndDisconnect(delay)
					isInterrupted = isInterrupted || !isFinished
					d.requireError(getError(d.importParent("acme", export, table.ImportOptions{Overwrite: true})), nil)
					d.requireParent("acme", export)
					removeAfterwards(d)
					expected := d.exportParent("acme", table.ExportOptions{})
					if err := resume(); err != nil {
						d.requireError(err, ledger.ErrInvalidArgument)
					}
					d.requireParent("acme", expected)
					d.requireJobs("")
				})
			}
		})
	}
}

func TestNewJobWritesWhatWasRevertedDuringItsCheck(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
		d.failAtLastBatch(operation)
		options := table.ImportOptions{Overwrite: true, Tables: declareMembersWithInterruptedCheck(func() { d.cancelStalledJob(0) })}
		d.expectReport(profileCount, 0, 0)(d.importParent("acme", export, options))
		d.requireParent("acme", export)
	})
}

// exportProfiles returns the export of count profiles, of which the first 10 equal the target of a parentOperation.
func (d *database) exportProfiles(count int) string {
	source := d.createOtherDatabase()
	source.commitWrites(func(tx *ledger.Tx) {
		for id := range count {
			prefix := map[bool]string{true: "old", false: "changed"}[id < 10]
			members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint(prefix, id), Profile: strings.Repeat(".", 1000)})
		}
	})
	return source.exportParent("acme", table.ExportOptions{})
}

func TestPausedJobKeepsImportOfOtherExport(t *testing.T) {
	for _, count := range []int{10, 35, profileCount - 5, profileCount, profileCount + 5} {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			other := d.exportProfiles(count)
			resume, _ := d.startAndPauseAtLastBatch(operation, func() {}, 0)
			d.requireError(getError(d.importParent("acme", other, table.ImportOptions{Overwrite: true})), nil)
			d.requireError(resume(), ledger.ErrJobSuperseded)
			d.requireError(getError(admin.CancelJob(d.t.Context(), d.db, "stalled")), ledger.ErrInvalidArgument)
			d.requireParent("acme", other)
		})
	}
}

func TestTwoFailedJobsAreCanceledNewestFirst(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		earlier, lastEmail := d.exportParent("acme", table.ExportOptions{}), fmt.Sprint("changed", profileCount-1)
		d.failAtLastBatch(operation)
		partial := d.exportParent("acme", table.ExportOptions{})
		_, err := d.importParent("acme", d.exportProfiles(profileCount), table.ImportOptions{JobID: "second", Overwrite: true, Tables: declareInterruptedMembers(lastEmail, func() {
			d.putMember(memberKey{"globex", 1}, member{Email: lastEmail})
		})})
		d.requireError(err, ledger.ErrKeyExists)
		d.requireError(getError(admin.CancelJob(d.t.Context(), d.db, "stalled")), ledger.ErrInvalidArgument)
		d.requireError(getError(admin.CancelJob(d.t.Context(), d.db, "second")), nil)
		d.requireParent("acme", partial)
		d.cancelStalledJob(0)
		d.requireParent("acme", earlier)
	})
}

func TestImportWritesItsInputAsItWasAtTheCall(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		checked, replacement := d.exportProfiles(profileCount), d.exportProfiles(2*profileCount)
		input := strings.NewReader(checked)
		options := table.ImportOptions{JobID: "import", Tables: declareInterruptedMembers("old0", func() { input.Reset(replacement) })}
		d.expectReport(profileCount, 0, 0)(orgs.ImportParent(t.Context(), d.db, "acme", input, options))
		d.requireParent("acme", checked)
		d.expectRefusal(ledger.ErrJobIDReused, "other input")(orgs.ImportParent(t.Context(), d.db, "acme", input, options))
	}, withSmallBatches)
}

func TestParentOperationWithoutJobIDIsRefusedWithExample(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target, input := d.putMember(stalledMember, member{Email: "target"}), strings.NewReader(d.exportProfiles(1))
		d.putMember(stalledMember, member{Email: "later"})
		d.expectRefusal(ledger.ErrInvalidArgument, `JobID: "`)(orgs.ImportParent(t.Context(), d.db, "acme", input, table.ImportOptions{Overwrite: true}))
		d.expectRefusal(ledger.ErrInvalidArgument, `JobID: "`)(orgs.RestoreParent(t.Context(), d.db, "acme", target.Timestamp, table.RestoreOptions{}))
		d.expectReport(1, 0, 0)(orgs.RestoreParent(t.Context(), d.db, "acme", target.Timestamp, table.RestoreOptions{DryRun: true}))
	})
}

// The cancellation is paused at each point, while a client changes one record that the job has written, and deletes another.
func TestCancellationKeepsCommitThatFollowsItsScan(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 150 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			d.failAtLastBatch(operation)
			resume, isFinished := d.startCancellationAndDisconnect(delay)
			isInterrupted = isInterrupted || !isFinished
			d.putMember(memberKey{"acme", 40}, member{Email: "later"})
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, memberKey{"acme", 41}) })
			d.requireError(resume(), nil)
			d.requireError(getError(membersByEmail.LoadRecord(d.t.Context(), d.db, "later")), nil)
			d.requireError(getError(members.LoadRecord(d.t.Context(), d.db, memberKey{"acme", 41})), ledger.ErrNotFound)
			d.requireError(getError(membersByEmail.LoadRecord(d.t.Context(), d.db, "old42")), ledger.ErrNotFound)
		})
	}
}

func (d *database) startCancellationAndDisconnect(delay time.Duration) (resume func() error, isFinished bool) {
	return d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error {
		return getError(admin.CancelJob(d.t.Context(), db, "stalled"))
	}, nil, func() { time.Sleep(delay) })
}

// The import stores a gap, and deletes the events that have expired in its source.
func TestCancellationReturnsEventsThatImportListsAsExpired(t *testing.T) {
	runInDatabase(t, func(t *testing.T, source *database) {
		all, completeExport := source.createPartlyExpiredLog()
		source.putProfiles("old")
		d, export := importIntoNewDatabase(t, completeExport), source.exportParent("acme", table.ExportOptions{})
		d.db = d.OpenInstance(withSmallBatches).DB
		d.failAtLastBatch(func(_ *ledger.DB, tables []table.Declaration) error {
			return getError(d.importParent("acme", export, table.ImportOptions{JobID: "stalled", Overwrite: true, Tables: tables}))
		})
		d.requireError(d.listEventsAfter(all[0].Position), ledger.ErrHistoryUnavailable)
		// A consumer that starts now reads only the last two events.
		if listed, err := events.LoadRange(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}}); err != nil || len(listed) != 2 {
			t.Fatalf("eventCount=%d err=%v, expected 2", len(listed), err)
		}
		d.cancelStalledJob(0)
		d.requireRefusedPositions(all[:3], 0)
		d.requireRefusedPositions(all[3:], 2)
		withoutMarker := regexp.MustCompile(`.*"expired":\[\["[^"]*","ffffffff.*\n`).ReplaceAllString(d.exportParent("acme", table.ExportOptions{}), "")
		importIntoNewDatabase(t, withoutMarker).requireParent("acme", completeExport)
	})
}
