package scenario_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// killFlusherOfSecret returns the rule that suspends the node PUTs of a dead process.
func (c *cluster) killFlusherOfSecret() *scenario.Rule {
	flusher := c.openInstance()
	flusher.commitValues("a=secret")
	view, suspended := flusher.loadView(makeInternalKey("a")), flusher.SuspendRequests(matchObjectPut)
	ctx, cancel := context.WithCancel(c.t.Context())
	manager := flusher.getResolver().Partitions
	node := &tree.Node{ID: manager.Objects.NewID(view, view.Revision), Entries: view.Live}
	go func() { // Earlier releases store a node without a reservation. The call never finishes.
		_ = manager.Store.CreateObject(c.t.Context(), manager.Directory.Names.GetObjectName(node.ID), tree.EncodeNode(node))
	}()
	c.waitForMatch(suspended)
	suspended.StopMatching()
	flusher.FailRequests(scenario.MatchAll, objectstore.ErrRejected)
	cancel()
	_ = flusher.Close(ctx) // It reports the cancellation.
	return suspended
}

func TestNodeStoredAfterErasureIsSweptWithoutOperator(t *testing.T) {
	for name, test := range map[string]struct {
		lateness, deadline time.Duration
		isEraserClosed     bool
	}{
		"idle eraser":    {15 * time.Minute, 35 * time.Minute, false},
		"other instance": {15 * time.Minute, 35 * time.Minute, true},
		"a day late":     {24 * time.Hour, 25 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				suspended, eraser, startedAt := c.killFlusherOfSecret(), c.openInstance(), time.Now()
				c.requireErasure(func() error { return eraser.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
				if test.isEraserClosed {
					requireNoError(c.t, eraser.Close(c.t.Context()))
				}
				time.Sleep(test.lateness)
				suspended.ReleaseRequests()
				c.requireErasure(func() error {
					for ; time.Since(startedAt) < test.deadline; time.Sleep(time.Minute) {
						if test.isEraserClosed {
							c.operator.commitValues("c=1")
						}
					}
					return nil
				})
				time.Sleep(25 * time.Hour)
				eraser.ClearRequests()
				time.Sleep(time.Hour)
				requireEqual(c.t, "requests after the last sweep", len(eraser.GetRequests(scenario.MatchAll)), 0)
				c.requireIntact()
			})
		})
	}
}

func TestErasureCoversLoadsThatCreatedNoDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		importValue := func(store objectstore.Store, value string) error {
			input := `{"key":"a","value":"` + value + `"}` + "\n" + `{"key":"b","value":"kept"}`
			_, err := admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: jobtest.NewID()})
			return err
		}
		interrupted := scenario.NewConnection(store)
		interrupted.FailRequests(func(request scenario.Request) bool { return matchPut(request) && request.Name == "descriptor" }, objectstore.ErrRejected)
		requireErrorIs(t, importValue(interrupted, "secret1"), objectstore.ErrRejected)
		plan, err := admin.NewLoadPlan(nil, 1)
		requireNoError(t, err)
		requireNoError(t, plan.LoadPartition(t.Context(), store, 0, slices.Values([]admin.Record{{Key: "a", Versions: []admin.Version{{Value: []byte(largeSecret)}}}})))
		requireNoError(t, importValue(store, "secret2"))

		c := newCluster(t, store)
		c.requireErasure(func() error { return c.operator.EraseKey(t.Context(), "a", jobtest.WithNewID()) })
		// The call of an instance whose database has been replaced.
		requireNoError(t, bulk.ReclaimAbandonedLoads(t.Context(), c.operator.getResolver().Store, plan.DatabaseID))
		c.requireValues("b=kept")
		c.requireIntact()
	})
}

type versionedStore struct{ objectstore.Store }

func (versionedStore) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.BucketSettings{IsVersioned: true}
}

func TestErasureCompletesAndReportsVersionedBucket(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=secret1", "b=secret2")
		db, err := ledger.OpenDatabase(c.t.Context(), versionedStore{c.store})
		requireNoError(c.t, err)
		defer func() { requireNoError(c.t, db.Close(c.t.Context())) }()
		requireErrorIs(c.t, db.EraseKey(c.t.Context(), "a", jobtest.WithNewID()), ledger.ErrVersionedBucket)
		requireErrorIs(c.t, db.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "b"}, jobtest.WithNewID()), ledger.ErrVersionedBucket)
		requireErrorIs(c.t, idempotencyGroup.EraseParent(c.t.Context(), db, "acme", jobtest.WithNewID()), ledger.ErrVersionedBucket)
		c.requireNoSecret()
	})
}

// Format 1 kept the span of an aborted attempt. The index entry has no version, so no purge lists its key.
func TestErasureDropsLegacySamplesInItsScope(t *testing.T) {
	for name, convertedRevisionCount := range map[string]uint64{"unconverted": 0, "converted by the second release": 1, "converted now": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				c.operator.commitValues("a=1")
				c.editHead("b", func(h *head.Head) {
					h.LegacyRevision, h.Load.LegacySamples = h.Revision-convertedRevisionCount, []keyrange.Range{keyrange.ForKey(makeInternalKey("b/secret"))}
				})
				if name == "converted now" {
					c.openInstance().commitValues("b=1")
				}
				scope := keyrange.Range{Start: makeInternalKey("a"), End: makeInternalKey("c")}
				purge := removal.NewKeyPurge(uint64(c.operator.GetTimestamp()), scope, keyrange.ForKey(makeInternalKey("a")))
				requireNoError(c.t, removal.NewRemover(engine.UnwrapHandle(c.operator.DB)).EraseVersions(c.t.Context(), []head.Purge{purge}))
				c.requireNoSecret()
			})
		})
	}
}
