package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	agentsPerInstance = 5000
	// connectDuration is the time over which the agents connect, with Options.ConnectAt.
	connectDuration = 5 * time.Second
	// watchGracePeriod is how long the agents wait after the load, for the last publishes and their wake-ups.
	watchGracePeriod = defaultTimeout + 3*time.Second
)

// watchOperation waits until a pointer's timestamp is at least MinTimestamp.
type watchOperation struct {
	Org, Channel int
	MinTimestamp uint64
}

func (o watchOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
		pointer, err := s.data.GetEntry(tx, dataset.GetPointerKey(o.Org, o.Channel))
		if err == nil {
			err = s.checkPointer(pointer, o.Org, o.Channel, response)
		}
		return response.ReadTimestamp >= o.MinTimestamp, err
	})
}

// watchWorkload is fleet with agents that wait for their pointers instead of polling them.
type watchWorkload struct{ fleetWorkload }

func (w *watchWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.mainOperations = []string{"publish", "notify"}
	shape.targets = []report.Target{
		report.NewOperationTarget("notify", report.MetricP99, 500), report.NewOperationTarget("publish", report.MetricP99, 400), newMemoryTarget(),
		report.NewOperationTarget("publish", report.MetricSuccessRatio, 0.999),
	}
	if o.ConnectAt > 0 && o.ConnectAt >= o.WarmUp {
		shape.targets = append(shape.targets, report.NewMaximumTarget("connect max_ms", 30_000, func(r *report.Report) float64 { return r.Operations["connect"].Max }))
	}
	addFeedTargets(&shape, o)
	return shape
}

func (w *watchWorkload) startLoad(ctx context.Context, d *driver) {
	w.fleetWorkload.startLoad(ctx, d)
	random, duration := d.newRandom(), d.options.WarmUp*3/4
	if d.options.ConnectAt > 0 {
		duration = connectDuration
	}
	for index := range int(agentsPerInstance*d.options.ReadFactor*d.options.getLoadShare()) * len(d.pool.slots) {
		watch := watchOperation{Org: d.popularity.DrawRank(random), Channel: random.IntN(dataset.ChannelCount)}
		arrival := d.options.ConnectAt + time.Duration(random.Float64()*float64(duration))
		d.tasks.Go(func() {
			if sleepFor(ctx, arrival-time.Since(d.startTime)) {
				w.runAgent(ctx, d, index%len(d.pool.slots), arrival, watch)
			}
		})
	}
}

// runAgent records the time to its first answer and, for each wake-up, the time since the timestamp of the oldest commit that the agent had not seen.
// That timestamp is chosen before the commit's PUT.
func (w *watchWorkload) runAgent(ctx context.Context, d *driver, slotIndex int, arrival time.Duration, watch watchOperation) {
	org, deadline := &w.orgs[watch.Org], d.endTime.Add(watchGracePeriod)
	waitStart, errorCount, lastErrorText := time.Now(), 0, ""
	for ctx.Err() == nil && time.Now().Before(deadline) {
		response := d.pool.sendOperation(ctx, slotIndex, watch, deadline)
		if response.ErrorClass == classViolation {
			d.recorder.RecordViolation("notify: %s", response.ErrorText)
		}
		if response.ErrorClass != "" {
			errorCount, lastErrorText = errorCount+1, response.ErrorText
			sleepFor(ctx, min(initialRetryDelay, time.Until(deadline)))
			continue
		}
		if oldest := response.ReadTimestamp; watch.MinTimestamp > 0 {
			for _, commit := range org.commits.getCommits() {
				if commit.channel == watch.Channel && commit.timestamp >= watch.MinTimestamp {
					oldest = min(oldest, commit.timestamp)
				}
			}
			committedAt := time.UnixMicro(int64(oldest))
			d.recorder.RecordSample(report.Sample{
				Name: "notify", Arrival: committedAt.Sub(d.startTime), Latency: max(time.Since(committedAt), 0), IsRead: true,
				GetCount: response.GetCount, RoundTripCount: response.RoundTripCount, MachineIndex: d.options.MachineIndex,
			})
		} else {
			d.recorder.RecordSample(report.Sample{
				Name: "connect", Arrival: arrival, Latency: time.Since(d.startTime) - arrival, IsRead: true, GetCount: response.GetCount, MachineIndex: d.options.MachineIndex,
			})
		}
		watch.MinTimestamp, waitStart, errorCount, lastErrorText = response.ReadTimestamp+1, time.Now(), 0, ""
	}
	if newest := org.pointers[watch.Channel].Load(); ctx.Err() == nil && newest >= watch.MinTimestamp {
		problem := "has had no answer"
		if watch.MinTimestamp > 0 {
			problem = fmt.Sprintf("has missed the commit at %d", newest)
		}
		d.recorder.RecordViolation("an agent of org=%d channel=%d %s: machine=%d instance=%d waitAge=%v errorCount=%d lastError=%q",
			watch.Org, watch.Channel, problem, d.options.MachineIndex, slotIndex, time.Since(waitStart).Round(time.Millisecond), errorCount, lastErrorText)
	}
}
