package removal_test

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

var lastProfileKey, lastOldEmail = memberKey{"acme", profileCount - 1}, fmt.Sprint("old", profileCount-1)

// parentOperation gives acme the profiles with the email prefix "old".
type parentOperation func(*ledger.DB, []table.Declaration) error

// runForEachParentOperation calls script with an import, an overwriting import and a restore. export is their result.
func runForEachParentOperation(t *testing.T, script func(d *database, operation parentOperation, export string)) {
	t.Helper()
	for _, name := range []string{"import", "overwrite", "restore"} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				target := d.putProfiles("old")
				export := d.exportParent("acme", table.ExportOptions{})
				if d.putProfiles("new"); name == "import" {
					d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
				}
				script(d, func(db *ledger.DB, tables []table.Declaration) (err error) {
					if name == "restore" {
						_, err = orgs.RestoreParent(t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{Tables: tables})
					} else {
						_, err = orgs.ImportParent(t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{Overwrite: name == "overwrite", Tables: tables})
					}
					return err
				}, export)
			}, withSmallBatches)
		})
	}
}

// startAndDisconnect runs operation on a new instance, and cuts that off once waitForPause has returned. resume returns the operation's result.
func (d *database) startAndDisconnect(operation parentOperation, tables []table.Declaration, waitForPause func()) (resume func() error, isFinished bool) {
	paused, result := d.openInstance(), make(chan error, 1)
	_, err := seats.LoadRecord(d.t.Context(), paused.DB, "initech") // The operation's first read then takes one round trip.
	d.requireError(err, ledger.ErrNotFound)
	go func() { result <- operation(paused.DB, tables) }()
	waitForPause()
	paused.DisconnectStore()
	time.Sleep(100 * time.Millisecond)
	return sync.OnceValue(func() error {
		paused.ReconnectStore()
		return <-result
	}), len(result) > 0
}

// startAndPauseAtLastBatch is startAndDisconnect for a pause at delay after interrupt, which runs in the transaction of the last profile.
func (d *database) startAndPauseAtLastBatch(operation parentOperation, interrupt func(), delay time.Duration) (resume func() error, isFinished bool) {
	reached := make(chan struct{})
	return d.startAndDisconnect(operation, declareInterruptedMembers(lastOldEmail, func() {
		interrupt()
		close(reached)
	}), func() {
		<-reached
		time.Sleep(delay)
	})
}

// declareMembersWithInterruptedCheck is declareInterruptedMembers that calls interrupt in the check of the last profile.
func declareMembersWithInterruptedCheck(interrupt func()) []table.Declaration {
	declared, interruptOnce := table.NewTable[memberKey, member]("members", table.InGroup(orgs)), sync.OnceFunc(interrupt)
	table.NewUniqueIndex(declared, "email", func(_ memberKey, m member) string { return m.Email })
	table.NewIndex(declared, "team", func(_ memberKey, m member) string {
		if m.Email == lastOldEmail {
			interruptOnce()
		}
		return m.Team
	})
	return []table.Declaration{declared}
}

func (d *database) takeLastEmail() { d.putMember(memberKey{"globex", 1}, member{Email: lastOldEmail}) }

func (d *database) releaseLastEmail() { d.putMember(memberKey{"globex", 1}, member{Email: "other"}) }

func TestResumedParentOperationKeepsLaterCommits(t *testing.T) {
	for delay, isInterrupted := 100*time.Millisecond, true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			resume, isFinished := d.startAndDisconnect(operation, nil, func() { time.Sleep(delay) })
			isInterrupted = isInterrupted || !isFinished
			d.requireError(operation(d.db, nil), nil)
			d.putMember(lastProfileKey, member{Email: "changed"})
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, memberKey{"acme", profileCount / 2}) })
			expected := d.exportParent("acme", table.ExportOptions{})
			if err := resume(); err != nil && !errors.Is(err, ledger.ErrKeyExists) {
				d.requireError(err, table.ErrParentChanged)
			}
			d.requireParent("acme", expected)
		})
	}
}

// The pause is at each point from the refusal to the end of the undo.
func TestResumedUndoKeepsResultOfRepetition(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
			resume, isFinished := d.startAndPauseAtLastBatch(operation, d.takeLastEmail, delay)
			isInterrupted = isInterrupted || !isFinished
			d.releaseLastEmail()
			d.requireError(operation(d.db, nil), nil)
			if err := resume(); !errors.Is(err, ledger.ErrKeyExists) {
				d.requireError(err, table.ErrParentChanged)
			}
			d.requireParent("acme", export)
		})
	}
}

// The repetition has found most records equal to its target, and the first call undoes them during that check.
func TestRepetitionWritesWhatWasUndoneDuringItsCheck(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
		resume, _ := d.startAndPauseAtLastBatch(operation, d.takeLastEmail, 0)
		d.requireError(operation(d.openInstance().DB, declareMembersWithInterruptedCheck(func() {
			d.requireError(resume(), ledger.ErrKeyExists)
			d.releaseLastEmail()
		})), nil)
		d.requireParent("acme", export)
	})
}

