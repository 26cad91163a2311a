package removal_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

// runForEachRemoval passes script each kind of removal, a tenant import and a tenant restore, of a database with earlier values.
func runForEachRemoval(t *testing.T, script func(d *database, call removalCall)) {
	t.Helper()
	calls := map[string]removalCall{}
	var target ledger.Timestamp
	var export string
	maps.Copy(calls, keyRemovals)
	maps.Copy(calls, recordRemovals)
	calls["RestoreParent"] = func(ctx context.Context, db *ledger.DB) error {
		_, err := orgs.RestoreParent(ctx, db, "acme", target, table.RestoreOptions{JobID: "stalled"})
		return err
	}
	calls["ImportParent"] = func(ctx context.Context, db *ledger.DB) error {
		_, err := orgs.ImportParent(ctx, db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "stalled", Overwrite: true})
		return err
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(_ *testing.T, d *database) {
				target = d.putMember(stalledMember, member{Email: "target"}).Timestamp
				export = d.exportParent("acme", table.ExportOptions{})
				d.putKeyAndMember("earlier")
				time.Sleep(time.Hour)
				script(d, call)
			})
		})
	}
}

func (d *database) openInstanceWithClockOffset(offset time.Duration) *ledger.DB {
	instance := d.openInstance()
	instance.SetClockOffset(offset)
	return instance.DB
}

// requireLaterVersionsAfter checks the result of a stalled call whose repetition the values "later" and "latest" have followed.
func (d *database) requireLaterVersionsAfter(err error) {
	d.t.Helper()
	d.requireError(err, nil)
	d.requireLastVersions("latest", "later")
}

func TestStalledFirstReadKeepsLaterCommitsAtAnyClockOffsets(t *testing.T) {
	offsets := []time.Duration{-1900 * time.Millisecond, 0, 1900 * time.Millisecond}
	for _, stalledOffset := range offsets {
		for _, repetitionOffset := range offsets {
			for _, writerOffset := range offsets[:2] {
				t.Run(fmt.Sprint(stalledOffset, repetitionOffset, writerOffset), func(t *testing.T) {
					t.Parallel()
					runForEachRemoval(t, func(d *database, call removalCall) {
						ctx, stalled := d.t.Context(), d.openInstanceWithClockOffset(stalledOffset)
						d.requireError(call(ctx, d.openInstanceWithClockOffset(repetitionOffset)), nil)
						d.db = d.openInstanceWithClockOffset(writerOffset)
						d.putKeyAndMember("later")
						d.putKeyAndMember("latest")
						time.Sleep(time.Second)
						d.requireLaterVersionsAfter(call(ctx, stalled))
					})
				})
			}
		}
	}
}

func TestFirstReadDirectlyAfterRepetitionKeepsLaterCommits(t *testing.T) {
	runForEachRemoval(t, func(d *database, call removalCall) {
		d.db = d.OpenInstance().DB // It has no latency.
		d.requireError(call(d.t.Context(), d.db), nil)
		d.putKeyAndMember("later")
		d.putKeyAndMember("latest")
		d.requireLaterVersionsAfter(call(d.t.Context(), d.OpenInstance().DB))
	})
}

// The clocks of all instances agree, and the store's is behind them. Each call follows a write, and the second also follows the first.
func TestConsecutiveSlowCallsSucceedBesideSlowStoreClock(t *testing.T) {
	const offset = 1500 * time.Millisecond
	runForEachRemoval(t, func(d *database, call removalCall) {
		d.db = d.openInstanceWithClockOffset(offset)
		for range 2 {
			d.putKeyAndMember("earlier")
			d.requireError(d.startWithClockAhead(offset, func(db *ledger.DB) error { return call(d.t.Context(), db) })(), nil)
		}
	})
}

func TestSlowDeletionFollowsReplacedRecordBesideSlowStoreClock(t *testing.T) {
	const offset = 1500 * time.Millisecond
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putProfiles("old")
		time.Sleep(time.Hour)
		d.db = d.openInstanceWithClockOffset(offset)
		d.commitWrites(func(tx *ledger.Tx) {
			members.DeleteRecord(tx, lastProfileKey)
			for index := range 200 {
				members.PutRecord(tx, memberKey{"acme", 1000 + index}, member{Email: fmt.Sprint("new", index)})
			}
		})
		d.requireError(d.startWithClockAhead(offset, func(db *ledger.DB) error { return orgs.DeleteParent(t.Context(), db, "acme", jobtest.WithNewID()) })(), nil)
		d.requireIntact(0)
	}, withSmallBatches)
}

// The repetition leaves the idempotency record, which is older than the stalled call.
func TestStalledDeletionOfParentWithIdempotencyRecordKeepsLaterCommit(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.inviteMember("acme", 1, "ada@test")
		time.Sleep(time.Hour)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", withStalledJobID), nil)
		d.putKeyAndMember("later")
		d.putKeyAndMember("latest")
		d.requireLaterVersionsAfter(orgs.DeleteParent(d.t.Context(), d.openInstanceWithClockOffset(1900*time.Millisecond), "acme", withStalledJobID))
	})
}

