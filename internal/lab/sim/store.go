package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var (
	errNoReply     = errors.New("simulated fault: no reply")
	errServerError = errors.New("simulated fault: HTTP 500")
)

// replyTimeout is when the transport gives up on a call without a reply.
const replyTimeout = 10 * time.Second

// callPlan is the fate of one store call. Delays count from when it is sent, and
// have nanosecond resolution, so that calls take effect and return one at a time.
type callPlan struct {
	isDropped               bool
	effectDelay, replyDelay time.Duration
	// err replaces the reply of the store.
	err error
}

// GetObject implements objectstore.Store.
func (p *process) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if p.simulation.faults.ignoresCachedETag {
		cachedETag = objectstore.NoETag
	}
	return callStore(ctx, p, "GET", name, func() (objectstore.Object, error) {
		return p.simulation.store.GetObject(context.Background(), name, cachedETag)
	})
}

// PutObject implements objectstore.Store.
func (p *process) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	h := decodeHead(name, body)
	if h != nil {
		p.injectRemerge(name, h)
		p.injectDeleterKill(h)
	}
	return callStore(ctx, p, "PUT", name, func() (objectstore.ETag, error) {
		eTag, err := p.simulation.store.PutObject(context.Background(), name, body, expectedETag)
		if err == nil {
			p.recordOrigin(name)
		}
		if err == nil && h != nil {
			p.simulation.traceHead(h)
			p.simulation.inspectStoredHead(h)
			p.simulation.countOwnedStates(h)
			p.simulation.recordStoredVersions(h)
			p.injectMergerKill(h)
		}
		return eTag, err
	})
}

// ListObjects implements objectstore.Store.
func (p *process) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	return callStore(ctx, p, "LIST", prefix, func() (objectstore.ListPage, error) {
		return p.simulation.store.ListObjects(context.Background(), prefix, token)
	})
}

// callStore runs apply on the store, with latency and faults. A PUT that was sent
// takes effect even if its caller has timed out or was killed.
func callStore[T any](ctx context.Context, p *process, method, name string, apply func() (T, error)) (T, error) {
	var noResult T
	if err := cmp.Or(ctx.Err(), p.waitWhileBlocked(ctx, name)); err != nil {
		return noResult, err
	}
	r := p.beginCall(method, name)
	p.injectProcessFault(r, name)
	if p.waitWhilePaused(); p.lifetime.Err() != nil {
		<-ctx.Done() // A killed process sends nothing.
		return noResult, ctx.Err()
	}
	plan, sentAt := p.planCall(r, method, name), time.Now()

	type reply struct {
		result T
		err    error
	}
	replies := make(chan reply, 1)
	applyCall := func() {
		result, err := apply()
		p.simulation.traceEvent("%v %s %s takes effect: %v", p, method, name, err)
		replies <- reply{result, err}
	}
	var err error
	switch {
	case plan.isDropped:
	case method == "PUT":
		time.AfterFunc(plan.effectDelay, applyCall)
	case plan.err == nil:
		// A read has no effect, so it needs no goroutine that outlives its caller.
		if err = background.SleepFor(ctx, plan.effectDelay); err == nil {
			applyCall()
			plan.replyDelay -= plan.effectDelay
		}
	}
	if err == nil {
		err = background.SleepFor(ctx, plan.replyDelay)
	}
	p.injectProcessFault(r, name)
	p.waitWhilePaused()
	if err == nil {
		err = plan.err
	}
	if err != nil {
		p.simulation.traceEvent("%v %s %s fails: %v", p, method, name, err)
		return noResult, err
	}
	received := <-replies
	if p.simulation.faults.reportsTime {
		p.RecordReply(sentAt, p.simulation.getStoreTime(sentAt.Add(plan.effectDelay)).Truncate(time.Second), time.Second)
	}
	return received.result, received.err
}

// beginCall returns the random source of one call. It depends on the object and
// the number of earlier calls for it, not on the order of goroutines.
func (p *process) beginCall(method, name string) workload.Random {
	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters[counterStorePrefix+method]++
	// An idle peer polls the roster and the assignment, and proves its access.
	if isPoll := strings.Contains(name, "/members/") && method == "GET"; !isPoll && !strings.Contains(name, "/members/proofs/") {
		s.lastCallTime = time.Now()
	}
	nameChecksum := crc32.ChecksumIEEE([]byte(name))
	p.callCounts[nameChecksum]++
	return workload.NewRandom(p.seed, uint64(nameChecksum)<<32|p.callCounts[nameChecksum])
}

