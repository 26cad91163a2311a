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

// Each record takes the email of a record in another batch.
func TestRestoreUndoesRotationOfUniqueValues(t *testing.T) {
	const recordCount = 150
	for timeout, isInterrupted := 300*time.Millisecond, true; isInterrupted; timeout += 300 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			rotateEmails := func(offset int) ledger.Commit {
				return d.commitWrites(func(tx *ledger.Tx) {
					for id := range recordCount {
						members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint((id + offset) % recordCount), Profile: strings.Repeat(".", 200)})
					}
				})
			}
			first := rotateEmails(0)
			export := d.exportParent("acme", table.ExportOptions{})
			rotateEmails(recordCount / 3)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			killed := d.openInstance()
			_, err := orgs.RestoreParent(ctx, killed.DB, "acme", first.Timestamp, table.RestoreOptions{JobID: "stalled"})
			if isInterrupted = ctx.Err() != nil; !isInterrupted {
				d.requireError(err, nil)
				d.requireParent("acme", export)
			}
			killed.DisconnectStore()
			time.Sleep(time.Second)
			_, err = d.restoreParent("acme", first, table.RestoreOptions{JobID: "stalled"})
			d.requireError(err, nil)
			d.requireParent("acme", export)
			d.requireIntact(recordCount)
		}, withSmallBatches)
	}
}

func TestRestoreKeepsHistoryUniquenessAndErasures(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		tooEarly := d.inviteMember("globex", 1, "gil@test")
		d.inviteMember("acme", 1, "ada@test")
		d.putMember(memberKey{"acme", 9}, member{Email: "secret@test"})
		before := d.inviteMember("acme", 2, "bob@test")
		d.inviteMember("acme", 1, "eve@test")
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 9}, jobtest.WithNewID()), nil)
		d.inviteMember("acme", 3, "cy@test")
		d.putMember(memberKey{"globex", 1}, member{Email: "ada@test"})
		d.expectRefusal(ledger.ErrKeyExists, "ada@test")(d.restoreParent("acme", before, table.RestoreOptions{}))
		d.expectRefusal(ledger.ErrNotFound, "nothing to restore")(d.restoreParent("acme", tooEarly, table.RestoreOptions{}))
		d.expectRefusal(ledger.ErrInvalidArgument, "orgs/event")(d.restoreParent("acme", before, table.RestoreOptions{Exclude: []string{"orgs/event"}}))
		after := d.putMember(memberKey{"globex", 1}, member{Email: "gil@test"})
		export := d.exportParent("acme", table.ExportOptions{})

		d.expectReport(2, 3, 1)(d.restoreParent("acme", before, table.RestoreOptions{DryRun: true}))
		d.expectReport(2, 1, 1)(d.restoreParent("acme", before, table.RestoreOptions{Exclude: []string{"orgs/events"}}))
		d.expectReport(0, 2, 1)(d.restoreParent("acme", before, table.RestoreOptions{}))
		if record, err := membersByEmail.LoadRecord(t.Context(), d.db, "ada@test"); err != nil || record.Timestamp <= after.Timestamp {
			t.Fatalf("record=%+v err=%v, expected a version above %d", record, err, after.Timestamp)
		}
		d.requireIntact(3)
		d.requireSecretCount(0)
		d.expectReport(5, 0, 0)(d.restoreParent("acme", after, table.RestoreOptions{}))
		d.requireParent("acme", export)

		d.requireError(events.EraseStream(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.expectRefusal(ledger.ErrHistoryUnavailable, "exclude")(d.restoreParent("acme", before, table.RestoreOptions{}))
		d.expectReport(2, 1, 1)(d.restoreParent("acme", before, table.RestoreOptions{Exclude: []string{"orgs/events"}}))
	})
}

// The restore is cut off at each point, while another instance erases what it is about to write.
func TestPausedRestoreWritesNoErasedValue(t *testing.T) {
	ada := memberKey{"acme", 1}
	for name, erase := range map[string]func(context.Context, *ledger.DB) error{
		"history": func(ctx context.Context, db *ledger.DB) error {
			return members.EraseHistory(ctx, db, ada, jobtest.WithNewID())
		},
		"record": func(ctx context.Context, db *ledger.DB) error {
			return members.EraseRecord(ctx, db, ada, jobtest.WithNewID())
		},
		"parent": func(ctx context.Context, db *ledger.DB) error {
			return orgs.EraseParent(ctx, db, "acme", jobtest.WithNewID())
		},
	} {
		for delay, isFinished := time.Duration(0), false; !isFinished; delay += 20 * time.Millisecond {
			runInDatabase(t, func(t *testing.T, d *database) {
				before := d.putMember(ada, member{Email: "secret@test"})
				d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, ada) })
				paused, result := d.openInstance(), make(chan error, 1)
				go func() {
					_, err := orgs.RestoreParent(t.Context(), paused.DB, "acme", before.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()})
					result <- err
				}()
				time.Sleep(delay)
				paused.DisconnectStore()
				time.Sleep(200 * time.Millisecond)
				_, err := members.LoadRecord(t.Context(), d.db, ada)
				if isFinished = err == nil; !isFinished {
					d.requireError(erase(t.Context(), d.db), nil)
				}
				paused.ReconnectStore()
				restoreErr := <-result
				if _, err := members.LoadRecord(t.Context(), d.db, ada); !isFinished && !errors.Is(err, ledger.ErrNotFound) {
					t.Errorf("erasure of the %s, delay=%v: restoreErr=%v err=%v, expected ErrNotFound", name, delay, restoreErr, err)
				}
			})
		}
	}
}

func TestRestoreBelowIndexBuildNeedsDeclarationAndNoDuplicate(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		unindexed := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
		var commits []ledger.Commit
		for _, email := range []string{"ada@test", "old@test", "new@test"} {
			commits = append(commits, d.commitWrites(func(tx *ledger.Tx) {
				unindexed.PutRecord(tx, memberKey{"acme", 1}, member{Email: "ada@test"})
				unindexed.PutRecord(tx, memberKey{"acme", 2}, member{Email: email})
			}))
		}
		d.requireError(errors.Join(membersByEmail.BuildIndex(t.Context(), d.db, table.BuildOptions{}), membersByTeam.BuildIndex(t.Context(), d.db, table.BuildOptions{})), nil)
		target, declared := d.createOtherDatabase(), table.RestoreOptions{Tables: []table.Declaration{members}}
		target.expectReport(2, 0, 0)(target.importParent("acme", d.exportParent("acme", table.ExportOptions{}), table.ImportOptions{}))
		target.requireIntact(2)
		d.expectRefusal(table.ErrSchemaMismatch, "Tables")(d.restoreParent("acme", commits[1], table.RestoreOptions{}))
		d.expectRefusal(ledger.ErrKeyExists, "ada@test")(d.restoreParent("acme", commits[0], declared))
		d.expectReport(1, 0, 0)(d.restoreParent("acme", commits[1], declared))
		d.requireIntact(2)
	})
}
