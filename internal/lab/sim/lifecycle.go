package sim

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/table"
)

// maxWakeDelay is how long after the end of all writes and faults a wait may take to see the final state.
const maxWakeDelay = 5 * time.Minute

// lifecycleRun is the readers that run beside the tenants of RunLifecycleSeed.
type lifecycleRun struct {
	*simulation
	clients []*tenantClient
	// finished is closed when the tenants have finished, and the faults have ended.
	finished chan struct{}
	// simulation.mutex guards observations.
	observations []*observation
}

// RunLifecycleSeed is RunTenantSeed beside exports, increments, their restores, a change feed and waits. The
// tenants erase, expire and delete ranges. The instances' clocks are right, and in most seeds the store's is wrong.
func RunLifecycleSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	s := &simulation{seed: seed, fleet: fleet, trace: trace, hasStoreClockFaults: true}
	return runTenants(t, s, func(clients []*tenantClient) {
		(&lifecycleRun{simulation: s, clients: clients, finished: make(chan struct{})}).runReaders()
	})
}

func (s *lifecycleRun) runReaders() {
	r := workload.NewRandom(^s.seed, streamProcess)
	newReader := func(name string) lifecycleReader {
		return lifecycleReader{&tenantClient{simulation: s.simulation, name: name, random: workload.NewRandom(r.Uint64(), 0)}, s}
	}
	consumer := newFeedConsumer(newReader("consumer"))
	s.prepareRun(consumer)
	s.injectStoreClockFault(r)
	s.startFaults()
	var readers sync.WaitGroup
	readers.Go(consumer.runFeeds)
	readers.Go(newReader("waiter").runWaits)
	readers.Go((&exporter{lifecycleReader: newReader("exporter"), hasHistory: r.DrawBool(0.5)}).runExports)
	runTenantClients(s.clients)
	s.stopFaults()
	close(s.finished)
	readers.Wait()
	for _, client := range s.clients {
		for index := 0; index < len(s.observations) && !client.hasFailed; index++ {
			client.checkObservation(s.observations[index])
		}
	}
}

// prepareRun stores the retention policy, and then the feed's protection from it, without faults.
func (s *lifecycleRun) prepareRun(consumer *feedConsumer) {
	s.mutex.Lock()
	s.isInjectingFaults = false
	s.mutex.Unlock()
	consumer.repeatCall("start_feed", func(ctx context.Context, db *ledger.DB) error {
		time.Sleep(3 * time.Second)
		return consumer.followChanges(ctx, db, 0, time.Second)
	})
	// These seeds erase a write that the stopped consumer has not read, so its feed is certain to have a gap.
	const gapSeedInterval = 5
	if client := s.clients[0]; s.seed%gapSeedInterval == 0 {
		client.runStep(client.writeMembers)
		client.runStep(client.eraseParent)
	}
}

// injectStoreClockFault makes the store's clock wrong, for the whole run or a part of it.
func (s *simulation) injectStoreClockFault(r workload.Random) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drawFaultLocked(r, 0.75, "store_clock") {
		s.storeClockOffset = workload.DrawElement(r, -time.Hour, -5*time.Second, 10*time.Second, time.Hour, time.Hour)
		s.storeClockFaultEnd = time.Now().Add(r.DrawDuration(10*time.Second, time.Hour))
	}
}

func (s *lifecycleRun) addObservation(o *observation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observations = append(s.observations, o)
	s.counters["fleet/"+string(s.fleet)]++
}

// lifecycleReader is a client that writes nothing.
type lifecycleReader struct {
	*tenantClient
	run *lifecycleRun
}

// repeatUntilFinished runs call on random instances for as long as the tenants write. Unlike repeatCall, it never ends the faults.
func (c lifecycleReader) repeatUntilFinished(name string, call func(context.Context, *ledger.DB) error) {
	for !background.IsClosed(c.run.finished) && !c.hasFailed {
		if mayRepeat, err := c.tryCall(name, call); err != nil && !mayRepeat {
			c.addViolation("%s: %v", name, err)
		}
		time.Sleep(c.random.DrawDuration(time.Millisecond, time.Second))
	}
}

// requireNotErased is for a value that a call from startTime has returned.
func (c lifecycleReader) requireNotErased(value string, startTime time.Time) {
	c.mutex.Lock()
	erasedAt, isErased := c.erasureTimes[value]
	c.mutex.Unlock()
	if isErased && erasedAt.Before(startTime) {
		c.addViolation("got %q from a call that began %v after its erasure", value, startTime.Sub(erasedAt))
	}
}

// runWaits waits for one change of the members after another, in the table or an index. The last wait must not miss the final state.
func (c lifecycleReader) runWaits() {
	last := &observation{}
	getRange := workload.DrawElement(c.random, tenantMembers.GetRange, membersByEmail.GetRange)
	c.repeatUntilFinished("wait", func(ctx context.Context, db *ledger.DB) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		previous, next := last, &observation{source: "a wait", startTime: time.Now()}
		c.goroutines.Go(func() {
			defer cancel()
			c.requireWakeUp(ctx, previous)
		})
		err := db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
			records, err := getRange(tx, table.Query{})
			next.members = map[string]memberState{}
			for _, record := range records {
				next.setMember(record.Key, record.Value)
			}
			return !maps.EqualFunc(next.members, previous.members, maps.Equal), err
		})
		if next.endTime = time.Now(); err == nil {
			last = next
			c.run.addObservation(next)
		} else if errors.Is(err, context.Canceled) {
			return ledger.ErrRetryable
		}
		return err
	})
}

// requireWakeUp returns when the wait of ctx has ended, or can see no change from previous any more.
func (c lifecycleReader) requireWakeUp(ctx context.Context, previous *observation) {
	select {
	case <-ctx.Done():
		return
	case <-c.run.finished:
	}
	for _, client := range c.run.clients {
		if !client.hasFailed && !previous.matchesState(client.name, client.getState()) && background.SleepFor(ctx, maxWakeDelay) == nil {
			c.reportError("wait", errors.New("it has missed the last change of tenant "+client.name))
			return
		}
	}
}
