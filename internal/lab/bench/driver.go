package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	defaultTimeout    = 5 * time.Second
	initialRetryDelay = 50 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

// driver is the clients and the load balancer of one machine's instances.
type driver struct {
	startedInstanceCount atomic.Int64

	options  *Options
	platform platform
	reporter Reporter
	recorder *report.Recorder
	pool     *pool
	data     *dataset.Dataset
	// db is the driver's own handle, for observation and the final check.
	db    *ledger.DB
	store *meteredStore
	// popularity is the distribution of orgs.
	popularity dataset.Zipf
	// instanceCount covers all machines.
	instanceCount int

	// epoch is machine 0's time at the setup, in microseconds since the Unix
	// epoch, and epochTime is this machine's. The IDs of this run start at epoch.
	epoch     uint64
	epochTime time.Time
	// startTime and endTime enclose the warm-up and the window.
	startTime, endTime time.Time
	// load ends with the run, or with endLoad, which also sets shortenedDuration.
	load              context.Context
	cancelLoad        context.CancelFunc
	shortenedDuration time.Duration
	faultSpans        []*faultSpan

	tasks       sync.WaitGroup
	streamCount atomic.Uint64
	attempts    attemptLog
	saveMutex   sync.Mutex

	// machines are those that have not missed an exchange, this one included, ascending.
	machines                        []int
	exchangeDeadline, checkDeadline time.Time
	// hasAllAttempts means that every machine has sent its attempts for the final check.
	hasAllAttempts bool
}

// call is one operation of a client.
type call struct {
	name      string
	operation operation
	slotIndex int
	arrival   time.Time
	// timeout defaults to defaultTimeout.
	timeout time.Duration
	isRead  bool
	// expectedClass is an error class that counts as an answer.
	expectedClass string
	orgRank       int
}

// arrival is one event of a Poisson process, routed to a random slot.
type arrival struct {
	time      time.Time
	slotIndex int
	// random belongs to this arrival alone, so the seed determines its draws.
	random *rand.Rand
	// orgRank is the popularity rank of the org, from 1, or 0 if the report has no results by rank.
	orgRank int
}

func (a arrival) newRead(name string, o operation) call {
	return call{name: name, operation: o, slotIndex: a.slotIndex, arrival: a.time, orgRank: a.orgRank, isRead: true}
}

func (a arrival) newWrite(name string, o operation) call {
	return call{name: name, operation: o, slotIndex: a.slotIndex, arrival: a.time, orgRank: a.orgRank}
}

// newFollowUp returns an arrival that happens now, on another instance than a.
func (d *driver) newFollowUp(a arrival) arrival {
	slotCount := len(d.pool.slots)
	a.time, a.slotIndex = time.Now(), (a.slotIndex+1+a.random.IntN(max(1, slotCount-1)))%slotCount
	return a
}

func (d *driver) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(d.options.Seed, dataset.HashNumbers(uint64(d.options.MachineIndex), d.streamCount.Add(1))))
}

// drawUnique returns a random number that another run with the same seed does not draw.
func (d *driver) drawUnique(a arrival) uint64 { return dataset.HashNumbers(d.epoch, a.random.Uint64()) }

func (d *driver) newID(a arrival, org, channel int) dataset.ID {
	return d.data.NewID(d.epoch+uint64(a.time.Sub(d.epochTime).Microseconds()), d.drawUnique(a), org, channel)
}

// startArrivals calls handle in a new goroutine for each arrival of an open-loop
// Poisson process. totalRate covers all machines, before the load factors.
// The rate rises from 0 to that of the first phase during the first half of the warm-up.
func (d *driver) startArrivals(ctx context.Context, totalRate float64, handle func(context.Context, arrival)) {
	rate := totalRate * d.options.LoadFactor * float64(len(d.pool.slots)) / float64(d.instanceCount)
	random := d.newRandom()
	d.tasks.Go(func() {
		start, boundaries := 0.0, d.options.getBoundaries()
		for index, phase := range d.options.getPhases() {
			end := boundaries[index+1].Seconds()
			d.sendArrivals(random, rate*phase.LoadFactor, start, end, func(a arrival) { handle(ctx, a) })
			start = end
		}
	})
}

// sendArrivals runs a Poisson process from start to end, which are seconds from the
// start of the warm-up. It returns after the last arrival or at the end of the load.
func (d *driver) sendArrivals(random *rand.Rand, rate, start, end float64, handle func(arrival)) {
	for offset := start + random.ExpFloat64()/rate; offset < end; offset += random.ExpFloat64() / rate {
		if random.Float64()*d.options.WarmUp.Seconds()/2 <= offset && !d.sendArrival(random, offset, handle) {
			return
		}
	}
}

