package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

const (
	startTimeout  = 30 * time.Second
	statusTimeout = 2 * time.Second
	restartDelay  = 200 * time.Millisecond
	// drainDelay lets the operations of a replaced instance end.
	drainDelay = defaultTimeout
	// responseGracePeriod is how long after an operation's timeout the driver
	// still waits for the instance's own error.
	responseGracePeriod = 3 * time.Second
)

// instance is the driver's handle of a server: a process, or goroutines in a
// virtual-time test.
type instance interface {
	// sendRequest fails if the instance or ctx ends before the response.
	sendRequest(ctx context.Context, request Request) (Response, error)
	getExitChannel() <-chan struct{}
	// killInstance and stopInstance return after the exit. Only the latter lets
	// the database finish its background work.
	killInstance()
	stopInstance()
	setPaused(isPaused bool)
	// limitCPU leaves the instance coreCount cores, and returns at end.
	limitCPU(ctx context.Context, coreCount float64, end time.Time) error
}

// member is one lifetime of an instance in a slot.
type member struct {
	instance
	isExitExpected atomic.Bool
	// status is the newest one received, and is kept after the exit.
	status atomic.Pointer[instanceStatus]
	start  startProfile
}

// startProfile divides the time until the first answer of an instance.
type startProfile struct {
	openTime, readTime time.Duration
	// getCount and roundTripCount are those of the first read.
	getCount, roundTripCount int64
}

func (s startProfile) String() string {
	return fmt.Sprintf("opened in %d ms and read in %d ms, with %d GETs in %d round trips", s.openTime.Milliseconds(), s.readTime.Milliseconds(), s.getCount, s.roundTripCount)
}

// slot is a position in the fleet. Requests wait while its instance is replaced.
type slot struct {
	mutex   sync.Mutex
	current *member
	// ready is closed while current is not nil.
	ready chan struct{}
	// replacements passes an instance to the supervisor, to take the place of current.
	replacements chan *member
	hasStarted   atomic.Bool
}

// pool keeps one running instance in each slot.
type pool struct {
	slots    []*slot
	recorder *report.Recorder
	// startInstance returns an instance that has opened the database.
	startInstance func(ctx context.Context, clockOffset time.Duration) (instance, error)
	getFirstKey   func() string

	// initialCount slots are filled at the start. They receive the operations of the others, until startSlot.
	initialCount int

	lifetime    context.Context
	cancel      context.CancelFunc
	supervisors sync.WaitGroup
	mutex       sync.Mutex
	members     []*member
	// clockSkew is a time.Duration that bounds the offsets of the instances' clocks.
	clockSkew, killedCount atomic.Int64
}

// startSlots creates slotCount slots and fills p.initialCount of them, concurrency at a time. The caller must call
// stopSlots, also after an error.
func (p *pool) startSlots(ctx context.Context, slotCount, concurrency int) error {
	p.lifetime, p.cancel = context.WithCancel(ctx)
	for range slotCount {
		p.slots = append(p.slots, &slot{ready: make(chan struct{}), replacements: make(chan *member)})
	}
	return runInParallel(p.lifetime, p.initialCount, concurrency, p.startSlot)
}

func (p *pool) startSlot(ctx context.Context, index int) error {
	started, err := p.startMember(ctx)
	if err != nil {
		return fmt.Errorf("start instance %d: %w", index, err)
	}
	p.slots[index].setMember(started)
	p.slots[index].hasStarted.Store(true)
	p.supervisors.Go(func() { p.superviseSlot(p.lifetime, p.slots[index], started) })
	return nil
}

func (p *pool) stopSlots() {
	p.cancel()
	p.supervisors.Wait()
}

// startMember starts an instance and waits for its first read.
func (p *pool) startMember(ctx context.Context) (*member, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	startTime := time.Now()
	started, err := p.startInstance(ctx, p.drawClockOffset())
	if err != nil {
		return nil, err
	}
	openTime := time.Since(startTime)
	response, err := sendSetupRequest(ctx, started, firstReadOperation{p.getFirstKey()})
	if err != nil {
		started.killInstance()
		return nil, err
	}
	p.recorder.RecordFirstRead(time.Since(startTime))
	result := &member{instance: started, start: startProfile{openTime, time.Since(startTime) - openTime, response.GetCount, response.RoundTripCount}}
	result.status.Store(&instanceStatus{})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.members = append(p.members, result)
	return result, nil
}

// sendSetupRequest executes an operation that is part of an instance's start.
func sendSetupRequest(ctx context.Context, target instance, o operation) (Response, error) {
	response, err := target.sendRequest(ctx, Request{Operation: o, Timeout: startTimeout})
	if err == nil && response.ErrorClass != "" {
		err = errors.New(response.ErrorText)
	}
	return response, err
}

// describeStarts returns the profiles of the first and the last instance that have answered.
func (p *pool) describeStarts() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.members) == 0 {
		return ""
	}
	return fmt.Sprintf(". The first %v. The last %v", p.members[0].start, p.members[len(p.members)-1].start)
}

