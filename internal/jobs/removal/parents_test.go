package removal_test

import (
	"cmp"
	"errors"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func withSmallBatches(settings *config.Config) { settings.MaxHeadSize = 64 << 10 }

// exportParent returns the export of org.
func (d *database) exportParent(org string, options table.ExportOptions) string {
	d.t.Helper()
	var output strings.Builder
	_, err := orgs.ExportParent(d.t.Context(), d.db, org, &output, options)
	d.requireError(err, nil)
	return output.String()
}

// requireParent compares the current state of org with an export, whose header may differ.
func (d *database) requireParent(org, export string) {
	d.t.Helper()
	_, actual, _ := strings.Cut(d.exportParent(org, table.ExportOptions{}), "\n")
	if _, expected, _ := strings.Cut(export, "\n"); actual != expected {
		d.t.Fatalf("export:\n%.2000s\nexpected:\n%.2000s", actual, expected)
	}
}

// importParent and restoreParent start a new job, unless options has an ID.
func (d *database) importParent(org, export string, options table.ImportOptions) (table.ChangeReport, error) {
	options.JobID = cmp.Or(options.JobID, jobtest.NewID())
	return orgs.ImportParent(d.t.Context(), d.db, org, strings.NewReader(export), options)
}

func (d *database) restoreParent(org string, commit ledger.Commit, options table.RestoreOptions) (table.ChangeReport, error) {
	options.JobID = cmp.Or(options.JobID, jobtest.NewID())
	return orgs.RestoreParent(d.t.Context(), d.db, org, commit.Timestamp, options)
}

// expectReport returns a function that checks the results of an import or a restore.
func (d *database) expectReport(writtenCount, deletedCount, erasedCount int64) func(table.ChangeReport, error) {
	return func(report table.ChangeReport, err error) {
		d.t.Helper()
		if expected := (table.ChangeReport{WrittenCount: writtenCount, DeletedCount: deletedCount, ErasedCount: erasedCount}); err != nil || report != expected {
			d.t.Fatalf("report=%+v err=%v, expected %+v", report, err, expected)
		}
	}
}

// expectRefusal returns a function that requires the error expected, and that the database has not changed.
func (d *database) expectRefusal(expected error, text string) func(table.ChangeReport, error) {
	countVersions := func() int64 {
		report, err := admin.ExportRecords(d.t.Context(), d.db, io.Discard, admin.ExportOptions{History: true})
		d.requireError(err, nil)
		return report.RecordCount
	}
	earlierCount := countVersions()
	return func(_ table.ChangeReport, err error) {
		d.t.Helper()
		if count := countVersions(); !errors.Is(err, expected) || !strings.Contains(err.Error(), text) || count != earlierCount {
			d.t.Errorf("err=%v versionCount=%d, expected %v with %q, and %d versions", err, count, expected, text, earlierCount)
		}
	}
}

func (d *database) createOtherDatabase() *database {
	other := &database{Database: ledgertest.NewDatabase(d.t), t: d.t, options: d.options}
	other.db = other.openInstance().DB
	return other
}

// inviteMember writes a record, an event, a counter and an idempotency record.
func (d *database) inviteMember(org string, id int, email string) ledger.Commit {
	d.t.Helper()
	return d.commitWrites(func(tx *ledger.Tx) {
		members.PutRecord(tx, memberKey{org, id}, member{Email: email, Team: "staff"})
		events.AppendRecord(tx, org, email)
		seats.AddValue(tx, org, 1)
	}, ledger.WithIdempotencyKey(email), orgs.WithIdempotencyParent(org))
}

func TestParentMovesToAnotherDatabase(t *testing.T) {
	type mixedKey struct {
		Org, Text string
		Digest    [2]byte
		Number    uint64
		Ratio     float64
		IsSet     bool
		Time      time.Time
	}
	mixed := table.NewTableWithCodec[mixedKey]("mixed", table.BytesCodec[string]{}, table.InGroup(orgs))
	table.NewMultivaluedIndex(mixed, "keys", func(key mixedKey, value string) []mixedKey { return []mixedKey{key, {}}[:len(value)%3] })
	runInDatabase(t, func(t *testing.T, d *database) {
		d.inviteMember("acme", 1, "ada@test")
		d.inviteMember("acme2", 1, "bob@test")
		values := []string{"", "null", "\xff", `{"a": 1}`, "\"\u202e\"", `"\ud800"`, `"<\u003c"`, strings.Repeat("1", 5000)}
		d.commitWrites(func(tx *ledger.Tx) {
			for index, value := range values {
				mixed.PutRecord(tx, mixedKey{"acme", value[:min(len(value), 9)], [2]byte{0xab}, math.MaxUint64, 1 / float64(index), true, time.Unix(int64(index)<<36-1<<36, 1)}, value)
			}
		})
		export, target := d.exportParent("acme", table.ExportOptions{}), d.createOtherDatabase()
		target.expectReport(4+int64(len(values)), 0, 0)(target.importParent("acme", export, table.ImportOptions{}))
		target.expectReport(0, 0, 0)(target.importParent("acme", "\ufeff"+strings.ReplaceAll(export, "\n", "\r\n\r\n"), table.ImportOptions{}))
		target.requireParent("acme", export)
		target.requireIntact(1)
		if report, err := mixed.VerifyIndexes(t.Context(), target.db); err != nil || report.FaultCount > 0 {
			t.Fatalf("report=%+v err=%v, expected no fault", report, err)
		}
		if !target.inviteMember("acme", 1, "ada@test").IsReplay {
			t.Fatal("the idempotency record was not imported")
		}
		original, err := events.LoadRange(t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}})
		d.requireError(err, nil)
		target.inviteMember("acme", 2, "cy@test")
		if later, err := events.LoadRange(t.Context(), target.db, table.Query{After: original[0].Position}); err != nil || len(later) != 1 {
			t.Fatalf("events=%v err=%v, expected one after the position from the first database", later, err)
		}
	})
}