// sendArrival calls handle in a new goroutine at offset seconds from the start of the warm-up. It reports false if the load ends before.
func (d *driver) sendArrival(random *rand.Rand, offset float64, handle func(arrival)) bool {
	next := arrival{
		time:      d.startTime.Add(time.Duration(offset * float64(time.Second))),
		slotIndex: random.IntN(len(d.pool.slots)),
		random:    rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
	}
	if !sleepFor(d.load, time.Until(roundUpTime(next.time, d.platform.tick))) {
		return false
	}
	d.tasks.Go(func() { handle(next) })
	return true
}

// endLoad ends the window now, before endTime. Operations in flight continue.
func (d *driver) endLoad() {
	d.shortenedDuration = time.Since(d.startTime) - d.options.WarmUp
	d.cancelLoad()
}

// startClosedLoop calls handle on one slot, again as soon as it has returned.
func (d *driver) startClosedLoop(ctx context.Context, slotIndex int, handle func(context.Context, arrival)) {
	random := d.newRandom()
	d.tasks.Go(func() {
		for now := time.Now(); ctx.Err() == nil && now.Before(d.endTime); now = time.Now() {
			handle(ctx, arrival{time: now, slotIndex: slotIndex, random: random})
			// An operation that fails at once must not make the loop spin.
			sleepFor(ctx, time.Millisecond-time.Since(now))
		}
	})
}

// startTicker calls handle in a new goroutine at first, first+interval and so
// on, as offsets from the start of the warm-up. An interval of 0 calls it once.
func (d *driver) startTicker(ctx context.Context, first, interval time.Duration, handle func(context.Context, arrival)) {
	random := d.newRandom()
	d.tasks.Go(func() {
		for next := d.startTime.Add(first); next.Before(d.endTime) && sleepFor(d.load, time.Until(next)); next = next.Add(interval) {
			tick := arrival{time: next, slotIndex: random.IntN(len(d.pool.slots)), random: rand.New(rand.NewPCG(random.Uint64(), 0))}
			d.tasks.Go(func() { handle(ctx, tick) })
			if interval == 0 {
				return
			}
		}
	})
}

// executeCall sends c, retries it while its error is retryable, and records it.
func (d *driver) executeCall(ctx context.Context, c call) Response {
	deadline := c.arrival.Add(cmp.Or(c.timeout, defaultTimeout))
	sample := report.Sample{Name: c.name, Arrival: c.arrival.Sub(d.startTime), IsRead: c.isRead, OrgRank: c.orgRank, MachineIndex: d.options.MachineIndex}
	var response Response
	for retryDelay := initialRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		response = d.pool.sendOperation(ctx, c.slotIndex, c.operation, deadline)
		if sample.RetryCount == 0 && response.StartTime != 0 {
			sample.Lag = time.Unix(0, response.StartTime).Sub(c.arrival)
		}
		sample.GetCount += response.GetCount
		sample.RoundTripCount += response.RoundTripCount
		delay := retryDelay/2 + rand.N(retryDelay)
		if response.ErrorClass != classRetryable || delay >= time.Until(deadline) || !sleepFor(ctx, delay) {
			break
		}
		sample.RetryCount++
	}
	sample.Latency = time.Since(c.arrival) - response.SetupTime
	sample.EntryCount, sample.Steps = response.EntryCount, response.Steps
	sample.IsCommit = response.CommitTimestamp != 0
	switch response.ErrorClass {
	case "", c.expectedClass:
		if time.Now().After(deadline) {
			sample.ErrorClass, sample.ErrorText = classTimeout, "the answer arrived after the deadline"
		}
	case classViolation, classKeyExists:
		d.recorder.RecordViolation("%s: %s", c.name, response.ErrorText)
		fallthrough
	default:
		sample.ErrorClass, sample.ErrorText = response.ErrorClass, response.ErrorText
	}
	if d.isAtFaultyInstance(c.slotIndex, sample.Arrival) {
		sample.Name, sample.OrgRank = c.name+faultySuffix, 0
	}
	d.recorder.RecordSample(sample)
	return response
}

// roundUpTime returns the first multiple of tick that is not before t, or t if tick is 0.
func roundUpTime(t time.Time, tick time.Duration) time.Time {
	if remainder := time.Duration(t.UnixNano()) % max(tick, 1); remainder > 0 {
		return t.Add(tick - remainder)
	}
	return t
}

// sleepFor reports whether ctx is still active after delay.
func sleepFor(ctx context.Context, delay time.Duration) bool {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err() == nil
}

// runInParallel calls run for 0..count-1, concurrency at a time, until one fails.
func runInParallel(ctx context.Context, count, concurrency int, run func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return run(groupCtx, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