// Nobody repeats the operation. One commit precedes the operation's write, and one repeats a value that it has written.
func TestParentOperationAndItsUndoKeepConcurrentCommits(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		firstKey, first := memberKey{"acme", 0}, member{Email: "old0", Profile: strings.Repeat(".", 1000)}
		err := operation(d.db, declareInterruptedMembers(lastOldEmail, func() {
			d.putMember(firstKey, first)
			d.putMember(lastProfileKey, member{Email: "changed"})
		}))
		if d.requireError(err, table.ErrParentChanged); !strings.Contains(fmt.Sprint(err), "partly changed") {
			d.t.Errorf("err=%v, expected it to report the record that was not undone", err)
		}
		for key, expected := range map[memberKey]string{firstKey: first.Email, lastProfileKey: "changed"} {
			if record, err := members.LoadRecord(d.t.Context(), d.db, key); err != nil || record.Value.Email != expected {
				d.t.Errorf("key=%v email=%q err=%v, expected %q", key, record.Value.Email, err, expected)
			}
		}
		_, err = membersByEmail.LoadRecord(d.t.Context(), d.db, "old1")
		d.requireError(err, ledger.ErrNotFound)
	})
}

// The erasure also removes the claim of the repetition.
func TestResumedParentOperationWritesNothingAfterErasure(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		err := operation(d.openInstance().DB, declareMembersWithInterruptedCheck(func() {
			d.requireError(errors.Join(operation(d.db, nil), orgs.EraseParent(d.t.Context(), d.db, "acme", jobtest.WithNewID())), nil)
		}))
		d.requireError(err, table.ErrParentChanged)
		d.requireIntact(0)
	})
}

// replacedInput has the content replacement from its second pass on.
type replacedInput struct {
	*strings.Reader
	replacement string
}

func (i replacedInput) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		i.Reset(i.replacement)
	}
	return i.Reader.Seek(offset, whence)
}

func TestImportOfReplacedInputIsUndone(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putProfiles("old")
		checked := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("new")
		target := d.createOtherDatabase()
		_, err := orgs.ImportParent(t.Context(), target.db, "acme", replacedInput{strings.NewReader(checked), d.exportParent("acme", table.ExportOptions{})}, table.ImportOptions{})
		d.requireError(err, ledger.ErrInvalidArgument)
		target.requireIntact(0)
	}, withSmallBatches)
}

// The replacement starts with all of the checked changes.
func TestImportOfExtendedInputIsUndone(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", -1}, member{Email: "checked"})
		checked := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("new")
		target := d.createOtherDatabase()
		target.putMember(memberKey{"acme", -1}, member{Email: "earlier"})
		expected := target.exportParent("acme", table.ExportOptions{})
		_, err := orgs.ImportParent(t.Context(), target.db, "acme", replacedInput{strings.NewReader(checked), d.exportParent("acme", table.ExportOptions{})}, table.ImportOptions{Overwrite: true})
		if d.requireError(err, ledger.ErrInvalidArgument); strings.Contains(err.Error(), "partly changed") {
			t.Errorf("err=%v, expected a complete undo", err)
		}
		target.requireParent("acme", expected)
	}, withSmallBatches)
}

func TestRefusedImportWithIdempotencyRecordIsUndone(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		empty := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("old")
		d.commitWrites(func(*ledger.Tx) {}, ledger.WithIdempotencyKey("request"), orgs.WithIdempotencyParent("acme"))
		target := d.createOtherDatabase()
		_, err := target.importParent("acme", d.exportParent("acme", table.ExportOptions{}), table.ImportOptions{Tables: declareInterruptedMembers(lastOldEmail, target.takeLastEmail)})
		if d.requireError(err, ledger.ErrKeyExists); strings.Contains(err.Error(), "partly changed") {
			t.Errorf("err=%v, expected a complete undo", err)
		}
		target.requireParent("acme", empty)
	}, withSmallBatches)
}

// During the pause the protection lapses, and a policy trims the history that both the operation and its undo need.
func TestParentOperationWithLapsedProtectionKeepsRecords(t *testing.T) {
	for isRepeated, pattern := range map[bool]string{false: "partly changed.*history is unavailable", true: "superseded"} {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			paused, expected := d.openInstance(), ""
			err := operation(paused.DB, declareInterruptedMembers(lastOldEmail, func() {
				time.Sleep(10 * time.Second) // The other batches finish.
				paused.DisconnectStore()
				if isRepeated {
					d.requireError(operation(d.db, nil), nil)
				} else {
					d.takeLastEmail()
				}
				d.putMember(memberKey{"acme", 0}, member{Email: "changed"})
				d.requireError(members.DeclareRetention(d.db, ledger.Retention{HistoryAge: 10 * time.Minute}), nil)
				for range 2 {
					d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
					time.Sleep(8 * time.Minute)
				}
				d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
				expected = d.exportParent("acme", table.ExportOptions{})
				paused.ReconnectStore()
			}))
			d.requireParent("acme", expected)
			if !regexp.MustCompile(pattern).MatchString(fmt.Sprint(err)) {
				d.t.Errorf("err=%v, expected %q", err, pattern)
			}
		})
	}
}
