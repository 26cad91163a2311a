package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	openTimeout  = 10 * time.Minute
	closeTimeout = 10 * time.Second
	// maxClockReadCount bounds the reads of one process's wall clock at one virtual time.
	maxClockReadCount = 100_000
)

// process is one life of an instance, and its connection to the store.
type process struct {
	simulation    *simulation
	instanceIndex int
	// number counts the processes of the simulation.
	number      int
	seed        uint64
	meanLatency time.Duration
	clockOffset atomic.Int64
	objectstore.ClockEstimator
	// node is nil in store-only mode.
	node *memnet.Node

	// lifetime ends when the process is killed.
	lifetime context.Context
	kill     context.CancelFunc
	// opened is closed after db and openErr are set.
	opened  chan struct{}
	db      *ledger.DB
	openErr error

	randomMutex sync.Mutex
	random      workload.Random

	// clockReadCount counts the reads of the wall clock at the virtual time clockReadTime.
	clockReadTime, clockReadCount atomic.Int64

	// simulation.mutex guards the following fields.
	callCounts              map[uint32]uint64
	pauseEnd, disconnectEnd time.Time
	pausedGoroutineCount    int
	slowObjectEnds          map[string]time.Time
	killedAt                time.Time
	routeFault              routeFault
}

func (p *process) String() string {
	return fmt.Sprintf("instance %d (process %d)", p.instanceIndex, p.number)
}

// maxOpenAttempts exceeds 1 because consecutive injected pauses can exceed openTimeout.
const maxOpenAttempts = 3

// startProcessLocked starts the process that serves instanceIndex from now on.
func (s *simulation) startProcessLocked(instanceIndex int, options ...ledger.Option) *process {
	r := workload.NewRandom(s.seed, streamProcess+uint64(s.processCount))
	p := &process{
		simulation: s, instanceIndex: instanceIndex, number: s.processCount,
		seed: r.Uint64(), meanLatency: r.DrawDuration(s.faults.minLatency, maxLatency), random: r,
		opened: make(chan struct{}), callCounts: map[uint32]uint64{}, slowObjectEnds: map[string]time.Time{},
	}
	p.clockOffset.Store(int64(p.drawClockOffset(r)))
	p.lifetime, p.kill = context.WithCancel(context.Background())
	if instanceIndex < len(s.processes)-1 && s.fleet.IsPeer(instanceIndex) {
		p.node = s.network.AddNode()
		options = append(options, func(c *config.Config) { c.Peers = p.node })
	}
	s.processCount++
	s.processes[instanceIndex] = p

	options = append(s.getInstanceOptions(instanceIndex), append(options, func(c *config.Config) {
		c.GetWallTime = p.getWallTime
		c.ErasureSweepDelay = time.Second // The repeated sweeps then meet the faults, and end within maxBackgroundTime.
		c.GetRandom = p.getRandom
		c.BeforeFlip, c.InjectBacklog = p.delayFlip, p.drawBacklog
		c.Logger = s.logger.With(slog.Int("process", p.number))
	})...)
	s.goroutines.Go(func() {
		defer close(p.opened)
		time.Sleep(p.drawTimerOffset())
		for range maxOpenAttempts {
			ctx, cancel := context.WithTimeout(p.lifetime, openTimeout)
			p.db, p.openErr = ledger.OpenDatabase(ctx, p, options...)
			cancel()
			if !errors.Is(p.openErr, context.DeadlineExceeded) {
				return
			}
		}
	})
	return p
}

// getWallTime panics in a loop without I/O or sleep, which would stop virtual time.
func (p *process) getWallTime() time.Time {
	now := time.Now()
	if p.clockReadTime.Swap(now.UnixNano()) != now.UnixNano() {
		p.clockReadCount.Store(0)
	} else if p.clockReadCount.Add(1) > maxClockReadCount {
		panic(fmt.Sprintf("%v loops without I/O: it read the wall clock %d times at one virtual time", p, maxClockReadCount))
	}
	return now.Add(time.Duration(p.clockOffset.Load()))
}

func (p *process) getRandom() uint64 {
	p.randomMutex.Lock()
	defer p.randomMutex.Unlock()
	return p.random.Uint64()
}

// delayFlip may suspend an attempt between its prewrites and its commit point.
func (p *process) delayFlip(ctx context.Context) error {
	waitWhileStalled(ctx)
	s, r := p.simulation, workload.NewRandom(p.seed, p.getRandom())
	s.mutex.Lock()
	isDelayed := s.isInjectingFaults && s.drawFaultLocked(r, s.faults.flipDelayRate, "flip_delay")
	s.mutex.Unlock()
	if isDelayed {
		_ = background.SleepFor(ctx, r.DrawDuration(p.meanLatency, s.faults.maxFlipDelay)) // The flip reports the end of ctx.
	}
	return nil
}

// drawBacklog reports whether the process refuses a forwarded write. No queue of a simulation is long enough for a real refusal.
func (p *process) drawBacklog() bool {
	s, r := p.simulation, workload.NewRandom(p.seed, p.getRandom())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isInjectingFaults && s.drawFaultLocked(r, s.faults.backlogRate, "backlog")
}

// drawTimerOffset separates timers that would otherwise fire in random order.
func (p *process) drawTimerOffset() time.Duration {
	return time.Duration(p.getRandom() % uint64(time.Millisecond))
}

// replaceProcessLocked kills p and starts its instance again.
func (s *simulation) replaceProcessLocked(p *process) {
	s.traceEvent("%v is killed", p)
	p.killedAt = time.Now()
	if p.kill(); p.node != nil {
		p.node.KillNode()
	}
	s.goroutines.Go(func() { p.closeDatabase(p.lifetime) })
	s.startProcessLocked(p.instanceIndex)
}

// closeDatabase ends the process and adds its counters to the simulation's.
func (p *process) closeDatabase(ctx context.Context) {
	defer p.kill()
	if <-p.opened; p.openErr != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	_ = p.db.Close(ctx) // The error says that background work was cancelled, which is safe.
	counters := engine.UnwrapHandle(p.db).GetResolver().Telemetry.GetCounters()

	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, count := range counters {
		s.counters[counterLibraryPrefix+name] += count
	}
}

// ExecuteRequest implements workload.Cluster.
func (s *simulation) ExecuteRequest(instanceIndex int, request *checker.Request) checker.Response {
	p, startTime := s.getProcess(instanceIndex), time.Now()
	<-p.opened
	p.waitWhilePaused()
	startDelay := time.Since(startTime) + time.Microsecond
	var response checker.Response
	if p.openErr != nil {
		response = checker.Response{Status: checker.StatusUnexpectedError, Error: "OpenDatabase: " + p.openErr.Error()}
	} else {
		s.traceEvent("%v begins request %d", p, request.ID)
		p.injectEarlyDisconnect(request)
		response = workload.ExecuteRequest(p.lifetime, p, p.db, request)
		p.waitWhilePaused()
	}
	if p.lifetime.Err() != nil {
		response = checker.Response{Status: checker.StatusLost}
	}
	response.ClockID, response.StartDelay = 1+p.number, startDelay
	if s.faults.maxClockOffset == 0 {
		response.ClockID, response.WallTime = 1, uint64(time.Now().UnixMicro())
	} else if s.storedClockOffset != 0 || s.hasOneWrongClock {
		response.ClockID = 1
	}
	s.traceEvent("%v ends request %d: %s %s", p, request.ID, response.Status, response.Error)
	return response
}

func (s *simulation) getProcess(instanceIndex int) *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[instanceIndex]
}