func TestImportOfParentChangesNothingOnConflict(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.inviteMember("acme", 1, "ada@test")
		export, withoutEvents := d.exportParent("acme", table.ExportOptions{}), d.exportParent("acme", table.ExportOptions{Exclude: []string{"orgs/events"}})
		declared := table.ImportOptions{Overwrite: true, Tables: []table.Declaration{members}}
		d.inviteMember("acme", 2, "bob@test")
		d.expectRefusal(ledger.ErrKeyExists, `counter "orgs/seats"`)(d.importParent("acme", export, table.ImportOptions{}))
		d.expectRefusal(table.ErrSchemaMismatch, "another parent")(d.importParent("copy", export, table.ImportOptions{}))
		d.expectRefusal(ledger.ErrKeyExists, `unique index "email"`)(d.importParent("copy", export, declared))
		edited := strings.Replace(export, `"Email":"ada@test"`, `"Email":"copy@test"`, 1)
		d.expectRefusal(table.ErrSchemaMismatch, "edited")(d.importParent("acme", edited, table.ImportOptions{Overwrite: true}))
		d.expectReport(4, 0, 0)(d.importParent("copy", edited, declared))
		d.expectReport(1, 1, 0)(d.importParent("acme", withoutEvents, table.ImportOptions{Overwrite: true}))
		d.requireIntact(2)
	})
}

func TestMalformedExportOfParentIsRefused(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.inviteMember("acme", 1, "ada@test")
		d.inviteMember("acme", 2, "bob@test")
		export, target := d.exportParent("acme", table.ExportOptions{}), d.createOtherDatabase()
		for _, test := range []struct {
			old, replacement, text string
			expected               error
		}{
			{export, "", "empty", ledger.ErrInvalidArgument},
			{export, export + export, "expected one export", ledger.ErrInvalidArgument},
			{export, `{"ledger_export":{"version":2}}`, "does not start", ledger.ErrInvalidArgument},
			{`{"ledger_parent_export_end":{"record_count":7}}`, "", "truncated", ledger.ErrInvalidArgument},
			{`"record_count":7`, `"record_count":8`, "has 7 records", ledger.ErrInvalidArgument},
			{`"version":1`, `"version":2`, "version 2", ledger.ErrNewerFormat},
			{`"group":"orgs"`, `"group":"teams"`, `group "teams"`, ledger.ErrInvalidArgument},
			{`"orgs/seats"`, `"orgs/a b"`, "line 2", ledger.ErrInvalidArgument},
			{`"value":2}`, `"value":"two"}`, "line 3", ledger.ErrInvalidArgument},
			{`"key":[2]`, `"key":[1]`, "out of order", ledger.ErrInvalidArgument},
			{`"key":[2]`, `"key":[2.5]`, "expected type integer", ledger.ErrInvalidArgument},
			{`"name":"team"`, `"name":"email"`, "repeated", ledger.ErrInvalidArgument},
			{`"Email":"bob@test"`, `"Email":"ada@test"`, `unique index "email"`, ledger.ErrKeyExists},
			{`["2000-`, `["2100-`, "future", ledger.ErrInvalidArgument},
		} {
			input := strings.ReplaceAll(export, test.old, test.replacement)
			target.expectRefusal(test.expected, test.text)(target.importParent("acme", input, table.ImportOptions{Tables: []table.Declaration{members}}))
		}
	})
}

