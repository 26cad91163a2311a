package removal_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/table"
)

var laterWrites = map[string]func(*ledger.Tx){
	"update": func(tx *ledger.Tx) { members.PutRecord(tx, lastProfileKey, member{Email: "later"}) },
	"insert": func(tx *ledger.Tx) { members.PutRecord(tx, memberKey{"acme", 1000}, member{Email: "later"}) },
	"delete": func(tx *ledger.Tx) { members.DeleteRecord(tx, lastProfileKey) },
}

func TestStalledParentOperationKeepsCommitAfterRepetition(t *testing.T) {
	for name, write := range laterWrites {
		for _, stall := range []string{"start", "check"} {
			t.Run(name+"/"+stall, func(t *testing.T) {
				runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
					var expected string
					var err error
					repeatAndWrite := func() {
						d.requireError(operation(d.db, nil), nil)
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
					d.requireError(err, nil)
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

// The operation stalls in each of its phases.
func TestResumedParentOperationKeepsDeletionAfterRepetition(t *testing.T) {
	for delay, isInterrupted := 100*time.Millisecond, true; isInterrupted && !t.Failed(); delay += 100 * time.Millisecond {
		isInterrupted = false
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			resume, isFinished := d.startAndDisconnect(operation, nil, func() { time.Sleep(delay) })
			isInterrupted = isInterrupted || !isFinished
			d.requireError(operation(d.db, nil), nil)
			d.commitWrites(laterWrites["delete"])
			d.requireError(resume(), nil)
			_, err := members.LoadRecord(d.t.Context(), d.db, lastProfileKey)
			d.requireError(err, ledger.ErrNotFound)
		})
	}
}

// The parent already equals the target, so the repetition changes nothing.
func TestStalledParentOperationKeepsCommitAfterRepetitionWithoutChange(t *testing.T) {
	for name, write := range laterWrites {
		t.Run(name, func(t *testing.T) {
			runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
				d.putProfiles("old")
				resume := d.startWithClockAhead(0, func(db *ledger.DB) error { return operation(db, nil) })
				d.requireError(operation(d.db, nil), nil)
				d.commitWrites(write)
				expected := d.exportParent("acme", table.ExportOptions{})
				err := resume()
				d.requireParent("acme", expected)
				d.requireError(err, nil)
			})
		})
	}
}

// putDifferingProfiles writes only the profiles that differ from the target of a parentOperation.
func (d *database) putDifferingProfiles() {
	d.commitWrites(func(tx *ledger.Tx) {
		for id := range profileCount {
			key, target := memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Profile: strings.Repeat(".", 1000)}
			if record, _ := members.GetRecord(tx, key); record.Value.Email != target.Email {
				members.PutRecord(tx, key, target)
			}
		}
	})
}

func TestRefusedParentOperationKeepsEqualWritesOfClient(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		var expected string
		err := operation(d.openInstance().DB, declareInterruptedMembers(lastOldEmail, func() {
			time.Sleep(5 * time.Second) // The other batches finish.
			d.putDifferingProfiles()
			d.putMember(lastProfileKey, member{Email: "later"})
			expected = d.exportParent("acme", table.ExportOptions{})
		}))
		d.requireParent("acme", expected)
		d.requireError(err, table.ErrParentChanged)
	})
}

// The import stalls before its first read. Its repetition finds the parent equal to the export.
func TestStalledImportKeepsRemovalAfterRepetitionWithoutChange(t *testing.T) {
	for name, remove := range map[string]func(*database){
		"erasure of stream, and put": func(d *database) {
			d.requireError(events.EraseStream(d.t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.putMember(memberKey{"acme", 1}, member{Email: "later"})
		},
		"erasure of idempotency record": func(d *database) {
			d.requireError(d.db.EraseIdempotencyRecord(d.t.Context(), ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"), jobtest.WithNewID()), nil)
		},
		"deletion of record and idempotency record": func(d *database) {
			var options engine.TransactionOptions
			orgs.WithIdempotencyParent("acme")(&options)
			records := d.listStoredEntries(options.IdempotencyNamespace+options.IdempotencyPrefix, "")
			d.commitWrites(func(tx *ledger.Tx) {
				members.DeleteRecord(tx, memberKey{"acme", 1})
				for _, record := range records {
					engine.UnwrapHandle(tx).GetTransaction().AddWrite(head.Write{Operation: head.OperationDelete, Key: record.Key})
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.inviteMember("acme", 1, "ada")
				export := d.exportParent("acme", table.ExportOptions{})
				call := newImportCall(t, export)
				resume := d.startWithClockAhead(0, call)
				d.requireError(call(d.db), nil)
				remove(d)
				d.requireReplayedImport(resume, export)
			})
		})
	}
}

// The repetition stores the only value of the export, and an erasure then removes that version.
func TestStalledImportKeepsErasureAfterRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		source := d.createOtherDatabase()
		source.putMember(stalledMember, member{Email: "secret@test"})
		export := source.exportParent("acme", table.ExportOptions{})
		call := newImportCall(t, export)
		resume := d.startWithClockAhead(0, call)
		d.requireError(call(d.db), nil)
		d.requireError(recordRemovals["EraseRecord"](t.Context(), d.db), nil)
		d.requireReplayedImport(resume, export)
	})
}

// The import stalls in each of its phases. The erasure of a stream leaves no version of the event that the repetition has stored.
func TestResumedImportKeepsErasureOfStreamAfterRepetition(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 50 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			source := d.createOtherDatabase()
			source.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") })
			export := source.exportParent("acme", table.ExportOptions{})
			call := newImportCall(t, export)
			resume, isFinished := d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error { return call(db) }, nil, func() { time.Sleep(delay) })
			isInterrupted = !isFinished
			time.Sleep(time.Second)
			d.requireError(call(d.db), nil)
			d.requireError(events.EraseStream(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.requireError(resume(), nil)
			if listed, err := events.LoadRange(t.Context(), d.db, table.Query{}); err != nil || len(listed) > 0 {
				t.Errorf("delay=%v: events=%v err=%v, expected none after the erasure", delay, listed, err)
			}
			d.expectReport(1, 0, 0)(d.importParent("acme", export, table.ImportOptions{Overwrite: true}))
		})
	}
}

