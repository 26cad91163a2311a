package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

const (
	processCount     = 9
	storageNodeCount = 3
	// workersPerProcess is the count of concurrent requests that start in one process.
	workersPerProcess = 6
	// recoveryTimeout outlasts any sequence of faults.
	recoveryTimeout = 90 * time.Second
	// lateWriteTimeout outlasts the late requests of the standard store profile.
	lateWriteTimeout = 6 * time.Second
	// maxFollowUpCount bounds the attempts to repeat a call, to resolve its token or to read its next page.
	maxFollowUpCount = 3
)

// Options configures RunAudit.
type Options struct {
	// ClientCommandLine runs ServeClient. Its first element is the ledger executable.
	ClientCommandLine []string
	Duration          time.Duration
	Seed              uint64
	// UsesPeers gives two thirds of the processes ledger.WithPeers, and UsesReadLeases ledger.WithReadLeases.
	UsesPeers, UsesReadLeases bool
	// HasHotGroup adds the load and the settings of hot.go.
	HasHotGroup bool
	// CutsAllPeers adds cuts of all peer traffic, during which mailboxes carry the commits.
	CutsAllPeers bool
}

type run struct {
	Options
	cluster    *storecluster.Cluster
	processes  [totalProcessCount]atomic.Pointer[process]
	generator  generator
	startTime  time.Time
	lastCallID atomic.Int64
	waits      sync.WaitGroup
	// storeClockOffset is the time.Duration by which the store's time is wrong.
	storeClockOffset atomic.Int64
	// routeRoundName is empty in the main run, and otherwise a key of routeRounds.
	routeRoundName string

	mutex  sync.Mutex
	record Record
	report Report
}

// RunAudit runs the load and the faults for options.Duration, and checks the record. An error means that the run is incomplete.
func RunAudit(ctx context.Context, options Options) (_ *Record, _ Report, err error) {
	directory, err := os.MkdirTemp("", "ledger-audit-")
	if err != nil {
		return nil, Report{}, err
	}
	defer os.RemoveAll(directory)
	cluster, err := storecluster.StartCluster(ctx, storecluster.Options{BinaryPath: options.ClientCommandLine[0], NodeCount: storageNodeCount, Directory: directory, Seed: options.Seed})
	if err != nil {
		return nil, Report{}, err
	}
	r := newRun(options, cluster, "")
	r.record.MinCommitCount, r.record.RouteRecords = processCount+int(options.Duration.Seconds()), map[string]*Record{}
	runs := []*run{r}
	for name := range routeRounds {
		routeRun := newRun(options, cluster, name)
		runs, r.record.RouteRecords[name] = append(runs, routeRun), &routeRun.record
	}
	err = errors.Join(recordRuns(ctx, runs), cluster.StopCluster())
	for _, routeRun := range runs[1:] {
		r.report.addRouteReport(routeRun.routeRoundName, routeRun.report, "rounds")
	}
	if err != nil {
		return nil, r.report, err
	}
	report := CheckRecord(&r.record)
	report.Violations = append(r.report.Violations, report.Violations...)
	maps.Copy(report.Counts, r.report.Counts)
	return &r.record, report, nil
}

func newRun(options Options, cluster *storecluster.Cluster, routeRoundName string) *run {
	r := &run{Options: options, cluster: cluster, routeRoundName: routeRoundName, report: Report{Counts: map[string]int{}}}
	r.generator.random, r.generator.knownValues = r.newRandom(0), map[string]string{}
	r.record = Record{Histories: map[string][]Version{}, Logs: map[string][]Version{}, EqualClocksEndTime: options.Duration / 2}
	return r
}

func (r *run) newRandom(stream int) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, uint64(stream))) }

