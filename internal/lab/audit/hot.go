package audit

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// With Options.HasHotGroup, one more group has contended closures, frequent reads and waits for the whole run.
const (
	hotWriterCount = 16
	hotReaderCount = 12
	hotPollerCount = 48
	hotWaiterCount = 8
	// In each hotPeriod, its writers use the peers only, then all processes, and then pause, so that its partitions merge.
	hotPeriod = 24 * time.Second
	// maxWakeUpDelay is for how long after the load a wait may last. finishWaits changes its key earlier.
	maxWakeUpDelay = recoveryTimeout
)

// lowerThresholds makes the hot group's load enough for replicas, validators and splits.
func lowerThresholds(c *config.Config) {
	c.MinReplicaReadRate, c.SlicePlanInterval = 1, time.Second
	c.TargetDemand, c.LayoutWindow, c.SplitEntryCount = 6, time.Second, 4
}

func (r *run) getHotGroup() string { return formatGroup(countGroups(r.Duration)) }

func (r *run) startHotLoad(ctx context.Context, group *errgroup.Group) {
	startWorkers := func(count int, runRequest func()) {
		for range count {
			group.Go(func() error {
				for ctx.Err() == nil {
					runRequest()
					_ = background.SleepFor(ctx, rand.N(20*time.Millisecond)) // Bounds the rate of refused calls.
				}
				return nil
			})
		}
	}
	startWorkers(hotWriterCount, func() {
		index, phase := rand.N(processCount), r.getLoadTime()%hotPeriod
		if phase < hotPeriod*3/4 && (phase > hotPeriod/2 || r.isPeer(index) == r.UsesPeers) {
			r.runRequest(index, r.generator.drawHotTransaction(r.getHotGroup()))
		}
	})
	startWorkers(hotReaderCount, func() { r.runRequest(rand.N(processCount), r.generator.drawHotRead(r.getHotGroup())) })
	// A head gets more replicas if its reads far exceed those that its owner starts, so these all start in one process.
	startWorkers(hotPollerCount, func() {
		index := 1 + 3*int(r.getLoadTime()/hotPeriod)%processCount
		r.runRequest(index, Request{Kind: kindGet, Timeout: requestTimeout, Keys: []string{listKeys(r.getHotGroup() + familyRegister)[rand.N(2)]}})
	})
	for range hotWaiterCount {
		r.waits.Go(func() { r.runWaits(ctx) })
	}
}

// drawHotTransaction draws a closure that rewrites one of two contended registers, with further reads and writes in other partitions.
func (g *generator) drawHotTransaction(group string) Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	registers := listKeys(group + familyRegister)
	key := drawElement(g.random, registers[0], registers[0], registers[0], registers[7])
	request := Request{Kind: kindTransaction, Timeout: g.drawTimeout(), Keys: []string{key}, Writes: []Write{{Operation: operationPut, Key: key}}}
	if g.drawChance(30) {
		request.Keys = append(request.Keys, g.drawKeys(group+drawElement(g.random, familyRegister, familyRegister, familyCounter), 1)...)
	}
	if g.drawChance(50) {
		operation := drawElement(g.random, operationPut, operationPut, operationDelete, operationInsert)
		request.Writes = append(request.Writes, Write{Operation: operation, Key: drawElement(g.random, registers[1:7]...)})
	}
	if g.drawChance(30) {
		request.Writes = append(request.Writes, Write{Operation: operationAppend, Key: group + familyLog})
	}
	g.drawTransactionOptions(&request, group)
	return request
}

func (g *generator) drawHotRead(group string) Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.drawRead(group, group)
}

// runWaits follows one register until ctx ends. Each wait returns once it differs from the result of the previous one.
func (r *run) runWaits(ctx context.Context) {
	registers := listKeys(r.getHotGroup() + familyRegister)
	key, knownValue := registers[rand.N(len(registers))], ""
	for background.SleepFor(ctx, 20*time.Millisecond) == nil {
		request := Request{Kind: kindWait, Keys: []string{key}, KnownValue: knownValue, Timeout: r.Duration - r.getLoadTime() + maxWakeUpDelay}
		if rand.N(3) == 0 {
			request.Keys = append(request.Keys, registers[rand.N(len(registers))])
		}
		call := r.recordCall(r.sendRequest(rand.N(processCount), request))
		if call.Response.Status == statusOK && len(call.Response.Values) > 0 {
			knownValue = call.Response.Values[0].Value
		} else if call.EndTime-call.StartTime >= request.Timeout {
			r.addViolation(ruleProgress, call.String()+" has missed a change of "+key)
		}
	}
}

// finishWaits changes every register of the hot group after the load, and returns when all waits have.
func (r *run) finishWaits(ctx context.Context) {
	r.overwriteRegisters(ctx, 0, r.getHotGroup())
	r.waits.Wait()
}
