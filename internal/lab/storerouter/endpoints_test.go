package storerouter

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestPutFailsOverFromStoppedLeaderWithItsBody(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "testkey")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "testsecret")
	echoRequest := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("ETag", fmt.Sprintf(`"http://%s %s"`, request.Host, body))
	})
	stopped, running := httptest.NewServer(echoRequest), httptest.NewServer(echoRequest)
	stopped.Close()
	defer running.Close()
	store, err := OpenStore(t.Context(), "s3://ledger?endpoint="+stopped.URL+"&endpoint="+running.URL)
	if err != nil {
		t.Fatal(err)
	}
	eTag, err := store.PutObject(t.Context(), findKey(0, 2), []byte("body"), objectstore.NoETag)
	if expected := `"` + stopped.URL + ` body"`; err != nil || string(eTag) != expected {
		t.Errorf("eTag=%s error=%v, expected the signed host and the body: %s", eTag, err, expected)
	}
}

// simulatedCluster has three endpoints, of which the first fails with failure.
type simulatedCluster struct {
	endpoints *endpointSet
	failure   result
}

func newSimulatedCluster(failure result) *simulatedCluster {
	return &simulatedCluster{endpoints: newEndpointSet(replicaCount), failure: failure}
}

// findKey returns a key whose first replica is the endpoint firstIndex of endpointCount.
func findKey(firstIndex, endpointCount int) string {
	for number := 0; ; number++ {
		if directory := strconv.Itoa(number) + "/"; xxhash.Sum64String(directory)%uint64(endpointCount) == uint64(firstIndex) {
			return directory + "object"
		}
	}
}

// sendRequests sends 100 requests per second for duration, for new keys of each
// endpoint in turn, and returns how many went to the first endpoint.
func (c *simulatedCluster) sendRequests(method string, duration time.Duration) (firstEndpointCount int) {
	const interval = 10 * time.Millisecond
	for index := range int(duration / interval) {
		input := &request{method: method, key: findKey(index%replicaCount, replicaCount) + rand.Text()}
		var outcome result
		selected := c.endpoints.selectEndpoint(input, nil, time.Now())
		if selected == &c.endpoints.endpoints[0] {
			firstEndpointCount++
			outcome = c.failure
		}
		c.endpoints.recordResult(selected, input, outcome)
		time.Sleep(interval)
	}
	return firstEndpointCount
}

func TestFailedEndpointIsAvoidedUntilItRecovers(t *testing.T) {
	for name, failure := range map[string]result{
		"stalled": {err: context.Canceled},
		"refused": {err: &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}},
		"503":     {statusCode: http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newSimulatedCluster(failure)
				cluster.sendRequests(http.MethodGet, 2*stallTimeout)
				if putCount := cluster.sendRequests(http.MethodPut, 10*probeInterval); putCount != 0 {
					t.Errorf("the failed endpoint got %d PUTs, expected 0", putCount)
				}
				if probeCount := cluster.sendRequests(http.MethodGet, 10*probeInterval); probeCount != 10 {
					t.Errorf("the failed endpoint got %d GETs in 10 probe intervals, expected 10", probeCount)
				}
				cluster.failure = result{}
				cluster.sendRequests(http.MethodGet, 2*probeInterval)
				if putCount := cluster.sendRequests(http.MethodPut, 3*time.Second); putCount != 100 {
					t.Errorf("the recovered endpoint got %d of 300 PUTs, expected 100", putCount)
				}
			})
		})
	}
}

func TestEndpointWithFailedConditionsStaysAvailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(result{statusCode: http.StatusPreconditionFailed})
		if putCount := cluster.sendRequests(http.MethodPut, 3*time.Second); putCount != 100 {
			t.Errorf("the endpoint got %d of 300 PUTs, expected 100", putCount)
		}
	})
}

