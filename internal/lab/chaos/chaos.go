// Package chaos runs the simulation's workload and checker over real processes
// and a real store, while it injects faults into both.
package chaos

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

const (
	instanceCount    = 6
	storageNodeCount = 3
	// Several profiles run at once, each on new keys, and are then replaced.
	concurrentProfileCount = 12
	profileRequestCount    = 300
	// profileInterval estimates the time between the starts of two profiles.
	profileInterval            = 5 * time.Second
	maxPartitionedProfileCount = 500
	// minCommitRate, per second of load, is the least progress that passes.
	minCommitRate = 1
	// lateWriteTimeout outlasts the late requests of the standard store profile.
	lateWriteTimeout = 7 * time.Second
	progressInterval = 10 * time.Second
)

// Streams of workload.NewRandom.
const (
	streamStorageFaults = iota
	streamInstanceFaults
	streamProfiles = streamInstanceFaults + instanceCount
)

// Options configures RunChaos.
type Options struct {
	// BinaryPath is the ledger executable. With InstanceArguments it runs ServeInstance.
	BinaryPath        string
	InstanceArguments []string
	// StoreURL names a store in which the run makes a database under a new
	// prefix. If it is empty, the run starts a local cluster and injects storage faults.
	StoreURL string
	Duration time.Duration
	Seed     uint64
	Fleet    workload.Fleet
	// UsesReadLeases gives the peers ledger.WithReadLeases.
	UsesReadLeases bool
	// Progress receives a line every few seconds.
	Progress io.Writer
}

// Result is the outcome of a run.
type Result struct {
	Seed           uint64              `json:"seed"`
	ViolationCount int                 `json:"violations"`
	CommittedCount uint64              `json:"committed_count"`
	ForwardedCount uint64              `json:"forwarded_count"`
	FaultCount     int                 `json:"fault_count"`
	OperationCount int                 `json:"operation_count"`
	FaultCounts    map[string]int      `json:"faults"`
	Counters       map[string]uint64   `json:"counters"`
	Violations     []checker.Violation `json:"violation_details,omitzero"`
	// HistoryPath names the history of a run with violations.
	HistoryPath string `json:"history_path,omitzero"`
}

type run struct {
	options Options
	// storage is nil for a foreign store.
	storage     *storecluster.Cluster
	environment []string
	// instances ends with the instance that reads the final state.
	instances [instanceCount + 1]*instance
	// forwardedCount counts the calls that peers have answered.
	forwardedCount atomic.Uint64

	mutex       sync.Mutex
	faultCounts map[string]int
	crashes     []checker.Violation
}

// RunChaos runs the load and the faults for options.Duration, and checks the
// history. An error means that the run could not be completed.
func RunChaos(ctx context.Context, options Options) (result Result, err error) {
	r := &run{options: options, faultCounts: map[string]int{}}
	if options.StoreURL == "" {
		directory, directoryErr := os.MkdirTemp("", "ledger-chaos-")
		if directoryErr != nil {
			return result, directoryErr
		}
		defer os.RemoveAll(directory)
		r.storage, err = storecluster.StartCluster(ctx, storecluster.Options{
			BinaryPath: options.BinaryPath, NodeCount: storageNodeCount, Directory: directory, Seed: options.Seed,
		})
		if err != nil {
			return result, err
		}
		defer func() { err = errors.Join(err, r.storage.StopCluster()) }()
		r.options.StoreURL, r.environment = r.storage.GetURL(), r.storage.GetEnvironment()
	}
	history, err := r.recordHistory(ctx)
	if err != nil {
		return result, err
	}
	return r.checkHistory(history)
}

func (r *run) recordHistory(ctx context.Context) ([]*checker.Operation, error) {
	storeURL, err := url.Parse(strings.TrimSpace(r.options.StoreURL))
	if err != nil {
		return nil, err
	}
	storeURL.Path = strings.TrimSuffix(storeURL.Path, "/") + "/chaos-" + strings.ToLower(rand.Text()[:10])
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer r.killInstances(len(r.instances))
	for instanceIndex := range r.instances {
		r.instances[instanceIndex] = &instance{}
		if r.instances[instanceIndex].proxy, err = startProxy(ctx, *storeURL); err != nil {
			return nil, err
		}
		if err := r.restartInstance(instanceIndex, r.options.Seed, nil); err != nil {
			return nil, err
		}
	}
	// After an interrupt, every request ends at once as lost.
	defer context.AfterFunc(ctx, func() { r.killInstances(len(r.instances)) })()
	if err := r.createDatabase(); err != nil {
		return nil, errors.Join(ctx.Err(), err)
	}

	driver := workload.NewDriver(r, instanceCount, r.options.Seed)
	if err := r.runLoad(ctx, driver); err != nil {
		return nil, err
	}
	fmt.Fprintln(r.options.Progress, "faults have ended; checking recovery and reading the final state")
	driver.RunRecovery()
	r.killInstances(instanceCount)
	if err := background.SleepFor(ctx, lateWriteTimeout); err != nil {
		return nil, err
	}
	driver.ReadFinalState(instanceCount)
	return driver.GetHistory(), ctx.Err()
}

