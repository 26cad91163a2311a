package bench

import (
	"context"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// At scale 1, fullHeartbeatRate heartbeats per second come from agents that each send one every heartbeatSeconds.
const fullHeartbeatRate, heartbeatSeconds, heartbeatPageRate = 6000, 5, 10

// lastSeenKey is the time of a heartbeat in the run that started at Epoch.
type lastSeenKey struct{ Epoch, Time uint64 }

// The value of an agent is the ID of its last heartbeat.
var (
	heartbeats           = table.NewTable[runKey, dataset.ID]("heartbeats")
	heartbeatsByLastSeen = table.NewIndex(heartbeats, "last_seen", func(key runKey, id dataset.ID) lastSeenKey { return lastSeenKey{key.Epoch, id.Time} })
)

// heartbeatOperation rewrites an agent, which moves its entry from the start of the index to the end.
type heartbeatOperation struct {
	Key runKey
	ID  dataset.ID
}

func (o heartbeatOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		heartbeats.PutRecord(tx, o.Key, o.ID)
		return nil
	})
}

// staleAgentsOperation lists the agents with the oldest heartbeats, which follow all deleted entries of the index.
type staleAgentsOperation struct{ Epoch uint64 }

func (o staleAgentsOperation) executeOperation(ctx context.Context, s *server, _ *Response) error {
	records, err := heartbeatsByLastSeen.LoadRange(ctx, s.db, table.Query{Prefix: tuple.Tuple{o.Epoch}, Limit: listingPageSize})
	isListed := map[int]bool{}
	for index, record := range records {
		if isListed[record.Key.Number] || index > 0 && record.Value.Time < records[index-1].Value.Time {
			return newWrongAnswerError("agent %d with time %d is listed twice, or after a later heartbeat", record.Key.Number, record.Value.Time)
		}
		isListed[record.Key.Number] = true
	}
	return err
}

// heartbeatWorkload has agents that report in turn, and a monitor that lists the stalest.
type heartbeatWorkload struct {
	withoutPreparation
	sentCount atomic.Int64
}

func (*heartbeatWorkload) getShape(o *Options) workloadShape {
	return workloadShape{
		dataset: dataset.Parameters{Seed: o.Seed, IsEmpty: true}, instanceCount: o.scaleCount(fullInstanceCount),
		mainOperations: []string{"heartbeat", "list"}, verifyIndexes: heartbeats.VerifyIndexes, targets: listLoadedTargets("heartbeat", "list"),
	}
}

func (w *heartbeatWorkload) startLoad(ctx context.Context, d *driver) {
	rate := fullHeartbeatRate * d.options.Scale * d.options.getLoadShare()
	agentCount := max(d.getMachineShare(int(rate*heartbeatSeconds)), 1)
	d.startArrivals(ctx, rate, func(ctx context.Context, a arrival) {
		// The hash scatters the agents, so that only the index is ordered by time.
		number := d.getRecordNumber(int(dataset.HashNumbers(d.epoch, uint64(w.sentCount.Add(1)%int64(agentCount))) >> 40))
		write := heartbeatOperation{runKey{d.epoch, number}, d.newID(a, number, 0)}
		d.executeAttempt(ctx, attempt{ID: write.ID, Group: number, PartCount: 1}, a.newWrite("heartbeat", write))
	})
	d.startArrivals(ctx, heartbeatPageRate, func(ctx context.Context, a arrival) {
		d.executeCall(ctx, a.newRead("list", staleAgentsOperation{d.epoch}))
	})
}

// inspectGroup adds the versions of one agent.
func (*heartbeatWorkload) inspectGroup(ctx context.Context, d *driver, number int, _ []*attempt, found *findings) error {
	for version, err := range heartbeats.ScanHistory(ctx, d.db, runKey{d.epoch, number}, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		found.addPart(version.Value, "version", uint64(version.Timestamp))
	}
	return nil
}
