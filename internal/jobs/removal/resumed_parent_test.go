package removal_test

import (
	"errors"
	"fmt"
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

// parentOperation gives acme the profiles with the email prefix "old". Its job ID is "stalled".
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
						_, err = orgs.RestoreParent(t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{JobID: "stalled", Tables: tables})
					} else {
						_, err = orgs.ImportParent(t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "stalled", Overwrite: name == "overwrite", Tables: tables})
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
			d.requireError(resume(), nil)
			d.requireParent("acme", expected)
		})
	}
}

// Nobody repeats the operation. One commit precedes the operation's write, and one repeats a value that it has written.
func TestParentOperationAndItsCancellationKeepConcurrentCommits(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		firstKey, first := memberKey{"acme", 0}, member{Email: "old0", Profile: strings.Repeat(".", 1000)}
		err := operation(d.db, declareInterruptedMembers(lastOldEmail, func() {
			d.putMember(firstKey, first)
			d.putMember(lastProfileKey, member{Email: "changed"})
		}))
		if d.requireError(err, table.ErrParentChanged); !strings.Contains(fmt.Sprint(err), "partly changed") {
			d.t.Errorf("err=%v, expected it to report the partial change", err)
		}
		d.cancelStalledJob(0)
		for key, expected := range map[memberKey]string{firstKey: first.Email, lastProfileKey: "changed"} {
			if record, err := members.LoadRecord(d.t.Context(), d.db, key); err != nil || record.Value.Email != expected {
				d.t.Errorf("key=%v email=%q err=%v, expected %q", key, record.Value.Email, err, expected)
			}
		}
		_, err = membersByEmail.LoadRecord(d.t.Context(), d.db, "old1")
		d.requireError(err, ledger.ErrNotFound)
	})
}

func TestResumedParentOperationWritesNothingAfterErasure(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		err := operation(d.openInstance().DB, declareMembersWithInterruptedCheck(func() {
			d.requireError(errors.Join(operation(d.db, nil), orgs.EraseParent(d.t.Context(), d.db, "acme", jobtest.WithNewID())), nil)
		}))
		d.requireError(err, nil)
		d.requireIntact(0)
	})
}

func TestRefusedImportWithIdempotencyRecordIsCanceled(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		empty := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("old")
		d.commitWrites(func(*ledger.Tx) {}, ledger.WithIdempotencyKey("request"), orgs.WithIdempotencyParent("acme"))
		target := d.createOtherDatabase()
		_, err := target.importParent("acme", d.exportParent("acme", table.ExportOptions{}), table.ImportOptions{JobID: "stalled", Tables: declareInterruptedMembers(lastOldEmail, target.takeLastEmail)})
		d.requireError(err, ledger.ErrKeyExists)
		target.cancelStalledJob(0)
		target.requireParent("acme", empty)
	}, withSmallBatches)
}

// During the pause the protection lapses, and a policy trims the history that the operation needs.
func TestParentOperationWithLapsedProtectionKeepsRecords(t *testing.T) {
	for isRepeated, pattern := range map[bool]string{false: "partly changed", true: "<nil>"} {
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