// The import stalls in its only transaction. The floor of the erasure is then joined with another.
func TestResumedImportKeepsErasureWhoseFloorIsJoined(t *testing.T) {
	const maxFloorCount = 256
	logs := table.NewLog[memberKey, string]("logins", table.InGroup(orgs))
	runInDatabase(t, func(t *testing.T, d *database) {
		source := d.createOtherDatabase()
		source.commitWrites(func(tx *ledger.Tx) {
			logs.AppendRecord(tx, stalledMember, "secret@test")
			members.PutRecord(tx, stalledMember, member{Email: "imported"})
		})
		export, event := source.exportParent("acme", table.ExportOptions{}), source.listStoredEntries(keyrange.TableNamespace, "secret@test")[0]
		tables := declareInterruptedMembers("imported", func() {
			d.putMember(stalledMember, member{Email: "imported"})
			d.commitWrites(func(tx *ledger.Tx) { engine.UnwrapHandle(tx).GetTransaction().AddWrite(transfer.NewWrite(&event)) })
			// The floors of the first two streams have the longest common prefix, so they are joined first.
			streams := []memberKey{stalledMember, lastProfileKey}
			for id := range maxFloorCount {
				streams = append(streams, memberKey{fmt.Sprint(id), 1})
			}
			for _, stream := range streams {
				d.commitWrites(func(tx *ledger.Tx) { logs.AppendRecord(tx, stream, "other") })
				d.requireError(logs.EraseStream(t.Context(), d.db, stream, jobtest.WithNewID()), nil)
			}
		})
		stalled := d.OpenInstance(func(settings *config.Config) { settings.OperationTimeout = 24 * time.Hour }).DB
		_, importErr := orgs.ImportParent(t.Context(), stalled, "acme", strings.NewReader(export), table.ImportOptions{JobID: jobtest.NewID(), Tables: tables})
		if listed, err := logs.LoadRange(t.Context(), d.db, table.Query{}); err != nil || len(listed) > 0 {
			t.Fatalf("events=%v err=%v importErr=%v, expected none after the erasure", listed, err, importErr)
		}
		d.requireError(importErr, table.ErrParentChanged)
		d.requireError(newImportCall(t, export)(d.db), nil)
		// The partition has purged later values than the export, so the import adds a gap.
		metadata := regexp.MustCompile(`.*"(expired|ledger_parent_export)".*\n`)
		if stored := d.exportParent("acme", table.ExportOptions{}); metadata.ReplaceAllString(stored, "") != metadata.ReplaceAllString(export, "") {
			t.Errorf("export:\n%s\nexpected the records of:\n%s", stored, export)
		}
		listAfterEventOf := func(origin *database) error {
			listed, err := logs.LoadRange(t.Context(), origin.db, table.Query{})
			d.requireError(err, nil)
			return getError(logs.LoadRange(t.Context(), d.db, table.Query{After: listed[0].Position}))
		}
		d.requireError(listAfterEventOf(source), ledger.ErrHistoryUnavailable) // docs/limits.md states this limit.
		d.requireError(listAfterEventOf(d), nil)
	})
}

func TestResumedImportKeepsErasureOfIdempotencyRecord(t *testing.T) {
	checkRemovalOfImportedCall(t, func(d *database, options []ledger.TransactionOption, _ func()) {
		d.requireError(d.db.EraseIdempotencyRecord(d.t.Context(), append(options, jobtest.WithNewID())...), nil)
	})
}

