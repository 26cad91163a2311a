// Package workload generates and executes the client calls of the simulation and
// of `ledger chaos`, and records them for package checker.
package workload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

const (
	// A retryable error is a valid answer to contention or a full head, so a request
	// without faults is repeated. An attempt that starts after recoveryTime must be answered.
	recoveryTime         = time.Minute
	retryInterval        = time.Second
	requiredTimeout      = 30 * time.Second
	finalAdminTimeout    = 10 * time.Minute
	finalReadConcurrency = 128
	recoveryKeySuffix    = "recovered"
)

// Cluster is a set of instances on one database.
type Cluster interface {
	// ExecuteRequest returns when the instance has responded or was killed.
	ExecuteRequest(instanceIndex int, request *checker.Request) checker.Response
}

// Driver runs clients and records their history. It is safe for concurrent use.
type Driver struct {
	cluster       Cluster
	instanceCount int
	startTime     time.Time
	seed          uint64

	mutex         sync.Mutex
	random        Random
	lastRequestID int
	lastTime      time.Duration
	generators    []*generator
	history       []*checker.Operation
}

// NewDriver returns a Driver for the instances 0 to instanceCount-1 of cluster.
func NewDriver(cluster Cluster, instanceCount int, seed uint64) *Driver {
	return &Driver{cluster: cluster, instanceCount: instanceCount, startTime: time.Now(), seed: seed, random: NewRandom(seed, streamDriver)}
}

// GetHistory returns the completed operations in the order of their responses.
func (d *Driver) GetHistory() []*checker.Operation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.history)
}

// RunProfile runs the clients of profile until they have made its requests or ctx ends.
func (d *Driver) RunProfile(ctx context.Context, profile *Profile) {
	g := &generator{
		Profile: profile, random: d.random, remainingCount: profile.requestCount,
		lastEntries: map[string]checker.Entry{}, logPositions: map[string]string{},
	}
	d.mutex.Lock()
	d.generators = append(d.generators, g)
	g.consumerGroups = d.drawConsumerGroupsLocked(g)
	snapshotRandom := NewRandom(d.seed, streamSnapshots+uint64(len(d.generators)))
	d.mutex.Unlock()

	var consumers sync.WaitGroup
	defer consumers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, group := range g.consumerGroups {
		consumers.Go(func() { group.runConsumers(ctx) })
	}
	consumers.Go(func() { d.openSnapshots(ctx, snapshotRandom) })

	var clients sync.WaitGroup
	for range profile.clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				d.mutex.Lock()
				thinkTime := d.random.DrawDuration(profile.maxThinkTime/100, profile.maxThinkTime)
				d.mutex.Unlock()
				time.Sleep(thinkTime)

				d.mutex.Lock()
				if g.remainingCount--; g.remainingCount < 0 {
					d.mutex.Unlock()
					return
				}
				g.requestID, g.instance = d.lastRequestID+1, d.random.IntN(d.instanceCount)
				request := g.generateRequest()
				operation := d.beginOperationLocked(g.instance, request)
				d.mutex.Unlock()
				d.completeOperation(g, operation)
			}
		})
	}
	clients.Wait()
}

// readClockLocked returns increasing times, also while a virtual clock stands still.
func (d *Driver) readClockLocked() time.Duration {
	d.lastTime = max(d.lastTime+1, time.Since(d.startTime))
	return d.lastTime
}

func (d *Driver) beginOperationLocked(instanceIndex int, request checker.Request) *checker.Operation {
	d.lastRequestID++
	request.ID = d.lastRequestID
	return &checker.Operation{Instance: instanceIndex, Start: d.readClockLocked(), Request: request}
}

// completeOperation executes operation, and passes the response to g unless g is nil.
func (d *Driver) completeOperation(g *generator, operation *checker.Operation) {
	operation.Response = d.cluster.ExecuteRequest(operation.Instance, &operation.Request)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	operation.End = d.readClockLocked()
	d.history = append(d.history, operation)
	if g != nil {
		g.recordResponse(&operation.Request, &operation.Response)
	}
}

// RunRequest runs and records a request that belongs to no profile.
func (d *Driver) RunRequest(instanceIndex int, request checker.Request) *checker.Operation {
	d.mutex.Lock()
	operation := d.beginOperationLocked(instanceIndex, request)
	d.mutex.Unlock()
	d.completeOperation(nil, operation)
	return operation
}

// RunRequiredRequest runs a request that must be answered.
func (d *Driver) RunRequiredRequest(instanceIndex int, request checker.Request) *checker.Operation {
	request.Timeout = cmp.Or(request.Timeout, requiredTimeout)
	for startTime := time.Now(); ; time.Sleep(retryInterval) {
		request.IsRequired = time.Since(startTime) >= recoveryTime
		operation := d.RunRequest(instanceIndex, request)
		// A lost response or an unexpected error is a violation already, unless the run was interrupted.
		if status := operation.Response.Status; request.IsRequired || status != checker.StatusRefused && status != checker.StatusUnknown {
			return operation
		}
	}
}

