package tenant_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

// interruptTwoRestores inserts members after the start of a restore. A second restore deletes those, and is canceled.
func (f *fixture) interruptTwoRestores() {
	currentTimestamp, _ := f.interruptRestoreOfOldNames()
	f.putMembers(-40, 0, "new")
	f.interruptJob("second", f.newRestore(currentTimestamp), func() bool { return f.readName(-40)+f.readName(-20) == "" })
	f.cancelJob("second")
}

func TestCancellationIsExactAfterRetentionPass(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.interruptTwoRestores()
		f.requireError(f.members.DeclareRetention(f.db, ledger.Retention{HistoryAge: time.Hour}), nil)
		f.applyRetention(time.Hour)
		f.cancelJob("restore")
		f.requireNames(map[string]int{"new": 40, "current": memberCount})
	})
}

func TestCancellationInCopyWithoutHistoryKeepsInsertedRecords(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.interruptTwoRestores()
		f.switchToCopyWithoutHistory()
		job, err := admin.CancelJob(f.t.Context(), f.db, "restore")
		if err != nil || !strings.Contains(string(job.Result), `"is_count_incomplete":true`) || f.readName(-40) != "new" {
			f.t.Errorf("result=%s err=%v name=%q, expected an incomplete count and the inserted member", job.Result, err, f.readName(-40))
		}
	})
}

func TestUnfinishedJobDelaysOnlyTrimsOfItsTenant(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		ctx, otherKey := f.t.Context(), memberKey{"globex", 0}
		putOther := func(email string) ledger.Timestamp {
			return f.commitWrites(func(tx *ledger.Tx) { f.members.PutRecord(tx, otherKey, member{Email: email}) }).Timestamp
		}
		currentTimestamp, call := f.interruptRestoreOfOldNames()
		otherTimestamp := putOther("first")
		putOther("second")
		f.requireError(f.members.DeclareRetention(f.db, ledger.Retention{HistoryAge: time.Hour}), nil)
		f.applyRetention(time.Hour)
		f.requireError(getError(f.members.LoadRecord(ctx, f.db, otherKey, ledger.AsOf(otherTimestamp))), ledger.ErrHistoryUnavailable)
		f.requireError(call(f.db, "restore"), nil)
		f.requireNames(map[string]int{"old": memberCount})
		f.applyRetention(time.Hour)
		f.requireError(getError(f.members.LoadRecord(ctx, f.db, memberKey{"acme", 0}, ledger.AsOf(currentTimestamp))), ledger.ErrHistoryUnavailable)
	})
}

func TestCancellationIsExactBesideMaxAge(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.requireError(f.members.DeclareRetention(f.db, ledger.Retention{MaxAge: 10 * time.Hour}), nil)
		f.putMembers(-1, 0, "replaced")
		time.Sleep(5 * time.Hour)
		f.interruptRestoreOfOldNames()
		f.putMembers(-1, 0, "later")
		f.applyRetention(3 * time.Hour)
		f.cancelJob("restore")
		f.requireNames(map[string]int{"later": 1, "current": memberCount})
	})
}

func TestCancellationEndsAfterExpiryInLog(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		expireEvent := func(f *fixture, org string) {
			f.commitWrites(func(tx *ledger.Tx) { audit.AppendRecord(tx, org, "event") })
			f.requireError(audit.DeclareRetention(f.db, ledger.Retention{MaxAge: time.Hour}), nil)
			f.applyRetention(time.Hour)
			f.applyRetention(time.Hour)
		}
		source := newFixture(f.t)
		expireEvent(source, "acme")
		source.putMembers(0, memberCount, "imported")
		f.interruptRestoreOfOldNames()
		expireEvent(f, "globex")
		f.interruptJob("import", f.newImport(source.exportParent()), f.hasName(0, "imported"))
		f.cancelJob("import")
		f.cancelJob("restore")
		f.requireNames(map[string]int{"current": memberCount})
	})
}

// The restore starts after the first transaction of the deletion has read the jobs.
func TestCancellationKeepsDeletionInBatchesThatPrecedesJob(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		call := f.newRestore(f.commitWrites(func(tx *ledger.Tx) { audit.AppendRecord(tx, "acme", "event") }).Timestamp)
		f.putMembers(0, memberCount, "current")
		deleter := f.openInstanceWithHook(1, func() { f.interruptJob("restore", call, f.hasName(memberCount-1, "")) })
		f.requireError(f.members.DeleteRangeInBatches(f.t.Context(), deleter, acmeQuery), nil)
		f.cancelJob("restore")
		f.requireNames(map[string]int{})
	})
}

func TestCancellationEndsBesideTakenUniqueValue(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		call := f.newRestore(f.putMembers(-1, 0, "owner"))
		f.putMembers(0, memberCount, "current")
		f.interruptJob("restore", call, func() bool { return f.readName(1)+f.readName(2) == "" })
		f.commitWrites(func(tx *ledger.Tx) {
			f.members.PutRecord(tx, memberKey{"globex", 0}, newMember(1, "other"))
			f.members.PutRecord(tx, memberKey{"acme", -2}, newMember(2, "later"))
		})
		f.cancelJobWithResult("restore", `{"unreverted_count":2,"conflict_count":2}`)
		f.requireNames(map[string]int{"owner": 1, "later": 1, "current": memberCount - 2})
	})
}

func TestDueRecordsOfUnfinishedJobExpire(t *testing.T) {
	for _, isCanceled := range []bool{true, false} {
		runInDatabase(t, func(f *fixture) {
			byExpiry := table.DeclareIndex[time.Time](f.members, "expiry", table.OnField("ExpiresAt"), table.WithoutZeroValue())
			putMembers := func(name string, isDue func(id int) bool) ledger.Timestamp {
				return f.commitWrites(func(tx *ledger.Tx) {
					for id := range memberCount {
						value := newMember(id, name)
						if isDue(id) {
							value.ExpiresAt = time.Now()
						}
						f.members.PutRecord(tx, memberKey{"acme", id}, value)
					}
				}).Timestamp
			}
			// The job writes a due record, and has yet to replace another one.
			call := f.newRestore(putMembers("old", func(id int) bool { return id == 0 }))
			putMembers("current", func(id int) bool { return id == memberCount-1 })
			f.interruptJob("restore", call, f.hasName(0, "old"))
			time.Sleep(time.Minute)
			f.requireError(table.ApplyExpiry(f.t.Context(), f.db, byExpiry), nil)
			if names := f.readName(0) + f.readName(memberCount-1); names != "" {
				f.t.Fatalf("names=%q, expected no due record", names)
			}
			if isCanceled {
				f.cancelJob("restore")
				f.requireNames(map[string]int{"current": memberCount - 1})
			} else {
				f.requireError(call(f.db, "restore"), nil)
				f.requireNames(map[string]int{"old": memberCount - 1})
			}
		})
	}
}
