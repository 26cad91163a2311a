package admin_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func countWritableDatabases(t *testing.T, databases ...*ledger.DB) (count int) {
	t.Helper()
	for _, db := range databases {
		if _, err := putValue(t.Context(), db, "slug", nil); err == nil {
			count++
		} else {
			requireError(t, "a write", err, ledger.ErrReadOnly)
		}
	}
	return count
}

func TestReachablePrimaryHasOneSuccessorWithForce(t *testing.T) {
	for _, isForced := range [][2]bool{{false, true}, {true, false}, {true, true}} {
		runWithTwoStandbys(t, func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store) {
			status, promoted := promoteStandby(t, stores[0], admin.PromoteOptions{Primary: planned.Primary, Force: isForced[0]})
			requireError(t, "the return to the primary", admin.SetReadOnly(t.Context(), planned.Primary, false), admin.ErrReplacedByStandby)
			requireRefusedPromotion(t, stores[1], admin.PromoteOptions{Primary: planned.Primary, Force: isForced[1]})
			if count := countWritableDatabases(t, planned.Primary, promoted, openDatabase(t, stores[1])); count != 1 || !status.IsPrimaryFenced {
				t.Errorf("isForced=%v: writableCount=%d status=%+v, expected 1 and a fenced primary", isForced, count, status)
			}
			mustSucceed(t, admin.ForceWritable(t.Context(), planned.Primary))
			mustPutValue(t, planned.Primary, "key", nil)
			promoteStandby(t, stores[1], planned)
		})
	}
}

// The promotion pauses at each of its PUTs to the standby in turn, while an operator does something else.
func TestPausedPromotionAndReturnToPrimaryLeaveOneWriter(t *testing.T) {
	for name, intervene := range map[string]func(*testing.T, *ledger.DB, objectstore.Store) error{
		"read-only off": func(t *testing.T, primary *ledger.DB, _ objectstore.Store) error {
			return admin.SetReadOnly(t.Context(), primary, false)
		},
		"forced promotion": func(t *testing.T, primary *ledger.DB, other objectstore.Store) error {
			return getError(admin.PromoteStandby(t.Context(), openDatabase(t, other), admin.PromoteOptions{Primary: primary, Force: true}))
		},
	} {
		counts := map[bool]int{}
		for pausedIndex, isPaused := int64(1), true; isPaused; pausedIndex++ {
			runWithTwoStandbys(t, func(t *testing.T, planned admin.PromoteOptions, stores []objectstore.Store) {
				var putCount atomic.Int64
				resumed, promotionErr := make(chan struct{}), make(chan error, 1)
				paused := openDatabase(t, &interceptedStore{Store: stores[0], beforePut: func(name string, _ []byte) error {
					if strings.Contains(name, "/") && putCount.Add(1) >= pausedIndex {
						<-resumed
					}
					return nil
				}})
				go func() { promotionErr <- getError(admin.PromoteStandby(t.Context(), paused, planned)) }()
				time.Sleep(time.Second)
				isPaused = putCount.Load() >= pausedIndex
				err := intervene(t, planned.Primary, stores[1])
				close(resumed)
				if pausedErr := <-promotionErr; (err == nil) == (pausedErr == nil) || !errors.Is(errors.Join(err, pausedErr), ledger.ErrInvalidArgument) {
					t.Errorf("%s at pausedIndex=%d: err=%v promotionErr=%v, expected one refusal", name, pausedIndex, err, pausedErr)
				}
				if count := countWritableDatabases(t, planned.Primary, openDatabase(t, stores[0]), openDatabase(t, stores[1])); count != 1 {
					t.Errorf("%s at pausedIndex=%d: writableCount=%d, expected 1", name, pausedIndex, count)
				}
				counts[err == nil]++
			})
		}
		if counts[true] == 0 || counts[false] < 2 {
			t.Errorf("%s: counts=%v, expected pauses before and after the final claim", name, counts)
		}
	}
}

// unreachableStore answers no request for the objects that isUnreachable selects.
type unreachableStore struct {
	objectstore.Store
	isUnreachable func(name string) bool
}

