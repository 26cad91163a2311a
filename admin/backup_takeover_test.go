package admin_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// rejectPuts returns a connection that refuses the PUTs of names with prefix.
func rejectPuts(store objectstore.Store, prefix string) objectstore.Store {
	return &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
		if strings.HasPrefix(name, prefix) {
			return objectstore.ErrRejected
		}
		return nil
	}}
}

func TestResumedBackupHasErasureThatCommittedNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deleted := admin.Record{Key: "user/ada", Versions: []admin.Version{{Value: []byte("secret"), Timestamp: 1}, {Deleted: true, Timestamp: 2}}}
		db, backup := openDatabase(t, loadPartition(t, slices.Values([]admin.Record{deleted}))), memstore.NewStore()
		mustPutValue(t, db, "plan", []byte("gold"))
		if _, err := admin.BackUpDatabase(t.Context(), db, rejectPuts(backup, "ends/"), admin.BackupOptions{History: true}); err == nil {
			t.Fatal("err=nil, expected an interrupted backup")
		}
		mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID()))
		backUpDatabase(t, db, backup, true)
		requireSameState(t, restoreBackup(t, memstore.NewStore(), backup, restoreOptions), db, admin.ExportOptions{History: true})
	})
}

func TestBackupHasCommitThatPrecedesDelayedPassStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, backup, firstErr := openDatabase(t, memstore.NewStore()), memstore.NewStore(), make(chan error)
		mustPutValue(t, db, "key", []byte("first"))
		delayed := &interceptedStore{Store: backup, beforePut: func(name string, _ []byte) error {
			if strings.HasPrefix(name, "starts/000000/results/") {
				time.Sleep(2 * time.Second)
			}
			return nil
		}}
		go func() { firstErr <- getError(admin.BackUpDatabase(t.Context(), db, delayed, admin.BackupOptions{})) }()
		time.Sleep(time.Second)
		commit := mustPutValue(t, db, "key", []byte("second"))
		if report := backUpDatabase(t, db, backup, false); report.Timestamp < commit.Timestamp {
			t.Errorf("report=%+v, expected the commit at %d that preceded the call", report, commit.Timestamp)
		}
		mustSucceed(t, <-firstErr)
	})
}

// Version 0.2 may write the next pass, and would not replace a truncated history.
func TestBackupNeedsNoLaterPassToReplaceTruncatedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versionCount = 1000
		counter := admin.Record{Key: "counter"}
		for index := range versionCount {
			counter.Versions = append(counter.Versions, admin.Version{Value: fmt.Appendf(nil, "version%04d", index), Timestamp: ledger.Timestamp(index + 1)})
		}
		counter.Versions[versionCount-1].Deleted = true
		useSmallLeaves := func(c *config.Config) { c.LeafSize = 1024 }
		store := loadPartition(t, slices.Values([]admin.Record{counter, {Key: "kept", Versions: counter.Versions[:2]}}), useSmallLeaves)
		eraser, backup := openDatabase(t, store, useSmallLeaves), memstore.NewStore()
		found, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile("version0600"))
		mustSucceed(t, err)
		connection := &delayedObjectStore{Store: store, name: found.ObjectNames["version0600"], done: make(chan struct{}), beforeGet: func() {
			time.Sleep(time.Second) // The scan passes the earlier versions.
			if err := eraser.EraseRange(t.Context(), ledger.KeyRange{Prefix: counter.Key}, jobtest.WithNewID()); err != nil {
				t.Error(err)
			}
		}}
		backUpDatabase(t, openDatabase(t, connection), rejectPuts(backup, "starts/000001/"), true)
		requireSameData(t, restoreBackup(t, memstore.NewStore(), backup, restoreOptions), eraser, admin.ExportOptions{History: true}, false)
		if !connection.isStarted.Load() {
			t.Error("the erasure has not run")
		}
	})
}