// superviseSlot replaces the slot's instance whenever it exits, until ctx ends.
func (p *pool) superviseSlot(ctx context.Context, s *slot, current *member) {
	for {
		select {
		case <-ctx.Done():
			current.stopInstance()
			return
		case replacement := <-s.replacements:
			previous := current
			s.removeMember(previous)
			s.setMember(replacement)
			p.supervisors.Go(func() {
				sleepFor(ctx, drainDelay)
				previous.refreshStatus(ctx)
				previous.stopInstance()
			})
			current = replacement
			continue
		case <-current.getExitChannel():
		}
		s.removeMember(current)
		if !current.isExitExpected.Load() {
			p.recorder.RecordViolation("an instance exited without having been killed")
		}
		var err error
		// The start fails while this machine cannot reach the store.
		for current, err = p.startMember(ctx); err != nil; current, err = p.startMember(ctx) {
			if !sleepFor(ctx, restartDelay) {
				return
			}
		}
		s.setMember(current)
	}
}

func (s *slot) setMember(m *member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = m
	close(s.ready)
}

func (s *slot) removeMember(m *member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == m {
		s.current, s.ready = nil, make(chan struct{})
	}
}

// getMember returns the running instance, or nil and a channel to wait on.
func (s *slot) getMember() (*member, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current, s.ready
}

// sendOperation executes an operation on the instance of a slot.
func (p *pool) sendOperation(ctx context.Context, slotIndex int, o operation, deadline time.Time) Response {
	if !p.slots[slotIndex].hasStarted.Load() {
		slotIndex %= p.initialCount
	}
	target, ready := p.slots[slotIndex].getMember()
	for target == nil {
		select {
		case <-ready:
			target, ready = p.slots[slotIndex].getMember()
		case <-ctx.Done():
			return Response{ErrorClass: classNoInstance, ErrorText: ctx.Err().Error()}
		case <-time.After(time.Until(deadline)):
			return Response{ErrorClass: classNoInstance, ErrorText: "the instance was not replaced before the deadline"}
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(responseGracePeriod))
	defer cancel()
	response, err := target.sendRequest(ctx, Request{Operation: o, Timeout: time.Until(deadline)})
	if err != nil {
		return Response{ErrorClass: classInstanceLost, ErrorText: err.Error()}
	}
	return response
}

// killSlot kills the instance of a slot, if it has one and shouldKill accepts it.
func (p *pool) killSlot(slotIndex int, shouldKill func(*member) bool) {
	if target, _ := p.slots[slotIndex].getMember(); target != nil && shouldKill(target) {
		target.isExitExpected.Store(true)
		p.slots[slotIndex].removeMember(target)
		target.killInstance()
		p.killedCount.Add(1)
	}
}

// replaceInstance starts a second instance for a slot, and then closes the first, as a rolling deployment does.
func (p *pool) replaceInstance(ctx context.Context, slotIndex int) {
	if !p.slots[slotIndex].hasStarted.Load() {
		return
	}
	replacement, err := p.startMember(ctx)
	if err != nil {
		if ctx.Err() == nil {
			p.recorder.RecordViolation("the replacement of an instance did not start: %v", err)
		}
		return
	}
	select {
	case p.slots[slotIndex].replacements <- replacement:
		p.killedCount.Add(1)
	case <-ctx.Done():
		replacement.stopInstance()
	}
}

// killSlots calls killSlot for all slots at once.
func (p *pool) killSlots(shouldKill func(*member) bool) {
	var group sync.WaitGroup
	for index := range p.slots {
		group.Go(func() { p.killSlot(index, shouldKill) })
	}
	group.Wait()
}

func (p *pool) drawClockOffset() time.Duration {
	skew := p.clockSkew.Load()
	return time.Duration(rand.Int64N(2*skew+1) - skew)
}

// setClockSkew steps each instance's wall clock to a random offset of at most skew.
func (p *pool) setClockSkew(ctx context.Context, skew time.Duration) {
	if p.clockSkew.Swap(int64(skew)) == int64(skew) {
		return
	}
	var group sync.WaitGroup
	for index := range p.slots {
		// This waits for an instance that is starting. If it is lost, its replacement has the new skew.
		group.Go(func() {
			p.sendOperation(ctx, index, clockOperation{p.drawClockOffset()}, time.Now().Add(defaultTimeout))
		})
	}
	group.Wait()
}

// refreshStatus returns the instance's status, or its last one if it does not answer.
func (m *member) refreshStatus(ctx context.Context) *instanceStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if response, err := m.sendRequest(ctx, Request{Operation: statusOperation{}, Timeout: statusTimeout}); err == nil && response.Status != nil {
		m.status.Store(response.Status)
	}
	return m.status.Load()
}

// poolTotals sums the statuses of all instances that have run.
type poolTotals struct {
	counters   map[string]float64
	requests   storecluster.RequestCounts
	cpuSeconds float64

	peerReadGetCount int64
	// peakRSSBytes is a maximum.
	peakRSSBytes int64
	// statuses are in the order of the instances' starts.
	statuses []*instanceStatus
}

func (p *pool) collectTotals(ctx context.Context) poolTotals {
	var group sync.WaitGroup
	for _, s := range p.slots {
		if target, _ := s.getMember(); target != nil {
			group.Go(func() { target.refreshStatus(ctx) })
		}
	}
	group.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	totals := poolTotals{counters: map[string]float64{}}
	for _, m := range p.members {
		status := m.status.Load()
		for name, count := range status.Counters {
			totals.counters[name] += float64(count)
		}
		totals.requests = totals.requests.AddCounts(status.Requests)
		totals.peerReadGetCount += status.PeerReadGetCount
		totals.statuses = append(totals.statuses, status)
		totals.cpuSeconds += status.CPUSeconds
		totals.peakRSSBytes = max(totals.peakRSSBytes, status.PeakRSSBytes)
	}
	return totals
}
