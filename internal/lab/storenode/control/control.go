// Package control defines the HTTP interface through which tests and
// benchmarks observe a storage node and inject faults into it.
package control

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Bucket and DirectoryBucket are the two names of a cluster's objects. The second behaves like S3 Express One Zone.
const Bucket, DirectoryBucket = "ledger", "ledger--use1-az4--x-s3"

// Paths of a node's own endpoints. No S3 bucket name starts with '_'.
const (
	// EndSessionsPath takes a PUT, which makes the node refuse all earlier sessions of DirectoryBucket.
	EndSessionsPath = "/_end-sessions"
	// StatusPath answers GET with a NodeStatus.
	StatusPath = "/_node/status"
	// ProfilePath accepts a PUT of a JSON Profile.
	ProfilePath = "/_node/profile"
	// IsolationPath accepts a PUT of a JSON boolean. An isolated node drops all
	// peer traffic and still accepts clients.
	IsolationPath = "/_node/isolation"
	// LinkPath accepts a PUT of a JSON number: the bytes per second that all connections
	// of the node share, or 0 for no limit.
	LinkPath = "/_node/link"
	// PeerPath upgrades a connection to the peer protocol.
	PeerPath = "/_node/peer"
)

// Headers by which the nodes steer package storerouter. They affect only latency.
const (
	// SlowNodesHeader lists NODE=PENALTY pairs, separated by commas, with penalties in milliseconds.
	SlowNodesHeader = "Ledger-Slow-Nodes"
	// SpreadHeader is the number of consecutive nodes that share the GETs of an object: in a
	// request the number that the client uses, and in a response the number that it should use.
	SpreadHeader = "Ledger-Spread"
)

// Credentials authenticate S3, control and peer requests.
type Credentials struct {
	AccessKeyID     string
	SecretAccessKey string
}

// RequestCounts counts authenticated client requests, failed ones included.
// Traffic between nodes is not counted.
type RequestCounts struct {
	GetCount  int64 `json:"get_count"`
	PutCount  int64 `json:"put_count"`
	ListCount int64 `json:"list_count"`
	// BytesIn and BytesOut count request and response bodies.
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
}

// AddCounts returns the sum of c and other.
func (c RequestCounts) AddCounts(other RequestCounts) RequestCounts { return c.addMultiple(1, other) }

// SubtractCounts returns the requests counted in c and not in earlier.
func (c RequestCounts) SubtractCounts(earlier RequestCounts) RequestCounts {
	return c.addMultiple(-1, earlier)
}

func (c RequestCounts) addMultiple(factor int64, other RequestCounts) RequestCounts {
	c.GetCount += factor * other.GetCount
	c.PutCount += factor * other.PutCount
	c.ListCount += factor * other.ListCount
	c.BytesIn += factor * other.BytesIn
	c.BytesOut += factor * other.BytesOut
	return c
}

// MaxMarkerSize is the size up to which an object counts as a reclaim marker.
const MaxMarkerSize = 64

// Usage describes the current objects, each counted once for all its replicas.
type Usage struct {
	// ObjectCount and ObjectBytes cover objects larger than MaxMarkerSize.
	ObjectCount int64 `json:"object_count"`
	ObjectBytes int64 `json:"object_bytes"`
	// MarkerCount and MarkerBytes cover all other objects.
	MarkerCount int64 `json:"marker_count"`
	MarkerBytes int64 `json:"marker_bytes"`
}

// AddUsage returns the sum of u and other.
func (u Usage) AddUsage(other Usage) Usage {
	return Usage{
		ObjectCount: u.ObjectCount + other.ObjectCount,
		ObjectBytes: u.ObjectBytes + other.ObjectBytes,
		MarkerCount: u.MarkerCount + other.MarkerCount,
		MarkerBytes: u.MarkerBytes + other.MarkerBytes,
	}
}

// ReplicaStatus describes one node's replica of one shard.
type ReplicaStatus struct {
	Shard        int    `json:"shard"`
	AppliedIndex uint64 `json:"applied_index"`
	IsLeader     bool   `json:"is_leader"`
	// IsReady means that the replica votes, knows a leader and is not behind.
	IsReady bool  `json:"is_ready"`
	Usage   Usage `json:"usage"`
}

// AddedLatency counts replies by how long after their injected latency they
// were sent. Element i counts delays from i ms up to i+1 ms, and the last
// element also counts all longer delays.
type AddedLatency [101]int64

// SubtractLatency returns the replies counted in a and not in earlier.
func (a AddedLatency) SubtractLatency(earlier AddedLatency) AddedLatency {
	for index, count := range earlier {
		a[index] -= count
	}
	return a
}

// GetQuantile returns the delay, rounded up to a millisecond, below which
// fraction of the replies were sent. A result above 100 ms is a lower bound.
func (a AddedLatency) GetQuantile(fraction float64) time.Duration {
	var totalCount, belowCount int64
	for _, count := range a {
		totalCount += count
	}
	milliseconds := 0
	for ; float64(belowCount) < fraction*float64(totalCount); milliseconds++ {
		belowCount += a[milliseconds]
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// NodeStatus is the state of one node process.
type NodeStatus struct {
	// LinkBytes counts the traffic of all connections, in both directions.
	LinkBytes int64 `json:"link_bytes"`
	// ProcessID is random for each start of a node. Counters start at zero.
	ProcessID string `json:"process_id"`
	// IsReady means that all replicas of the node are ready.
	IsReady bool `json:"is_ready"`
	// Penalty is positive while the node sheds its load because it has been slow.
	Penalty      time.Duration   `json:"penalty_ns"`
	Profile      Profile         `json:"profile"`
	Requests     RequestCounts   `json:"requests"`
	AddedLatency AddedLatency    `json:"added_latency"`
	CPUSeconds   float64         `json:"cpu_seconds"`
	DiskBytes    int64           `json:"disk_bytes"`
	Replicas     []ReplicaStatus `json:"replicas"`
}

// NewSignedRequest returns a request that carries a SigV4 signature.
func NewSignedRequest(
	ctx context.Context, credentials Credentials, method, url string, body []byte,
) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(body)
	payloadHash := hex.EncodeToString(digest[:])
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	key := aws.Credentials{AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	return request, signer.SignHTTP(ctx, key, request, payloadHash, "s3", "us-east-1", time.Now())
}
