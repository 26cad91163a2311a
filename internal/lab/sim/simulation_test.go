package sim

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

var (
	seedCount       = flag.Uint64("seeds", defaultSeedCount, "number of seeds")
	firstSeed       = flag.Uint64("first-seed", 1, "first seed")
	workerCount     = flag.Int("workers", racetest.WorkerCount, "number of worker processes")
	maxFailureCount = flag.Uint64("max-failures", 10, "stop after this many failed seeds")
	repeatCount     = flag.Int("repeat", 1, "run each seed this many times, and report how many replay exactly")
	isTracing       = flag.Bool("trace-store", false, "write every store call of a failed seed next to its history")
	outputDirectory = flag.String("output-directory", filepath.Join(os.TempDir(), "ledger-sim"), "directory for the histories of failed seeds")
	fleetName       = flag.String("fleet", "", "store-only, mixed or peers; by default each seed selects one")
	isWorker        = flag.Bool("worker", false, "internal: run the seeds that standard input lists")
)

const (
	defaultSeedCount = 60
	// seedTimeout ends a seed that hangs. See startWatchdog.
	seedTimeout = 2 * time.Minute
	// minCommitRatio is the least share of a batch's transactions that must commit.
	minCommitRatio = 0.4
	// workerMemoryLimit is when a worker collects garbage during a seed.
	workerMemoryLimit = 1 << 30
	reportPrefix      = "report "
)

// requiredCounters lists, by the size of a batch, the paths that it must exercise.
// At least a quarter of the seeds reach each of the first, and 3% each of the second.
var requiredCounters = map[uint64][]string{
	defaultSeedCount: {
		"fault/clock_jump", "fault/conflict", "fault/disconnect", "fault/flip_delay", "fault/kill", "fault/late_request", "fault/pause",
		"fault/lost_reply", "fault/lost_request", "fault/server_error", "fault/slow_object", "fault/slow_reply", "fault/throttle",
		"transaction/ok", "transaction/condition_failed", "transaction/unknown", "transaction/lost", "resolve_token/ok",
		"read_transaction/ok", "get_entry/ok", "get_range/ok", "list_page/ok", "scan_entries/ok", "scan_history/ok", "wait_until/ok",
		"collect_garbage/ok", "verify/ok", checker.CounterContinuedPage, checker.CounterPorcupineVerified,
		"library/maintenance:flush", "library/maintenance:split", "library/maintenance:reclaimed", "library/maintenance:lost",
		"library/maintenance:stale_route", "library/combining:posted", "library/combining:received", "library/combining:takeover",
		"library/combining:bypassed", "library/attempts:locked", "library/intents:aborted", "library/intents:abandoned",
		"library/retries:second_pass", "library/retries:snapshot", "library/retries:stale_read",
		"library/maintenance:merge", "library/maintenance:renamed", "fault/kill_after_freeze", "fault/remerge", "fault/reordered_reply",
		"open_snapshot/ok", checker.CounterFeedChange, checker.CounterResumedFeed, checker.CounterDividedFeed, checker.CounterCompleteFeed,
		counterFrozenWithValues, counterAbsorberWithIntents,
		"fault/backlog", "fault/peer_isolation", "fault/peer_link_cut", counterTwoOwners, counterCoarseTree, counterSlots, "library/peer.health:unreachable", "library/peer.health:resigned",
		"library/peer.health:moved", "library/peer.health:probed",
		"library/owner:barrier", "library/owner:read", "library/owner:request", "library/owner:relayed", "library/owner:bypassed",
		"library/owner:merge", "library/owner:split", "library/owner:revision_read", "library/owner:slice_read", "library/owner:partial_view_expired",
		"library/replica:read", "library/replica:revision_read", "library/replica:hedged", "library/replica:notified", "library/replica:validated", "library/replica:owner_bypassed", "library/replica:slices_changed",
	},
	1000: {
		"transaction/closure_error", "transaction/duplicate", "transaction/schema_error", "wait_for_change/ok",
		"build_index/ok", "drop_index/ok", "verify_indexes/ok", checker.CounterJoinedFeed,
		checker.CounterUnacknowledgedCommit, checker.CounterReplay, checker.CounterFinalFailure, "transaction/key_reused", "transaction/earlier_call_failed",
		"library/combining:moved", "library/combining:early", "library/attempts:chained", "library/attempts:unlocked_read",
		"library/attempts:repaired", "library/attempts:waiting", "library/intents:pushed", "library/retries:split", "fault/kill_after_absorb",
	},
}