func (s unreachableStore) GetObject(ctx context.Context, name string, eTag objectstore.ETag) (objectstore.Object, error) {
	if s.isUnreachable(name) {
		<-ctx.Done()
		return objectstore.Object{}, ctx.Err()
	}
	return s.Store.GetObject(ctx, name, eTag)
}

func TestForcedPromotionFencesWhatItReaches(t *testing.T) {
	// The start key of the first head is empty, and its SHA-256 starts with e3b.
	for infix, acceptsWrites := range map[string]bool{"/": true, "/heads/e3b/": false, "/successor": false} {
		synctest.Test(t, func(t *testing.T) {
			primaryStore, store := memstore.NewStore(), memstore.NewStore()
			plan, err := admin.NewLoadPlan(nil, 0)
			mustSucceed(t, err)
			mustSucceed(t, plan.LoadPartition(t.Context(), primaryStore, 0, func(func(admin.Record) bool) {}))
			mustSucceed(t, plan.CreateDatabase(t.Context(), primaryStore))
			primary := openDatabase(t, primaryStore)
			mustPutValue(t, primary, "key", nil)
			copyOnce(t, store, primary)
			var isCut atomic.Bool
			forced := admin.PromoteOptions{Force: true, Primary: openDatabase(t, unreachableStore{primaryStore, func(name string) bool { return isCut.Load() && strings.Contains(name, infix) }})}
			isCut.Store(true)
			status, _ := promoteStandby(t, store, forced)
			if count := countWritableDatabases(t, primary); status.IsPrimaryFenced || (count == 1) != acceptsWrites {
				t.Errorf("infix=%q: writableCount=%d status=%+v, expected acceptsWrites=%t and no complete fence", infix, count, status, acceptsWrites)
			}
			isCut.Store(false)
			if status, _ = promoteStandby(t, store, forced); !status.IsPrimaryFenced || countWritableDatabases(t, primary) != 0 {
				t.Errorf("infix=%q: status=%+v, expected that the repetition fences the primary", infix, status)
			}
		})
	}
}

// Version 0.5 leaves a claim with the version of the fence, and nothing that says whether its promotion has finished.
func TestRefusedReturnKeepsClaimOfEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, objects, store := t.Context(), memstore.NewStore(), memstore.NewStore()
		primary := openDatabase(t, objects)
		copyOnce(t, store, primary)
		mustSucceed(t, admin.SetReadOnly(ctx, primary, true))
		const firstFenceVersion, claimCount, nonce = 3, 1, 0
		name := engine.UnwrapHandle(primary).GetReader().Partitions.Directory.Names.GetStandbyPrefix() + "successor"
		claim := append(append([]byte{claimCount, firstFenceVersion}, "other-id"...), nonce)
		mustSucceed(t, getError(objects.PutObject(ctx, name, codec.SealEnvelope(codec.KindStandby, claim), objectstore.NoETag)))
		for range 2 {
			requireError(t, "the return to the primary", admin.SetReadOnly(ctx, primary, false), admin.ErrReplacedByStandby)
			requireRefusedPromotion(t, store, admin.PromoteOptions{Primary: primary})
		}
	})
}

// The test sends the requests of SetReadOnly(false) of version 0.5, which opens only a database of format 3.
func TestReadOnlyOffOfVersion05LeavesOneWriter(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "promotion-leaves-two-writers")
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memstore.NewStore()
		primary := openDatabase(t, memstore.NewStore(), createInFormat3)
		copyOnce(t, store, primary)
		_, promoted := promoteStandby(t, store, admin.PromoteOptions{Primary: primary})
		e := engine.UnwrapHandle(primary)
		view, err := e.GetReader().Partitions.LoadHead(ctx, head.ReadOnlySequenceKey, e.GetReader().Partitions.RequireFresh())
		mustSucceed(t, err)
		sequence := view.GetReadOnlySequence(view.GetReadOnlyVersion(), false)
		mustSucceed(t, e.RaiseFence(ctx, sequence))
		mustSucceed(t, e.RaiseFence(ctx, head.NewReadOnlyFence(sequence, false)))
		if count := countWritableDatabases(t, primary, promoted); count != 1 {
			expectation.Errorf("writableCount=%d, expected 1", count)
		}
	})
}