// The protection of the import lapses, and retention trims the stub.
func TestResumedImportKeepsTrimmedErasureOfIdempotencyRecord(t *testing.T) {
	checkRemovalOfImportedCall(t, func(d *database, options []ledger.TransactionOption, disconnectImport func()) {
		disconnectImport()
		d.requireError(d.db.EraseIdempotencyRecord(d.t.Context(), append(options, jobtest.WithNewID())...), nil)
		d.requireError(orgs.DeclareIdempotencyRetention(d.db, time.Minute), nil)
		for range 4 {
			time.Sleep(8 * time.Minute)
			d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
		}
	})
}

// checkRemovalOfImportedCall stalls an import in its only transaction, while another call stores its idempotency record and removeRecord runs.
func checkRemovalOfImportedCall(t *testing.T, removeRecord func(d *database, options []ledger.TransactionOption, disconnectImport func())) {
	runInDatabase(t, func(t *testing.T, d *database) {
		source := d.createOtherDatabase()
		options := []ledger.TransactionOption{ledger.WithIdempotencyKey("imported-call"), orgs.WithIdempotencyParent("acme")}
		runCall := func(db *ledger.DB) ledger.Commit {
			commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				members.PutRecord(tx, stalledMember, member{Email: "imported"})
				return nil
			}, options...)
			d.requireError(err, nil)
			return commit
		}
		runCall(source.db)
		stalled := d.OpenInstance(func(settings *config.Config) { settings.OperationTimeout = 24 * time.Hour })
		tables := declareInterruptedMembers("imported", func() {
			runCall(d.db)
			removeRecord(d, options, stalled.DisconnectStore)
			stalled.ReconnectStore()
		})
		_, err := orgs.ImportParent(t.Context(), stalled.DB, "acme", strings.NewReader(source.exportParent("acme", table.ExportOptions{})), table.ImportOptions{JobID: jobtest.NewID(), Tables: tables})
		if runCall(d.db).IsReplay {
			t.Fatalf("IsReplay=true err=%v, expected a new commit after the erasure", err)
		}
		d.requireError(err, table.ErrParentChanged)
	})
}

// The protection of the import holds, so retention leaves no gap above its check.
func TestImportOfIdempotencyRecordSucceedsDuringRetention(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		source := d.createOtherDatabase()
		source.commitWrites(func(tx *ledger.Tx) { members.PutRecord(tx, stalledMember, member{Email: "imported"}) }, ledger.WithIdempotencyKey("ada"), orgs.WithIdempotencyParent("acme"))
		d.requireError(orgs.DeclareIdempotencyRetention(d.db, time.Minute), nil)
		expireCalls := func() {
			for _, org := range []string{"acme", "abc", "globex", "acme"} {
				d.commitWrites(func(*ledger.Tx) {}, ledger.WithIdempotencyKey("other"), orgs.WithIdempotencyParent(org))
				time.Sleep(2 * time.Minute)
				d.requireError(d.db.ApplyRetention(t.Context()), nil)
			}
		}
		expireCalls()
		stalled := d.OpenInstance(func(settings *config.Config) { settings.OperationTimeout = 24 * time.Hour }).DB
		options := table.ImportOptions{JobID: "stalled", Tables: declareInterruptedMembers("imported", expireCalls)}
		_, err := orgs.ImportParent(t.Context(), stalled, "acme", strings.NewReader(source.exportParent("acme", table.ExportOptions{})), options)
		d.requireError(err, nil)
		d.requireIntact(1)
	})
}

func newImportCall(t *testing.T, export string) func(*ledger.DB) error {
	return func(db *ledger.DB) error {
		_, err := orgs.ImportParent(t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "stalled", Overwrite: true})
		return err
	}
}

// requireReplayedImport expects that resume changes nothing, and that a new job then gives the parent the state of export.
func (d *database) requireReplayedImport(resume func() error, export string) {
	d.t.Helper()
	expected := d.exportParent("acme", table.ExportOptions{})
	d.requireError(resume(), nil)
	d.requireParent("acme", expected)
	d.requireError(getError(d.importParent("acme", export, table.ImportOptions{Overwrite: true})), nil)
	d.requireParent("acme", export)
}

// listStoredEntries returns the entries under the internal prefix whose values contain text. It expects at least one.
func (d *database) listStoredEntries(prefix, text string) (entries []tree.Entry) {
	d.t.Helper()
	scan := read.Scan{Keys: keyrange.ForPrefix(prefix), IncludesRecords: true}
	d.requireError(engine.UnwrapHandle(d.db).GetReader().ScanEntries(d.t.Context(), scan, read.Options{}, func(entry tree.Entry) bool {
		if strings.Contains(entry.Value, text) {
			entries = append(entries, entry)
		}
		return true
	}), nil)
	if len(entries) == 0 {
		d.t.Fatalf("prefix=%q text=%q: no entry, expected at least one", prefix, text)
	}
	return entries
}
