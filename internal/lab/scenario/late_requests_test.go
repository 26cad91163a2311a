package scenario_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// killPrewriter returns the rule that suspends the Prewrite in the head of "c" of a dead process, whose status object is that of "a".
func (c *cluster) killPrewriter(pairs ...string) *scenario.Rule {
	writer := c.openInstance()
	prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "c"))
	writer.startTransaction(putValues(pairs...))
	c.waitForMatch(prewrite)
	prewrite.StopMatching()
	writer.FailRequests(scenario.MatchAll, objectstore.ErrRejected)
	ctx, cancel := context.WithCancel(c.t.Context())
	cancel()
	_ = writer.Close(ctx) // It reports the cancellation.
	return prewrite
}

var lateUploadRemovals = map[string]func(*cluster){
	"full garbage collection": func(c *cluster) { c.collectGarbage() },
	"scheduled sweep":         func(*cluster) { time.Sleep(35 * time.Minute) },
}

func TestLoadStoredAfterErasureIsRemoved(t *testing.T) {
	for name, removeUpload := range lateUploadRemovals {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := memstore.NewStore()
				importer := scenario.NewConnection(store)
				upload := importer.FailRequests(matchObjectPut, objectstore.ErrRejected)
				_, err := admin.ImportRecords(t.Context(), importer, strings.NewReader(`{"key":"a","value":"`+largeSecret+`"}`), admin.ImportOptions{JobID: jobtest.NewID()})
				requireErrorIs(t, err, objectstore.ErrRejected)
				c := newCluster(t, store)
				c.operator.commitValues("a=secret")
				c.requireErasure(func() error { return c.operator.EraseKey(t.Context(), "a", jobtest.WithNewID()) })
				upload.ReleaseRequests()
				c.requireErasure(func() error {
					removeUpload(c)
					return nil
				})
			})
		})
	}
}

// The intent names its primary key, which is erased, in a head that the erasure does not write.
func TestIntentStoredAfterErasureIsRemoved(t *testing.T) {
	for name, removeIntent := range lateUploadRemovals {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a/secret1=1")
				prewrite := c.killPrewriter("a/secret1=2", "a/secret2=2", "c=2")
				c.requireErasure(func() error { return c.erasePrefix("a/") })
				prewrite.ReleaseRequests()
				c.requireErasure(func() error {
					removeIntent(c)
					return nil
				})
			})
		})
	}
}

func TestMailboxCallStoredAfterErasureIsRemoved(t *testing.T) {
	for name, removeCall := range lateUploadRemovals {
		t.Run(name, func(t *testing.T) { checkLateMailboxCall(t, removeCall) })
	}
}

func checkLateMailboxCall(t *testing.T, removeCall func(*cluster)) {
	runCutScenario(t, func(f *cutFleet) {
		f.caller.commitValues("a/erased=secret")
		posting := f.caller.GetRequests(func(request scenario.Request) bool { return matchPut(request) && matchMailboxSlot(request) })[0]
		f.stopLoops()
		f.setCut(false)
		f.requireErasure(func() error { return f.operator.EraseKey(f.t.Context(), "a/erased", jobtest.WithNewID()) })
		// A caller that was paused before it got the reply posts its call again.
		slot, err := f.store.GetObject(f.t.Context(), posting.Name, objectstore.NoETag)
		requireNoError(f.t, err)
		posting.ETag = slot.ETag
		requireNoError(f.t, f.caller.ReplayRequest(posting))
		f.requireLateUploadRemoval(removeCall)
	})
}

// requireLateUploadRemoval requires a secret in the store, and none after removeUpload.
func (c *cluster) requireLateUploadRemoval(removeUpload func(*cluster)) {
	c.t.Helper()
	if len(c.searchStore().ObjectNames) == 0 {
		c.t.Fatal("no object has a secret, expected the late upload")
	}
	removeUpload(c)
	c.requireNoSecret()
}

func TestUploadOfAnyDelayIsRemovedWithoutOperator(t *testing.T) {
	for delayDayCount, removalDayCount := range map[int]int{0: 1, 3: 2, 100: 2} {
		runScenario(t, nil, func(c *cluster) {
			serveReads := func(dayCount int) {
				for range 2 * dayCount {
					c.operator.requireValues("a=" + absent)
					time.Sleep(12 * time.Hour)
				}
			}
			upload := c.killFlusherOfSecret()
			c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
			serveReads(delayDayCount)
			upload.ReleaseRequests()
			c.requireLateUploadRemoval(func(*cluster) { serveReads(removalDayCount) })
		})
	}
}

func TestInstanceThatOnlyReadsRunsScheduledSweep(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		upload, eraser := c.killFlusherOfSecret(), c.openInstance()
		c.requireErasure(func() error { return eraser.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
		requireNoError(c.t, eraser.Close(c.t.Context()))
		upload.ReleaseRequests()
		c.requireErasure(func() error {
			for range 35 {
				time.Sleep(time.Minute)
				c.operator.requireValues("a=" + absent)
			}
			return nil
		})
	})
}
