package tenant_test

import (
	"context"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

var buildOptions = table.BuildOptions{RefuseOlderWriters: true}

func (f *fixture) buildFunctionIndex() {
	f.t.Helper()
	f.members = declareMembers()
	f.requireError(table.NewIndex(f.members, "name", func(_ memberKey, value member) string { return value.Name }).BuildIndex(f.t.Context(), f.db, buildOptions), nil)
}

func (f *fixture) buildFieldIndex() {
	f.t.Helper()
	f.members = declareMembers()
	f.requireError(table.DeclareIndex[string](f.members, "name", table.OnField("Name")).BuildIndex(f.t.Context(), f.db, buildOptions), nil)
}

// interruptRestoreOfDeletedMembers leaves the job "restore" unfinished, which returns all members.
func (f *fixture) interruptRestoreOfDeletedMembers() {
	call := f.newRestore(f.putMembers(0, memberCount, "old"))
	f.requireError(orgs.DeleteParent(f.t.Context(), f.db, "acme", ledger.WithJobID("deletion")), nil)
	f.interruptJob("restore", call, f.hasName(0, "old"))
}

func TestRestoreKeepsRangeDeletionOfAbsentRecord(t *testing.T) {
	lastMember := table.Query{Prefix: tuple.Tuple{"acme", memberCount - 1}}
	for name, deleteRange := range map[string]func(f *fixture){
		"with indexes": func(f *fixture) { f.commitWrites(func(tx *ledger.Tx) { f.members.DeleteRange(tx, lastMember) }) },
		"across parents": func(f *fixture) {
			f.commitWrites(func(tx *ledger.Tx) {
				f.members.DeleteRange(tx, table.Query{Start: lastMember.Prefix, End: tuple.Tuple{"globex"}})
			})
		},
		"in batches": func(f *fixture) { f.requireError(f.members.DeleteRangeInBatches(f.t.Context(), f.db, lastMember), nil) },
		"among many": func(f *fixture) {
			f.commitWrites(func(tx *ledger.Tx) { f.members.DeleteRange(tx, lastMember) })
			for number := range 100 {
				f.commitWrites(func(tx *ledger.Tx) {
					f.members.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{"acme", -1 - 2*number}})
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				f.interruptRestoreOfDeletedMembers()
				deleteRange(f)
				f.requireError(getError(admin.ResumeJob(f.t.Context(), f.db, "restore")), table.ErrParentChanged)
				if name := f.readName(memberCount - 1); name != "" {
					f.t.Errorf("name=%q, expected no record", name)
				}
			})
		})
	}
}

func TestRestoreIgnoresRangeDeletionsOfOtherKeys(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		// Its keys precede those of members in each parent.
		devices := table.NewTable[memberKey, string]("devices", table.InGroup(orgs))
		f.interruptRestoreOfDeletedMembers()
		f.commitWrites(func(tx *ledger.Tx) {
			devices.DeleteRange(tx, table.Query{Start: tuple.Tuple{"a"}, End: tuple.Tuple{"z"}})
			f.members.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{"acme", 0}})
			audit.DeleteStream(tx, "acme")
		})
		f.requireError(getError(admin.ResumeJob(f.t.Context(), f.db, "restore")), nil)
		f.requireNames(map[string]int{"old": memberCount - 1})
	})
}

func TestErasureLeavesNoBoundOfRangeDeletion(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		type streamKey struct{ Org, User string }
		logins, key := table.NewLog[streamKey, string]("logins", table.InGroup(orgs)), streamKey{"acme", "adalovelace"}
		f.interruptRestoreOfDeletedMembers()
		f.commitWrites(func(tx *ledger.Tx) { logins.DeleteStream(tx, key) })
		f.requireError(orgs.EraseParent(f.t.Context(), f.db, "acme", ledger.WithJobID("erasure")), nil)
		if report, err := remnants.SearchStore(f.t.Context(), f.database.GetStore(), regexp.MustCompile(key.User)); err != nil || len(report.ObjectNames) > 0 {
			f.t.Errorf("objects=%v err=%v, expected none with the erased key", report.ObjectNames, err)
		}
	})
}

func TestRestoreReturnsNoIdempotencyRecordOfCanceledImport(t *testing.T) {
	for name, removedText := range map[string]string{"with origin": `^$`, "without origin": `,"indexes":\{"commit":[^}]*\}`} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				inviteMember := func(f *fixture) ledger.Commit {
					return f.commitWrites(func(tx *ledger.Tx) {
						f.members.PutRecord(tx, memberKey{"acme", memberCount}, newMember(memberCount, "invited"))
					},
						ledger.WithIdempotencyKey("invitation"), orgs.WithIdempotencyParent("acme"))
				}
				source, restore := newFixture(f.t), f.newRestore(f.putMembers(-1, 0, "owner"))
				source.putMembers(0, memberCount, "imported")
				inviteMember(source)
				f.interruptJob("import", f.newImport(regexp.MustCompile(removedText).ReplaceAllString(source.exportParent(), "")), f.hasName(memberCount/2, "imported"))
				f.cancelJob("import")
				f.requireError(restore(f.db, "restore"), nil)
				inviteMember(f)
				f.requireNames(map[string]int{"owner": 1, "invited": 1})
			})
		})
	}
}

