package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// In a route round, a commit reaches its head through an outbox and by a PUT of the head, and each route has its own fault.
// Each kind of round has a database with two store-only processes, so that it knows the combiner. They also suffer the storage faults.
const (
	// The combiner has ledger.DedicatedStatus, and the sender has ledger.WithoutCombinerRole.
	combinerIndex = iota
	senderIndex
	routeProcessCount
)

const (
	// Each of these groups has one partition. Only the first gets a combiner.
	combinedGroup = "r00000"
	directGroup   = "r00001"
	// headStallDuration outlasts the 10 s for which the library waits for a PUT of a head.
	headStallDuration = 11 * time.Second
	// outboxReplyDelay is the time in which a combiner can read a delayed outbox, before its sender replaces that.
	outboxReplyDelay = 500 * time.Millisecond
	routeCallTimeout = 20 * time.Second
)

var routeRounds = map[string]func(*run, context.Context) error{
	"delayed_outbox":  (*run).runDelayedOutboxRound,
	"rejected_outbox": (*run).runRejectedOutboxRound,
}

// recordRouteCalls starts rounds for r.Duration, and at least one.
func (r *run) recordRouteCalls(ctx context.Context) error {
	loadContext, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	r.writeUntilPosted(loadContext)
	for isFirst := true; isFirst || loadContext.Err() == nil; isFirst = false {
		if err := routeRounds[r.routeRoundName](r, ctx); err != nil {
			return err
		}
		r.mutex.Lock()
		r.report.Counts["rounds"]++
		r.mutex.Unlock()
		r.writeUntilPosted(loadContext)
	}
	return r.recordFinalState(ctx, []string{combinedGroup, directGroup})
}

// writeUntilPosted writes combinedGroup from both processes until the sender posts its commits to an outbox.
func (r *run) writeUntilPosted(ctx context.Context) {
	const writerCount, minPostedCount = 6, 9
	countPosted := func() uint64 { return r.processes[senderIndex].Load().getCounter("combining:posted") }
	_ = background.SleepFor(ctx, 2*counterInterval) // The next report has the postings of the previous round.
	finalCount := countPosted() + minPostedCount
	request := Request{Kind: kindTransaction, Timeout: requestTimeout, Writes: []Write{{Operation: operationIncrement, Key: combinedGroup + familyCounter + "0"}, {Operation: operationPut, Key: combinedGroup + familyRegister + "0"}}}
	var writers sync.WaitGroup
	defer writers.Wait()
	for index := range writerCount {
		writers.Go(func() {
			for background.SleepFor(ctx, rand.N(50*time.Millisecond)) == nil && countPosted() < finalCount {
				r.runRequest(index%routeProcessCount, request)
			}
		})
	}
}

// drawRouteTransaction returns a transaction that writes key, which is in combinedGroup, and sometimes directGroup too.
func drawRouteTransaction(key string) Request {
	request := Request{Kind: kindTransaction, Timeout: routeCallTimeout, Writes: []Write{{Operation: operationPut, Key: key}}}
	if rand.N(3) == 0 {
		request.Writes = append(request.Writes, Write{Operation: operationIncrement, Key: combinedGroup + familyCounter + "0"}, Write{Operation: operationAppend, Key: directGroup + familyLog})
	}
	if rand.N(3) == 0 {
		request.IdempotencyKey, request.HasPrefix = fmt.Sprint(rand.Uint64()), true
	}
	return request
}

// runDelayedOutboxRound commits a range deletion over an absent key, while the outbox with the commits of its readers is delayed.
func (r *run) runDelayedOutboxRound(context.Context) error {
	delay := 700*time.Millisecond + rand.N(600*time.Millisecond)
	r.processes[senderIndex].Load().sendMessage(clientMessage{OutboxDelayDuration: delay})
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { time.Sleep(delay + outboxReplyDelay) }) // Further writes would advance the head's watermark above the delayed commits.
	for _, key := range listKeys(combinedGroup + familyRegister)[1:4] {
		request := drawRouteTransaction(key)
		request.Keys = listKeys(combinedGroup + familyAbsent)
		calls.Go(func() { r.runRequest(senderIndex, request) })
	}
	time.Sleep(rand.N(200 * time.Millisecond))
	// With dedicated status, the deletion is an intent first.
	r.runRequest(combinerIndex, Request{Kind: kindTransaction, Timeout: requestTimeout, Writes: []Write{
		{Operation: operationDeleteAbsent, Key: combinedGroup + familyAbsent}, {Operation: operationAppend, Key: directGroup + familyLog},
	}})
	return nil
}

// runRejectedOutboxRound kills the combiner, so that the sender also writes the head. It then rejects the outbox, and withholds the replies for the head.
func (r *run) runRejectedOutboxRound(ctx context.Context) error {
	const rejectionDelay = 2 * time.Second
	if err := r.restartProcess(ctx, combinerIndex, false); err != nil {
		return err
	}
	sender := r.processes[senderIndex].Load()
	sender.sendMessage(clientMessage{OutboxDelayDuration: rejectionDelay})
	sender.sendMessage(clientMessage{OutboxRejectionDuration: 2 * rejectionDelay})
	// The PUT of directGroup's head precedes this fault.
	defer time.AfterFunc(150*time.Millisecond, func() { sender.sendMessage(clientMessage{HeadStallPeriod: rejectionDelay}) }).Stop()
	r.runRequest(senderIndex, drawRouteTransaction(combinedGroup+familyRegister+"1"))
	return nil
}
