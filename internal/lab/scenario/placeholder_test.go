package scenario_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/objectstore"
)

type editFunction func(ctx context.Context, manager *partition.Manager, lower, upper *partition.View) error

// nodeEdits has each edit that stores nodes for the head lower.
var nodeEdits = map[string]editFunction{
	"flush": func(ctx context.Context, manager *partition.Manager, lower, _ *partition.View) error {
		return manager.Maintenance.FlushHead(ctx, lower, head.FlushPlan{Live: lower.Live})
	},
	"split": func(ctx context.Context, manager *partition.Manager, lower, _ *partition.View) error {
		return manager.Maintenance.SplitHead(ctx, lower, []string{makeInternalKey("a2")})
	},
	"busy merge": func(ctx context.Context, manager *partition.Manager, lower, upper *partition.View) error {
		return manager.Maintenance.MergeBusyHead(ctx, lower, upper, time.Now().Add(time.Hour))
	},
	"absorb": func(ctx context.Context, manager *partition.Manager, _, upper *partition.View) error {
		return manager.Maintenance.MergeHead(ctx, upper)
	},
}

// runNodeEdits calls script for each of nodeEdits, and then requires that a new instance reads all values.
// The error of the edit is only logged, because the store may have failed it.
func runNodeEdits(t *testing.T, script func(c *cluster, editor *instance, startEdit func() <-chan error)) {
	for name, edit := range nodeEdits {
		t.Run(name, func(t *testing.T) {
			runScenario(t, []string{"b"}, func(c *cluster) {
				c.operator.commitValues("a1=1", "a3=3")
				c.flushHead("a")
				c.operator.commitValues("a4=4", "b=5")
				time.Sleep(time.Second)
				editor, lower, upper := c.openInstance(), c.loadHead("a"), c.loadHead("b")
				script(c, editor, func() <-chan error {
					result := make(chan error, 1)
					go func() {
						ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
						defer cancel()
						result <- edit(ctx, editor.getResolver().Partitions, lower, upper)
					}()
					return result
				})
				c.openInstance().requireValues("a1=1", "a3=3", "a4=4", "b=5")
				c.requireIntact()
			})
		})
	}
}

func (c *cluster) requireEditEnds(result <-chan error) {
	c.t.Helper()
	c.t.Logf("edit: err=%v", waitForChannel(c.t, "edit", result))
}

func TestEditInstallsNoPlaceholderAfterRefusedNodePut(t *testing.T) {
	runNodeEdits(t, func(c *cluster, editor *instance, startEdit func() <-chan error) {
		refused := editor.FailRequests(matchReservedPut, objectstore.ErrPreconditionFailed)
		result := startEdit()
		c.waitForMatch(refused)
		c.requireEditEnds(result)
	})
}

// S3 answers a PUT with If-Match for a deleted object with 404, which the adapter reports as a failed precondition.
func TestEditInstallsNoNodeWhosePlaceholderWasDeleted(t *testing.T) {
	runNodeEdits(t, func(c *cluster, editor *instance, startEdit func() <-chan error) {
		deletedNames := map[string]bool{} // Connection.mutex guards it.
		refused := editor.FailRequests(func(request scenario.Request) bool {
			if matchReservedPut(request) {
				deletedNames[request.Name] = true
			}
			return matchPut(request) && deletedNames[request.Name]
		}, objectstore.ErrPreconditionFailed)
		editor.FailRequests(func(request scenario.Request) bool { return deletedNames[request.Name] }, objectstore.ErrNotFound)
		result := startEdit()
		c.waitForMatch(refused)
		c.requireEditEnds(result)
	})
}

func TestEditInstallsNoNodeWhosePlaceholderWasSwept(t *testing.T) {
	runNodeEdits(t, func(c *cluster, editor *instance, startEdit func() <-chan error) {
		suspended := editor.SuspendRequests(matchReservedPut)
		result := startEdit()
		c.waitForMatch(suspended)
		c.requireIntact()
		puts := editor.GetRequests(matchReservedPut)
		_, err := c.operator.getResolver().ForgetRequests(c.t.Context(), c.loadHead("a"), keyrange.Set{keyrange.ForKey(makeInternalKey("a"))})
		requireNoError(c.t, err)
		c.collectGarbage()
		c.requireReclaimed(puts)
		suspended.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "edit", result))
		c.requireReclaimed(puts)
	})
}

func TestSweepThatReadPlaceholderKeepsInstalledNode(t *testing.T) {
	runNodeEdits(t, func(c *cluster, editor *instance, startEdit func() <-chan error) {
		suspended := editor.SuspendRequests(matchReservedPut)
		result := startEdit()
		c.waitForMatch(suspended)
		sweeper, swept, puts := c.openInstance(), make(chan error, 1), editor.GetRequests(matchReservedPut)
		placeholderGets := sweeper.SuspendReplies(func(request scenario.Request) bool { return request.Name == puts[0].Name })
		go func() {
			_, err := admin.CollectGarbage(c.t.Context(), sweeper.DB, admin.GCOptions{Full: true})
			swept <- err
		}()
		c.waitForMatch(placeholderGets)
		suspended.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "edit", result))
		c.advanceWatermarks()
		placeholderGets.ReleaseRequests()
		requireNoError(c.t, waitForChannel(c.t, "sweep", swept))
		requireEqual(c.t, "the node is stored", slices.Equal(c.readAllObjects()[puts[0].Name], puts[0].Body), true)
	})
}

// Only a store that has lost an acknowledged PUT leaves a placeholder where a head expects a node.
func TestPlaceholderIsNotReadAsNode(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		c.flushHead("a")
		for _, reservation := range c.operator.GetRequests(func(request scenario.Request) bool {
			return matchObjectPut(request) && request.ETag == objectstore.NoETag
		}) {
			c.overwriteObject(reservation.Name, reservation.Body)
		}
		_, err := c.openInstance().GetValue(c.t.Context(), "a")
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		report, err := admin.VerifyDatabase(c.t.Context(), c.store, admin.VerifyOptions{})
		requireNoError(c.t, err)
		requireEqual(c.t, "verify reports a fault", len(report.Faults) > 0, true)
	})
}

// The merger confirms only the lower head, and cannot write markers. With a head between the two, the erasure's Absorb goes to another head.
func TestPausedAbsorbStoresNoErasedValue(t *testing.T) {
	for stepName, matchStep := range map[string]func(scenario.Request) bool{"reservation": matchObjectPut, "node": matchReservedPut} {
		for caseName, separators := range map[string][]string{"same neighbor": nil, "split neighbor": {"a5"}} {
			t.Run(caseName+" before its "+stepName, func(t *testing.T) {
				runScenario(t, []string{"b"}, func(c *cluster) {
					c.operator.commitValues("b=secret", "b2=kept")
					merger, upper, result := c.openInstance(), c.loadHead("b"), make(chan error, 1)
					merger.FailRequests(func(request scenario.Request) bool { return matchObjectPut(request) && len(request.Body) == 0 }, objectstore.ErrRejected)
					suspended := merger.SuspendRequests(matchStep)
					go func() { result <- merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), upper) }()
					c.waitForMatch(suspended)
					c.requirePhase(upper.Keys.Start, head.PhaseFrozen)
					c.splitAt(separators...)
					c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "b", jobtest.WithNewID()) })
					suspended.ReleaseRequests()
					requireNoError(c.t, waitForChannel(c.t, "merge", result))
					c.requireNoSecret()
					c.requireValues("b2=kept")
					c.requireIntact()
				})
			})
		}
	}
}
