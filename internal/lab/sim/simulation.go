// Package sim runs the real library with several instances in one process, in
// virtual time, under faults that a seed selects, and checks the clients' history.
//
//	go test ./internal/lab/sim -args -seeds=100000 -first-seed=1
//
// docs/internals/testing.md describes the flags and how to replay a failure.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const (
	meanRequestCount = 80
	// idleTime outlasts every late request and all background work.
	idleTime = 10 * time.Minute
	// maxBackgroundTime is how long after the last client call the instances may use the store.
	maxBackgroundTime = 5 * time.Minute
)

// Prefixes of the names in Result.Counters, besides those of checker.Report.
const (
	counterFaultPrefix   = "fault/"
	counterLibraryPrefix = "library/"
	counterStorePrefix   = "store/"
)

// Counters of merges whose partitions were in use.
const (
	counterFrozenWithValues    = "merge/frozen_with_values"
	counterAbsorberWithIntents = "merge/absorber_with_intents"
)

// ruleTreeDepth is broken by a tree whose depth is not logarithmic in its size.
const ruleTreeDepth checker.Rule = "tree-depth"

// Streams of workload.NewRandom.
const (
	streamSetup = iota
	streamProcess
	streamPeers      = 1 << 31
	streamClocks     = streamPeers - 1
	streamReadLeases = streamPeers + 1
	streamPolls      = streamPeers + 1<<16
)

// Result is the outcome of one seed.
type Result struct {
	Violations []checker.Violation
	Counters   map[string]uint64
	History    []*checker.Operation
}

type simulation struct {
	seed       uint64
	store      *memstore.Store
	faults     faultProfile
	fleet      workload.Fleet
	network    *memnet.Network
	peerFaults peerFaults
	profile    *workload.Profile
	logger     *slog.Logger
	startTime  time.Time
	goroutines sync.WaitGroup
	remerges   sync.WaitGroup
	driver     *workload.Driver
	// instanceCount excludes the instance that reads the final state.
	instanceCount int
	// isScripted turns the random faults and the clock offsets off.
	isScripted bool
	// hasStoreClockFaults makes the store report its time, and keeps the instances' clocks right.
	hasStoreClockFaults bool
	// Each of these promises timestamp order across instances: a stored bound of the offsets, or members of which only the first has clock steps.
	storedClockOffset time.Duration
	hasOneWrongClock  bool
	// outboxRejectionRate is per PUT of an outbox or an inbox. See planRouteFaultLocked.
	outboxRejectionRate float64
	// options follow the settings that the seed selects.
	options []ledger.Option

	traceMutex sync.Mutex
	trace      io.Writer

	mutex             sync.Mutex
	isInjectingFaults bool
	processes         []*process // By instance index.
	processCount      int
	lastCallTime      time.Time
	latencyLimit      time.Duration // Bounds the mean latency of every process.
	maxEntryCount     uint64        // Of any tree so far.
	blockedObject     *blockedObject
	origins           map[string]objectOrigin // By object name.
	counters          map[string]uint64
	violations        []checker.Violation
	// storedTimestamps has the highest stored timestamp of each user key, and recentKeys the last such keys that have changed.
	storedTimestamps map[string]uint64
	recentKeys       []string
	// erasureTimes has, for each value of a tenant, when its erasure returned.
	erasureTimes map[string]time.Time
	// The store's clock has storeClockOffset until storeClockFaultEnd.
	storeClockOffset   time.Duration
	storeClockFaultEnd time.Time
}

// RunSeed runs one simulation. If fleet is empty, the seed selects it. If trace is not nil, it receives every store call
// and the library's log. A panic or a leaked goroutine in the library ends the process.
func RunSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	s := &simulation{seed: seed, fleet: fleet, trace: trace, logger: slog.New(slog.DiscardHandler), counters: map[string]uint64{}}
	if trace != nil {
		s.logger = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	var history []*checker.Operation
	synctest.Test(t, func(*testing.T) {
		history = s.runPhases(func() { s.driver.RunProfile(context.Background(), s.profile) }, func(*process) { s.driver.ReadFinalState(s.instanceCount) })
	})

	report := checker.CheckHistory(history, 1)
	maps.Copy(s.counters, report.Counters)
	return Result{Violations: append(report.Violations, s.violations...), Counters: s.counters, History: history}
}