func (p *process) planCall(r workload.Random, method, name string) callPlan {
	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latency := time.Duration((0.4 + 1.2*r.Float64()) * float64(min(p.meanLatency, s.latencyLimit)))
	plan := callPlan{effectDelay: time.Duration(r.Int64N(int64(latency))), replyDelay: latency}
	if !s.isInjectingFaults {
		return plan
	}
	faults := &s.faults
	// A transport may report a timeout while the request is still on its way.
	silence := workload.DrawElement(r, latency, replyTimeout+latency)
	slowTime := time.Until(p.slowObjectEnds[name])
	switch {
	case p.planRouteFaultLocked(r, method, name, &plan):
	case time.Now().Before(p.disconnectEnd) || s.drawFaultLocked(r, faults.lostRequestRate, "lost_request"):
		plan.isDropped, plan.replyDelay, plan.err = true, silence, errNoReply
	case s.drawFaultLocked(r, faults.lostReplyRate, "lost_reply"):
		plan.replyDelay, plan.err = silence, errNoReply
	case s.drawFaultLocked(r, faults.lateRequestRate, "late_request"):
		plan.effectDelay, plan.replyDelay, plan.err = latency+faults.drawDelay(r), silence, errNoReply
	case s.drawFaultLocked(r, faults.serverErrorRate, "server_error"):
		plan.isDropped, plan.err = r.DrawBool(0.3), errServerError
	case s.drawFaultLocked(r, faults.throttleRate, "throttle"):
		plan.isDropped, plan.err = true, fmt.Errorf("simulated fault: %w", objectstore.ErrThrottled)
	case method == "PUT" && s.drawFaultLocked(r, faults.conflictRate, "conflict"):
		plan.isDropped, plan.err = true, fmt.Errorf("simulated fault: %w", objectstore.ErrConcurrentWrite)
	case s.drawFaultLocked(r, faults.slowReplyRate, "slow_reply"):
		plan.replyDelay += faults.drawDelay(r)
	case slowTime > 0:
		plan.effectDelay, plan.replyDelay = plan.effectDelay+slowTime, plan.replyDelay+slowTime
	case method == "GET" && s.drawFaultLocked(r, faults.reorderRate, "reordered_reply"):
		plan.replyDelay += r.DrawDuration(latency, 8*latency)
	}
	return plan
}

// injectProcessFault may start a fault of the whole process. It runs before a
// call is sent and before its reply is delivered.
func (p *process) injectProcessFault(r workload.Random, name string) {
	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	faults, now := &s.faults, time.Now()
	switch {
	case !s.isInjectingFaults || p.lifetime.Err() != nil || now.Before(p.pauseEnd):
	// Timers fire during a pause, so retries accumulate. If one of them could pause the others again, their count could grow without bound.
	case p.pausedGoroutineCount == 0 && s.drawFaultLocked(r, faults.pauseRate/2, "pause"):
		p.pauseProcessLocked(faults.drawDelay(r))
	case s.drawFaultLocked(r, faults.disconnectRate/2, "disconnect"):
		p.disconnectEnd = now.Add(faults.drawDelay(r))
	case s.drawFaultLocked(r, faults.slowObjectRate/2, "slow_object"):
		p.slowObjectEnds[name] = now.Add(min(faults.drawDelay(r), replyTimeout))
	case s.drawFaultLocked(r, faults.clockJumpRate/2, "clock_jump"):
		p.clockOffset.Store(int64(p.drawClockOffset(r)))
	case s.drawFaultLocked(r, faults.killRate/2, "kill"):
		s.replaceProcessLocked(p)
	case p.node != nil:
		p.injectNetworkFaultLocked(r)
	}
}

// waitWhilePaused ignores the caller's context, as a frozen process does.
func (p *process) waitWhilePaused() {
	s := p.simulation
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for remaining := time.Until(p.pauseEnd); remaining > 0; remaining = time.Until(p.pauseEnd) {
		p.pausedGoroutineCount++
		s.mutex.Unlock()
		time.Sleep(remaining + p.drawTimerOffset())
		s.mutex.Lock()
		p.pausedGoroutineCount--
	}
}