// seedReport is what a worker sends for one seed.
type seedReport struct {
	Failure       string
	Counters      map[string]uint64
	HistoryDigest [sha256.Size]byte
}

// batch collects the reports of all workers.
type batch struct {
	nextSeedOffset, failureCount atomic.Uint64
	// baseSeed selects the workload.
	baseSeed uint64
	// seedCost, if set, is how many of -seeds each seed counts for.
	seedCost uint64

	mutex                          sync.Mutex
	counters                       map[string]uint64
	completedCount, identicalCount uint64
}

// TestSimulation runs the seeds in worker processes, each with one P: goroutines
// then run in a repeatable order, and a panic in the library fails one seed only.
func TestSimulation(t *testing.T) {
	if *isWorker {
		serveSeeds(t)
		return
	}
	if _, err := workload.ParseFleet(*fleetName); err != nil && *fleetName != "" {
		t.Fatal(err)
	}
	startTime := time.Now()
	b := &batch{counters: map[string]uint64{}}
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() { b.runSeeds(t) })
	}
	workers.Wait()

	t.Logf("%d seeds from %d in %v: %d failed", b.completedCount, *firstSeed, time.Since(startTime).Round(time.Second), b.failureCount.Load())
	if *repeatCount > 1 {
		t.Logf("%d of %d seeds had the same history in %d runs", b.identicalCount, b.completedCount, *repeatCount)
	}
	if t.Failed() {
		return
	}
	var transactionCount uint64
	for _, name := range slices.Sorted(maps.Keys(b.counters)) {
		t.Logf("%12d %s", b.counters[name], name)
		if strings.HasPrefix(name, string(checker.KindTransaction)+"/") {
			transactionCount += b.counters[name]
		}
	}
	if b.completedCount < defaultSeedCount {
		return
	}
	if commitCount := b.counters[checker.CounterCommitted]; float64(commitCount) < minCommitRatio*float64(transactionCount) {
		t.Errorf("%d of %d transactions committed, expected a ratio of at least %v", commitCount, transactionCount, minCommitRatio)
	}
	if *fleetName != "" {
		return // One kind of fleet does not reach every path.
	}
	for minSeedCount, names := range requiredCounters {
		for _, name := range names {
			if b.completedCount >= minSeedCount && b.counters[name] == 0 {
				t.Errorf("counter %q is 0 after %d seeds", name, b.completedCount)
			}
		}
	}
}

func (b *batch) runSeeds(t *testing.T) {
	var w worker
	defer w.stopProcess()
	for b.failureCount.Load() < *maxFailureCount {
		offset := b.nextSeedOffset.Add(1) - 1
		if offset*max(b.seedCost, 1) >= *seedCount {
			return
		}
		seed := b.baseSeed + *firstSeed + offset
		report, isIdentical := w.runSeed(t.Context(), seed), true
		for runCount := 1; runCount < *repeatCount && report.Failure == ""; runCount++ {
			previousDigest := report.HistoryDigest
			w.stopProcess() // A replay has a new process, too.
			report = w.runSeed(t.Context(), seed)
			isIdentical = isIdentical && report.HistoryDigest == previousDigest
		}
		if report.Failure != "" {
			b.failureCount.Add(1)
			t.Errorf("seed %d failed; replay it with -run '^%s$' -args -seeds=1 -first-seed=%d -fleet=%s -repeat=20 -trace-store\n%s",
				seed, t.Name(), seed-b.baseSeed, *fleetName, report.Failure)
		}
		b.mutex.Lock()
		b.completedCount++
		if isIdentical {
			b.identicalCount++
		}
		for name, count := range report.Counters {
			b.counters[name] += count
		}
		b.mutex.Unlock()
	}
}

// worker is a child process that runs seeds. It starts on first use and after a crash.
type worker struct {
	command *exec.Cmd
	stdin   io.WriteCloser
	output  *bufio.Reader
}

