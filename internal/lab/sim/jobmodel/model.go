// Package jobmodel runs imports, restores and cancellations in virtual time, and compares the database with a model after each step.
// A call is paused or killed at any store call. The application, removals, retention and other jobs then run, and it may continue later.
// One call runs at a time, so each change of the database has a known cause. The rules are:
//   - A job changes no key that anyone else has written or deleted since its cutoff.
//   - A completed job's writes stay.
//   - After a cancellation, the state is as if the job had never run, except for the keys that its result counts.
//   - Every cancellation ends, and no consumer misses an event without an error.
package jobmodel

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const stepCount = 30

// Result is the outcome of one seed.
type Result struct {
	// Violation is the first broken rule, or "". Steps describes the steps up to it.
	Violation string
	Steps     []string
	Counters  map[string]int
}

type model struct {
	Result
	ctx    context.Context
	random workload.Random
	store  objectstore.Store
	// db is the application's instance. source is that of another database, whose tenant is imported.
	db, source *ledger.DB
	settings   ledger.Option

	current state
	// changeCounts identifies the current version of each key.
	changeCounts map[string]int
	snapshots    []*snapshot
	rawInputs    []rawInput
	// jobs has the unfinished ones, oldest first.
	jobs        []*job
	pausedCalls []*call
	// commits has those of the application.
	commits    []commit
	consumer   consumer
	lastNumber int
}

// RunSeed runs one simulation.
func RunSeed(t *testing.T, seed uint64) Result {
	t.Helper()
	m := &model{Result: Result{Counters: map[string]int{}}, ctx: t.Context(), random: workload.NewRandom(seed, 0), store: memstore.NewStore(), current: state{}, changeCounts: map[string]int{}}
	synctest.Test(t, func(t *testing.T) {
		m.ctx = t.Context()
		m.runSteps()
	})
	return m.Result
}

func (m *model) runSteps() {
	r := m.random
	hasSmallNodes := r.DrawBool(0.3)
	m.settings = func(settings *config.Config) {
		settings.Logger, settings.MaxHeadSize = slog.New(slog.DiscardHandler), 64<<10
		if hasSmallNodes {
			settings.FlushSize, settings.ResidentSize, settings.LeafSize, settings.NodeBufferSize = 4096, 1024, 4096, 4096
		}
	}
	m.consumer = consumer{seenKeys: keySet{}, passedKeys: keySet{}, overtakenKeys: keySet{}}
	if m.db, m.source = m.openInstance(m.store), m.openInstance(memstore.NewStore()); m.Violation != "" {
		return
	}
	defer m.closeInstance(m.db)
	defer m.closeInstance(m.source)
	starts, others := m.selectSteps()
	steps := slices.Concat(starts, others, []func(){m.resumeJob, m.resumeJob, m.cancelJob, m.resumeCall, m.resumeCall})
	remainingCount := stepCount
	if r.DrawBool(0.5) {
		m.runNestedJobs(starts, others, r.DrawInt(1, 3))
		remainingCount /= 3
	}
	for ; remainingCount > 0 && m.Violation == ""; remainingCount-- {
		workload.DrawElement(r, steps...)()
	}
	for m.Violation == "" && len(m.jobs) > 0 {
		m.finishCancellation(m.jobs[len(m.jobs)-1])
	}
	for len(m.pausedCalls) > 0 {
		if m.Violation == "" {
			m.continueCall(m.pausedCalls[0], -1)
		} else {
			m.killCall(m.pausedCalls[0])
		}
	}
	m.pollEvents()
	if report, err := members.VerifyIndexes(m.ctx, m.db); err != nil || report.FaultCount > 0 {
		m.addViolation("indexes: report=%+v err=%v, expected no fault", report, err)
	}
}

// runNestedJobs starts depth jobs, each over the one before, and cancels them newest first. Independent steps rarely reach such a state.
func (m *model) runNestedJobs(starts, others []func(), depth int) {
	r := m.random
	runOthers := func() {
		for count := r.IntN(3); count > 0 && m.Violation == ""; count-- {
			workload.DrawElement(r, others...)()
		}
	}
	runOthers()
	earlierCount := len(m.jobs)
	workload.DrawElement(r, starts...)()
	if runOthers(); depth > 1 && m.Violation == "" {
		m.runNestedJobs(starts, others, depth-1)
		for range r.IntN(3) {
			workload.DrawElement(r, starts...)()
			for m.Violation == "" && len(m.jobs) > earlierCount+1 && r.DrawBool(0.8) {
				m.resumeJob()
			}
		}
	}
	for range len(m.pausedCalls) {
		m.resumeCall()
	}
	for runOthers(); m.Violation == "" && len(m.jobs) > earlierCount; {
		m.finishCancellation(m.jobs[len(m.jobs)-1])
	}
}

