package conflict

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const testKey = keyrange.UserNamespace + "key"

func submitRequest(t *testing.T, manager *partition.Manager, kind head.RequestKind, owner head.Owner, locks ...head.Lock) *partition.View {
	t.Helper()
	result, err := manager.SubmitRequest(t.Context(), partitiontest.LoadHead(t, manager, "key"), &head.Request{
		Kind: kind, RoutingKey: testKey, Span: keyrange.ForKey(testKey), BaseRevision: owner.BaseRevision, Owner: owner, Locks: locks,
		MinTimestamp: manager.Store.GetConvergentMicros(), MaxTimestamp: head.MaxTimestamp,
	})
	if err != nil {
		t.Error(err)
	}
	return result.View
}

// queueAttempt returns an attempt with an advisory lock on testKey, and an expiry of 1 s.
func queueAttempt(t *testing.T, manager *partition.Manager, number byte) Blocker {
	t.Helper()
	attempt := head.Attempt{ID: tree.TransactionID{number}, PrimaryKey: testKey, BaseRevision: partitiontest.LoadHead(t, manager, "key").Revision}
	owner := head.Owner{Attempt: attempt, Priority: manager.Store.GetConvergentMicros(), CreatedAt: manager.Store.GetConvergentMicros(), Expiry: 1e6}
	return AddBlockers(nil, submitRequest(t, manager, head.KindPrewrite, owner, head.Lock{Keys: keyrange.ForKey(testKey), IsExclusive: true, IsAdvisory: true}), owner)[0]
}

func TestWaiterAbortsOnlyExpiredOrYoungerBlockers(t *testing.T) {
	for name, test := range map[string]struct {
		renewalCount             int
		isWaiterOlder            bool
		expectedState            head.State
		minDuration, maxDuration time.Duration
	}{
		"dead":           {0, false, head.StateAborted, 800 * time.Millisecond, 1300 * time.Millisecond},
		"live and older": {40, false, head.StateCommitted, 20 * time.Second, 25 * time.Second},
		"live, younger":  {40, true, head.StateAborted, 1500 * time.Millisecond, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := partitiontest.CreateStore(t)
				manager, resolver := partitiontest.OpenManager(t, store), NewResolver(partitiontest.OpenManager(t, store))
				blocker, done := queueAttempt(t, manager, 1), make(chan struct{})
				go func() {
					defer close(done)
					for index := range test.renewalCount {
						time.Sleep(400 * time.Millisecond)
						if submitRequest(t, manager, head.KindHold, blocker.Owner); index == test.renewalCount-1 {
							submitRequest(t, manager, head.KindCommit, blocker.Owner)
						}
					}
				}()
				waiter, blockers, startedAt := head.Owner{Priority: blocker.Priority + 1}, []Blocker{blocker}, time.Now()
				if test.isWaiterOlder {
					waiter.Priority = blocker.Priority - 1
				}
				getCount := store.GetCounts().GetCount
				err := resolver.WaitForBlockers(t.Context(), &waiter, blockers)
				if duration := time.Since(startedAt); err != nil || blockers[0].Status.State != test.expectedState || duration < test.minDuration || duration > test.maxDuration {
					t.Errorf("err=%v state=%d duration=%v, expected %+v", err, blockers[0].Status.State, duration, test)
				}
				// One poll per round trip would be 400.
				if pollCount := int(store.GetCounts().GetCount-getCount) - test.renewalCount; pollCount > 100 {
					t.Errorf("pollCount=%d, expected at most 100", pollCount)
				}
				<-done
			})
		})
	}
}

func TestQueueOfDeadAttemptsCountsAsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := partitiontest.CreateStore(t)
		manager, resolver := partitiontest.OpenManager(t, store), NewResolver(partitiontest.OpenManager(t, store))
		blockers := []Blocker{queueAttempt(t, manager, 1), queueAttempt(t, manager, 2)}
		for _, expectedLength := range []int{2, 0} {
			if queue, err := resolver.MeasureQueue(t.Context(), blockers); err != nil || queue.TurnCount != expectedLength {
				t.Errorf("queue=%+v err=%v, expected %d turns", queue, err, expectedLength)
			}
			time.Sleep(time.Second)
		}
	})
}

// A lower-case letter is an exclusive lock on that key, and an upper-case one a shared lock. "*" and "+" are shared locks on all keys and on those from "c".
func TestAttemptsOnDisjointKeysShareATurn(t *testing.T) {
	for attempts, expected := range map[string]int{"a b c": 1, "a ab c bc": 3, "a b * c": 3, "A A A": 1, "a A A a": 3, "a * * *": 2, "a + b": 1, "c + d": 3} {
		var queue []Blocker
		for keys := range strings.FieldsSeq(attempts) {
			var b Blocker
			for key := range strings.SplitSeq(keys, "") {
				b.locks = append(b.locks, head.Lock{Keys: keyrange.ForKey(strings.ToLower(key)), IsExclusive: key >= "a"})
			}
			if locked, isRange := map[string]keyrange.Range{"*": {}, "+": {Start: "c"}}[keys]; isRange {
				b.locks = []head.Lock{{Keys: locked}}
			}
			queue = append(queue, b)
		}
		if turnCount := countTurns(queue); turnCount != expected {
			t.Errorf("attempts=%q: turnCount=%d, expected %d", attempts, turnCount, expected)
		}
	}
}
