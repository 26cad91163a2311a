package admin_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func useSlowClock(c *config.Config) {
	c.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
}

// The standby repeats the second trim, whose cutoff is above the clocks of its heads.
func TestReplicatorWithSlowClockFollowsPurges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, newTimedStore(t)), memstore.NewStore()
		mustPutValue(t, primary, "first", nil)
		mustPutValue(t, primary, "first", nil)
		replaced := mustPutValue(t, primary, "key", nil).Timestamp
		mustPutValue(t, primary, "key", nil)
		standby := copyOnce(t, store, primary)
		time.Sleep(10 * time.Minute)
		for index, prefix := range []string{"first", "key"} {
			mustSucceed(t, errors.Join(primary.DeclareRetention(prefix, ledger.Retention{HistoryAge: time.Duration(1+4*index) * time.Minute}), primary.ApplyRetention(t.Context())))
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			if err := admin.ReplicateDatabase(ctx, store, primary, admin.ReplicateOptions{DatabaseOptions: []ledger.Option{useSlowClock}}); ctx.Err() == nil {
				t.Errorf("err=%v, expected that the replicator runs until its deadline", err)
			}
			cancel()
		}
		requireError(t, "a read of the trimmed state", getError(standby.GetValue(t.Context(), "key", ledger.AsOf(replaced))), ledger.ErrHistoryUnavailable)
	})
}

func TestPromotionWithWrongClockResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
		copyOnce(t, store, primary)
		for _, expected := range []error{objectstore.ErrRejected, nil} {
			standby := openDatabase(t, slowClockStore{&interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
				if strings.HasSuffix(name, "descriptor-created") {
					return expected
				}
				return nil
			}}})
			if _, err := admin.PromoteStandby(t.Context(), standby, admin.PromoteOptions{Primary: primary}); !errors.Is(err, expected) {
				t.Errorf("err=%v, expected %v", err, expected)
			}
		}
	})
}

// copyPreparers return the function that turns the present state of a source into the database in a store.
var copyPreparers = map[string]func(*testing.T, *ledger.DB, objectstore.Store) func(){
	"restore": func(t *testing.T, source *ledger.DB, store objectstore.Store) func() {
		backup := memstore.NewStore()
		backUpDatabase(t, source, backup, false)
		return func() { mustSucceed(t, getError(admin.RestoreDatabase(t.Context(), store, backup, restoreOptions))) }
	},
	"import": func(t *testing.T, source *ledger.DB, store objectstore.Store) func() {
		export := exportDatabase(t, source, admin.ExportOptions{})
		return func() { mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, export)) }
	},
	"forced promotion": func(t *testing.T, source *ledger.DB, store objectstore.Store) func() {
		copyOnce(t, store, source)
		return func() { promoteStandby(t, store, admin.PromoteOptions{Force: true}) }
	},
}

// A commit timestamp is a fencing token. The source commits after the state that its copy gets.
func TestCommitOfSlowClockFollowsLostCommitsOfSource(t *testing.T) {
	for name, prepareCopy := range copyPreparers {
		synctest.Test(t, func(t *testing.T) {
			source, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
			mustPutValue(t, source, "lease", nil)
			finishCopy := prepareCopy(t, source, store)
			time.Sleep(time.Minute)
			lost := mustPutValue(t, source, "lease", nil).Timestamp
			time.Sleep(time.Second)
			finishCopy()
			if later := mustPutValue(t, openDatabase(t, store, useSlowClock), "lease", nil).Timestamp; later <= lost {
				t.Errorf("%s: timestamp=%d, expected one above %d", name, later, lost)
			}
		})
	}
}

// The source's clock is ahead by what the store's time tolerates, or by so much that it is corrected. The new holder's clock is behind.
func TestLeaseTokenFollowsLostTokenOfFastClock(t *testing.T) {
	leases := table.NewLeaseTable[string]("leases")
	for name, prepareCopy := range copyPreparers {
		for _, offset := range []time.Duration{0, 2 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				primary, copied := ledgertest.NewDatabase(t), ledgertest.NewDatabase(t)
				primary.EnableStoreTime()
				copied.EnableStoreTime()
				source := primary.OpenInstance()
				mustSucceed(t, getError(leases.AcquireLease(t.Context(), source.DB, "other", "source", time.Minute)))
				finishCopy := prepareCopy(t, source.DB, copied.GetStore())
				source.SetClockOffset(offset)
				lost, err := leases.AcquireLease(t.Context(), source.DB, "leader", "source", time.Minute)
				mustSucceed(t, err)
				finishCopy()
				later, err := leases.AcquireLease(t.Context(), openDatabase(t, copied.GetStore(), useSlowClock), "leader", "copy", time.Minute)
				if err != nil || later.Token <= lost.Token {
					t.Errorf("%s, offset=%v: token=%d err=%v, expected a token above %d", name, offset, later.Token, err, lost.Token)
				}
			})
		}
	}
}

func TestCommitFollowsLostCommitsOfSourceWithFastClock(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "fencing-token-falls-after-restore")
	for name, prepareCopy := range copyPreparers {
		synctest.Test(t, func(t *testing.T) {
			primary, store := memstore.NewStore(), memstore.NewStore()
			source := openDatabase(t, primary)
			mustPutValue(t, source, "lease", nil)
			finishCopy := prepareCopy(t, source, store)
			fast := openDatabase(t, primary, func(c *config.Config) { c.GetWallTime = func() time.Time { return time.Now().Add(time.Hour) } })
			lost := mustPutValue(t, fast, "lease", nil).Timestamp
			finishCopy()
			if later := mustPutValue(t, openDatabase(t, store), "lease", nil).Timestamp; later <= lost {
				bug.Errorf("%s: timestamp=%d, expected one above %d", name, later, lost)
			}
		})
	}
}

// The primary may be lost, and its location in use again. That database must neither be stopped nor count as the fenced primary.
func TestForcedPromotionBesideOtherDatabaseReportsNoFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, other := memstore.NewStore(), openDatabase(t, memstore.NewStore())
		copyOnce(t, store, openDatabase(t, memstore.NewStore()))
		if status, _ := promoteStandby(t, store, admin.PromoteOptions{Primary: other, Force: true}); !status.IsPromoted || status.IsPrimaryFenced {
			t.Errorf("status=%+v, expected IsPromoted without IsPrimaryFenced", status)
		}
		mustPutValue(t, other, "key", nil)
	})
}
