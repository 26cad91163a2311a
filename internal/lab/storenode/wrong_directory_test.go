package storenode_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// describeDelay lets running nodes describe each other. No assertion requires that they have.
const describeDelay = 1500 * time.Millisecond

func TestForeignDirectoryDoesNotHarmOtherNodes(t *testing.T) {
	t.Parallel()
	foreign, cluster := startCluster(t, 3, control.ProfileNone), startCluster(t, 3, control.ProfileNone)
	requireNoError(t, foreign.StopCluster())
	cluster.putBatch("first")
	ownDirectory := t.TempDir()
	requireNoError(t, cluster.KillNode(newContext(t), 2))
	requireNoError(t, os.CopyFS(ownDirectory, os.DirFS(cluster.GetNodeDirectory(2))))
	requireNoError(t, cluster.restoreNode(2, foreign.GetNodeDirectory(2)))
	time.Sleep(describeDelay)
	cluster.putBatch("second")
	requireNoError(t, cluster.restoreNode(2, ownDirectory))
	cluster.waitUntilReady()
	for _, store := range cluster.nodeStores {
		cluster.requireBatch(store, "first")
		cluster.requireBatch(store, "second")
	}
}

// Nodes 0 and 1 acknowledge a PUT that node 2 misses. Node 0 is then restored from a copy
// that lacks only that PUT, and forms a majority with node 2 while node 1 is down.
func TestRestoredCopyCannotOutvoteWitness(t *testing.T) {
	t.Parallel()
	const name = "slug/production" // Node 0 is the preferred leader of its shard.
	for _, hasWitnessAnswered := range []bool{false, true} {
		t.Run(fmt.Sprint("hasWitnessAnswered=", hasWitnessAnswered), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, control.ProfileNone)
			ctx, copyDirectory := newContext(t), t.TempDir()
			requireNoError(t, cluster.PartitionNode(ctx, 2))
			cluster.putBatch("first")
			time.Sleep(describeDelay)
			requireNoError(t, errors.Join(cluster.PauseNode(ctx, 0), os.CopyFS(copyDirectory, os.DirFS(cluster.GetNodeDirectory(0))), cluster.ResumeNode(ctx, 0)))
			retryUntilSuccess(t, func(ctx context.Context) error {
				if _, err := cluster.nodeStores[0].PutObject(ctx, name, []byte("acme"), objectstore.NoETag); !errors.Is(err, objectstore.ErrPreconditionFailed) {
					return err
				}
				return nil // An earlier attempt was applied.
			})
			requireNoError(t, errors.Join(cluster.KillNode(ctx, 0), cluster.KillNode(ctx, 1)))
			if hasWitnessAnswered {
				requireNoError(t, cluster.RestartNode(ctx, 1))
			}
			requireNoError(t, cluster.restoreNode(0, copyDirectory))
			time.Sleep(2 * describeDelay)
			requireNoError(t, cluster.KillNode(ctx, 1))
			requireNoError(t, cluster.HealPartitions(ctx))
			for range 2 { // Each GET searches for a leader for longer than an election takes.
				if _, err := cluster.nodeStores[2].GetObject(ctx, name, objectstore.NoETag); errors.Is(err, objectstore.ErrNotFound) {
					t.Fatalf("error=%v, expected the acknowledged object or an unavailable shard", err)
				}
				time.Sleep(describeDelay)
			}

			requireNoError(t, cluster.RestartNode(ctx, 1))
			// If node 1 has synced again after the PUT, its sync count exposes the copy.
			if err := cluster.WaitUntilReady(ctx); strings.Contains(fmt.Sprint(err), "older than what this node has acknowledged") {
				cluster.expectedFailure = errors.Unwrap(err)
				requireNoError(t, cluster.RestartNode(ctx, 0))
			}
			requireNoError(t, cluster.Client.WaitUntilReady(ctx))
			retryUntilSuccess(t, func(ctx context.Context) error {
				_, err := cluster.nodeStores[0].GetObject(ctx, name, objectstore.NoETag)
				return err
			})
		})
	}
}
