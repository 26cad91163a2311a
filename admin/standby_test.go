package admin_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// replicator is one call of ReplicateDatabase.
type replicator struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func startReplicator(t *testing.T, store objectstore.Store, primary *ledger.DB) *replicator {
	ctx, cancel := context.WithCancel(t.Context())
	r := &replicator{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.err = admin.ReplicateDatabase(ctx, store, primary, admin.ReplicateOptions{DatabaseOptions: []ledger.Option{useSmallThresholds}})
	}()
	t.Cleanup(func() { r.stopReplicator(t) })
	return r
}

func (r *replicator) stopReplicator(t *testing.T) {
	t.Helper()
	r.cancel()
	if <-r.done; r.err != nil && !errors.Is(r.err, context.Canceled) {
		t.Errorf("ReplicateDatabase: %v", r.err)
	}
}

// waitUntilCurrent returns an instance of the standby in store, once that has finished a pass that began after the call, with its purges.
func waitUntilCurrent(t *testing.T, store objectstore.Store) *ledger.DB {
	t.Helper()
	var db *ledger.DB
	for startTime := time.Now(); time.Since(startTime) < 10*time.Minute; time.Sleep(200 * time.Millisecond) {
		if db == nil {
			if db, _ = ledger.OpenDatabase(t.Context(), store, useSmallThresholds, ledger.WithoutCreate()); db == nil {
				continue
			}
			t.Cleanup(func() { killInstance(db) })
		}
		status, err := admin.GetStandbyStatus(t.Context(), db)
		if mustSucceed(t, err); status.CurrentAt.After(startTime) && !status.HasPendingRemovals {
			return db
		}
	}
	t.Fatal("the standby has not caught up in 10 minutes")
	return nil
}

func copyOnce(t *testing.T, store objectstore.Store, primary *ledger.DB) *ledger.DB {
	t.Helper()
	defer startReplicator(t, store, primary).stopReplicator(t)
	return waitUntilCurrent(t, store)
}

func promoteStandby(t *testing.T, store objectstore.Store, options admin.PromoteOptions) (admin.StandbyStatus, *ledger.DB) {
	t.Helper()
	status, err := admin.PromoteStandby(t.Context(), openDatabase(t, store, useSmallThresholds), options)
	if err != nil || !status.IsPromoted || status.IsLossless == options.Force {
		t.Fatalf("status=%+v err=%v, expected a promotion with Force=%t", status, err, options.Force)
	}
	return status, openDatabase(t, store, useSmallThresholds)
}

// listVersionLines returns the records of an export with history. It omits expiries, of which a trim must keep only the last of each stream.
func listVersionLines(t *testing.T, db *ledger.DB, asOf ledger.Timestamp) (lines string) {
	t.Helper()
	for line := range strings.Lines(exportDatabase(t, db, admin.ExportOptions{History: true, AsOf: asOf})) {
		if !strings.HasPrefix(line, `{"ledger_`) && !strings.Contains(line, `"removal":"expired"`) {
			lines += line
		}
	}
	return lines
}

func requireSameVersions(t *testing.T, copied, primary *ledger.DB, asOf ledger.Timestamp) {
	t.Helper()
	if actual, expected := listVersionLines(t, copied, 0), listVersionLines(t, primary, asOf); actual != expected {
		t.Fatalf("the copy lacks:\n%.2000s\nand has in addition:\n%.2000s", subtractLines(expected, actual), subtractLines(actual, expected))
	}
}

