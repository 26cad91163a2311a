package tenant_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// memberCount members take more batches than a job commits at once.
const memberCount = 160

type memberKey struct {
	Org string
	ID  int
}

type member struct {
	Email, Name, Profile string
	ExpiresAt            time.Time
}

type memberTable = table.Table[memberKey, member]

var (
	orgs      = table.NewGroup[string]("orgs")
	audit     = table.NewLog[string, string]("audit", table.InGroup(orgs))
	acmeQuery = table.Query{Prefix: tuple.Tuple{"acme"}}

	errCrash = errors.New("simulated crash")
)

func declareMembers() *memberTable {
	members := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	table.DeclareUniqueIndex[string](members, "email", table.OnField("Email"))
	return members
}

type fixture struct {
	t        *testing.T
	database *ledgertest.Database
	db       *ledger.DB
	members  *memberTable
}

// jobCall is one call of the job with id.
type jobCall func(db *ledger.DB, id string) error

func runInDatabase(t *testing.T, script func(f *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { script(newFixture(t)) })
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, database: ledgertest.NewDatabase(t), members: declareMembers()}
	f.database.EnableStoreTime()
	f.db = f.openInstance(nil)
	return f
}

// openInstance returns an instance with small batches. beforeFlip may be nil.
func (f *fixture) openInstance(beforeFlip func(context.Context) error) *ledger.DB {
	return f.database.OpenInstance(ledger.WithLogger(slog.New(slog.DiscardHandler)), func(settings *config.Config) {
		settings.MaxHeadSize, settings.BeforeFlip = 64<<10, beforeFlip
	}).DB
}

// openInstanceWithHook returns an instance that calls hook before the commit with commitNumber. The later commits wait for that call.
func (f *fixture) openInstanceWithHook(commitNumber int64, hook func()) *ledger.DB {
	var commitCount atomic.Int64
	hasReturned := make(chan struct{})
	return f.openInstance(func(context.Context) error {
		if number := commitCount.Add(1); number == commitNumber {
			defer close(hasReturned)
			hook()
		} else if number > commitNumber {
			<-hasReturned
		}
		return nil
	})
}

func (f *fixture) requireError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

func (f *fixture) commitWrites(write func(*ledger.Tx), options ...ledger.TransactionOption) ledger.Commit {
	f.t.Helper()
	commit, err := f.db.RunTransaction(f.t.Context(), func(tx *ledger.Tx) error {
		write(tx)
		return nil
	}, options...)
	f.requireError(err, nil)
	return commit
}

func newMember(id int, name string) member {
	return member{Email: fmt.Sprint(id, "@acme.test"), Name: name, Profile: strings.Repeat(".", 500)}
}

// putMembers gives name to the members of acme with IDs from firstID to below endID.
func (f *fixture) putMembers(firstID, endID int, name string) ledger.Timestamp {
	f.t.Helper()
	return f.commitWrites(func(tx *ledger.Tx) {
		for id := firstID; id < endID; id++ {
			f.members.PutRecord(tx, memberKey{"acme", id}, newMember(id, name))
		}
	}).Timestamp
}

// readName returns "" for an absent member.
func (f *fixture) readName(id int) string {
	record, err := f.members.LoadRecord(f.t.Context(), f.db, memberKey{"acme", id})
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		f.t.Errorf("member %d: %v", id, err)
	}
	return record.Value.Name
}

func (f *fixture) hasName(id int, name string) func() bool {
	return func() bool { return f.readName(id) == name }
}

// requireNames compares the count of acme's members with each name, and verifies the indexes.
func (f *fixture) requireNames(expected map[string]int) {
	f.t.Helper()
	counts := map[string]int{}
	for record, err := range f.members.ScanRecords(f.t.Context(), f.db, acmeQuery) {
		f.requireError(err, nil)
		counts[record.Value.Name]++
	}
	report, err := f.members.VerifyIndexes(f.t.Context(), f.db)
	if !maps.Equal(counts, expected) || err != nil || report.FaultCount > 0 {
		f.t.Fatalf("counts=%v report=%+v err=%v, expected %v and no fault", counts, report, err, expected)
	}
}

func (f *fixture) exportParent() string {
	f.t.Helper()
	var output strings.Builder
	f.requireError(getError(orgs.ExportParent(f.t.Context(), f.db, "acme", &output, table.ExportOptions{})), nil)
	return output.String()
}

func (f *fixture) newRestore(timestamp ledger.Timestamp) jobCall {
	return func(db *ledger.DB, id string) error {
		return getError(orgs.RestoreParent(f.t.Context(), db, "acme", timestamp, table.RestoreOptions{JobID: id}))
	}
}

func (f *fixture) newImport(export string) jobCall {
	return func(db *ledger.DB, id string) error {
		return getError(orgs.ImportParent(f.t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{JobID: id, Overwrite: true}))
	}
}

// interruptJob runs call on an instance that crashes at each commit once hasProgress returns true.
func (f *fixture) interruptJob(id string, call jobCall, hasProgress func() bool) {
	f.t.Helper()
	db := f.openInstance(func(context.Context) error {
		if hasProgress() {
			return errCrash
		}
		return nil
	})
	f.requireError(call(db, id), errCrash)
	f.requireError(db.Close(f.t.Context()), nil)
	f.requireState(id, admin.JobRunning)
}

func (f *fixture) requireState(id string, expected admin.JobState) {
	f.t.Helper()
	if job, err := admin.GetJob(f.t.Context(), f.db, id); err != nil || job.State != expected {
		f.t.Fatalf("job=%+v err=%v, expected the state %s", job, err, expected)
	}
}

// cancelJob requires that the cancellation reverts all keys.
func (f *fixture) cancelJob(id string) {
	f.t.Helper()
	f.cancelJobWithResult(id, `{"unreverted_count":0}`)
}

func (f *fixture) cancelJobWithResult(id, expectedResult string) {
	f.t.Helper()
	if job, err := admin.CancelJob(f.t.Context(), f.db, id); err != nil || string(job.Result) != expectedResult {
		f.t.Fatalf("result=%s err=%v, expected %s", job.Result, err, expectedResult)
	}
}

// interruptRestoreOfOldNames leaves the job "restore" unfinished, which changes the names of all members from "current" to "old".
func (f *fixture) interruptRestoreOfOldNames() (currentTimestamp ledger.Timestamp, call jobCall) {
	f.t.Helper()
	call = f.newRestore(f.putMembers(0, memberCount, "old"))
	currentTimestamp = f.putMembers(0, memberCount, "current")
	f.interruptJob("restore", call, f.hasName(0, "old"))
	return currentTimestamp, call
}

// switchToCopyWithoutHistory replaces f.db with an instance of its restored backup.
func (f *fixture) switchToCopyWithoutHistory() {
	f.t.Helper()
	ctx, backup, restored := f.t.Context(), memstore.NewStore(), ledgertest.NewDatabase(f.t)
	f.requireError(getError(admin.BackUpDatabase(ctx, f.db, backup, admin.BackupOptions{})), nil)
	f.requireError(getError(admin.RestoreDatabase(ctx, restored.GetStore(), backup, admin.RestoreOptions{JobID: "copy"})), nil)
	f.database = restored
	f.db = f.openInstance(nil)
}

// applyRetention runs a pass after all versions so far have exceeded age.
func (f *fixture) applyRetention(age time.Duration) {
	f.t.Helper()
	time.Sleep(2 * age)
	f.requireError(f.db.ApplyRetention(f.t.Context()), nil)
}
