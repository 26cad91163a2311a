package storenode_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// startThrottling makes a node slow until stopThrottling is called or the test ends.
func (c *testCluster) startThrottling(nodeIndex int) (stopThrottling func() error) {
	ctx, cancel := context.WithCancel(c.tb.Context())
	results := make(chan error, 1)
	go func() { results <- c.ThrottleNode(ctx, nodeIndex) }()
	return func() error {
		cancel()
		return <-results
	}
}

// waitUntilLeadershipLeaves waits until a node has a penalty and leads no shard.
func (c *testCluster) waitUntilLeadershipLeaves(nodeIndex int) {
	c.tb.Helper()
	retryUntilSuccess(c.tb, func(ctx context.Context) error {
		status, err := c.GetNodeStatus(ctx, nodeIndex)
		isLeader := slices.ContainsFunc(status.Replicas, func(replica control.ReplicaStatus) bool { return replica.IsLeader })
		if err == nil && (isLeader || status.Penalty == 0) {
			return fmt.Errorf("node %d: isLeader=%t penalty=%v, expected a follower with a penalty", nodeIndex, isLeader, status.Penalty)
		}
		return err
	})
}

// getResponseHeader returns the header of the response to a GET of name.
func (c *testCluster) getResponseHeader(ctx context.Context, nodeIndex int, name string) (http.Header, error) {
	request, err := control.NewSignedRequest(ctx, c.GetCredentials(), http.MethodGet, c.endpoints[nodeIndex]+"/ledger/"+name, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

func TestSlowNodeLosesItsShardAndItsClients(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, control.ProfileNone)
	stopThrottling := cluster.startThrottling(1)
	cluster.waitUntilLeadershipLeaves(1)
	retryUntilSuccess(t, func(ctx context.Context) error {
		header, err := cluster.getResponseHeader(ctx, 0, "object")
		if slowNodes := header.Get(control.SlowNodesHeader); err == nil && !strings.Contains(slowNodes, "1=") {
			return fmt.Errorf("%s=%q, expected node 1", control.SlowNodesHeader, slowNodes)
		}
		return err
	})
	_, err := cluster.store.PutObject(newContext(t), "object", nil, objectstore.NoETag)
	requireNoError(t, err)
	requireNoError(t, stopThrottling())
}

func TestNodeWithOverloadedLinkRefusesRequestsUntilLoadEnds(t *testing.T) {
	t.Parallel()
	const clientCount, linkBandwidth = 16, 500e3
	cluster := startCluster(t, 3, control.ProfileNone)
	_, err := cluster.store.PutObject(newContext(t), "object", make([]byte, 20_000), objectstore.NoETag)
	requireNoError(t, errors.Join(err, cluster.ThrottleLink(newContext(t), 1, linkBandwidth)))
	getObject := func(ctx context.Context) error {
		_, err := cluster.nodeStores[1].GetObject(ctx, "object", objectstore.NoETag)
		return err
	}
	ctx, cancel := context.WithCancelCause(newContext(t))
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				if err := getObject(ctx); errors.Is(err, objectstore.ErrThrottled) {
					cancel(err)
				}
			}
		})
	}
	clients.Wait()
	if cancel(nil); !errors.Is(context.Cause(ctx), objectstore.ErrThrottled) {
		t.Fatalf("the load ended with %v, expected ErrThrottled", context.Cause(ctx))
	}
	retryUntilSuccess(t, getObject)
}
