package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
)

// startLocking returns an attempt of c that queues for one key, and a channel that is closed at its turn. It leaves time for both.
func startLocking(t *testing.T, c *call) (*attempt, chan struct{}) {
	const key = keyrange.UserNamespace + "key"
	c.isLocking, c.previous = true, footprint{locks: []head.Lock{{Keys: keyrange.ForKey(key), IsExclusive: true}}, primaryKey: key}
	a, acquired := c.newAttempt(), make(chan struct{})
	go func() {
		defer close(acquired)
		if err := a.acquireLocks(t.Context()); err != nil {
			t.Error(err)
		}
	}()
	time.Sleep(5 * roundTrip)
	return a, acquired
}

func TestOlderCallDoesNotOvertakeOnlyLockHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := openRunners(t, partitiontest.CreateStore(t), 1)[0]
		olderCall := runner.newCall(nil)
		time.Sleep(roundTrip)
		holder, _ := startLocking(t, runner.newCall(nil))
		_, acquired := startLocking(t, olderCall)
		if background.IsClosed(acquired) {
			t.Error("the older call has its turn during that of the lock holder")
		}
		holder.resolveAttempt()
		<-acquired
	})
}

func TestQueuedAttemptWaitsForOlderLockThatArrivedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := openRunners(t, partitiontest.CreateStore(t), 1)[0]
		first, _ := startLocking(t, runner.newCall(nil))
		lateCall := runner.newCall(nil)
		lateCall.queueCount = 100 // It keeps its priority.
		time.Sleep(time.Millisecond)
		_, acquired := startLocking(t, runner.newCall(nil))
		late, lateAcquired := startLocking(t, lateCall)
		first.resolveAttempt()
		<-lateAcquired
		if time.Sleep(5 * roundTrip); background.IsClosed(acquired) {
			t.Error("two attempts have their turns at once")
		}
		late.resolveAttempt()
		<-acquired
	})
}

func TestRetainedIntentsGetAnAbortUnlessTheirKeysAreNew(t *testing.T) {
	a := &attempt{retained: &repair{}}
	for operation, expected := range map[head.Operation]bool{head.OperationPut: true, head.OperationDelete: true, head.OperationInsert: false, head.OperationAppend: false} {
		if needsAbort := a.mayHaveWaiters(&part{items: items{writes: []head.Write{{Operation: operation}}}}); needsAbort != expected {
			t.Errorf("operation=%d: needsAbort=%t, expected %t", operation, needsAbort, expected)
		}
	}
}
