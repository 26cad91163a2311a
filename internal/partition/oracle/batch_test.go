package oracle

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func runWithOracle(t *testing.T, script func(*testing.T, *Oracle, *scenario.Connection)) {
	synctest.Test(t, func(t *testing.T) {
		connection := scenario.NewConnection(memstore.NewStore())
		client, err := storeio.NewClient(connection, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		script(t, NewOracle(client, storeio.NewNames(storeio.DatabaseID{1})), connection)
	})
}

// Each selection ends the round of the previous one, whose timestamp must be the ceiling before that.
func TestBatchReturnsCeilingAfterEachEdit(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, connection *scenario.Connection) {
		var rounds []Round
		for range 3 {
			round, err := o.BeginRound(t.Context(), 0, time.Hour)
			if rounds = append(rounds, round); err != nil {
				t.Fatal(err)
			}
		}
		connection.ClearRequests()
		var callers sync.WaitGroup
		o.roundEdits.leaderLock <- struct{}{}
		for index, round := range rounds {
			callers.Go(func() {
				expected := uint64(1000 * (index + 1))
				if selected, err := o.SelectTimestamp(t.Context(), round, expected, 0); err != nil || selected.GetTimestamp() != expected {
					t.Errorf("timestamp=%d err=%v, expected %d", selected.GetTimestamp(), err, expected)
				}
			})
			synctest.Wait()
		}
		<-o.roundEdits.leaderLock
		callers.Wait()
		puts := connection.GetRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut })
		if bounds, err := o.LoadBounds(t.Context(), 0, 0); err != nil || bounds != (Bounds{2000, 3000}) || len(puts) != 1 {
			t.Errorf("bounds=%v putCount=%d err=%v, expected {2000 3000} after 1 PUT", bounds, len(puts), err)
		}
	})
}

func TestCancelledCallerFailsNoOtherEdit(t *testing.T) {
	for name, cancelledIndex := range map[string]int{"leader": 0, "waiter": 1} {
		t.Run(name, func(t *testing.T) {
			runWithOracle(t, func(t *testing.T, o *Oracle, connection *scenario.Connection) {
				rule := connection.SuspendRequests(scenario.MatchAll)
				cancellable, cancel := context.WithCancel(t.Context())
				errs := make(chan error, 3)
				for index := range cap(errs) {
					ctx := t.Context()
					if index == cancelledIndex {
						ctx = cancellable
					}
					go func() {
						_, err := o.BeginRound(ctx, 0, time.Hour)
						errs <- err
					}()
					synctest.Wait()
				}
				cancel()
				cancelledErr := <-errs
				rule.ReleaseRequests()
				if err := errors.Join(<-errs, <-errs); err != nil || !errors.Is(cancelledErr, context.Canceled) {
					t.Fatalf("err=%v cancelledErr=%v, expected nil and context.Canceled", err, cancelledErr)
				}
				if states, err := o.object.ReadItems(t.Context()); err != nil || len(states[0].rounds) != 2 {
					t.Errorf("states=%v err=%v, expected 2 rounds", states, err)
				}
			})
		})
	}
}

// The heads are later than the oracle, as in a copy of the bucket. The second caller joins the retry of the first.
func TestJoinedRoundIsAboveObservedFence(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, connection *scenario.Connection) {
		const fenceVersion = 100
		var callers sync.WaitGroup
		beginRoundAbove := func(o *Oracle, version uint64) {
			if round, err := o.BeginRound(t.Context(), 0, time.Hour); err != nil || round.Version <= version {
				t.Errorf("version=%d err=%v, expected a version above %d", round.Version, err, version)
			}
		}
		put := connection.SuspendRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut })
		callers.Go(func() { beginRoundAbove(o, 0) })
		<-put.GetMatched()
		put.StopMatching()
		if _, err := NewOracle(o.object.Client, storeio.NewNames(storeio.DatabaseID{1})).LoadBounds(t.Context(), 1, 1); err != nil {
			t.Fatal(err)
		}
		o.ObserveVersion(fenceVersion)
		callers.Go(func() { beginRoundAbove(o, fenceVersion) })
		synctest.Wait()
		put.ReleaseRequests()
		callers.Wait()
	})
}

// Another instance has opened a round below the fence. That version is safe while no writer can declare it.
func TestSharedRoundBelowObservedFenceKeepsWritersFenced(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		const fenceVersion = 100
		other := NewOracle(o.object.Client, storeio.NewNames(storeio.DatabaseID{1}))
		own := beginRound(t, other)
		o.ObserveVersion(fenceVersion)
		shared := beginRound(t, o)
		endRound(t, other, own)
		requireBounds(t, o, Bounds{0, 1000}, shared.Version-1)
		if _, _, isCurrent := o.GetEndedVersion(); isCurrent || !shared.IsShared() {
			t.Errorf("isCurrent=%t round=%v, expected a shared round and fenced writers", isCurrent, shared)
		}
		const ceiling = uint64(2 * time.Hour / time.Microsecond) // It ends the shared round.
		requireBounds(t, o, Bounds{1000, ceiling}, fenceVersion)
		if next := beginRound(t, other); next.Version <= fenceVersion {
			t.Errorf("version=%d, expected a version above %d", next.Version, fenceVersion)
		}
	})
}

func TestWaitForBatchCountsAsStoreRequest(t *testing.T) {
	runWithOracle(t, func(t *testing.T, o *Oracle, _ *scenario.Connection) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, log := telemetry.WithStepLog(ctx)
		o.roundEdits.leaderLock <- struct{}{}
		_, err := o.BeginRound(ctx, 0, time.Hour)
		expected := telemetry.Step{Kind: telemetry.StepStoreRequest, Duration: time.Second}
		if step := log.GetCriticalPath()[0]; step != expected || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("step=%v err=%v, expected %v and a timeout", step, err, expected)
		}
	})
}