func TestRestoreReturnsValueThatErasureHasKept(t *testing.T) {
	for name, buildIndex := range map[string]func(*fixture){"field": (*fixture).buildFieldIndex, "function": (*fixture).buildFunctionIndex} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				f.putMembers(0, 1, "secret")
				restore := f.newRestore(f.putMembers(0, 1, "kept"))
				buildIndex(f)
				f.requireError(f.members.EraseHistory(f.t.Context(), f.db, memberKey{"acme", 0}, ledger.WithJobID("erasure")), nil)
				f.putMembers(0, 1, "later")
				f.requireError(restore(f.db, "restore"), nil)
				f.requireNames(map[string]int{"kept": 1})
			})
		})
	}
}

func TestJobAndCancellationContinueAfterBuildOfFieldIndex(t *testing.T) {
	for expectedName, finishJob := range map[string]func(context.Context, *ledger.DB, string) (admin.Job, error){"old": admin.ResumeJob, "current": admin.CancelJob} {
		runInDatabase(t, func(f *fixture) {
			f.interruptRestoreOfOldNames()
			db := f.openInstanceWithHook(2, f.buildFieldIndex) // The first commit of a cancellation precedes its check.
			f.requireError(getError(finishJob(f.t.Context(), db, "restore")), nil)
			f.requireNames(map[string]int{expectedName: memberCount})
		})
	}
}

func TestCheckOfRestoreIncludesCounts(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.putMembers(0, memberCount, "old")
		restore := f.newRestore(f.putMembers(memberCount-1, memberCount, strings.Repeat("x", 2000)))
		f.putMembers(0, memberCount, "current")
		f.members = declareMembers()
		f.requireError(table.DeclareCount[string](f.members, "count", table.OnField("Name")).BuildIndex(f.t.Context(), f.db, buildOptions), nil)
		f.requireError(restore(f.db, "restore"), ledger.ErrTooLarge)
		f.requireNames(map[string]int{"current": memberCount})
	})
}

func TestImportResumesInCopyWithoutHistory(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runInDatabase(t, func(f *fixture) {
			f.putMembers(0, memberCount, "imported")
			call := f.newImport(f.exportParent())
			f.putMembers(0, memberCount, "current")
			f.interruptJob("import", call, f.hasName(0, "imported"))
			if !isDeleted {
				f.switchToCopyWithoutHistory()
				f.requireError(call(f.db, "import"), nil)
				f.requireNames(map[string]int{"imported": memberCount})
				return
			}
			f.commitWrites(func(tx *ledger.Tx) { f.members.DeleteRecord(tx, memberKey{"acme", memberCount - 1}) })
			f.switchToCopyWithoutHistory()
			if f.requireError(call(f.db, "import"), ledger.ErrHistoryUnavailable); f.readName(memberCount-1) != "" {
				f.t.Error("the deleted member has a record, expected none")
			}
		})
	}
}

func TestImportKeepsDeletionInTableThatItHasYetToCreate(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		source := newFixture(f.t)
		source.putMembers(0, 1, "imported")
		call := f.newImport(source.exportParent())
		f.interruptJob("import", call, func() bool { return getError(admin.GetJob(f.t.Context(), f.db, "import")) == nil })
		f.requireError(f.members.DeleteRangeInBatches(f.t.Context(), f.db, acmeQuery), nil)
		f.requireError(call(f.db, "import"), table.ErrParentChanged)
		f.requireNames(map[string]int{})
	})
}

// At the timestamp, only one table has a record. Its drop ends between the check of the restore and the start of the job.
func TestRestoreFinishesAfterDropOfItsOnlyTable(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		runInDatabase(t, func(f *fixture) {
			notes := table.NewTable[memberKey, string]("notes", table.InGroup(orgs))
			call := f.newRestore(f.commitWrites(func(tx *ledger.Tx) { notes.PutRecord(tx, memberKey{"acme", 0}, "note") }).Timestamp)
			f.putMembers(0, 2, "later")
			dropNotes := sync.OnceFunc(func() { f.requireError(notes.DropTable(f.t.Context(), f.db, ledger.WithJobID("drop")), nil) })
			err := call(f.openInstance(func(context.Context) error {
				if dropNotes(); isInterrupted && getError(admin.GetJob(f.t.Context(), f.db, "restore")) == nil {
					return errCrash
				}
				return nil
			}), "restore")
			if isInterrupted {
				f.requireError(err, errCrash)
				err = getError(admin.ResumeJob(f.t.Context(), f.db, "restore"))
			}
			f.requireError(err, nil)
			f.requireState("restore", admin.JobCompleted)
			f.requireNames(map[string]int{})
			f.requireError(call(f.db, "later"), ledger.ErrNotFound)
		})
	}
}