// startRequests returns the indexes of the endpoints of count requests that stay outstanding.
func startRequests(set *endpointSet, input request, count int) (indexes []int) {
	for range count {
		selected := set.selectEndpoint(&input, nil, time.Now())
		for index := range set.endpoints {
			if selected == &set.endpoints[index] {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// completeRequests returns the distinct endpoints of 100 sequential requests, whose responses have header.
func completeRequests(set *endpointSet, input request, header http.Header) (indexes []int) {
	for range 100 {
		index := startRequests(set, input, 1)[0]
		set.recordResult(&set.endpoints[index], &input, result{header: header})
		indexes = append(indexes, index)
	}
	return slices.Compact(slices.Sorted(slices.Values(indexes)))
}

func requireIndexes(t *testing.T, description string, indexes []int, expected ...int) {
	t.Helper()
	if !slices.Equal(indexes, expected) {
		t.Errorf("%s went to endpoints %v, expected %v", description, indexes, expected)
	}
}

const testEndpointCount = 8

func newTestEndpointSet() (set *endpointSet, get, put request) {
	key := findKey(0, testEndpointCount)
	return newEndpointSet(testEndpointCount), request{method: http.MethodGet, key: key}, request{method: http.MethodPut, key: key}
}

func TestHedgeAndRetryGoToAnotherReplica(t *testing.T) {
	set, _, put := newTestEndpointSet()
	requireIndexes(t, "a PUT and its hedges", startRequests(set, put, 4), 0, 1, 2, 0)

	set, get, _ := newTestEndpointSet()
	failedIndex := startRequests(set, get, 1)[0]
	set.recordResult(&set.endpoints[failedIndex], &get, result{statusCode: http.StatusInternalServerError})
	if indexes := completeRequests(set, get, nil); slices.Contains(indexes, failedIndex) {
		t.Errorf("retries went to endpoints %v, expected none to %d", indexes, failedIndex)
	}
}

func TestBusyReplicasAreNotPreferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, get, _ := newTestEndpointSet()
		indexes := startRequests(set, get, replicaCount*set.busyRequestCount)
		requireIndexes(t, "the first GETs", slices.Compact(slices.Sorted(slices.Values(indexes))), 0, 1, 2)
		requireIndexes(t, "further GETs", completeRequests(set, get, nil), 0, 1, 2, 3, 4, 5, 6, 7)
	})
}

func TestSlowNodeHintSteersRequestsUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, get, put := newTestEndpointSet()
		completeRequests(set, get, http.Header{control.SlowNodesHeader: {"0=80,1=20,8=5,-1=5,2=-9,x,2="}})
		requireIndexes(t, "GETs", completeRequests(set, get, nil), 1, 2)
		requireIndexes(t, "PUTs", completeRequests(set, put, nil), 2)
		time.Sleep(penaltyLifetime)
		requireIndexes(t, "later GETs", completeRequests(set, get, nil), 0, 1, 2)
		requireIndexes(t, "later PUTs", completeRequests(set, put, nil), 0)
	})
}

func TestSpreadHintWidensGetsOfOneKeyUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, get, put := newTestEndpointSet()
		requireIndexes(t, "GETs", completeRequests(set, get, http.Header{control.SpreadHeader: {"5"}}), 0, 1, 2, 3, 4)
		requireIndexes(t, "PUTs", completeRequests(set, put, nil), 0)
		requireIndexes(t, "GETs of another key", completeRequests(set, request{method: http.MethodGet, key: get.key + "2"}, nil), 0, 1, 2)
		time.Sleep(spreadLifetime)
		requireIndexes(t, "later GETs", completeRequests(set, get, nil), 0, 1, 2)
	})
}

func TestEndpointThatShedsLoadKeepsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(result{statusCode: http.StatusServiceUnavailable, isSlowDown: true})
		if putCount := cluster.sendRequests(http.MethodPut, 3*time.Second); putCount != 100 {
			t.Errorf("the endpoint got %d of 300 PUTs, expected 100", putCount)
		}
	})
}