// The replicator runs only at times, so a pass can have a value together with its erasure, or only one of them.
func TestStandbyHasVersionsAndRemovalsOfItsPrimary(t *testing.T) {
	const stepCount = 60
	for seed := range *comparisonSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				database, random, store := ledgertest.NewDatabase(t), rand.New(rand.NewPCG(seed, 0)), memstore.NewStore()
				database.EnableStoreTime()
				db, states := database.OpenInstance(useSmallThresholds).DB, map[ledger.Timestamp]answers{}
				source := &comparedSource{t: t, db: db, emails: map[accountKey][]string{}, tokens: map[accountKey][]string{}, positions: map[table.Position]string{}}
				mustSucceed(t, logins.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}))
				var standby *ledger.DB
				for step := range stepCount {
					source.applyRandomOperation(random, step)
					snapshot, err := db.OpenSnapshot(t.Context())
					mustSucceed(t, err)
					if timestamp := snapshot.GetTimestamp(); states[timestamp] == nil && len(source.emails) > 0 {
						states[timestamp] = source.readState(db, ledger.AsOf(timestamp))
					}
					if random.IntN(4) > 0 {
						continue
					}
					if opened := copyOnce(t, store, db); standby == nil {
						standby = opened // It keeps its caches.
					} else {
						killInstance(opened)
					}
					actual := source.readState(standby)
					for read, expected := range source.readState(db) {
						if actual[read] != expected {
							t.Fatalf("step %d, %s:\n%s\nexpected:\n%s", step, read, actual[read], expected)
						}
					}
					if len(source.erasedValues) > 0 {
						requireNoRemnants(t, store, strings.Join(source.erasedValues, "|"))
					}
				}
				killInstance(db) // Its retention passes would change the source during the comparison.
				source.db = database.OpenInstance(useSmallThresholds).DB
				_, promoted := promoteStandby(t, store, admin.PromoteOptions{Primary: source.db})
				requireSameVersions(t, promoted, source.db, 0)
				verifyDatabase(t, store)
				source.compareRestore(store, states, true)
			})
		})
	}
}

// Each transaction of the workload writes three versions, of which one is an append.
func TestStandbyServesWholeTransactionsBesideKilledReplicators(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		primaryStore, store, w, random := newSlowStore(t, seed), newSlowStore(t, seed+1), &workload{}, rand.New(rand.NewPCG(seed, 0))
		primary := openDatabase(t, primaryStore, useSmallThresholds)
		mustPutValue(t, primary, "first", nil)
		replicators := []*replicator{startReplicator(t, store, primary), startReplicator(t, store, primary)}
		standby, lastCount, changeCount := waitUntilCurrent(t, store), 0, 0
		done := w.startWriters(t, primaryStore, seed, 40*time.Second)
		go repeatUntil(done, func() {
			if index := random.IntN(6); index < len(replicators) {
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
				replicators[index].stopReplicator(t)
				replicators[index] = startReplicator(t, store, primary)
			}
		})
		repeatUntil(done, func() {
			entries, err := standby.GetRange(t.Context(), ledger.Query{})
			mustSucceed(t, err)
			timestamp := ledger.Timestamp(0)
			for _, entry := range entries {
				timestamp = max(timestamp, entry.Timestamp)
			}
			if expected, err := primary.GetRange(t.Context(), ledger.Query{}, ledger.AsOf(timestamp)); err != nil || fmt.Sprint(entries) != fmt.Sprint(expected) {
				t.Fatalf("the standby has %d entries, err=%v, expected the %d of the primary at timestamp %d", len(entries), err, len(expected), timestamp)
			}
			if len(entries) != lastCount {
				lastCount, changeCount = len(entries), changeCount+1
			}
		})
		if time.Sleep(3 * time.Second); changeCount < 3 {
			t.Errorf("changeCount=%d, expected that the standby follows its primary", changeCount)
		}
		_, promoted := promoteStandby(t, store, admin.PromoteOptions{Primary: primary})
		w.checkAcknowledged(t, promoted)
		requireSameVersions(t, promoted, primary, 0)
		requireError(t, "a write to the primary", getError(putValue(t.Context(), primary, "key", nil)), ledger.ErrReadOnly)
		verifyDatabase(t, store)
		for _, r := range replicators {
			if <-r.done; r.err != nil {
				t.Errorf("err=%v, expected that the promotion ends the replicator", r.err)
			}
		}
	})
}
