package bench

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

// progressDelay is how long after its end a second is reported, so that its timeouts are included.
const progressDelay = defaultTimeout + 200*time.Millisecond

// snapshot holds the cumulative counters of a machine at one time.
type snapshot struct {
	// sums is keyed by the names of package report; counters are the library's.
	sums, counters map[string]float64
	usage          storecluster.Usage
	peakRSSBytes   int64
	machine        report.MachineUsage
	statuses       []*instanceStatus
}

// takeSnapshot reads the counters at offset. Machine 0 also reads those of the
// store, and omits them if it does not answer.
func (d *driver) takeSnapshot(ctx context.Context, offset time.Duration) snapshot {
	sleepFor(d.load, time.Until(d.startTime.Add(offset)))
	result := snapshot{sums: map[string]float64{report.SumKilledInstances: float64(d.pool.killedCount.Load())}}
	var totals poolTotals
	var group sync.WaitGroup
	group.Go(func() { totals = d.pool.collectTotals(ctx) })
	if d.platform.control != nil && d.options.MachineIndex == 0 {
		if statistics, err := d.platform.control.GetStatistics(ctx); err == nil {
			result.usage = statistics.Usage
			maps.Copy(result.sums, map[string]float64{
				report.SumStorePuts:       float64(statistics.Requests.PutCount),
				report.SumStoreLists:      float64(statistics.Requests.ListCount),
				report.SumStoreGets:       float64(statistics.Requests.GetCount),
				report.SumStoreBytesIn:    float64(statistics.Requests.BytesIn),
				report.SumStoreBytesOut:   float64(statistics.Requests.BytesOut),
				report.SumStoreCPUSeconds: statistics.CPUSeconds,
			})
		}
	}
	group.Wait()
	driverCPUSeconds, _ := processHost{}.getResourceUsage()
	result.counters, result.peakRSSBytes, result.statuses, result.machine = totals.counters, totals.peakRSSBytes, totals.statuses, readMachineUsage()
	maps.Copy(result.sums, map[string]float64{
		report.SumInstancePuts:       float64(totals.requests.PutCount),
		report.SumInstanceLists:      float64(totals.requests.ListCount),
		report.SumInstanceGets:       float64(totals.requests.GetCount),
		report.SumPeerBytes:          totals.counters["peer.io:sent"],
		report.SumPeerReadGets:       float64(totals.peerReadGetCount),
		report.SumMonitorGets:        float64(d.store.getCounts().GetCount),
		report.SumInstanceCPUSeconds: totals.cpuSeconds,
		report.SumDriverCPUSeconds:   driverCPUSeconds,
	})
	return result
}

// subtractSnapshot returns the sums and the counters that grew from earlier to s.
func (s snapshot) subtractSnapshot(earlier snapshot) (sums, counters map[string]float64) {
	sums, counters = map[string]float64{}, map[string]float64{}
	for name, value := range s.sums {
		if earlierValue, exists := earlier.sums[name]; exists && value != earlierValue {
			sums[name] = value - earlierValue
		}
	}
	for name, value := range s.counters {
		if value != earlier.counters[name] {
			counters[name] = value - earlier.counters[name]
		}
	}
	return sums, counters
}

// startMonitors records the counters of each phase and of each second, and
// reports progress.
func (d *driver) startMonitors(ctx context.Context) {
	// Each boundary has a goroutine, so that a slow snapshot does not delay the next.
	boundaries := d.options.getBoundaries()
	snapshots := make([]chan snapshot, len(boundaries))
	for index, offset := range boundaries {
		snapshots[index] = make(chan snapshot, 1)
		d.tasks.Go(func() { snapshots[index] <- d.takeSnapshot(ctx, offset) })
	}
	d.tasks.Go(func() {
		first := <-snapshots[0]
		for index, next := range snapshots[1:] {
			last := <-next
			d.recorder.RecordPhaseTotals(index, last.measurePeriod(first, d.options.MachineIndex))
			first = last
		}
	})
	for _, end := range boundaries[1:] {
		d.startTicker(ctx, end, 0, func(context.Context, arrival) { d.recorder.EndPhase() })
		d.startTicker(ctx, end+defaultTimeout+responseGracePeriod, 0, func(context.Context, arrival) { d.saveResult() })
	}
	d.tasks.Go(func() { d.recordTimeline(ctx) })
	d.startTicker(ctx, time.Second+progressDelay, time.Second, func(_ context.Context, a arrival) {
		d.reporter.ReportProgress(d.recorder.GetProgress(int((a.time.Sub(d.startTime)-progressDelay)/time.Second) - 1))
	})
}

// recordTimeline adds the rate of each counter to the timeline. While a node is
// unreachable, a snapshot takes several seconds, which then share one mean.
func (d *driver) recordTimeline(ctx context.Context) {
	previous := d.takeSnapshot(ctx, 0)
	for start := time.Duration(0); start+time.Second <= d.endTime.Sub(d.startTime) && d.load.Err() == nil; {
		end := max(start, time.Since(d.startTime).Truncate(time.Second)) + time.Second
		current := d.takeSnapshot(ctx, end)
		differences, counters := current.subtractSnapshot(previous)
		maps.Copy(differences, counters)
		for offset := start; offset < min(end, d.endTime.Sub(d.startTime)); offset += time.Second {
			for name, difference := range differences {
				d.recorder.AddTimelineValue(offset, name, difference/(end-start).Seconds())
			}
			if current.usage.ObjectCount > 0 {
				d.recorder.AddTimelineValue(offset, valueLiveObjects, float64(current.usage.ObjectCount))
				d.recorder.AddTimelineValue(offset, valueStoredBytes, float64(current.usage.ObjectBytes+current.usage.MarkerBytes))
			}
		}
		previous, start = current, end
	}
}

// Timeline values that describe the whole store.
const valueLiveObjects, valueStoredBytes = "live_objects", "stored_bytes"
