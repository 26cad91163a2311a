package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// The rules of a copyRun.
const (
	// ruleEqualCopy: a copy answers the same later calls as its source.
	ruleEqualCopy checker.Rule = "equal-copy"
	// ruleErasedInCopy: once a location reports an erasure as complete, no object there has its bytes.
	ruleErasedInCopy checker.Rule = "erased-in-copy"
	// ruleOneWriter: at most one of a primary and its standbys commits, if every promoter could reach the primary.
	ruleOneWriter checker.Rule = "one-writer"
)

// copyRun is a seed in which the tenants of RunTenantSeed and a streamClient work beside replicators and backups. It ends with racing promotions.
type copyRun struct {
	*simulation
	random     workload.Random
	standbys   []*location
	backup     *location
	hasHistory bool
	// hasJoinedFloors means that a head keeps few floors. Which it joins, and so which reads it refuses, depends on its range.
	hasJoinedFloors bool
	tenants         []*tenantClient
	streams         *streamClient
	// finished is closed when the clients have made their calls, and replicated when the replicators must end.
	finished, replicated chan struct{}
	observers            sync.WaitGroup
}

// RunCopySeed is RunSeed with the workload of copyRun.
func RunCopySeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	r := workload.NewRandom(^seed, streamPolls)
	s := &copyRun{
		simulation: &simulation{seed: seed, fleet: fleet, trace: trace, hasStoreClockFaults: r.DrawBool(0.6)},
		random:     r, hasHistory: r.DrawBool(0.6), hasJoinedFloors: r.DrawBool(0.3), backup: newLocation("backup"), standbys: []*location{newLocation("west")},
	}
	if r.DrawBool(0.4) {
		s.standbys = append(s.standbys, newLocation("north"))
	}
	if s.hasJoinedFloors {
		s.options = append(s.options, withMaxErasureFloorCount(r.DrawInt(1, 3)))
	}
	return runTenants(t, s.simulation, s.runClients)
}

func (s *copyRun) runClients(tenants []*tenantClient) {
	r := s.random
	if s.finished, s.replicated, s.tenants = make(chan struct{}), make(chan struct{}), tenants[:2]; s.hasStoreClockFaults {
		s.injectStoreClockFault(r)
	}
	s.streams = newStreamClient(s)
	var writers, backups, replicators sync.WaitGroup
	for _, standby := range s.standbys {
		for range r.DrawInt(1, 2) {
			own := s.drawRandom()
			replicators.Go(func() { s.runReplicators(own, standby) })
		}
	}
	own := s.drawRandom()
	backups.Go(func() { s.takeBackups(own) })
	var merges sync.WaitGroup
	for index, standby := range s.standbys {
		merges.Go(func() { s.mergeStandbyHeads(workload.NewRandom(s.seed+uint64(index), streamPolls), standby) })
	}
	writers.Go(s.streams.runCalls)
	runTenantClients(s.tenants)
	writers.Wait()
	close(s.finished)
	merges.Wait()
	for _, standby := range s.standbys {
		s.waitUntilCreated(standby)
	}
	s.startFaults()
	mayHaveTwoWriters := s.racePromotions()
	s.stopFaults()
	close(s.replicated)
	backups.Wait()
	replicators.Wait()
	s.observers.Wait()
	s.endRetention()
	time.Sleep(s.faults.maxDelay + replyTimeout) // Late requests arrive.
	s.checkCopies(mayHaveTwoWriters)
}

func (s *copyRun) drawRandom() workload.Random { return workload.NewRandom(s.random.Uint64(), 0) }

func (s *copyRun) countEvent(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters["copy/"+name]++
}

func (s *copyRun) addViolation(rule checker.Rule, format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.violations = append(s.violations, checker.Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
}

// tryCall runs call on a random process. It reports an error that neither a fault nor one of expectedErrors explains.
func (s *copyRun) tryCall(r workload.Random, name string, call func(context.Context, *process) error, expectedErrors ...error) error {
	p := s.getProcess(r.IntN(s.instanceCount))
	<-p.opened
	if p.waitWhilePaused(); p.openErr != nil {
		return p.openErr
	}
	s.traceEvent("%v begins %s", p, name)
	err := call(p.lifetime, p)
	s.traceEvent("%v ends %s: %v", p, name, err)
	isExpected := err == nil || p.lifetime.Err() != nil
	for _, expected := range append(expectedErrors, ledger.ErrRetryable, context.DeadlineExceeded) {
		isExpected = isExpected || errors.Is(err, expected)
	}
	if !isExpected {
		s.reportError(name, err)
	} else if err == nil {
		s.countEvent(name)
	}
	return err
}

// runReplicators starts one after another, with outages between them, until a promotion or the end of the run.
func (s *copyRun) runReplicators(r workload.Random, standby *location) {
	maxOutage := workload.DrawElement(r, time.Second, 10*time.Second, time.Minute)
	for err := errFaultyCall; err != nil && !errors.Is(err, ledger.ErrInvalidArgument); {
		if _ = background.SleepUnless(context.Background(), r.DrawDuration(time.Millisecond, maxOutage), s.replicated); background.IsClosed(s.replicated) {
			return
		}
		lifetime := r.DrawDuration(3*time.Second, 10*time.Minute)
		err = s.tryCall(r, "replicate", func(ctx context.Context, p *process) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			s.goroutines.Go(func() {
				_ = background.SleepUnless(ctx, lifetime, s.replicated) // Its end is the only result.
				cancel()
			})
			err := admin.ReplicateDatabase(ctx, standby.connect(p), p.db, admin.ReplicateOptions{DatabaseOptions: s.getCopyOptions(p)})
			if errors.Is(err, ledger.ErrInvalidArgument) && !s.loadStatus(standby).IsPromoted {
				return fmt.Errorf("a refusal without a promotion: %s", err.Error())
			}
			return err
		}, context.Canceled, ledger.ErrInvalidArgument, ledger.ErrClosed)
	}
}

