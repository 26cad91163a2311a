package audit

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// faultSet has functions that start a fault and end it after duration, by name.
type faultSet map[string]func(duration time.Duration) error

// injectFaults injects one of faults at a time, at most maxGap apart, until ctx ends.
func (r *run) injectFaults(ctx context.Context, random *rand.Rand, maxGap time.Duration, faults faultSet) error {
	for background.SleepFor(ctx, time.Duration(random.Float64()*float64(min(maxGap, r.Duration)))) == nil {
		name := drawElement(random, slices.Sorted(maps.Keys(faults))...)
		if name == "clock_offset" && time.Since(r.startTime) <= r.record.EqualClocksEndTime {
			continue
		}
		r.mutex.Lock()
		r.report.Counts["fault:"+name]++
		r.mutex.Unlock()
		if err := faults[name](min(r.Duration/4, drawElement(random, 300*time.Millisecond, 1500*time.Millisecond, 4*time.Second))); err != nil {
			return err
		}
	}
	return nil
}

// injectProcessFaults starts faults until loadContext ends. ctx bounds the processes that it starts.
func (r *run) injectProcessFaults(ctx, loadContext context.Context, index int) error {
	random, target := r.newRandom(2+index), &r.processes[index]
	sendFault := func(message clientMessage) error {
		target.Load().sendMessage(message)
		time.Sleep(message.StoreCutDuration + message.PeerCutDuration + message.LagDuration + message.OutboxRejectionDuration)
		return nil
	}
	faults := faultSet{
		"process_kill": func(time.Duration) error { return r.restartProcess(ctx, index, false) },
		"process_pause": func(duration time.Duration) error {
			err := target.Load().Signal(syscall.SIGSTOP)
			time.Sleep(duration)
			return errors.Join(err, target.Load().Signal(syscall.SIGCONT))
		},
		"store_cut": func(duration time.Duration) error { return sendFault(clientMessage{StoreCutDuration: duration}) },
		"cpu_lag":   func(duration time.Duration) error { return sendFault(clientMessage{LagDuration: duration}) },
		"outbox_rejection": func(duration time.Duration) error {
			return sendFault(clientMessage{OutboxRejectionDuration: duration})
		},
		"clock_offset": func(time.Duration) error {
			return sendFault(clientMessage{ClockOffset: drawClockOffset(random)})
		},
	}
	if r.isPeer(index) {
		faults["peer_cut"] = func(duration time.Duration) error { return sendFault(clientMessage{PeerCutDuration: duration}) }
	}
	if index == 0 {
		faults["garbage_collection"] = func(duration time.Duration) error {
			r.recordCall(r.sendRequest(index, Request{Kind: kindCollectGarbage, Timeout: duration}))
			return nil
		}
	}
	return r.injectFaults(loadContext, random, 20*time.Second, faults)
}

// injectCutsOfAllPeers starts cuts until ctx ends. Each outlasts the time that the members need to detect it.
func (r *run) injectCutsOfAllPeers(ctx context.Context) error {
	const detectionTime = 5 * time.Second
	return r.injectFaults(ctx, r.newRandom(2+processCount), 2*detectionTime, faultSet{"all_peers_cut": func(duration time.Duration) error {
		for index := range processCount {
			r.processes[index].Load().sendMessage(clientMessage{PeerCutDuration: detectionTime + duration})
		}
		time.Sleep(detectionTime + duration)
		return nil
	}})
}

func drawClockOffset(random *rand.Rand) time.Duration {
	maxOffset := drawElement(random, 300*time.Millisecond, 2*time.Second, 10*time.Second, time.Hour)
	return time.Duration((2*random.Float64() - 1) * float64(maxOffset))
}

// injectStorageFaults starts faults until loadContext ends. ctx bounds their repair.
func (r *run) injectStorageFaults(ctx, loadContext context.Context) error {
	random, cluster, faults := r.newRandom(1), r.cluster, faultSet{}
	healPartitions := func(ctx context.Context, _ int) error { return cluster.HealPartitions(ctx) }
	for name, steps := range map[string][2]func(context.Context, int) error{
		"node_kill":      {cluster.KillNode, cluster.RestartNode},
		"node_wipe":      {cluster.KillNode, cluster.WipeNode},
		"node_pause":     {cluster.PauseNode, cluster.ResumeNode},
		"node_partition": {cluster.PartitionNode, healPartitions},
	} {
		faults[name] = func(duration time.Duration) error {
			ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			nodeIndex := random.IntN(storageNodeCount)
			return errors.Join(steps[0](ctx, nodeIndex), background.SleepFor(ctx, duration), steps[1](ctx, nodeIndex), cluster.WaitUntilReady(ctx))
		}
	}
	faults["store_clock_offset"] = func(time.Duration) error {
		offset := drawClockOffset(random)
		r.storeClockOffset.Store(int64(offset))
		for index := range processCount {
			r.processes[index].Load().sendMessage(clientMessage{StoreClockOffset: offset})
		}
		return nil
	}
	return r.injectFaults(loadContext, random, 20*time.Second, faults)
}