// recordRuns creates the databases of runs before any fault, and then records their calls concurrently.
func recordRuns(ctx context.Context, runs []*run) error {
	for _, r := range runs {
		defer r.killProcesses()
		if err := r.startProcesses(ctx); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, r := range runs {
		if r.startTime = time.Now(); r.routeRoundName == "" {
			group.Go(func() error { return r.recordCalls(ctx) })
		} else {
			group.Go(func() error { return r.recordRouteCalls(ctx) })
		}
	}
	return group.Wait()
}

// countClients returns the count of processes that execute the recorded calls.
func (r *run) countClients() int {
	if r.routeRoundName != "" {
		return routeProcessCount
	}
	return processCount
}

func (r *run) startProcesses(ctx context.Context) error {
	for index := range r.countClients() {
		if err := r.restartProcess(ctx, index, index == 0); err != nil {
			return err
		}
		if index == 0 {
			if _, err := r.repeatUntilOK(ctx, index, Request{Kind: kindReadTransaction}); err != nil {
				return fmt.Errorf("create the database: %w", err)
			}
		}
	}
	return nil
}

func (r *run) recordCalls(ctx context.Context) error {
	if err := r.runLoad(ctx); err != nil {
		return err
	}
	var recovery sync.WaitGroup
	for index := range processCount {
		recovery.Go(func() {
			r.overwriteRegisters(ctx, index, formatGroup(countGroups(r.Duration)-1-index%activeGroupCount))
		})
	}
	recovery.Go(func() { r.finishWaits(ctx) })
	recovery.Wait()
	var groups []string
	for groupIndex := range countGroups(r.Duration) + 1 {
		groups = append(groups, formatGroup(groupIndex))
	}
	return r.recordFinalState(ctx, groups)
}

// recordFinalState kills the processes, reads groups in a new one, and verifies the database.
func (r *run) recordFinalState(ctx context.Context, groups []string) error {
	r.killProcesses()
	time.Sleep(min(lateWriteTimeout, r.Duration/10))
	if err := r.restartProcess(ctx, 0, false); err != nil {
		return err
	}
	// Two equal passes show that no late commit has landed between the reads of one.
	for previousCount := -1; ; {
		versionCount, err := r.readFinalState(ctx, groups)
		if err != nil {
			return fmt.Errorf("read the final state: %w", err)
		}
		if versionCount == previousCount {
			_, err = r.repeatUntilOK(ctx, 0, Request{Kind: kindVerify})
			return err
		}
		previousCount = versionCount
	}
}

func (r *run) runLoad(ctx context.Context) error {
	group, loadContext := errgroup.WithContext(ctx)
	loadContext, cancel := context.WithTimeout(loadContext, r.Duration)
	defer cancel()
	if r.HasHotGroup {
		r.startHotLoad(loadContext, group)
	}
	if r.CutsAllPeers {
		group.Go(func() error { return r.injectCutsOfAllPeers(loadContext) })
	}
	group.Go(func() error { return r.injectStorageFaults(ctx, loadContext) })
	group.Go(func() error { return r.runTenantRounds(ctx, loadContext) })
	group.Go(func() error {
		r.overwriteAppendedKeys(loadContext)
		return nil
	})
	group.Go(func() error {
		for background.SleepFor(loadContext, burstInterval) == nil {
			for _, request := range r.generator.drawBurst(r.getLoadTime()) {
				group.Go(func() error {
					time.Sleep(getBurstDelay(request))
					r.runRequest(rand.N(processCount), request)
					return nil
				})
			}
		}
		return nil
	})
	for index := range processCount {
		group.Go(func() error { return r.injectProcessFaults(ctx, loadContext, index) })
		for range workersPerProcess {
			group.Go(func() error {
				for loadContext.Err() == nil {
					r.runRequest(index, r.generator.drawRequest(r.getLoadTime()))
				}
				return nil
			})
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (r *run) getLoadTime() time.Duration { return min(time.Since(r.startTime), r.Duration) }

func (r *run) isPeer(processIndex int) bool { return r.UsesPeers && processIndex%3 != 0 }

func (r *run) restartProcess(ctx context.Context, index int, createsDatabase bool) error {
	settings := clientSettings{StoreURL: r.cluster.GetURL(), UsesPeers: r.isPeer(index), UsesDedicatedStatus: index%4 == 3, HidesStoreTime: index%2 == 1}
	settings.UsesReadLeases = r.UsesReadLeases
	settings.HasLowThresholds, settings.StoreClockOffset = r.HasHotGroup, time.Duration(r.storeClockOffset.Load())
	boundaries := append(listBoundaries(countGroups(r.Duration)+1, r.HasHotGroup), listQueueGroups()...)
	if r.routeRoundName != "" {
		storeURL := strings.Replace(settings.StoreURL, "?", "-"+r.routeRoundName+"?", 1) // The prefix is outside that of the main database.
		settings = clientSettings{StoreURL: storeURL, UsesDedicatedStatus: index == combinerIndex, DeclinesCombinerRole: index == senderIndex}
		boundaries = []string{combinedGroup, directGroup}
	}
	if createsDatabase {
		settings.Boundaries = boundaries
	}
	started, err := startProcess(ctx, r.ClientCommandLine, r.cluster.GetEnvironment(), settings, func(message string) { r.addViolation(ruleError, message) })
	if err != nil {
		return err
	}
	r.killProcess(r.processes[index].Swap(started))
	return nil
}

func (r *run) killProcesses() {
	for index := range totalProcessCount {
		r.killProcess(r.processes[index].Load())
	}
}

// killProcess kills p, which may be nil, and moves its counters to the report.
func (r *run) killProcess(p *process) {
	if p == nil {
		return
	}
	p.killProcess()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, count := range p.counters {
		r.report.Counts["library/"+name] += int(count)
	}
	p.counters = nil
}

func (r *run) addViolation(rule Rule, message string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.addViolation(rule, "%s", message)
}

// sendRequest gives request a new ID, and executes it in one process.
func (r *run) sendRequest(processIndex int, request Request) *Call {
	request.ID = int(r.lastCallID.Add(1))
	p := r.processes[processIndex].Load()
	call := &Call{Request: request, ProcessID: p.Pid, StartTime: time.Since(r.startTime)}
	call.Response = p.executeRequest(&request)
	call.EndTime = time.Since(r.startTime)
	return call
}

func (r *run) recordCall(call *Call) *Call {
	r.generator.observeCall(call)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Calls = append(r.record.Calls, call)
	return call
}

// runRequest executes request in one process. Its further pages, repetitions and token go to random ones.
func (r *run) runRequest(processIndex int, request Request) {
	var duplicate sync.WaitGroup
	defer duplicate.Wait()
	repeatRequest := func() *Call {
		repetition := request
		repetition.FailsInClosure = rand.N(3) == 0
		return r.recordCall(r.sendRequest(rand.N(r.countClients()), repetition))
	}
	if request.IdempotencyKey != "" && rand.N(5) == 0 {
		duplicate.Go(func() { repeatRequest() })
	}
	call := r.sendRequest(processIndex, request)
	for first := &call.Response; first.Status == statusOK && first.Cursor != ""; {
		next := request
		next.Cursor = first.Cursor
		page := r.sendFollowUp(next).Response
		first.Status, first.Error, first.Cursor, first.Listing = page.Status, page.Error, page.Cursor, append(first.Listing, page.Listing...)
	}
	r.recordCall(call)
	if request.IdempotencyKey != "" && (call.Response.Status != statusOK || rand.N(5) == 0) {
		repeatRequest()
	}
	if call.Response.Token != "" && rand.N(4) > 0 {
		r.recordCall(r.sendFollowUp(Request{Kind: kindResolveToken, Token: call.Response.Token}))
	}
}

func isTransient(status Status) bool { return status == statusRetryable || status == statusUnknown }

func (r *run) sendFollowUp(request Request) *Call {
	request.Timeout = time.Second
	for attemptCount := 1; ; attemptCount++ {
		if call := r.sendRequest(rand.N(r.countClients()), request); !isTransient(call.Response.Status) || attemptCount == maxFollowUpCount {
			return call
		}
	}
}

// repeatUntilOK repeats request for up to recoveryTimeout. It records only calls with writes.
func (r *run) repeatUntilOK(ctx context.Context, processIndex int, request Request) (*Response, error) {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		request.Timeout = time.Until(deadline)
		call := r.sendRequest(processIndex, request)
		if len(request.Writes) > 0 {
			r.recordCall(call)
		}
		switch response := &call.Response; {
		case response.Status == statusOK:
			return response, nil
		case response.Status != statusRetryable || time.Now().After(deadline):
			return nil, errors.Join(ctx.Err(), fmt.Errorf("%s call %d has status %s: %s", request.Kind, call.Request.ID, response.Status, response.Error))
		}
	}
}

// overwriteRegisters requires a process to commit to every register of group, after the faults have ended.
func (r *run) overwriteRegisters(ctx context.Context, processIndex int, group string) {
	request := Request{Kind: kindTransaction}
	for _, key := range listKeys(group + familyRegister) {
		request.Writes = append(request.Writes, Write{Operation: operationPut, Key: key})
	}
	if _, err := r.repeatUntilOK(ctx, processIndex, request); err != nil {
		r.addViolation(ruleProgress, "after the faults, "+err.Error())
	}
}

// readFinalState sets the record's Histories and Logs, and returns their total length.
func (r *run) readFinalState(ctx context.Context, groups []string) (versionCount int, _ error) {
	var group errgroup.Group
	group.SetLimit(32)
	startRead := func(destination map[string][]Version, key string, request Request) {
		group.Go(func() error {
			response, err := r.repeatUntilOK(ctx, 0, request)
			if err != nil {
				return err
			}
			if request.Kind == kindHistory {
				slices.Reverse(response.Listing)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			destination[key], versionCount = response.Listing, versionCount+len(response.Listing)
			return nil
		})
	}
	for _, name := range groups {
		startRead(r.record.Logs, name+familyLog, Request{Kind: kindScan, Prefix: name + familyLog})
		for _, key := range slices.Concat(listKeys(name+familyRegister), listKeys(name+familyCounter), listKeys(name+familyMember)) {
			startRead(r.record.Histories, key, Request{Kind: kindHistory, Keys: []string{key}})
		}
	}
	err := group.Wait()
	return versionCount, err
}