// runPhases calls runClients under faults, and readFinalState once only its reader is open.
func (s *simulation) runPhases(runClients func(), readFinalState func(reader *process)) []*checker.Operation {
	r := workload.NewRandom(s.seed, streamSetup)
	s.storedTimestamps = map[string]uint64{}
	s.startTime, s.store, s.faults = time.Now(), memstore.NewStore(), drawFaultProfile(r)
	instanceCount := r.DrawInt(2, 6)
	peerRandom := workload.NewRandom(s.seed, streamPeers)
	if s.usesReadLeases() {
		s.fleet = cmp.Or(s.fleet, workload.DrawElement(peerRandom, workload.FleetMixed, workload.FleetPeers, workload.FleetPeers))
	}
	s.fleet = cmp.Or(s.fleet, workload.DrawElement(peerRandom, workload.FleetStoreOnly, workload.FleetMixed, workload.FleetPeers))
	s.peerFaults = drawPeerFaults(peerRandom)
	s.network = memnet.NewNetwork(s.seed, s.getHealthyConditions())
	s.profile = workload.DrawProfile(r, "", meanRequestCount)
	driver := workload.NewDriver(s, instanceCount, s.seed)
	s.driver, s.instanceCount, s.latencyLimit = driver, instanceCount, maxLatency
	if s.faults.adjustToProfile(s.profile); s.isScripted {
		s.faults = faultProfile{minLatency: s.faults.minLatency, reportsTime: true}
	} else if s.hasStoreClockFaults {
		s.faults.reportsTime, s.faults.maxClockOffset = true, 0
	}
	settings := config.NewConfig()
	for _, option := range s.getInstanceOptions(0) {
		option(settings)
	}
	s.traceEvent("%d instances, fleet %s, faults %+v %+v, settings of instance 0 %+v", instanceCount, s.fleet, s.faults, s.peerFaults, settings)

	// Otherwise the instances race to create a database of one partition.
	if r.DrawBool(0.8) {
		if err := cmp.Or(workload.CreateDatabase(context.Background(), s.store, s.seed, s.profile.DrawBoundaries(r)), s.storeMaxClockOffset(context.Background())); err != nil {
			s.violations = append(s.violations, checker.Violation{Rule: checker.RuleError, Message: "creation of the database: " + err.Error()})
		}
	}

	// Otherwise the instances open and join during the faults and the load.
	isJoinedFirst := s.fleet != workload.FleetStoreOnly && peerRandom.DrawBool(0.8)
	s.hasOneWrongClock = s.fleet == workload.FleetPeers && isJoinedFirst && s.storedClockOffset == 0 && workload.NewRandom(s.seed, streamClocks).DrawBool(0.5)
	s.mutex.Lock()
	s.processes = make([]*process, instanceCount+1)
	for instanceIndex := range instanceCount {
		s.startProcessLocked(instanceIndex)
	}
	s.mutex.Unlock()
	if isJoinedFirst {
		s.waitUntilJoined()
	}
	stopPolling := func() {}
	if !s.isScripted {
		s.startFaults()
		stopPolling = s.startPolling()
	}
	runClients()
	stopPolling()

	s.stopFaults()
	if r.DrawBool(0.3) {
		s.checkAbandonedMerge(r)
	}
	driver.RunRecovery()
	idleEnd, quietTime := time.Now().Add(idleTime), idleTime
	if s.fleet != workload.FleetStoreOnly && peerRandom.DrawBool(0.9) {
		quietTime = 2*settings.MaxResolveDelay + replyTimeout // Idle peers exchange pings, which would take most of the CPU time.
	}
	s.checkIdleInstances(quietTime)
	for instanceIndex := range instanceCount {
		s.getProcess(instanceIndex).closeDatabase(context.Background())
	}
	time.Sleep(max(time.Until(idleEnd), 0) + replyTimeout)

	s.checkFeedBacklog()

	// A cold instance that applies no other's requests reads the final state.
	s.mutex.Lock()
	reader := s.startProcessLocked(instanceCount, ledger.WithoutCreate(), ledger.WithoutCombinerRole())
	s.mutex.Unlock()
	readFinalState(reader)
	reader.closeDatabase(context.Background())
	time.Sleep(replyTimeout)
	s.goroutines.Wait()
	return driver.GetHistory()
}

func (s *simulation) getInstanceOptions(instanceIndex int) []ledger.Option {
	withSmallFeedBatches := func(c *config.Config) { c.MinFeedBatchSize = 1 } // Small caches then give many cursors inside transactions.
	return append(append(workload.GetInstanceOptions(s.seed, instanceIndex), withSmallFeedBatches, s.getReadLeaseOption(instanceIndex), s.profile.AdjustSettings), s.options...)
}

func (s *simulation) getHealthyConditions() memnet.Conditions {
	return memnet.Conditions{Delay: s.peerFaults.conditions.Delay, Jitter: s.peerFaults.conditions.Delay}
}

func (s *simulation) startFaults() {
	s.network.SetConditions(s.peerFaults.conditions)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInjectingFaults = true
}

// stopFaults returns when no process is paused. Clock offsets and late requests remain.
func (s *simulation) stopFaults() {
	s.traceEvent("faults stop")
	s.mutex.Lock()
	s.isInjectingFaults, s.faults.mergerKillRate = false, 0
	s.mutex.Unlock()
	s.remerges.Wait()
	for instanceIndex := range s.instanceCount {
		s.getProcess(instanceIndex).waitWhilePaused()
	}
	s.network.SetConditions(s.getHealthyConditions())
	s.network.HealFaults()
}

// checkIdleInstances checks that background work ends. It returns after quietTime without a store call.
func (s *simulation) checkIdleInstances(quietTime time.Duration) {
	idleStart := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for time.Since(idleStart) < idleTime && min(time.Since(idleStart), time.Since(s.lastCallTime)) < quietTime {
		s.mutex.Unlock()
		time.Sleep(time.Second)
		s.mutex.Lock()
	}
	if backgroundTime := s.lastCallTime.Sub(idleStart); backgroundTime > maxBackgroundTime {
		s.violations = append(s.violations, checker.Violation{
			Rule: checker.RuleProgress, Message: fmt.Sprintf("an instance called the store %v after the last client call", backgroundTime),
		})
	}
}

// drawFaultLocked decides whether a fault occurs, and counts it.
func (s *simulation) drawFaultLocked(r workload.Random, rate float64, name string) bool {
	if !r.DrawBool(rate) {
		return false
	}
	s.counters[counterFaultPrefix+name]++
	s.traceEvent("fault: %s", name)
	return true
}
