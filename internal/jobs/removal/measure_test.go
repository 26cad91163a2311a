package removal_test

import (
	"bytes"
	"crypto/sha512"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

var measuredCount = flag.Int("removal.records", 0, "measure each operation on this many records or versions, in virtual time")

// measureCall logs the duration of call on a new instance with the standard store profile, and its requests with those that follow in the background.
func (d *database) measureCall(name string, call func(*ledger.DB) error) {
	d.t.Helper()
	time.Sleep(5 * time.Second)
	instance := d.openInstance()
	instance.SetProfile(faultstore.GetStandardProfile())
	startedAt := time.Now()
	d.requireError(call(instance.DB), nil)
	duration, counts := time.Since(startedAt), faultstore.Counts{}
	for range 60 {
		if time.Sleep(3 * time.Second); counts == instance.GetRequestCounts() || instance.GetStats().IsCombiner {
			break
		}
		counts = instance.GetRequestCounts()
	}
	counts = instance.GetRequestCounts()
	d.requireError(instance.Close(d.t.Context()), nil)
	d.t.Logf("%-28s %7.2f s %7d PUTs and LISTs %7d GETs", name, duration.Seconds(), counts.PutCount+counts.ListCount, counts.GetCount)
}

func TestMeasureOperations(t *testing.T) {
	if *measuredCount == 0 {
		t.Skip("pass -args -removal.records=N")
	}
	t.Run("tables", func(t *testing.T) { runInDatabase(t, measureTables) })
	t.Run("parents", func(t *testing.T) { runInDatabase(t, measureParents) })
	t.Run("keys", func(t *testing.T) { runInDatabase(t, measureKeys) })
	t.Run("neighbors", func(t *testing.T) { runInDatabase(t, measureNeighbors) })
}

func measureTables(t *testing.T, d *database) {
	ctx := t.Context()
	for _, org := range []string{"acme", "globex", "initech"} {
		d.insertMembers(org, *measuredCount)
	}
	d.measureCall("EraseRecord", func(db *ledger.DB) error {
		return members.EraseRecord(ctx, db, memberKey{"acme", 1}, jobtest.WithNewID())
	})
	d.measureCall("DeleteParent", func(db *ledger.DB) error { return orgs.DeleteParent(ctx, db, "acme", jobtest.WithNewID()) })
	d.measureCall("EraseParent", func(db *ledger.DB) error { return orgs.EraseParent(ctx, db, "globex", jobtest.WithNewID()) })
	d.requireIntact(*measuredCount)
	d.measureCall("DropIndex", func(db *ledger.DB) error { return members.DropIndex(ctx, db, "email", jobtest.WithNewID()) })
	d.measureCall("DropTable", func(db *ledger.DB) error { return members.DropTable(ctx, db, jobtest.WithNewID()) })
}

func measureParents(t *testing.T, d *database) {
	const changedCount = 100
	ctx := t.Context()
	d.insertMembers("globex", *measuredCount)
	before := d.insertMembers("acme", *measuredCount)
	var export, full, increment bytes.Buffer
	d.measureCall("ExportParent", func(db *ledger.DB) error {
		return getError(orgs.ExportParent(ctx, db, "acme", &export, table.ExportOptions{}))
	})
	d.measureCall("ExportRecords", func(db *ledger.DB) error {
		return getError(admin.ExportRecords(ctx, db, &full, admin.ExportOptions{AsOf: before.Timestamp}))
	})
	d.commitWrites(func(tx *ledger.Tx) {
		for index := range changedCount {
			members.PutRecord(tx, memberKey{"acme", index * *measuredCount / changedCount}, member{Email: fmt.Sprint(index)})
		}
	})
	d.measureCall("ExportRecords, incremental", func(db *ledger.DB) error {
		return getError(admin.ExportRecords(ctx, db, &increment, admin.ExportOptions{Since: before.Timestamp}))
	})
	restore := func(db *ledger.DB) error {
		return getError(orgs.RestoreParent(ctx, db, "acme", before.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()}))
	}
	d.measureCall("RestoreParent, 100 changes", restore)
	d.requireError(orgs.DeleteParent(ctx, d.db, "acme", jobtest.WithNewID()), nil)
	time.Sleep(10 * time.Minute)
	d.measureCall("RestoreParent, all deleted", restore)
	d.requireParent("acme", export.String())
	target := d.createOtherDatabase()
	target.measureCall("ImportParent", func(db *ledger.DB) error {
		return getError(orgs.ImportParent(ctx, db, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))
	})
	target.requireIntact(*measuredCount)
}

func getError[Report any](_ Report, err error) error { return err }

func measureNeighbors(t *testing.T, d *database) {
	const writerCount = 8
	d.insertMembers("acme", *measuredCount)
	stop := d.startWriters("globex", writerCount)
	time.Sleep(30 * time.Second)
	t.Logf("longest commit without an erasure: %v", stop())
	stop = d.startWriters("globex", writerCount)
	d.measureCall("EraseParent beside writers", func(db *ledger.DB) error { return orgs.EraseParent(t.Context(), db, "acme", jobtest.WithNewID()) })
	t.Logf("longest commit beside it: %v", stop())
	d.requireIntact(writerCount)
}

func measureKeys(t *testing.T, d *database) {
	const batchSize = 1000
	ctx := t.Context()
	for start := 0; start < *measuredCount; start += batchSize {
		d.commitWrites(func(tx *ledger.Tx) {
			for id := start; id < start+batchSize; id++ {
				value := fmt.Appendf(nil, "%x", sha512.Sum512(fmt.Append(nil, id)))
				tx.PutValue(fmt.Sprintf("a/%08d", id), value)
				tx.PutValue(fmt.Sprintf("b/%08d", id), value)
				tx.AppendValue("c/", value)
			}
			tx.AddValue("d", 1)
		})
	}
	d.measureCall("EraseKey", func(db *ledger.DB) error { return db.EraseKey(ctx, "d", jobtest.WithNewID()) })
	d.measureCall("DeleteRange", func(db *ledger.DB) error {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: "a/"})
			return nil
		})
		return err
	})
	d.measureCall("EraseRange", func(db *ledger.DB) error {
		return db.EraseRange(ctx, ledger.KeyRange{Prefix: "b/"}, jobtest.WithNewID())
	})
	for _, name := range []string{"pass that expires", "pass that trims"} {
		time.Sleep(2 * time.Hour)
		d.measureCall(name, func(db *ledger.DB) error {
			return removal.NewRemover(engine.UnwrapHandle(db)).ApplyPolicy(ctx, &removal.Policy{Keys: keyrange.ForPrefix(keyrange.UserNamespace + "c/"), MaxAge: time.Hour})
		})
	}
	if entries, err := d.db.GetRange(ctx, ledger.Query{}); err != nil || len(entries) > 0 {
		t.Fatalf("entryCount=%d err=%v, expected none", len(entries), err)
	}
}