func TestSlowDeletionFollowsEarlierDeletionWithoutStoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t}
		d.db = d.openInstance().DB
		deleteParent := func(db *ledger.DB) error { return orgs.DeleteParent(t.Context(), db, "acme", jobtest.WithNewID()) }
		d.requireError(deleteParent(d.db), nil)
		d.putMember(stalledMember, member{Email: "earlier"})
		time.Sleep(time.Hour)
		d.requireError(d.startWithClockAhead(0, deleteParent)(), nil)
		d.requireIntact(0)
	})
}

func TestDeletionFollowsReplacementByClockAhead(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		operator := d.db
		d.db = d.openInstanceWithClockOffset(time.Second)
		d.putMember(stalledMember, member{Email: "first"})
		d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, stalledMember) })
		d.putMember(stalledMember, member{Email: "second"})
		d.requireError(orgs.DeleteParent(t.Context(), operator, "acme", jobtest.WithNewID()), nil)
		_, err := members.LoadRecord(t.Context(), operator, stalledMember)
		d.requireError(err, ledger.ErrNotFound)
	})
}

func TestRemovalFollowsImportWithFutureTimestamp(t *testing.T) {
	for name, call := range recordRemovals {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &database{Database: ledgertest.NewDatabase(t), t: t}
				d.EnableStoreTime()
				line := fmt.Sprintf(`{"key":"other","value":"","timestamp":%d}`, time.Now().Add(time.Hour).UnixMicro())
				_, err := admin.ImportRecords(t.Context(), d.GetStore(), strings.NewReader(line), admin.ImportOptions{JobID: jobtest.NewID()})
				d.requireError(err, nil)
				d.db = d.openInstance().DB
				d.putMember(stalledMember, member{Email: "earlier"})
				d.requireError(call(t.Context(), d.openInstance().DB), nil)
			})
		})
	}
}

const slowRequestLatency = 400 * time.Millisecond

// runWithFlushedGeneration passes script a restore, and a slow instance that must load a tree node to read the generation of an earlier one. The store reports no time.
func runWithFlushedGeneration(t *testing.T, script func(d *database, slow *ledgertest.Instance, restore func(*ledger.DB) error, export string)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t, options: []ledger.Option{withSmallBatches}}
		d.db = d.openInstance().DB
		target, export := d.putProfiles("old").Timestamp, d.exportParent("acme", table.ExportOptions{})
		restore := func(db *ledger.DB) error {
			_, err := orgs.RestoreParent(t.Context(), db, "acme", target, table.RestoreOptions{JobID: "stalled"})
			return err
		}
		d.putProfiles("new")
		d.expectReport(profileCount, 0, 0)(d.restoreParent("acme", ledger.Commit{Timestamp: target}, table.RestoreOptions{}))
		d.putProfiles("newer")
		time.Sleep(time.Hour)
		slow := d.openInstance()
		_, err := seats.LoadRecord(t.Context(), slow.DB, "initech") // A read of the head then takes one round trip.
		d.requireError(err, ledger.ErrNotFound)
		slow.SetProfile(faultstore.Profile{MinLatency: slowRequestLatency, MaxLatency: slowRequestLatency})
		script(d, slow, restore, export)
	})
}

func TestRestoreFollowsFlushedGenerationWithoutStoreTime(t *testing.T) {
	runWithFlushedGeneration(t, func(d *database, slow *ledgertest.Instance, restore func(*ledger.DB) error, export string) {
		d.requireError(restore(slow.DB), nil)
		d.requireParent("acme", export)
	})
}

// The restore stalls before, in and after each of its first reads.
func TestRestoreStalledInFirstReadsKeepsLaterCommit(t *testing.T) {
	for delay := 50 * time.Millisecond; delay < 4*slowRequestLatency; delay += slowRequestLatency / 2 {
		runWithFlushedGeneration(t, func(d *database, slow *ledgertest.Instance, restore func(*ledger.DB) error, _ string) {
			result := make(chan error, 1)
			go func() { result <- restore(slow.DB) }()
			time.Sleep(delay)
			slow.DisconnectStore()
			d.requireError(restore(d.db), nil)
			d.putProfiles("later")
			expected := d.exportParent("acme", table.ExportOptions{})
			slow.ReconnectStore()
			d.requireError(<-result, nil)
			d.requireParent("acme", expected)
		})
	}
}

func TestErasureDirectlyFollowsLoadAheadOfClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t}
		d.EnableStoreTime()
		line := fmt.Sprintf(`{"key":"loaded","value":"","timestamp":%d}`, time.Now().Add(time.Second).UnixMicro())
		_, err := admin.ImportRecords(t.Context(), d.GetStore(), strings.NewReader(line), admin.ImportOptions{JobID: jobtest.NewID()})
		d.requireError(err, nil)
		db := d.OpenInstance()
		d.requireError(db.EraseKey(t.Context(), "loaded", jobtest.WithNewID()), nil)
		_, err = db.GetValue(t.Context(), "loaded")
		d.requireError(err, ledger.ErrNotFound)
	})
}

func TestErasureOfAbsentRecordKeepsLaterCommitWithoutStoreTime(t *testing.T) {
	runWithoutStoreTime(t, func(t *testing.T, d *database) {
		call, stalled := recordRemovals["EraseRecord"], d.openInstanceWithClockOffset(time.Minute)
		d.requireError(call(t.Context(), d.db), nil)
		d.putKeyAndMember("later")
		d.requireError(call(t.Context(), stalled), nil)
		d.requireLastVersions("later")
	})
}