func (w *worker) startProcess(ctx context.Context) error {
	binaryPath, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, binaryPath, "-test.run=^TestSimulation$", "-test.timeout=0", "-worker",
		"-output-directory="+*outputDirectory, "-fleet="+*fleetName, fmt.Sprintf("-trace-store=%t", *isTracing))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1", "GORACE=halt_on_error=1")
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	command.Stderr = command.Stdout
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		return err
	}
	*w = worker{command, stdin, bufio.NewReader(stdout)}
	return nil
}

func (w *worker) stopProcess() {
	if w.command != nil {
		w.stdin.Close()
		_ = w.command.Wait() // A crash is the failure of the seed that was running.
		w.command = nil
	}
}

func (w *worker) runSeed(ctx context.Context, seed uint64) seedReport {
	if w.command == nil {
		if err := w.startProcess(ctx); err != nil {
			return seedReport{Failure: "start of the worker: " + err.Error()}
		}
	}
	fmt.Fprintln(w.stdin, seed)
	var otherOutput []byte
	for {
		line, err := w.output.ReadBytes('\n')
		var report seedReport
		if encoded, isReport := bytes.CutPrefix(line, []byte(reportPrefix)); isReport && json.Unmarshal(encoded, &report) == nil {
			return report
		}
		otherOutput = append(otherOutput, line...)
		if err != nil {
			w.stopProcess()
			const maxQuotedSize = 600
			return seedReport{Failure: fmt.Sprintf("the worker crashed: %s\n%s",
				saveArtifact(seed, "crash.txt", otherOutput), otherOutput[:min(len(otherOutput), maxQuotedSize)])}
		}
	}
}

// serveSeeds is the worker's main loop. It collects garbage between seeds,
// because a collection reorders goroutines.
func serveSeeds(t *testing.T) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(workerMemoryLimit)
	debug.SetTraceback("all")
	for {
		var seed uint64
		if _, err := fmt.Scanln(&seed); err != nil {
			return
		}
		timeout := seedTimeout * time.Duration(racetest.SlowdownFactor)
		stopWatchdog := startWatchdog(timeout, background.GetCPUTime, func(cpuTime time.Duration) {
			panic(fmt.Sprintf("seed %d did not end within %v, and has used %v of CPU time", seed, timeout, cpuTime))
		})
		encoded, err := json.Marshal(buildReport(t, seed))
		if err != nil {
			t.Fatal(err)
		}
		stopWatchdog()
		fmt.Printf("%s%s\n", reportPrefix, encoded)
		runtime.GC()
	}
}

func buildReport(t *testing.T, seed uint64) seedReport {
	var trace, history bytes.Buffer
	var traceWriter io.Writer
	if *isTracing {
		traceWriter = &trace
	}
	runSeed := RunRemovalSeed
	switch workloadSeed := seed &^ readLeaseSeedFlag; workloadSeed - workloadSeed%baseRemovalSeed {
	case 0:
		runSeed = RunSeed
	case baseOutcomeSeed:
		runSeed = RunOutcomeSeed
	case baseTenantSeed:
		runSeed = RunTenantSeed
	case baseDeletionSeed:
		runSeed = RunDeletionSeed
	case baseCopySeed:
		runSeed = RunCopySeed
	case baseLifecycleSeed:
		runSeed = RunLifecycleSeed
	}
	result := runSeed(t, seed, workload.Fleet(*fleetName), traceWriter)
	if err := checker.WriteHistory(&history, result.History); err != nil {
		t.Fatal(err)
	}
	report := seedReport{Counters: result.Counters, HistoryDigest: sha256.Sum256(history.Bytes())}
	if len(result.Violations) == 0 {
		return report
	}
	const maxQuotedViolationCount = 3
	for _, violation := range result.Violations[:min(len(result.Violations), maxQuotedViolationCount)] {
		report.Failure += violation.String() + "\n"
	}
	report.Failure += saveArtifact(seed, "history.jsonl", history.Bytes())
	if *isTracing {
		report.Failure += "\n" + saveArtifact(seed, "trace.txt", trace.Bytes())
	}
	return report
}

// saveArtifact writes a file and returns a sentence that says where.
func saveArtifact(seed uint64, suffix string, content []byte) string {
	path := filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d-%s", seed, suffix))
	if err := errors.Join(os.MkdirAll(*outputDirectory, 0o755), os.WriteFile(path, content, 0o644)); err != nil {
		return fmt.Sprintf("%s was not saved: %v", suffix, err)
	}
	return "see " + path
}
