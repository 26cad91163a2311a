// Package storenode is one node of the store stand-in: a replicated object store
// that speaks the part of S3 that Ledger uses, and injects S3's latency and
// faults. See docs/benchmarks/store-stand-in.md.
package storenode

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/injection"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

// LoopbackCredentials are public. A node accepts them only on a loopback address.
var LoopbackCredentials = control.Credentials{AccessKeyID: "ledger", SecretAccessKey: "ledger-loopback"}

// ErrInvalidOptions marks an error in Options.
var ErrInvalidOptions = errors.New("invalid options")

// Options configures RunNode.
type Options struct {
	shard.Options
	ListenAddress string
	Profile       control.Profile
	Seed          uint64
}

// ValidateOptions returns an ErrInvalidOptions if RunNode cannot use options.
func ValidateOptions(options Options) error {
	if err := findInvalidOption(options); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	return nil
}

func findInvalidOption(options Options) error {
	nodeCount := len(options.Addresses)
	switch {
	case nodeCount < 1 || nodeCount > shard.MaxNodeCount:
		return fmt.Errorf("a cluster has 1 to %d nodes, not %d", shard.MaxNodeCount, nodeCount)
	case options.NodeIndex < 0 || options.NodeIndex >= nodeCount:
		return fmt.Errorf("node index %d is outside 0..%d", options.NodeIndex, nodeCount-1)
	case !(options.ObjectBandwidth > 0):
		return fmt.Errorf("the object bandwidth is %v bytes/s, expected a positive number", options.ObjectBandwidth)
	case options.Directory == "":
		return errors.New("the data directory is empty")
	}
	for nodeIndex, address := range options.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return err
		}
		if slices.Contains(options.Addresses[:nodeIndex], address) {
			return fmt.Errorf("peer address %q is listed twice", address)
		}
	}
	return errors.Join(control.ValidateProfile(options.Profile), ValidateListenAddress(options.ListenAddress, options.Credentials))
}

// ValidateListenAddress refuses an address that other machines can reach unless
// credentials are secret.
func ValidateListenAddress(address string, credentials control.Credentials) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return fmt.Errorf("listen address: %w", err)
	case credentials.AccessKeyID == "" || credentials.SecretAccessKey == "":
		return errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case credentials.SecretAccessKey == LoopbackCredentials.SecretAccessKey && !resolved.IP.IsLoopback():
		return fmt.Errorf("listen address %q is not loopback: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to secret values", address)
	default:
		return nil
	}
}

// node serves S3, control and peer requests on one port.
type node struct {
	store     *shard.Store
	verifier  *signatureVerifier
	injector  *injection.Injector
	bodyBytes *semaphore.Weighted
	processID string
	// sessionsEndedAt is in Unix nanoseconds.
	sessionsEndedAt atomic.Int64

	// mutex guards the fields below.
	mutex        sync.Mutex
	requests     control.RequestCounts
	addedLatency control.AddedLatency
}

// RunNode serves until ctx ends, and then returns nil. It calls onListening when
// the port is open. The node is crash-only: the process must exit afterwards.
func RunNode(ctx context.Context, options Options, onListening func()) error {
	if err := ValidateOptions(options); err != nil {
		return err
	}
	store, err := shard.OpenStore(options.Options)
	if err != nil {
		return err
	}
	listener, err := (&net.ListenConfig{Control: peer.ConfigureSocket}).Listen(ctx, "tcp", options.ListenAddress)
	if err != nil {
		return err
	}
	server := &node{
		store:     store,
		verifier:  &signatureVerifier{credentials: options.Credentials},
		injector:  newInjector(options),
		bodyBytes: semaphore.NewWeighted(maxBufferedBytes),
		processID: rand.Text(),
	}
	failures := make(chan error, 2)
	go func() { failures <- serveHTTP(listener, store.GetLink(), server.handleRequest) }()
	go func() { failures <- store.RunStore(ctx) }()
	onListening()
	if err := <-failures; ctx.Err() == nil {
		return err
	}
	return nil
}

// handleRequest authenticates a request and routes it.
func (n *node) handleRequest(stream net.Conn, request *http.Request) reply {
	arrivalTime := time.Now()
	if bucket, _ := splitPath(request); bucket == control.DirectoryBucket {
		return n.serveDirectoryBucket(request, arrivalTime)
	}
	if failure := n.verifier.verifyRequest(request, arrivalTime); failure != nil {
		return newErrorReply(failure)
	}
	switch method, path := request.Method, request.URL.Path; {
	case method == http.MethodGet && path == control.PeerPath:
		if err := errors.Join(stream.SetDeadline(time.Time{}), n.store.ServePeer(stream, request.Header)); err != nil {
			return newErrorReply(&s3Error{http.StatusConflict, "OperationAborted", err.Error()})
		}
		return reply{status: statusNoReply}
	case method == http.MethodGet && path == control.StatusPath:
		body, _ := json.Marshal(n.getStatus()) // This type always marshals.
		return reply{status: http.StatusOK, contentType: "application/json", body: body}
	case method == http.MethodPut && path == control.ProfilePath:
		return serveSetting(request, func(profile control.Profile) error {
			n.store.ClearPenalty() // The delays of a bulk load say nothing about the next workload.
			return n.injector.SetProfile(profile)
		})
	case method == http.MethodPut && path == control.IsolationPath:
		return serveSetting(request, func(isIsolated bool) error {
			n.store.SetIsolated(isIsolated)
			return nil
		})
	case method == http.MethodPut && path == control.EndSessionsPath:
		n.sessionsEndedAt.Store(arrivalTime.UnixNano())
		return reply{status: http.StatusOK}
	case method == http.MethodPut && path == control.LinkPath:
		return serveSetting(request, func(bytesPerSecond float64) error {
			n.store.GetLink().SetBandwidth(bytesPerSecond)
			return nil
		})
	default:
		result := n.serveS3(request, arrivalTime)
		result.penalties = n.store.ListPenalties()
		return result
	}
}

// serveSetting passes the JSON body of request to applySetting.
func serveSetting[Setting bool | float64 | control.Profile](request *http.Request, applySetting func(Setting) error) reply {
	const maxSettingSize = 1024
	var setting Setting
	body, err := io.ReadAll(io.LimitReader(request.Body, maxSettingSize))
	if failure := verifyPayload(request, body); failure != nil {
		return newErrorReply(failure)
	}
	if err = errors.Join(err, json.Unmarshal(body, &setting)); err == nil {
		err = applySetting(setting)
	}
	if err != nil {
		return newErrorReply(newInvalidArgumentError(err.Error()))
	}
	return reply{status: http.StatusOK}
}

func (n *node) getStatus() control.NodeStatus {
	status := n.store.GetStatus()
	status.ProcessID, status.Profile = n.processID, n.injector.GetProfile()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status.Requests, status.AddedLatency = n.requests, n.addedLatency
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	status.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	return status
}

func (n *node) countRequest(counts control.RequestCounts) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.requests = n.requests.AddCounts(counts)
}

func (n *node) countReply(bodySize int, addedLatency time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.requests.BytesOut += int64(bodySize)
	n.addedLatency[min(int(addedLatency.Milliseconds()), len(n.addedLatency)-1)]++
}

// newInjector returns the injector of a node with valid options.
func newInjector(options Options) *injection.Injector {
	injector := injection.NewInjector(injection.Options{
		Seed: options.Seed, NodeIndex: options.NodeIndex, NodeCount: len(options.Addresses), ProcessingReserve: 10 * time.Millisecond,
	})
	_ = injector.SetProfile(options.Profile) // The validation of options has accepted it.
	return injector
}
