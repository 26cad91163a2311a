package storenode_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var (
	faultRoundCount = flag.Int("fault-rounds", 1, "TestLinearizabilityUnderFaults: how often each kind of fault is injected")
	faultNodeCount  = flag.Int("fault-nodes", 3, "TestLinearizabilityUnderFaults: nodes of the cluster")
	faultSeed       = flag.Uint64("fault-seed", 1, "TestLinearizabilityUnderFaults: selects the order and the targets of faults")
	faultBodySize   = flag.Int("fault-body-size", 1024, "TestLinearizabilityUnderFaults: large bodies make nodes catch up by snapshot")
)

const (
	registerCount      = 8
	clientCountPerNode = 3
	// writesPerPhase is how often every register must be written during and after each fault.
	writesPerPhase = 5
)

// registerCall is a read (etag is what it returned) or a conditional PUT.
type registerCall struct {
	name         string
	isPut        bool
	expectedETag objectstore.ETag
	etag         objectstore.ETag
}

type putOutcome int

const (
	putWritten putOutcome = iota
	putRefused
	putUnknown
)

// registerModel specifies one object. Its state is its ETag; bodies never repeat.
var registerModel = porcupine.Model{
	Init: func() any { return objectstore.NoETag },
	Step: func(state, input, output any) (bool, any) {
		call := input.(registerCall)
		if !call.isPut {
			return state == call.etag, state
		}
		if state == call.expectedETag {
			return output != putRefused, call.etag
		}
		return output != putWritten, state
	},
}

// historyRecorder runs clients and records what they send and receive.
type historyRecorder struct {
	start       time.Time
	bodyCount   atomic.Int64
	writeCounts [registerCount]atomic.Int64
	mutex       sync.Mutex
	operations  map[string][]porcupine.Operation
}

func (r *historyRecorder) recordCall(callTime time.Duration, call registerCall, outcome putOutcome) {
	returnTime := int64(time.Since(r.start))
	if outcome == putUnknown {
		returnTime = math.MaxInt64
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations[call.name] = append(r.operations[call.name],
		porcupine.Operation{Input: call, Call: int64(callTime), Output: outcome, Return: returnTime})
}

// runClient reads a register by GET or LIST, and then writes it, through one node.
func (r *historyRecorder) runClient(ctx context.Context, t *testing.T, store objectstore.Store) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		register := rand.IntN(registerCount)
		name := fmt.Sprintf("registers/%d/value", register)
		callTime := time.Since(r.start)
		etag, err := readETag(ctx, t, store, name)
		if err != nil {
			continue
		}
		r.recordCall(callTime, registerCall{name: name, etag: etag}, putWritten)

		body := strconv.AppendInt(make([]byte, *faultBodySize), r.bodyCount.Add(1), 10)
		callTime = time.Since(r.start)
		outcome := putUnknown
		if _, err = store.PutObject(ctx, name, body, etag); err == nil {
			outcome = putWritten
			r.writeCounts[register].Add(1)
		} else if errors.Is(err, objectstore.ErrPreconditionFailed) {
			outcome = putRefused
		}
		r.recordCall(callTime, registerCall{name: name, isPut: true, expectedETag: etag, etag: objectstore.ComputeETag(body)}, outcome)
	}
}

func readETag(ctx context.Context, t *testing.T, store objectstore.Store, name string) (objectstore.ETag, error) {
	if rand.IntN(3) == 0 {
		// The shorter prefix makes the LIST read all shards.
		page, err := store.ListObjects(ctx, []string{name, "registers/"}[rand.IntN(2)], "")
		for _, object := range page.Objects {
			if object.Name == name {
				return object.ETag, err
			}
		}
		return objectstore.NoETag, err
	}
	object, err := store.GetObject(ctx, name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return objectstore.NoETag, nil
	}
	if err == nil && objectstore.ComputeETag(object.Body) != object.ETag {
		t.Errorf("name=%q: the body does not match ETag %s", name, object.ETag)
	}
	return object.ETag, err
}

// waitForWrites waits until every register has been written writesPerPhase more times.
func (r *historyRecorder) waitForWrites(t *testing.T) time.Duration {
	t.Helper()
	start := time.Now()
	var targets [registerCount]int64
	for register := range targets {
		targets[register] = r.writeCounts[register].Load() + writesPerPhase
	}
	retryUntilSuccess(t, func(context.Context) error {
		for register, target := range targets {
			if count := r.writeCounts[register].Load(); count < target {
				return fmt.Errorf("register %d has %d writes, expected %d", register, count, target)
			}
		}
		return nil
	})
	return time.Since(start)
}

// checkHistory drops the unknown PUTs that no call observed, which are free to
// have had no effect, and would make the search exponential.
func checkHistory(operations []porcupine.Operation) porcupine.CheckResult {
	isObserved := map[objectstore.ETag]bool{}
	for _, operation := range operations {
		if call := operation.Input.(registerCall); !call.isPut {
			isObserved[call.etag] = true
		}
	}
	return porcupine.CheckOperationsTimeout(registerModel, slices.DeleteFunc(operations, func(operation porcupine.Operation) bool {
		return operation.Output == putUnknown && !isObserved[operation.Input.(registerCall).etag]
	}), testTimeout)
}

