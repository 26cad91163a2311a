package storecluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// Types of the control interface.
type (
	// Credentials authenticate S3, control and peer requests.
	Credentials = control.Credentials
	// Profile names the latency and faults that the nodes inject.
	Profile = control.Profile
	// RequestCounts counts client requests as they are billed.
	RequestCounts = control.RequestCounts
	// Usage describes the stored objects.
	Usage = control.Usage
)

// The profiles, described in docs/benchmarks/store-stand-in.md.
const (
	ProfileNone      = control.ProfileNone
	ProfileStandard  = control.ProfileStandard
	ProfileRealistic = control.ProfileRealistic
)

const (
	controlTimeout = 2 * time.Second
	pollInterval   = 25 * time.Millisecond
)

// errUnreachable marks a control request that got no HTTP response.
var errUnreachable = errors.New("node is unreachable")

// Statistics sums the counters of all nodes.
type Statistics struct {
	// Requests, AddedLatency and CPUSeconds never decrease for one Client. A node
	// process that has ended contributes the last values that the Client read.
	Requests     RequestCounts        `json:"requests"`
	AddedLatency control.AddedLatency `json:"added_latency"`
	CPUSeconds   float64              `json:"cpu_seconds"`
	// Usage counts each object once.
	Usage Usage `json:"usage"`
	// DiskBytes is the size of the reachable nodes' files.
	DiskBytes int64 `json:"disk_bytes"`
	// UnreachableNodes holds the indexes of the nodes that did not answer.
	UnreachableNodes []int `json:"unreachable_nodes"`
}

// Client controls a running cluster over HTTP. It is safe for concurrent use.
type Client struct {
	endpoints   []string
	credentials Credentials
	httpClient  *http.Client

	mutex             sync.Mutex
	statusByProcessID map[string]control.NodeStatus
}

// NewClient returns a client for the nodes that the endpoint parameters of
// storeURL name. A node's index is the position of its endpoint.
func NewClient(storeURL string, credentials Credentials) (*Client, error) {
	parsed, err := url.Parse(storeURL)
	if err != nil {
		return nil, fmt.Errorf("parse store URL: %w", err)
	}
	endpoints := parsed.Query()["endpoint"]
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("store URL %q has no endpoint parameter", storeURL)
	}
	return &Client{
		endpoints:         endpoints,
		credentials:       credentials,
		httpClient:        &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}},
		statusByProcessID: map[string]control.NodeStatus{},
	}, nil
}

// FormatStoreURL returns the store URL of the nodes at the host:port addresses.
func FormatStoreURL(addresses []string) string {
	return "s3://" + control.Bucket + "/db?endpoint=http://" + strings.Join(addresses, "&endpoint=http://")
}

// GetNodeCount returns the number of nodes, running or not.
func (c *Client) GetNodeCount() int { return len(c.endpoints) }

// GetEndpoints returns the HTTP URL of each node.
func (c *Client) GetEndpoints() []string { return slices.Clone(c.endpoints) }

