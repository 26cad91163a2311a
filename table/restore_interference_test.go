package table_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

// restoreWithHook restores org 0 on a new instance, which calls hook before the first commit at which isReady returns true.
func (d deployment) restoreWithHook(t *testing.T, target ledger.Timestamp, isReady func() bool, hook func()) error {
	t.Helper()
	hasRun := false
	restorer := d.openDatabase(withBeforeFlip(func() {
		if !hasRun && isReady() {
			hasRun = true
			hook()
		}
	}))
	_, err := Orgs.RestoreParent(t.Context(), restorer, getOrg(0), target, table.RestoreOptions{JobID: "restore"})
	if !hasRun {
		t.Fatalf("the restore has returned %v before the hook", err)
	}
	return err
}

// A trimmed deletion would leave no version by which a cancellation could find its key.
func TestCancellationRevertsDeletionThatIsOlderThanHistoryAge(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		before := putToken(t, db, 0, time.Time{})
		putToken(t, db, 2, time.Time{})
		_ = d.restoreWithHook(t, before.Timestamp, func() bool { return !hasToken(t, db, 2) }, func() {
			requireSuccess(t, tokens.DeclareRetention(db, ledger.Retention{HistoryAge: time.Hour}))
			time.Sleep(2 * time.Hour)
			requireSuccess(t, db.ApplyRetention(t.Context()))
			job := requireResult(admin.CancelJob(t.Context(), db, "restore"))(t)
			if expected := `{"unreverted_count":0}`; string(job.Result) != expected || !hasToken(t, db, 2) {
				t.Errorf("result=%s hasToken=%t, expected %s and the token", job.Result, hasToken(t, db, 2), expected)
			}
		})
	})
}

// restoreBesideNewIndex builds the index of addIndex during a restore. After an error, a repetition with the declaration must succeed.
func restoreBesideNewIndex(t *testing.T, addIndex func(*table.Table[agentKey, token]) *table.Index[string, agentKey, token], checkResult func(*testing.T, error)) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		notes := table.NewTable[agentKey, token]("notes", table.InGroup(Orgs))
		putNote := func(secret string) ledger.Commit {
			return requireResult(commitWrites(t, db, func(tx *ledger.Tx) { notes.PutRecord(tx, getTokenKey(0), token{Secret: secret}) }))(t)
		}
		before := putNote("old")
		putNote("new")
		indexed := table.NewTable[agentKey, token]("notes", table.InGroup(Orgs))
		bySecret := addIndex(indexed)
		hasStarted := func() bool { _, err := admin.GetJob(t.Context(), db, "restore"); return err == nil }
		err := d.restoreWithHook(t, before.Timestamp, hasStarted, func() {
			requireSuccess(t, bySecret.BuildIndex(t.Context(), db, table.BuildOptions{RefuseOlderWriters: true}))
		})
		if checkResult(t, err); err != nil {
			requireResult(Orgs.RestoreParent(t.Context(), db, getOrg(0), before.Timestamp, table.RestoreOptions{JobID: "restore", Tables: []table.Declaration{indexed}}))(t)
		}
		if note := requireResult(indexed.LoadRecord(t.Context(), db, getTokenKey(0)))(t); note.Value.Secret != "old" {
			t.Errorf("secret=%q, expected old", note.Value.Secret)
		}
		if report := requireResult(indexed.VerifyIndexes(t.Context(), db))(t); report.FaultCount > 0 || report.RecordCount != 1 {
			t.Errorf("report=%+v, expected one record and no fault", report)
		}
	})
}

func TestRestoreBesideNewIndexNamesIt(t *testing.T) {
	restoreBesideNewIndex(t, func(notes *table.Table[agentKey, token]) *table.Index[string, agentKey, token] {
		return table.NewIndex(notes, "secret", func(_ agentKey, value token) string { return value.Secret })
	}, func(t *testing.T, err error) {
		if !errors.Is(err, table.ErrSchemaMismatch) || !strings.Contains(err.Error(), `index "secret"`) {
			t.Fatalf("err=%v, expected ErrSchemaMismatch that names the new index as its cause", err)
		}
	})
}

func TestRestoreMaintainsNewIndexOnField(t *testing.T) {
	restoreBesideNewIndex(t, func(notes *table.Table[agentKey, token]) *table.Index[string, agentKey, token] {
		return table.DeclareIndex[string](notes, "secret", table.OnField("Secret"))
	}, func(t *testing.T, err error) { requireSuccess(t, err) })
}
