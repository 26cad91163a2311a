package storenode_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The objects of one batch cover all shards, and several pages of a catch-up.
const (
	batchObjectCount = 24
	batchBodySize    = 192 << 10
)

func describeBatchObject(batch string, index int) (name string, body []byte) {
	name = fmt.Sprintf("%d/%s", index, batch)
	return name, bytes.Repeat([]byte(name), batchBodySize/len(name))
}

func (c *testCluster) putBatch(batch string) {
	c.tb.Helper()
	for index := range batchObjectCount {
		name, body := describeBatchObject(batch, index)
		retryUntilSuccess(c.tb, func(ctx context.Context) error {
			_, err := c.store.PutObject(ctx, name, body, objectstore.NoETag)
			if errors.Is(err, objectstore.ErrPreconditionFailed) {
				return nil // An earlier attempt was applied.
			}
			return err
		})
	}
}

func (c *testCluster) requireBatch(store objectstore.Store, batch string) {
	c.tb.Helper()
	for index := range batchObjectCount {
		name, expected := describeBatchObject(batch, index)
		retryUntilSuccess(c.tb, func(ctx context.Context) error {
			object, err := store.GetObject(ctx, name, objectstore.NoETag)
			if errors.Is(err, objectstore.ErrNotFound) || err == nil && !bytes.Equal(object.Body, expected) {
				c.tb.Fatalf("name=%q: %d bytes, error=%v, expected the acknowledged body", name, len(object.Body), err)
			}
			return err
		})
	}
}

// restartAllNodes also empties the logs in memory, so that the next catch-up
// needs a snapshot.
func (c *testCluster) restartAllNodes(ctx context.Context) (err error) {
	for nodeIndex := range c.GetNodeCount() {
		err = errors.Join(err, c.KillNode(ctx, nodeIndex))
	}
	for nodeIndex := range c.GetNodeCount() {
		err = errors.Join(err, c.RestartNode(ctx, nodeIndex))
	}
	return err
}

func TestObjectsOutlastEveryOriginalDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, control.ProfileNone)
	cluster.putBatch("first")
	requireNoError(t, cluster.restartAllNodes(newContext(t)))
	for nodeIndex := range cluster.GetNodeCount() {
		cluster.waitUntilReady()
		requireNoError(t, cluster.WipeNode(newContext(t), nodeIndex))
		cluster.requireBatch(cluster.nodeStores[nodeIndex], "first")
	}
	cluster.waitUntilReady()
	for _, store := range cluster.nodeStores {
		cluster.requireBatch(store, "first")
	}
	if usage := cluster.getStatistics().Usage; usage.ObjectCount != batchObjectCount {
		t.Errorf("usage=%+v, expected %d objects", usage, batchObjectCount)
	}
}

// Nodes 0 and 1 acknowledge writes that node 2 misses. Node 1 then loses them,
// and node 0 is cut off. Nodes 1 and 2 are a majority, but must not act as one.
func TestNodeThatLostWritesDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty disk", "restored copy"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, control.ProfileNone)
			ctx, copyDirectory := newContext(t), t.TempDir()
			requireNoError(t, cluster.copyNode(1, copyDirectory))
			cluster.waitUntilReady()
			requireNoError(t, cluster.KillNode(ctx, 2))
			cluster.putBatch("missed")
			if loss == "empty disk" {
				requireNoError(t, cluster.PartitionNode(ctx, 0))
				requireNoError(t, cluster.WipeNode(ctx, 1))
			} else {
				// Node 0 is the only witness of the loss, so node 1 must reach it once.
				requireNoError(t, cluster.restoreNode(1, copyDirectory))
				retryUntilSuccess(t, func(ctx context.Context) error { return cluster.checkReplicasStarted(ctx, 1) })
				requireNoError(t, cluster.PartitionNode(ctx, 0))
			}
			requireNoError(t, cluster.RestartNode(ctx, 2))
			retryUntilSuccess(t, func(ctx context.Context) error { return cluster.checkReplicasStarted(ctx, 1) })

			// The node searches for a leader for longer than an election takes.
			name, _ := describeBatchObject("missed", 0)
			if _, err := cluster.nodeStores[1].GetObject(ctx, name, objectstore.NoETag); err == nil || errors.Is(err, objectstore.ErrNotFound) {
				t.Fatalf("name=%q: error=%v, expected the shard to be unavailable", name, err)
			}
			requireNoError(t, cluster.HealPartitions(ctx))
			cluster.waitUntilReady()
			cluster.requireBatch(cluster.nodeStores[1], "missed")
		})
	}
}

