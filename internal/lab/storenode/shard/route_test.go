package shard

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storerouter"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const routingNodeCount = 7

// newRoutingStore returns a Store that has no replicas, and only computes routes.
func newRoutingStore() *Store {
	return &Store{
		replicas:    make([]atomic.Pointer[replica], routingNodeCount),
		leaderHints: make([]atomic.Int32, routingNodeCount), slowNodeHints: make([]atomic.Int32, routingNodeCount),
	}
}

// Package storerouter has its own copy of the placement rule.
func TestRouterSendsRequestsToReplicasOfDirectory(t *testing.T) {
	var mutex sync.Mutex
	receivers := make(map[string][]int) // Node indexes by HTTP method.
	endpoints := make([]string, routingNodeCount)
	for nodeIndex := range endpoints {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			receivers[request.Method] = append(receivers[request.Method], nodeIndex)
			writer.Header().Set("ETag", `"etag"`)
		}))
		t.Cleanup(server.Close)
		endpoints[nodeIndex] = server.URL
	}
	adapter, err := storerouter.NewStore(endpoints, "db", credentials.NewStaticCredentialsProvider("key", "secret", ""))
	if err != nil {
		t.Fatal(err)
	}
	store := newRoutingStore()
	for directoryIndex := range 20 {
		name := fmt.Sprintf("heads/%03x/object", directoryIndex)
		replicaNodes := store.getReplicaNodes(store.findShard("db/" + name))
		_, err := adapter.PutObject(t.Context(), name, nil, objectstore.NoETag)
		for count := 0; count < len(replicaNodes) && err == nil; count++ {
			_, err = adapter.GetObject(t.Context(), name, objectstore.NoETag)
		}
		if err != nil {
			t.Fatal(err)
		}
		mutex.Lock()
		if nodes := receivers[http.MethodPut]; !slices.Equal(nodes, replicaNodes[:1]) {
			t.Errorf("name=%q: the PUT went to nodes %v, expected the first of %v", name, nodes, replicaNodes)
		}
		slices.Sort(replicaNodes)
		if nodes := slices.Sorted(slices.Values(receivers[http.MethodGet])); !slices.Equal(nodes, replicaNodes) {
			t.Errorf("name=%q: the GETs went to nodes %v, expected %v", name, nodes, replicaNodes)
		}
		clear(receivers)
		mutex.Unlock()
	}
}

func TestNodeForwardsOnlyRepeatedGetsToAllReplicas(t *testing.T) {
	const shard, leaderNode = 5, 6
	store := newRoutingStore()
	store.leaderHints[shard].Store(leaderNode)
	for name, test := range map[string]struct {
		input         request
		expectedNodes []int
	}{
		"PUT":          {request{Shard: shard, Put: &disk.Put{}}, []int{leaderNode}},
		"first GET":    {request{Shard: shard, Get: &getRequest{}}, []int{leaderNode}},
		"repeated GET": {request{Shard: shard, Get: &getRequest{ForwarderDigest: disk.ComputeDigest(nil)}}, []int{0, 5, 6}},
	} {
		selected := make(map[int]bool)
		for range 200 {
			selected[store.selectFirstNode(test.input)] = true
		}
		if nodes := slices.Sorted(maps.Keys(selected)); !slices.Equal(nodes, test.expectedNodes) {
			t.Errorf("%s: nodes=%v, expected %v", name, nodes, test.expectedNodes)
		}
	}
}
