package removal_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

var laterWrites = map[string]func(*ledger.Tx){
	"update": func(tx *ledger.Tx) { members.PutRecord(tx, lastProfileKey, member{Email: "later"}) },
	"insert": func(tx *ledger.Tx) { members.PutRecord(tx, memberKey{"acme", 1000}, member{Email: "later"}) },
	"delete": func(tx *ledger.Tx) { members.DeleteRecord(tx, lastProfileKey) },
}

// The repetition writes the records and no claim, as the second release does.
func TestStalledParentOperationKeepsCommitAfterUnclaimedRepetition(t *testing.T) {
	for name, write := range laterWrites {
		for _, stall := range []string{"start", "check"} {
			t.Run(name+"/"+stall, func(t *testing.T) {
				runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
					var expected string
					var err error
					repeatAndWrite := func() {
						d.putProfiles("old")
						d.commitWrites(write)
						expected = d.exportParent("acme", table.ExportOptions{})
					}
					if stall == "start" {
						resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return operation(db, nil) })
						repeatAndWrite()
						err = resume()
					} else {
						err = operation(d.openInstance().DB, declareMembersWithInterruptedCheck(repeatAndWrite))
					}
					d.requireParent("acme", expected)
					if !errors.Is(err, ledger.ErrKeyExists) {
						d.requireError(err, table.ErrParentChanged)
					}
				})
			})
		}
	}
}

func TestOverwritingOperationReplacesCommitDuringItsCheck(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
		_, absenceErr := members.LoadRecord(d.t.Context(), d.db, lastProfileKey)
		err := operation(d.openInstance().DB, declareMembersWithInterruptedCheck(func() { d.putMember(lastProfileKey, member{Email: "later"}) }))
		if absenceErr != nil { // This import has no Overwrite.
			d.requireError(err, ledger.ErrKeyExists)
			return
		}
		d.requireError(err, nil)
		d.requireParent("acme", export)
	})
}

// requireKnownLoss reports the loss of a value that is written between the start of call and its first request.
func (d *database) requireKnownLoss(stalled *ledger.DB, call removalCall, repeatCall func(context.Context)) {
	bug, ctx := knownbug.ExpectFailure(d.t, "ambiguous-removal-start"), d.t.Context()
	stalledContext := removal.WithStartTime(ctx, time.Now())
	repeatCall(ctx)
	d.putMember(stalledMember, member{Email: "later"})
	callErr := call(stalledContext, stalled)
	if _, err := members.LoadRecord(ctx, d.db, stalledMember); errors.Is(err, ledger.ErrNotFound) {
		bug.Errorf("err=%v callErr=%v, expected the later record", err, callErr)
	} else {
		d.requireError(err, nil)
	}
}

// The repetition deletes the record without a wait, as the second release does.
func TestDeletionKeepsCommitAfterUndelayedRepetition(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.db = d.OpenInstance().DB // It has no latency.
		d.putMember(stalledMember, member{Email: "earlier"})
		d.requireKnownLoss(d.OpenInstance().DB, recordRemovals["DeleteParent"], func(context.Context) {
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, stalledMember) })
		})
	})
}

func TestErasureOfAbsentRecordKeepsLaterCommitWithoutStoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, call := &database{Database: ledgertest.NewDatabase(t), t: t}, recordRemovals["EraseRecord"]
		d.db = d.openInstance().DB
		d.requireKnownLoss(d.openInstanceWithClockOffset(time.Minute), call, func(ctx context.Context) { d.requireError(call(ctx, d.db), nil) })
	})
}

// The operation stalls in each of its phases.
func TestResumedParentOperationKeepsDeletionAfterUnclaimedRepetition(t *testing.T) {
	for delay, isInterrupted := 100*time.Millisecond, true; isInterrupted && !t.Failed(); delay += 100 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			resume, isFinished := d.startAndDisconnect(operation, nil, func() { time.Sleep(delay) })
			isInterrupted = isInterrupted || !isFinished
			for id := range profileCount {
				key, target := memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Profile: strings.Repeat(".", 1000)}
				if record, _ := members.LoadRecord(d.t.Context(), d.db, key); record.Value.Email != target.Email {
					d.putMember(key, target)
				}
			}
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, lastProfileKey) })
			if err := resume(); err != nil {
				d.requireError(err, table.ErrParentChanged)
			}
			_, err := members.LoadRecord(d.t.Context(), d.db, lastProfileKey)
			d.requireError(err, ledger.ErrNotFound)
		})
	}
}