// A restored copy that starts alone learns of its loss from the first witness.
func TestRestoredCopyExitsWhenWitnessReturns(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, control.ProfileNone)
	ctx, copyDirectory := newContext(t), t.TempDir()
	requireNoError(t, cluster.copyNode(1, copyDirectory))
	cluster.waitUntilReady()
	requireNoError(t, cluster.KillNode(ctx, 2))
	cluster.putBatch("missed")
	requireNoError(t, errors.Join(cluster.KillNode(ctx, 0), cluster.restoreNode(1, copyDirectory)))
	retryUntilSuccess(t, func(ctx context.Context) error { return cluster.checkReplicasStarted(ctx, 1) })

	requireNoError(t, cluster.RestartNode(ctx, 0))
	cluster.expectedFailure = cluster.WaitUntilReady(ctx)
	if !strings.Contains(fmt.Sprint(cluster.expectedFailure), "older than what this node has acknowledged") {
		t.Fatalf("error=%v, expected node 1 to report its outdated directory", cluster.expectedFailure)
	}
	cluster.expectedFailure = errors.Unwrap(cluster.expectedFailure)
	requireNoError(t, errors.Join(cluster.RestartNode(ctx, 1), cluster.RestartNode(ctx, 2)))
	requireNoError(t, cluster.Client.WaitUntilReady(ctx))
	cluster.requireBatch(cluster.nodeStores[1], "missed")
}

func (c *testCluster) checkReplicasStarted(ctx context.Context, nodeIndex int) error {
	status, err := c.GetNodeStatus(ctx, nodeIndex)
	if err == nil && len(status.Replicas) == 0 {
		return fmt.Errorf("node %d has started no replica", nodeIndex)
	}
	return err
}

func TestSmallClusterRestartsOnItsData(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("nodeCount=%d", nodeCount), func(t *testing.T) {
			cluster := startCluster(t, nodeCount, control.ProfileNone)
			cluster.putBatch("first")
			requireNoError(t, cluster.restartAllNodes(newContext(t)))
			cluster.requireBatch(cluster.store, "first")
			if cluster.WipeNode(newContext(t), 0) == nil {
				t.Error("WipeNode succeeded, expected a refusal without a spare replica")
			}
		})
	}
}

func TestStartClusterRefusesUnsafeOptions(t *testing.T) {
	options := storecluster.Options{BinaryPath: binaryPath, NodeCount: 2, Directory: t.TempDir()}
	cluster, err := storecluster.StartCluster(newContext(t), options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.StopCluster()) })
	requireRefusal := func(options storecluster.Options, expectedMessage string) {
		t.Helper()
		started, err := storecluster.StartCluster(newContext(t), options)
		if err == nil {
			requireNoError(t, started.StopCluster())
		}
		if err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("error=%v, expected %q", err, expectedMessage)
		}
	}
	requireRefusal(options, "is in use by another process")
	requireNoError(t, cluster.StopCluster())

	resized := options
	resized.NodeCount = 3
	requireRefusal(resized, "holds a cluster of 2 nodes")

	requireNoError(t, os.RemoveAll(cluster.GetNodeDirectory(0)))
	requireNoError(t, os.Rename(cluster.GetNodeDirectory(1), cluster.GetNodeDirectory(0)))
	requireRefusal(options, "belongs to node 1 of 2")
}

func TestValidateListenAddressRequiresSecretCredentials(t *testing.T) {
	secret := control.Credentials{AccessKeyID: "key", SecretAccessKey: "secret"}
	for _, test := range []struct {
		address         string
		credentials     control.Credentials
		expectedIsValid bool
	}{
		{"127.0.0.1:9000", storenode.LoopbackCredentials, true},
		{"0.0.0.0:9000", secret, true},
		{"0.0.0.0:9000", storenode.LoopbackCredentials, false},
		{":9000", storenode.LoopbackCredentials, false},
		{"127.0.0.1:9000", control.Credentials{AccessKeyID: "key"}, false},
		{"127.0.0.1", secret, false},
	} {
		if err := storenode.ValidateListenAddress(test.address, test.credentials); (err == nil) != test.expectedIsValid {
			t.Errorf("address=%q credentials=%v: error=%v, expectedIsValid=%t", test.address, test.credentials, err, test.expectedIsValid)
		}
	}
}