// GetNodeStatus returns the status of one node.
func (c *Client) GetNodeStatus(ctx context.Context, nodeIndex int) (control.NodeStatus, error) {
	var status control.NodeStatus
	body, err := c.sendRequest(ctx, nodeIndex, http.MethodGet, control.StatusPath, nil)
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return status, fmt.Errorf("decode status of node %d: %w", nodeIndex, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Concurrent calls can return out of order. CPU time orders them.
	if status.CPUSeconds >= c.statusByProcessID[status.ProcessID].CPUSeconds {
		c.statusByProcessID[status.ProcessID] = status
	}
	return status, nil
}

// GetStatistics sums the counters of all nodes. It tolerates unreachable nodes
// as long as one node answers.
func (c *Client) GetStatistics(ctx context.Context) (Statistics, error) {
	statuses := make([]control.NodeStatus, len(c.endpoints))
	unreachableNodes, err := c.callAllNodes(func(nodeIndex int) (err error) {
		statuses[nodeIndex], err = c.GetNodeStatus(ctx, nodeIndex)
		return err
	})
	if err != nil {
		return Statistics{}, err
	}
	statistics := Statistics{UnreachableNodes: unreachableNodes}
	newestReplicas := map[int]control.ReplicaStatus{}
	for _, status := range statuses {
		statistics.DiskBytes += status.DiskBytes
		for _, replica := range status.Replicas {
			if replica.AppliedIndex >= newestReplicas[replica.Shard].AppliedIndex {
				newestReplicas[replica.Shard] = replica
			}
		}
	}
	for _, replica := range newestReplicas {
		statistics.Usage = statistics.Usage.AddUsage(replica.Usage)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, status := range c.statusByProcessID {
		statistics.Requests = statistics.Requests.AddCounts(status.Requests)
		statistics.CPUSeconds += status.CPUSeconds
		for milliseconds, count := range status.AddedLatency {
			statistics.AddedLatency[milliseconds] += count
		}
	}
	return statistics, nil
}

// SetProfile sets the profile of every reachable node. A node that restarts
// has the profile of its command line again.
func (c *Client) SetProfile(ctx context.Context, profile Profile) error {
	if err := control.ValidateProfile(profile); err != nil {
		return err
	}
	_, err := c.callAllNodes(func(nodeIndex int) error { return c.setNodeProfile(ctx, nodeIndex, profile) })
	return err
}

func (c *Client) setNodeProfile(ctx context.Context, nodeIndex int, profile Profile) error {
	_, err := c.sendRequest(ctx, nodeIndex, http.MethodPut, control.ProfilePath, fmt.Appendf(nil, "%q", profile))
	return err
}

// PartitionNode makes a node drop all traffic to and from the other nodes,
// until HealPartitions or its restart. Clients still reach it.
func (c *Client) PartitionNode(ctx context.Context, nodeIndex int) error {
	_, err := c.sendRequest(ctx, nodeIndex, http.MethodPut, control.IsolationPath, []byte("true"))
	return err
}

// ThrottleLink makes all traffic of a node share one queue of bytesPerSecond, until
// its restart. A bytesPerSecond of zero removes the limit.
func (c *Client) ThrottleLink(ctx context.Context, nodeIndex int, bytesPerSecond float64) error {
	_, err := c.sendRequest(ctx, nodeIndex, http.MethodPut, control.LinkPath, fmt.Appendf(nil, "%g", bytesPerSecond))
	return err
}

// HealPartitions ends PartitionNode on every reachable node.
func (c *Client) HealPartitions(ctx context.Context) error {
	_, err := c.callAllNodes(func(nodeIndex int) error {
		_, err := c.sendRequest(ctx, nodeIndex, http.MethodPut, control.IsolationPath, []byte("false"))
		return err
	})
	return err
}

// WaitUntilReady returns when every replica on every node votes and has caught
// up, so that the cluster tolerates the loss of a disk again.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	for nodeIndex := 0; nodeIndex < len(c.endpoints); {
		status, err := c.GetNodeStatus(ctx, nodeIndex)
		if err != nil && !errors.Is(err, errUnreachable) {
			return err
		}
		if status.IsReady {
			nodeIndex++
			continue
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %d is not ready: %w", nodeIndex, context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// callAllNodes runs call for all nodes in parallel and returns the indexes of
// the unreachable ones. It fails if a node refuses or if no node answers.
func (c *Client) callAllNodes(call func(nodeIndex int) error) ([]int, error) {
	callErrors := make([]error, len(c.endpoints))
	var group sync.WaitGroup
	for nodeIndex := range c.endpoints {
		group.Go(func() { callErrors[nodeIndex] = call(nodeIndex) })
	}
	group.Wait()
	var unreachableNodes []int
	for nodeIndex, err := range callErrors {
		if errors.Is(err, errUnreachable) {
			unreachableNodes = append(unreachableNodes, nodeIndex)
		} else if err != nil {
			return nil, err
		}
	}
	if len(unreachableNodes) == len(c.endpoints) {
		return nil, errors.Join(callErrors...)
	}
	return unreachableNodes, nil
}

func (c *Client) validateNodeIndex(nodeIndex int) error {
	if nodeIndex < 0 || nodeIndex >= len(c.endpoints) {
		return fmt.Errorf("nodeIndex=%d is outside 0..%d", nodeIndex, len(c.endpoints)-1)
	}
	return nil
}

func (c *Client) sendRequest(ctx context.Context, nodeIndex int, method, path string, body []byte) ([]byte, error) {
	if err := c.validateNodeIndex(nodeIndex); err != nil {
		return nil, err
	}
	target := strings.TrimSuffix(c.endpoints[nodeIndex], "/") + path
	request, err := control.NewSignedRequest(ctx, c.credentials, method, target, body)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer func() { _ = response.Body.Close() }()
	responseBody, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %.300s", method, target, response.Status, responseBody)
	}
	return responseBody, nil
}
