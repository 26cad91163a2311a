package removal_test

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table"
)

// requireFeedEndsAtRemoval calls remove when batches has delivered its first change, and has buffered the others.
func requireFeedEndsAtRemoval[Change any](d *database, batches iter.Seq2[ledger.FeedBatch[Change], error], remove func()) {
	d.t.Helper()
	var changeCount int
	var lastErr error
	for batch, err := range batches {
		if changeCount, lastErr = changeCount+len(batch.Changes), err; changeCount == 1 && len(batch.Changes) == 1 {
			remove()
		}
	}
	if changeCount != 1 || !errors.Is(lastErr, ledger.ErrHistoryUnavailable) {
		d.t.Errorf("changeCount=%d err=%v, expected 1 and ErrHistoryUnavailable", changeCount, lastErr)
	}
}

func TestFeedDeliversNoDeletedKeyUnderJoinedFloor(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.eraseOtherRange("zone/")
		d.putValue("user/1", "1")
		after := d.putValue("user/secret@test", "2")
		deletion := d.commitWrites(func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "user/"}) })
		batches := d.db.FollowChanges(t.Context(), ledger.Query{Prefix: "user/"}, ledger.FeedOptions{After: after, Until: deletion.Timestamp, MaxChangeCount: 1})
		requireFeedEndsAtRemoval(d, batches, func() { d.requireError(eraseUsers(t.Context(), d.db), nil) })
	}, withOneErasureFloor)
}

func TestFeedDeliversNoDeletedKeyOfDroppedTable(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "1"})
		after := d.putMember(memberKey{"acme", 2}, member{Email: "2"}).Timestamp
		deletion := d.commitWrites(func(tx *ledger.Tx) { members.DeleteRange(tx, table.Query{Prefix: []any{"acme"}}) })
		batches := members.FollowChanges(t.Context(), d.db, table.Query{}, ledger.FeedOptions{After: after, Until: deletion.Timestamp, MaxChangeCount: 1})
		requireFeedEndsAtRemoval(d, batches, func() { d.requireError(members.DropTable(t.Context(), d.db, jobtest.WithNewID()), nil) })
	})
}

func TestDropLeavesNoRecordKeyInStartKey(t *testing.T) {
	visits := table.NewTable[string, int]("visits")
	runInDatabase(t, func(t *testing.T, d *database) {
		for index := range 2 {
			d.commitWrites(func(tx *ledger.Tx) { visits.PutRecord(tx, fmt.Sprint("secret@test.example/", index), 1) })
		}
		var lastKey string
		d.requireError(engine.UnwrapHandle(d.db).GetReader().ScanEntries(t.Context(), read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "r")}, read.Options{}, func(entry tree.Entry) bool {
			lastKey = entry.Key
			return true
		}), nil)
		d.splitWithSalt(d.db, lastKey[:len(lastKey)-2])
		d.requireError(visits.DropTable(t.Context(), d.db, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
		d.requireNoFault()
	})
}

func TestResumedErasureReportsRewrittenRecord(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		resume := d.pauseAfterStart(recordRemovals["EraseParent"])
		d.putMember(lastProfileKey, member{Email: "later"})
		jobID := d.waitForUnfinishedJob().ID
		for range 2 {
			d.requireError(getError(admin.ResumeJob(t.Context(), d.db, jobID)), ledger.ErrConcurrentWrite)
		}
		d.requireError(resume(), ledger.ErrConcurrentWrite)
	}, withSmallBatches)
}

func TestLaterErasureFinishesJobThatKeptRewrittenRecord(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		resume := d.pauseAfterStart(recordRemovals["EraseParent"])
		d.putMember(lastProfileKey, member{Email: "later"})
		d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireError(resume(), ledger.ErrConcurrentWrite)
		d.requireIntact(0)
	}, withSmallBatches)
}

func TestInstanceFromBeforeFinalizationErasesStartKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		outdated := d.openInstance().DB
		d.requireError(admin.FinalizeUpgrade(t.Context(), d.db), nil)
		d.putDividedUser("user/secret@test")
		resume := d.pauseAfterStart(eraseUsers)
		d.requireError(getError(admin.ResumeJob(t.Context(), outdated, d.waitForUnfinishedJob().ID)), nil)
		d.requireSecretCount(0)
		d.requireError(resume(), nil)
	}, func(settings *config.Config) { settings.CreationFormatVersion = 2 })
}