func TestCheckHistoryRejectsStaleRead(t *testing.T) {
	result := checkHistory([]porcupine.Operation{
		{Call: 1, Return: 2, Input: registerCall{isPut: true, etag: "a"}, Output: putWritten},
		{Call: 3, Return: 4, Input: registerCall{isPut: true, expectedETag: "a", etag: "b"}, Output: putWritten},
		{Call: 5, Return: 6, Input: registerCall{etag: "a"}, Output: putWritten},
	})
	if result != porcupine.Illegal {
		t.Fatalf("result=%v, expected %v", result, porcupine.Illegal)
	}
}

type nodeFault struct {
	name         string
	inject, undo func(ctx context.Context, nodeIndex int) error
}

func listFaults(t *testing.T, cluster *testCluster) []nodeFault {
	copyDirectory := t.TempDir()
	var stopThrottling func() error
	return []nodeFault{
		{"kill", cluster.KillNode, cluster.RestartNode},
		{"pause", cluster.PauseNode, cluster.ResumeNode},
		{"partition", cluster.PartitionNode, func(ctx context.Context, _ int) error { return cluster.HealPartitions(ctx) }},
		{"slow", func(_ context.Context, nodeIndex int) error {
			stopThrottling = cluster.startThrottling(nodeIndex)
			cluster.waitUntilLeadershipLeaves(nodeIndex)
			return nil
		}, func(context.Context, int) error { return stopThrottling() }},
		{"wipe", cluster.KillNode, cluster.WipeNode},
		{"kill all", func(ctx context.Context, _ int) error { return cluster.restartAllNodes(ctx) }, func(context.Context, int) error { return nil }},
		{"restore copy", func(ctx context.Context, nodeIndex int) error {
			return errors.Join(cluster.copyNode(nodeIndex, copyDirectory), cluster.WaitUntilReady(ctx))
		}, func(_ context.Context, nodeIndex int) error { return cluster.restoreNode(nodeIndex, copyDirectory) }},
	}
}

// copyNode restarts a node, and copies its data to directory while it is down.
func (c *testCluster) copyNode(nodeIndex int, directory string) error {
	ctx := newContext(c.tb)
	return errors.Join(c.KillNode(ctx, nodeIndex), os.RemoveAll(directory),
		os.CopyFS(directory, os.DirFS(c.GetNodeDirectory(nodeIndex))), c.RestartNode(ctx, nodeIndex))
}

// restoreNode restarts a node on the data that copyNode saved.
func (c *testCluster) restoreNode(nodeIndex int, directory string) error {
	ctx, nodeDirectory := newContext(c.tb), c.GetNodeDirectory(nodeIndex)
	return errors.Join(c.KillNode(ctx, nodeIndex), os.RemoveAll(nodeDirectory),
		os.CopyFS(nodeDirectory, os.DirFS(directory)), c.RestartNode(ctx, nodeIndex))
}

// Every node has clients of its own, so a paused or partitioned leader is asked
// too. Every register must stay writable while one node is down.
func TestLinearizabilityUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, *faultNodeCount, control.ProfileNone)
	recorder := &historyRecorder{start: time.Now(), operations: map[string][]porcupine.Operation{}}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for _, store := range slices.Repeat(cluster.nodeStores, clientCountPerNode) {
		clients.Go(func() { recorder.runClient(ctx, t, store) })
	}
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	faults := slices.Repeat(listFaults(t, cluster), *faultRoundCount)
	longestRecovery := map[string]time.Duration{}
	for _, faultIndex := range random.Perm(len(faults)) {
		fault, nodeIndex := faults[faultIndex], random.IntN(cluster.GetNodeCount())
		requireNoError(t, fault.inject(newContext(t), nodeIndex))
		longestRecovery[fault.name] = max(longestRecovery[fault.name], recorder.waitForWrites(t))
		requireNoError(t, fault.undo(newContext(t), nodeIndex))
		cluster.waitUntilReady()
		recorder.waitForWrites(t)
	}
	stopClients()
	clients.Wait()
	operationCount := 0
	for name, operations := range recorder.operations {
		operationCount += len(operations)
		// A last read observes an unknown PUT that only a refused PUT had seen.
		retryUntilSuccess(t, func(ctx context.Context) error {
			callTime := time.Since(recorder.start)
			etag, err := readETag(ctx, t, cluster.store, name)
			if err == nil {
				recorder.recordCall(callTime, registerCall{name: name, etag: etag}, putWritten)
			}
			return err
		})
		if result := checkHistory(recorder.operations[name]); result != porcupine.Ok {
			t.Errorf("name=%q seed=%d: linearizability is %v", name, *faultSeed, result)
		}
	}
	t.Logf("%d operations, %d faults; longest time until %d writes to every register: %v",
		operationCount, len(faults), writesPerPhase, longestRecovery)
}
