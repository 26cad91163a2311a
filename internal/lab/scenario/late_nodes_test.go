package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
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
				c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), key) })
				freeze := merger.SuspendReplies(c.matchHead(scenario.MethodPut, "b"))
				nodePuts.ReleaseRequests()
				c.requireErasure(func() (err error) {
					select {
					case err = <-merged:
					case <-freeze.GetMatched():
					}
					merger.killProcess()
					return err
				})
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
						result <- manager.MergeBusyHead(ctx, lower, upper, time.Now().Add(time.Hour))
					} else {
						result <- manager.FlushHead(ctx, upper, head.FlushPlan{Live: upper.Live})
					}
				}()
				c.waitForMatch(suspended)
				c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "b") })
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
				c.requireErasure(func() error {
					cancel()
					requireErrorIs(c.t, waitForChannel(c.t, "edit", result), context.Canceled)
					suspended.ReleaseRequests()
					time.Sleep(time.Minute)
					return nil
				})
				c.requireIntact()
			})
		})
	}
}
