package chaos

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

const (
	minFaultDuration = 100 * time.Millisecond
	maxFaultDuration = 6 * time.Second
	// Each instance, and the storage cluster, gets its next fault within this
	// time, or within a third of a short run.
	maxFaultGap = 16 * time.Second
	// storageRecoveryTimeout bounds the catch-up of the nodes after a fault.
	storageRecoveryTimeout = 2 * time.Minute
)

// fault starts, waits for its duration and ends one kind of fault.
type fault struct {
	name   string
	inject func(duration time.Duration) error
}

// injectFaults runs faults one at a time, each once per round, until ctx ends.
func (r *run) injectFaults(ctx context.Context, random workload.Random, faults []fault) error {
	maxGap := min(maxFaultGap, r.options.Duration/3+1)
	for {
		for _, index := range random.Perm(len(faults)) {
			if background.SleepFor(ctx, time.Duration(random.Int64N(int64(maxGap)))) != nil {
				return nil
			}
			r.mutex.Lock()
			r.faultCounts[faults[index].name]++
			r.mutex.Unlock()
			if err := faults[index].inject(random.DrawDuration(minFaultDuration, maxFaultDuration)); err != nil {
				return err
			}
		}
	}
}

func (r *run) injectInstanceFaults(ctx context.Context, instanceIndex int) error {
	random := workload.NewRandom(r.options.Seed, streamInstanceFaults+uint64(instanceIndex))
	target := r.instances[instanceIndex]
	faults := []fault{
		{"instance_kill", func(time.Duration) error { return r.restartInstance(instanceIndex, random.Uint64(), nil) }},
		{"instance_pause", func(duration time.Duration) error {
			target.process.Load().sendSignal(syscall.SIGSTOP)
			time.Sleep(duration)
			target.process.Load().sendSignal(syscall.SIGCONT)
			return nil
		}},
		{"clock_offset", func(time.Duration) error {
			target.clockOffset.Store(workload.DrawElement[int64](random, -1, 1) * int64(random.DrawDuration(time.Millisecond, time.Hour)))
			return nil
		}},
	}
	if len(target.proxy.listeners) > 0 {
		faults = append(faults,
			fault{"connection_cut", func(duration time.Duration) error {
				target.proxy.loseReplies(duration)
				return nil
			}},
			fault{"request_delay", func(duration time.Duration) error {
				target.proxy.delayData(duration, 0)
				time.Sleep(duration)
				return nil
			}})
	}
	if r.options.Fleet.IsPeer(instanceIndex) {
		faults = append(faults, listPeerFaults(target)...)
	}
	return r.injectFaults(ctx, random, faults)
}

// injectStorageFaults starts faults until loadCtx ends. ctx bounds their repair.
func (r *run) injectStorageFaults(ctx, loadCtx context.Context) error {
	random := workload.NewRandom(r.options.Seed, streamStorageFaults)
	cluster := r.storage
	type nodeAction func(ctx context.Context, nodeIndex int) error
	buildFault := func(name string, start, end nodeAction) fault {
		return fault{name, func(duration time.Duration) error {
			ctx, cancel := context.WithTimeout(ctx, storageRecoveryTimeout)
			defer cancel()
			nodeIndex := random.IntN(storageNodeCount)
			startErr := start(ctx, nodeIndex)
			time.Sleep(duration)
			return errors.Join(startErr, end(ctx, nodeIndex), cluster.WaitUntilReady(ctx))
		}}
	}
	applyToAllNodes := func(action nodeAction) nodeAction {
		return func(ctx context.Context, _ int) (err error) {
			for nodeIndex := range storageNodeCount {
				err = errors.Join(err, action(ctx, nodeIndex))
			}
			return err
		}
	}
	return r.injectFaults(loadCtx, random, []fault{
		buildFault("storage_kill", cluster.KillNode, cluster.RestartNode),
		buildFault("storage_kill_all", applyToAllNodes(cluster.KillNode), applyToAllNodes(cluster.RestartNode)),
		buildFault("storage_pause", cluster.PauseNode, cluster.ResumeNode),
		buildFault("storage_partition", cluster.PartitionNode, func(ctx context.Context, _ int) error { return cluster.HealPartitions(ctx) }),
		buildFault("storage_wipe", cluster.KillNode, cluster.WipeNode),
	})
}