// RunRecovery checks liveness after the profiles and the faults have ended. For
// each profile, the instances concurrently commit transactions that together
// read and write every key, and a waiter and a feed have to notice one of them.
func (d *Driver) RunRecovery() {
	var group errgroup.Group
	group.SetLimit(finalReadConcurrency)
	for _, g := range d.generators {
		d.mutex.Lock()
		requests := g.generateRecoveryRequests(d.instanceCount)
		d.mutex.Unlock()
		for index, request := range requests {
			group.Go(func() error {
				d.RunRequiredRequest(index%d.instanceCount, request)
				return nil
			})
		}
	}
	_ = group.Wait() // No function returns an error.
}

// generateRecoveryRequests returns a transaction for each instance, a waiter, a feed and an index build.
func (g *generator) generateRecoveryRequests(instanceCount int) []checker.Request {
	requests := slices.Repeat([]checker.Request{{Kind: checker.KindTransaction}}, instanceCount)
	requests[0].Steps = []checker.Step{{Action: checker.ActionGetRange, Query: checker.Query{Prefix: g.prefix}}}
	addStep := func(step checker.Step) {
		request := &requests[g.random.IntN(instanceCount)]
		request.Steps = append(request.Steps, step)
	}
	// No earlier request wrote recoveryKey.
	recoveryKey := g.prefix + recoveryKeySuffix
	for _, key := range slices.Concat(g.registers, []string{g.sharedKey, recoveryKey}) {
		addStep(checker.Step{Action: checker.ActionPut, Key: key})
	}
	if g.tableRate > 0 {
		for _, key := range g.records[1:] {
			addStep(checker.Step{Action: checker.ActionPut, Key: key, Suffix: checker.NoAttribute + "x"})
		}
	}
	for index, log := range g.logs {
		addStep(checker.Step{Action: checker.ActionAppend, Key: log})
		addStep(checker.Step{Action: checker.ActionAdd, Key: g.counters[index], Delta: 1})
	}
	requests = append(requests, checker.Request{
		Kind: checker.KindWaitUntil, Steps: []checker.Step{{Action: checker.ActionGet, Keys: []string{recoveryKey}}},
	})
	if len(g.consumerGroups) > 0 {
		requests = append(requests, g.newRecoveryFeedRequest(finalAdminTimeout))
	}
	if g.tableRate > 0 && g.schemaChangeRate > 0 {
		requests = append(requests, g.newTableRequest(checker.KindBuildIndex, checker.IndexOnlineGroup))
	}
	return requests
}

// newRecoveryFeedRequest returns a feed from the first commit to the one that RunRecovery makes.
func (g *generator) newRecoveryFeedRequest(timeout time.Duration) checker.Request {
	return checker.Request{Kind: checker.KindFollowFeed, Timeout: timeout, Feed: &checker.FeedRequest{
		Query: checker.Query{Prefix: g.prefix}, IsOrdered: g.consumerGroups[0].selection.IsOrdered, LastKey: g.prefix + recoveryKeySuffix,
	}}
}

// ListBacklogFeedRequests returns the feeds of RunRecovery with requiredTimeout for their whole backlog.
// They need an instance with the default MinFeedBatchSize.
func (d *Driver) ListBacklogFeedRequests() (requests []checker.Request) {
	for _, g := range d.generators {
		if len(g.consumerGroups) > 0 {
			requests = append(requests, g.newRecoveryFeedRequest(requiredTimeout))
		}
	}
	return requests
}

// ReadFinalState resolves every token, collects garbage, continues open cursors and feeds,
// reads the history of every key and verifies the database, on one instance.
// No other instance may be running, and no PUT in flight.
func (d *Driver) ReadFinalState(instanceIndex int) {
	runRequests := func(requests []checker.Request) {
		var group errgroup.Group
		group.SetLimit(finalReadConcurrency)
		for _, request := range requests {
			group.Go(func() error {
				d.RunRequiredRequest(instanceIndex, request)
				return nil
			})
		}
		_ = group.Wait() // No function returns an error.
	}
	var tokens, listings, histories []checker.Request
	for _, g := range d.generators {
		tokens = append(tokens, g.tokens...)
		listings = append(append(listings, g.cursors...), checker.Request{
			Kind: checker.KindScanEntries, Steps: []checker.Step{{Action: checker.ActionGetRange, Query: checker.Query{Prefix: g.prefix}}},
		})
		if g.tableRate > 0 {
			for _, index := range allIndexes {
				listings = append(listings, g.newTableRequest(checker.KindScanEntries, index))
			}
			listings = append(listings, g.newTableRequest(checker.KindScanEntries, ""), g.newTableRequest(checker.KindVerifyIndexes, ""))
		}
	}
	runRequests(tokens)
	runRequests([]checker.Request{{Kind: checker.KindCollectGarbage, IsFullSweep: true, Timeout: finalAdminTimeout}})
	runRequests(listings)
	runRequests(d.listFinalFeedRequests(instanceIndex))
	for _, key := range checker.GetWrittenKeys(d.GetHistory()) {
		histories = append(histories, checker.Request{Kind: checker.KindScanHistory, Steps: []checker.Step{{Key: key}}, IsFinal: true})
	}
	runRequests(histories)
	runRequests([]checker.Request{{Kind: checker.KindVerify, Timeout: finalAdminTimeout}})
}