// selectSteps fills the database, and returns the steps of this seed. A step is listed once for each unit of its weight.
func (m *model) selectSteps() (starts, others []func()) {
	var optional []func()
	if m.random.DrawBool(0.3) {
		m.writeRawKeys()
		for range m.random.DrawInt(2, 3) {
			m.rawInputs = append(m.rawInputs, m.drawRawInput())
		}
		starts, others = []func(){m.startRawImport, m.startRawImport}, []func(){m.writeRawKeys}
		optional = []func(){m.deleteRawRange, m.eraseRawKey, m.applyRetention, m.resumeCall}
	} else {
		m.saveSnapshot()
		m.writeRecords()
		starts, others = []func(){m.startRestore, m.startRestore, m.startImport}, []func(){m.writeRecords, m.saveSnapshot}
		optional = []func(){
			m.exportSource, m.runIdempotentCall, m.deleteRange, m.startDeletionInBatches, m.startDeletionInBatches, m.appendEvents, m.appendEvents, m.deleteStream, m.pollEvents, m.pollEvents,
			m.applyExpiry, m.applyRetention, m.applyRetention, m.eraseMember, m.removeCollections, m.toggleIndex, m.takeEmail,
		}
	}
	// A seed with one optional step repeats that, and so reaches its rarer orders.
	if m.random.DrawBool(0.5) {
		return starts, append(others[:1], slices.Repeat([]func(){workload.DrawElement(m.random, optional...)}, 2)...)
	}
	for _, step := range optional {
		if m.random.DrawBool(0.4) {
			others = append(others, step)
		}
	}
	return starts, others
}

func (m *model) openInstance(store objectstore.Store) *ledger.DB {
	db, err := ledger.OpenDatabase(m.ctx, newProcess(store, m.random.Uint64()), m.settings)
	m.requireSuccess("open", err)
	return db
}

func (m *model) closeInstance(db *ledger.DB) { m.requireSuccess("close", db.Close(m.ctx)) }

func (m *model) addViolation(format string, arguments ...any) {
	if m.Violation == "" {
		m.Violation = fmt.Sprintf(format, arguments...)
	}
}

func (m *model) requireSuccess(name string, err error) {
	if err != nil {
		m.addViolation("%s: %v", name, err)
	}
}

// repeatCall repeats run after the errors that a paused process can cause.
func (m *model) repeatCall(name string, run func() error) {
	const maxTryCount = 4
	err := run()
	for tryCount := 1; tryCount < maxTryCount && errors.Is(err, ledger.ErrRetryable); tryCount++ {
		err = run()
	}
	m.requireSuccess(name, err)
}

func (m *model) logStep(name, format string, arguments ...any) {
	if m.Counters[name]++; m.Violation == "" {
		m.Steps = append(m.Steps, name+" "+fmt.Sprintf(format, arguments...))
	}
}

func (m *model) newNumber() int {
	m.lastNumber++
	return m.lastNumber
}

func (m *model) newID() string { return fmt.Sprint("job-", m.newNumber()) }

// observeChanges reads the database into m.current, and returns the previous value of each key that has changed.
func (m *model) observeChanges() (previous map[string]string) {
	time.Sleep(time.Millisecond)
	actual, err := readState(m.ctx, m.db)
	if m.requireSuccess("read", err); err != nil {
		return nil
	}
	previous = map[string]string{}
	for _, key := range m.current.listDifferentKeys(actual) {
		previous[key] = m.current[key]
		m.changeCounts[key]++
		m.logStep("change", "%s from %q to %q", key, m.current[key], actual[key])
	}
	m.consumer.noteChanges(m.current, actual)
	m.current = actual
	m.refreshJobs()
	return previous
}

// requireChanges requires that the last step has given the keys in changes their values, and has changed no other.
func (m *model) requireChanges(changes map[string]string) {
	expected := maps.Clone(m.current)
	for key, value := range changes {
		expected.setValue(key, value)
	}
	if m.observeChanges(); !maps.Equal(m.current, expected) {
		key := m.current.listDifferentKeys(expected)[0]
		m.addViolation("%s is %q, expected %q", key, m.current[key], expected[key])
	}
}