// waitUntilCreated ends the faults if they keep the first copy from finishing.
func (s *copyRun) waitUntilCreated(standby *location) {
	for startedAt := time.Now(); s.loadStatus(standby).Checkpoint == 0; time.Sleep(5 * time.Second) {
		if time.Since(startedAt) > time.Hour {
			s.addViolation(checker.RuleProgress, "standby %s does not exist after an hour", standby.name)
			return
		} else if time.Since(startedAt) > time.Minute {
			s.stopFaults()
		}
	}
}

func (s *copyRun) takeBackups(r workload.Random) {
	for !background.IsClosed(s.finished) {
		_ = s.tryCall(r, "backup", func(ctx context.Context, p *process) error { // It has reported the error.
			_, err := admin.BackUpDatabase(ctx, p.db, s.backup.connect(p), admin.BackupOptions{History: s.hasHistory})
			return err
		})
		_ = background.SleepUnless(context.Background(), r.DrawDuration(time.Second, 20*time.Second)+time.Since(s.startTime)/4, s.finished) // That context never ends.
	}
}

// minUnreachableTime is how long a forced promotion tries to reach its primary.
const minUnreachableTime = 10 * time.Second

// In every plannedSeedInterval-th seed, all operators run planned promotions of one standby, and the faults end before their last tries. One of them therefore succeeds.
const plannedSeedInterval, maxPromotionTryCount = 5, 3

// racePromotions runs two or three commands of operators at once. It reports whether a forced promotion may have found the primary unreachable.
func (s *copyRun) racePromotions() (mayHaveTwoWriters bool) {
	var operators sync.WaitGroup
	isPlanned, tryCount := s.seed%plannedSeedInterval == 0, maxPromotionTryCount
	if isPlanned {
		tryCount *= 2
	}
	for index := range s.random.DrawInt(2, 3) {
		r, name := s.drawRandom(), workload.DrawElement(s.random, "planned_promotion", "forced_promotion", "return_to_primary")
		if index == 0 && r.DrawBool(0.7) {
			name = "planned_promotion"
		}
		standby := workload.DrawElement(r, s.standbys...)
		if isPlanned {
			name, standby = "planned_promotion", s.standbys[0]
		}
		runCommand := func(ctx context.Context, p *process) error {
			if name == "return_to_primary" {
				return admin.SetReadOnly(ctx, p.db, false)
			}
			db, err := ledger.OpenDatabase(ctx, standby.connect(p), s.getCopyOptions(p)...)
			if err != nil {
				return err
			}
			defer db.Close(ctx) // Other processes finish its background work.
			startedAt := time.Now()
			isFenced, err := promoteStandby(ctx, db, p.db, name == "forced_promotion")
			s.mutex.Lock()
			defer s.mutex.Unlock()
			mayHaveTwoWriters = mayHaveTwoWriters || name == "forced_promotion" && !isFenced && time.Since(startedAt) >= minUnreachableTime
			return err
		}
		operators.Go(func() {
			for tryIndex := range tryCount {
				if tryIndex == maxPromotionTryCount {
					s.stopFaults()
				}
				time.Sleep(time.Duration(r.Int64N(int64(8 * time.Second))))
				if err := s.tryCall(r, name, runCommand, ledger.ErrInvalidArgument, ledger.ErrClosed); err == nil || errors.Is(err, ledger.ErrInvalidArgument) {
					return
				}
			}
		})
	}
	operators.Wait()
	return mayHaveTwoWriters
}

// getCopyOptions returns those of an instance that p opens in another location.
func (s *copyRun) getCopyOptions(p *process) []ledger.Option {
	return append(s.getInstanceOptions(0), p.installHooks, ledger.WithLogger(s.logger.With(slog.Int("process", p.number))))
}