// The parent "acme" is a prefix of "acme2" as text, and both index values of "acme2" equal its name.
func TestLargeParentIsDeletedInBatchesAndCanBeRestored(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const recordCount, writerCount = 300, 3
		d.putMember(memberKey{"acme2", 1}, member{Email: "acme", Team: "acme"})
		before := d.insertMembers("acme", recordCount)
		export, stop := d.exportParent("acme", table.ExportOptions{}), d.startWriters("globex", writerCount)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		stop()
		d.requireIntact(1 + writerCount)
		deletedAt := map[ledger.Timestamp]bool{}
		for _, id := range []int{0, recordCount - 1} {
			for version, err := range members.ScanHistory(t.Context(), d.db, memberKey{"acme", id}, ledger.HistoryQuery{Reverse: true, Limit: 1}) {
				d.requireError(err, nil)
				deletedAt[version.Timestamp] = true
			}
		}
		if len(deletedAt) != 2 {
			t.Fatalf("deletionTimestamps=%v, expected two", deletedAt)
		}
		d.expectReport(recordCount, 0, 0)(d.restoreParent("acme", before, table.RestoreOptions{}))
		time.Sleep(time.Minute)
		d.requireParent("acme", export)
		d.requireIntact(recordCount + 1 + writerCount)
	}, withSmallNodes, withSmallBatches)
}

func TestPausedDeletionOfParentCoversNewIndex(t *testing.T) {
	unindexed := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	for delay, isFinished := time.Duration(0), false; delay < 400*time.Millisecond || !isFinished; delay += 10 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.commitWrites(func(tx *ledger.Tx) { unindexed.PutRecord(tx, memberKey{"acme", 1}, member{}) })
			paused, result := d.openInstance(), make(chan error, 1)
			go func() { result <- orgs.DeleteParent(t.Context(), paused.DB, "acme", jobtest.WithNewID()) }()
			time.Sleep(delay)
			paused.DisconnectStore()
			isFinished = len(result) > 0
			d.requireError(errors.Join(membersByEmail.BuildIndex(t.Context(), d.db, table.BuildOptions{}), membersByTeam.BuildIndex(t.Context(), d.db, table.BuildOptions{})), nil)
			paused.ReconnectStore()
			d.requireError(<-result, nil)
			d.requireIntact(0)
		}, func(settings *config.Config) { settings.RetainedRevisionCount = 1000 }) // Otherwise the watermark refuses the paused commit.
	}
}

// Records from storage format 1 have no manifests.
func TestParentWithoutManifestsIsExportedAndRestored(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.insertMembers("acme", 3)
		export := d.exportParent("acme", table.ExportOptions{})
		before := d.commitWrites(func(tx *ledger.Tx) {
			transaction := engine.UnwrapHandle(tx).GetTransaction()
			entries, err := transaction.GetRange(t.Context(), read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g")})
			d.requireError(err, nil)
			for index := 1; index < len(entries); index += 2 {
				transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: entries[index].Key})
			}
		})
		d.requireParent("acme", export)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.expectReport(3, 0, 0)(d.restoreParent("acme", before, table.RestoreOptions{}))
		d.requireIntact(3)
	})
}
