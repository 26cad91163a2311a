package overload

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// objectSampleCount is about how many requests the refused share of one object weights. Three refusals in a short sequence make it congested.
	objectSampleCount = 8
	// pacingStep is the interval between the GETs of an object with twice overloadedShare, and two thirds of the longest one.
	pacingStep = 400 * time.Millisecond
	// objectMemory is for how long a refusal makes the slow replies of its object count.
	objectMemory = 5 * time.Second
	// LargeReplySize costs the store as much as several ordinary requests.
	LargeReplySize = 64 << 10
	// maxObjectCount bounds the memory of a Pacer.
	maxObjectCount = 4096
	// minUrgentDelay is the shortest wait between the requests that decide the outcome of a commit.
	minUrgentDelay = 60 * time.Millisecond
)

// Pacer spaces an instance's GETs of an object whose requests the store keeps refusing, or leaves unanswered.
// The interval follows from the share of such requests, so it converges to the same value in every instance.
type Pacer struct {
	addJitter func(mean time.Duration) time.Duration

	mutex   sync.Mutex
	objects map[string]*objectLoad
	// deadlines has those of PrioritizeObject, by object name.
	deadlines map[string][]time.Time
}

type objectLoad struct {
	refusedShare         float64
	refusedAt, repliedAt time.Time
	// The next GET is due after jitter times the interval from scheduledAt.
	scheduledAt time.Time
	jitter      float64
}

func getPacingInterval(refusedShare float64) time.Duration {
	return time.Duration(max(refusedShare/overloadedShare-1, 0) * float64(pacingStep))
}

func (o *objectLoad) getDelay() time.Duration {
	return time.Duration(o.jitter * float64(getPacingInterval(o.refusedShare)))
}

func (o *objectLoad) addSample(refusedShare float64) {
	o.refusedShare = min(o.refusedShare+(refusedShare-o.refusedShare)/objectSampleCount, 2.5*overloadedShare)
}

func (o *objectLoad) isExpired() bool {
	return time.Since(o.scheduledAt) > o.getDelay()+2*signalMemory || o.refusedShare < overloadedShare/objectSampleCount
}

// updateObject calls change if name has lately had a refusal.
func (p *Pacer) updateObject(name string, change func(*objectLoad)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if o := p.objects[name]; o != nil && o.isExpired() {
		delete(p.objects, name)
	} else if o != nil {
		change(o)
	}
}

// RecordRefusal counts a request that was sent at sentAt, unless that preceded the last one's refusal.
func (p *Pacer) RecordRefusal(name string, sentAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	o := p.objects[name]
	if o == nil || o.isExpired() {
		if len(p.objects) >= maxObjectCount {
			maps.DeleteFunc(p.objects, func(_ string, other *objectLoad) bool { return other.isExpired() })
		}
		if len(p.objects) >= maxObjectCount {
			return // Each operation still backs off by itself.
		}
		o = &objectLoad{}
		p.objects[name] = o
	}
	if !sentAt.Before(o.refusedAt) || o.getDelay() == 0 {
		o.addSample(1)
		o.refusedAt = time.Now()
		p.scheduleGet(o)
	}
}

func (p *Pacer) scheduleGet(o *objectLoad) {
	o.scheduledAt, o.jitter = time.Now(), p.addJitter(time.Second).Seconds()
}

// RecordGet starts the next interval.
func (p *Pacer) RecordGet(name string) { p.updateObject(name, p.scheduleGet) }

// RecordReply counts a request that the store has served with size bytes. One that isQueued counts as size/LargeReplySize refusals: while
// the store's queue is full, a head's PUTs and flushes are slow, so it stays large and its GETs keep the queue full.
func (p *Pacer) RecordReply(name string, size int, isQueued func() bool) {
	p.updateObject(name, func(o *objectLoad) {
		switch o.repliedAt = time.Now(); {
		case time.Since(o.refusedAt) > objectMemory || !isQueued():
			o.addSample(0)
		case o.getDelay() > 0:
			o.addSample(max(float64(size)/LargeReplySize, 2*overloadedShare))
		default:
			o.addSample(float64(size) / LargeReplySize)
		}
	})
}

// GetInterval returns the mean time between the GETs of name, which is 0 unless it is congested.
func (p *Pacer) GetInterval(name string) (interval time.Duration) {
	p.updateObject(name, func(o *objectLoad) { interval = getPacingInterval(o.refusedShare) })
	return interval
}

// IsPacedAndServed reports whether name is congested, but has lately had a reply. Its pacing then bounds the retries, and one is likely to succeed.
func (p *Pacer) IsPacedAndServed(name string) (result bool) {
	p.updateObject(name, func(o *objectLoad) { result = o.getDelay() > 0 && time.Since(o.repliedAt) < objectMemory })
	return result
}

// GetDelay returns the time until the next GET of name is due.
func (p *Pacer) GetDelay(name string) (delay time.Duration) {
	p.updateObject(name, func(o *objectLoad) { delay = max(p.limitDelayLocked(name, o.getDelay())-time.Since(o.scheduledAt), 0) })
	return delay
}

// PrioritizeObject marks the requests for name as deciding the outcome of a commit, until unmark is called. Their
// retries need no token, and their pacing and backoff leave time for several more tries within timeout.
func (p *Pacer) PrioritizeObject(name string, timeout time.Duration) (unmark func()) {
	deadline := time.Now().Add(timeout)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deadlines[name] = append(p.deadlines[name], deadline)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.deadlines[name], deadline)
		if p.deadlines[name] = slices.Delete(p.deadlines[name], index, index+1); len(p.deadlines[name]) == 0 {
			delete(p.deadlines, name)
		}
	}
}

// LimitDelay shortens the delay before a request for name if that has priority.
func (p *Pacer) LimitDelay(name string, delay time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.limitDelayLocked(name, delay)
}

// limitDelayLocked makes the count of tries grow with the logarithm of the timeout. Only a commit that stays in doubt sends the later ones.
func (p *Pacer) limitDelayLocked(name string, delay time.Duration) time.Duration {
	for _, deadline := range p.deadlines[name] {
		delay = min(delay, max(time.Until(deadline).Abs()/8, minUrgentDelay))
	}
	return delay
}