// The parent already equals the target, so the repetition by an earlier release stores nothing.
func TestStalledParentOperationKeepsCommitAfterRepetitionWithoutChange(t *testing.T) {
	for name, write := range laterWrites {
		t.Run(name, func(t *testing.T) {
			runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
				d.putProfiles("old")
				resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return operation(db, nil) })
				d.commitWrites(write)
				expected := d.exportParent("acme", table.ExportOptions{})
				err := resume()
				d.requireParent("acme", expected)
				if !errors.Is(err, ledger.ErrKeyExists) {
					d.requireError(err, table.ErrParentChanged)
				}
			})
		})
	}
}

// repeatWithoutClaim writes only the profiles that differ from the target, as an import or restore of an earlier release does.
func (d *database) repeatWithoutClaim() {
	d.commitWrites(func(tx *ledger.Tx) {
		for id := range profileCount {
			key, target := memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Profile: strings.Repeat(".", 1000)}
			if record, _ := members.GetRecord(tx, key); record.Value.Email != target.Email {
				members.PutRecord(tx, key, target)
			}
		}
	})
}

func TestRefusedParentOperationKeepsResultOfUnclaimedRepetition(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		var expected string
		err := operation(d.openInstance().DB, declareInterruptedMembers(lastOldEmail, func() {
			time.Sleep(5 * time.Second) // The other batches finish.
			d.repeatWithoutClaim()
			d.putMember(lastProfileKey, member{Email: "later"})
			expected = d.exportParent("acme", table.ExportOptions{})
		}))
		d.requireParent("acme", expected)
		d.requireError(err, table.ErrParentChanged)
	})
}

// The pause is at each point from the refusal to the end of the undo.
func TestResumedUndoKeepsResultOfUnclaimedRepetition(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
			resume, isFinished := d.startAndPauseAtLastBatch(operation, d.takeLastEmail, delay)
			isInterrupted = isInterrupted || !isFinished
			d.releaseLastEmail()
			d.repeatWithoutClaim()
			if err := resume(); err != nil && !errors.Is(err, ledger.ErrKeyExists) {
				d.requireError(err, table.ErrParentChanged)
			}
			d.requireParent("acme", export)
		})
	}
}

// The repetition selects its writes before the undo and commits them after it, as an import or restore of an earlier release may.
// The pause is at each point from the refusal to the end of the undo.
func TestUndoKeepsRecordsOfRunningUnclaimedRepetition(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "ambiguous-removal-start")
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
			resume, isFinished := d.startAndPauseAtLastBatch(operation, d.takeLastEmail, delay)
			isInterrupted = isInterrupted || !isFinished
			d.releaseLastEmail()
			changes := d.findDifferingProfiles()
			err := resume()
			if err != nil && !errors.Is(err, ledger.ErrKeyExists) {
				d.requireError(err, table.ErrParentChanged)
			}
			d.commitWrites(func(tx *ledger.Tx) {
				for key, target := range changes {
					members.PutRecord(tx, key, target)
				}
			})
			if undone := d.findDifferingProfiles(); len(undone) > 0 {
				bug.Errorf("delay=%v err=%v: %d profiles differ from their target after the repetition, expected 0", delay, err, len(undone))
			} else {
				d.requireParent("acme", export)
			}
		})
	}
}

// findDifferingProfiles returns the target of each profile that differs from it.
func (d *database) findDifferingProfiles() map[memberKey]member {
	d.t.Helper()
	targets := map[memberKey]member{}
	for id := range profileCount {
		key, target := memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Profile: strings.Repeat(".", 1000)}
		record, err := members.LoadRecord(d.t.Context(), d.db, key)
		if !errors.Is(err, ledger.ErrNotFound) {
			d.requireError(err, nil)
		}
		if record.Value.Email != target.Email {
			targets[key] = target
		}
	}
	return targets
}