// drawProfile returns a profile and its partition boundaries. Both ascend with number.
func (r *run) drawProfile(number uint64) (*workload.Profile, []string) {
	random, name := workload.NewRandom(r.options.Seed, streamProfiles+number), fmt.Sprintf("p%06d.", number)
	profile := workload.DrawProfile(random, name, profileRequestCount)
	return profile, append([]string{name}, profile.DrawBoundaries(random)...)
}

// createDatabase gives the earlier profiles partitions of their own. The later
// ones start in one partition, which has to split.
func (r *run) createDatabase() error {
	var boundaries []string
	for number := range uint64(concurrentProfileCount + min(r.options.Duration/profileInterval, maxPartitionedProfileCount)) {
		_, profileBoundaries := r.drawProfile(number)
		boundaries = append(boundaries, profileBoundaries...)
	}
	if err := r.restartInstance(instanceCount, r.options.Seed, boundaries); err != nil {
		return err
	}
	// An instance opens the database for its first request.
	request := &checker.Request{Kind: checker.KindVerify, Timeout: openTimeout}
	if response := r.ExecuteRequest(instanceCount, request); response.Status != checker.StatusOK {
		return fmt.Errorf("creation of the database has status %s: %s", response.Status, response.Error)
	}
	return r.restartInstance(instanceCount, r.options.Seed, nil)
}

// runLoad runs the clients and the faults, and returns when both have ended.
func (r *run) runLoad(ctx context.Context, driver *workload.Driver) error {
	group, groupCtx := errgroup.WithContext(ctx)
	loadCtx, cancel := context.WithTimeout(groupCtx, r.options.Duration)
	defer cancel()
	for instanceIndex := range instanceCount {
		group.Go(func() error { return r.injectInstanceFaults(loadCtx, instanceIndex) })
	}
	if r.storage != nil {
		group.Go(func() error { return r.injectStorageFaults(ctx, loadCtx) })
	}
	var profileCount atomic.Uint64
	for range concurrentProfileCount {
		group.Go(func() error {
			for loadCtx.Err() == nil {
				profile, _ := r.drawProfile(profileCount.Add(1) - 1)
				driver.RunProfile(loadCtx, profile)
			}
			return nil
		})
	}
	for startTime := time.Now(); background.SleepFor(loadCtx, progressInterval) == nil; {
		fmt.Fprintf(r.options.Progress, "%v: %d operations, %d faults\n",
			time.Since(startTime).Round(time.Second), len(driver.GetHistory()), r.countFaults())
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err) // An interrupt also fails the repair of a fault.
}

func (r *run) checkHistory(history []*checker.Operation) (Result, error) {
	report := checker.CheckHistory(history, max(1, int(r.options.Duration.Seconds()*minCommitRate)))
	result := Result{
		Seed: r.options.Seed, CommittedCount: report.Counters[checker.CounterCommitted], OperationCount: len(history),
		FaultCount: r.countFaults(), FaultCounts: r.faultCounts, Counters: report.Counters, ForwardedCount: r.forwardedCount.Load(),
		Violations: append(r.crashes, report.Violations...),
	}
	if r.options.Fleet.IsPeer(0) && result.ForwardedCount == 0 {
		result.Violations = append(result.Violations, checker.Violation{Rule: checker.RuleProgress, Message: "no peer has answered a call"})
	}
	if result.ViolationCount = len(result.Violations); result.ViolationCount == 0 {
		return result, nil
	}
	file, err := os.CreateTemp("", "ledger-chaos-history-*.jsonl")
	if err != nil {
		return result, err
	}
	result.HistoryPath = file.Name()
	return result, errors.Join(checker.WriteHistory(file, history), file.Close())
}

// ExecuteRequest implements workload.Cluster.
func (r *run) ExecuteRequest(instanceIndex int, request *checker.Request) checker.Response {
	target := r.instances[instanceIndex]
	return target.process.Load().executeRequest(request, time.Duration(target.clockOffset.Load()))
}

// restartInstance replaces an instance's process by one with the settings of seed.
func (r *run) restartInstance(instanceIndex int, seed uint64, boundaries []string) error {
	target := r.instances[instanceIndex]
	settings := instanceSettings{
		StoreURL: target.proxy.storeURL, Seed: seed, InstanceIndex: instanceIndex,
		IsFinalReader: instanceIndex == instanceCount, Boundaries: boundaries,
		IsPeer: instanceIndex < instanceCount && r.options.Fleet.IsPeer(instanceIndex), UsesReadLeases: r.options.UsesReadLeases,
	}
	commandLine := append([]string{r.options.BinaryPath}, r.options.InstanceArguments...)
	process, err := startInstanceProcess(commandLine, r.environment, settings, &r.forwardedCount, func(message string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.crashes = append(r.crashes, checker.Violation{Rule: checker.RuleError, Message: message})
	})
	if err != nil {
		return err
	}
	if previous := target.process.Swap(process); previous != nil {
		previous.killProcess()
	}
	return nil
}

// killInstances kills the processes of the first count instances.
func (r *run) killInstances(count int) {
	for _, target := range r.instances[:count] {
		if target != nil && target.process.Load() != nil {
			target.process.Load().killProcess()
		}
	}
}

func (r *run) countFaults() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	total := 0
	for _, count := range r.faultCounts {
		total += count
	}
	return total
}
