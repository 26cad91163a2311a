package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The merger copies the value before the purge, and its PUTs take effect after the sweep. It is killed if it sends a Freeze.
func TestMergeReclaimsErasedValuesBeforeFreeze(t *testing.T) {
	for _, key := range []string{"a", "b"} {
		t.Run(key, func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				c.operator.commitValues(key + "=secret")
				merger := c.openInstance()
				nodePuts := merger.SuspendRequests(matchObjectPut)
				merged := merger.startBusyMerge("a", "b")
				c.waitForMatch(nodePuts)
				c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), key, jobtest.WithNewID()) })
				freeze := merger.SuspendReplies(c.matchHead(scenario.MethodPut, "b"))
				nodePuts.ReleaseRequests()
				select {
				case err := <-merged:
					requireNoError(c.t, err)
				case <-freeze.GetMatched():
				}
				merger.killProcess()
				c.requireNoSecret()
			})
		})
	}
}

// The context of an edit ends after its late PUTs, as its timeout does after a long pause.
func TestCancelledEditReclaimsErasedValues(t *testing.T) {
	for _, test := range []struct {
		name                    string
		isMerge, hasStoredNodes bool
	}{
		{"flush_during_node_puts", false, false},
		{"flush_after_node_puts", false, true},
		{"merge_during_node_puts", true, false},
		{"merge_after_node_puts", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				c.operator.commitValues("b=secret")
				editor, result := c.openInstance(), make(chan error, 1)
				manager, lower, upper := editor.getResolver().Partitions, editor.loadView(makeInternalKey("a")), editor.loadView(makeInternalKey("b"))
				ctx, cancel := context.WithCancel(c.t.Context())
				defer cancel()
				suspended := editor.SuspendRequests(matchObjectPut)
				go func() {
					if test.isMerge {
						result <- manager.Maintenance.MergeBusyHead(ctx, lower, upper, time.Now().Add(time.Hour))
					} else {
						result <- manager.Maintenance.FlushHead(ctx, upper, head.FlushPlan{Live: upper.Live})
					}
				}()
				c.waitForMatch(suspended)
				c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "b", jobtest.WithNewID()) })
				for _, request := range editor.GetRequests(matchObjectPut) {
					_ = editor.ReplayRequest(request) // A hedged copy fails its precondition.
				}
				if test.hasStoredNodes {
					headName := c.getHeadName("b")
					headRequests := editor.SuspendRequests(func(request scenario.Request) bool { return request.Name == headName })
					suspended.ReleaseRequests()
					suspended = headRequests
					c.waitForMatch(suspended)
				}
				c.requireNoSecret()
				cancel()
				requireErrorIs(c.t, waitForChannel(c.t, "edit", result), context.Canceled)
				suspended.ReleaseRequests()
				time.Sleep(time.Minute)
				c.requireNoSecret()
				c.requireReclaimed(editor.GetRequests(matchObjectPut))
				c.requireIntact()
			})
		})
	}
}

// matchReservedPut selects the PUT that replaces a placeholder with its node.
func matchReservedPut(request scenario.Request) bool {
	return matchObjectPut(request) && request.ETag != objectstore.NoETag && len(request.Body) > 0
}

// The editor cannot write markers, so any node that it stores stays.
func TestPausedEditStoresNoErasedValue(t *testing.T) {
	for stepName, matchStep := range map[string]func(scenario.Request) bool{"reservation": matchObjectPut, "node": matchReservedPut} {
		for _, editName := range []string{"flush", "merge"} {
			t.Run(editName+" before its "+stepName, func(t *testing.T) {
				runScenario(t, []string{"b"}, func(c *cluster) {
					c.operator.commitValues("b=secret")
					editor, result := c.openInstance(), make(chan error, 1)
					manager, lower, upper := editor.getResolver().Partitions, editor.loadView(makeInternalKey("a")), editor.loadView(makeInternalKey("b"))
					editor.FailRequests(func(request scenario.Request) bool { return matchObjectPut(request) && len(request.Body) == 0 }, objectstore.ErrRejected)
					suspended := editor.SuspendRequests(matchStep)
					go func() {
						if editName == "merge" {
							result <- manager.Maintenance.MergeBusyHead(c.t.Context(), lower, upper, time.Now().Add(time.Hour))
						} else {
							result <- editor.flushView(upper)
						}
					}()
					c.waitForMatch(suspended)
					c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "b", jobtest.WithNewID()) })
					suspended.ReleaseRequests()
					requireNoError(c.t, waitForChannel(c.t, "edit", result))
					c.requireNoSecret()
					c.requireIntact()
				})
			})
		}
	}
}

// requireReclaimed fails unless the object of each of puts holds the marker.
func (c *cluster) requireReclaimed(puts []scenario.Request) {
	c.t.Helper()
	for _, put := range puts {
		object, err := c.store.GetObject(c.t.Context(), put.Name, objectstore.NoETag)
		requireNoError(c.t, err)
		requireEqual(c.t, "size of "+put.Name, len(object.Body), 0)
	}
}

func TestFlushWithUnknownOutcomeReclaimsItsNodes(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		flusher, flushed := c.openInstance(), make(chan error, 1)
		flusher.commitValues("a=1")
		view, suspended := flusher.loadView(makeInternalKey("a")), flusher.SuspendRequests(matchReservedPut)
		go func() { flushed <- flusher.flushView(view) }()
		c.waitForMatch(suspended)
		c.flushHead("a")
		_, err := c.operator.getResolver().ForgetRequests(c.t.Context(), c.operator.loadView(makeInternalKey("a")), keyrange.Set{keyrange.ForKey(makeInternalKey("a"))})
		requireNoError(c.t, err)
		suspended.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "flush", flushed))
		c.requireReclaimed(flusher.GetRequests(matchObjectPut))
	})
}
