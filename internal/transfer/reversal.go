package transfer

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// maxMarkerCount is the most markers that one batch writes.
const maxMarkerCount = 1024

// Cancellation is the reversals of one import or restore.
type Cancellation struct {
	jobs.ReversalScan
	// markers has those of the last VisitRecords.
	markers []jobs.Reversal
}

// VisitRecords is the Source of the reversals of all keys but markers.
func (c *Cancellation) VisitRecords(ctx context.Context, visit func(jobs.Reversal) error) error {
	c.markers = nil
	return c.VisitReversals(ctx, func(reversal jobs.Reversal) error {
		if streams.IsMarkerKey(reversal.Current.Key) && reversal.Current.IsTombstone() && reversal.Earlier.IsTombstone() {
			c.markers = append(c.markers, reversal)
			return nil
		}
		return visit(reversal)
	})
}

// RevertMarkers must follow the reversals of the records, so that no listing skips an event that has not returned yet.
func (c *Cancellation) RevertMarkers(ctx context.Context) error {
	// A trim keeps the last gap of each stream, so its floor hides no marker that matters.
	reader := c.Job.Engine.GetReader()
	reader.IgnoresFloors = true
	for markers := range slices.Chunk(c.markers, maxMarkerCount) {
		changes, writes := make([]jobs.Change, len(markers)), make([]head.Write, len(markers))
		for index, marker := range markers {
			changes[index], writes[index] = marker.GetChange(), head.Write{Operation: head.OperationDelete, Key: marker.Current.Key}
			var earlier tree.Entry
			if _, err := reader.ScanVersions(ctx, keyrange.ForKey(marker.Current.Key), marker.FirstTimestamp-1, func(version tree.Entry) bool { earlier = version; return true }); err != nil {
				return err
			}
			if streams.IsExpiry(&earlier) {
				writes[index].Operation = head.OperationExpire
			}
		}
		if err := RevertKeys(ctx, c.Job, changes, writes); err != nil {
			return err
		}
	}
	return nil
}

// RevertKeys commits each of writes whose change has no later commit, in one batch of job. The keys have no index.
func RevertKeys(ctx context.Context, job *jobs.Job, changes []jobs.Change, writes []head.Write) error {
	_, err := job.RunBatch(ctx, func(batch *jobs.Batch) error {
		states, err := batch.CheckCutoff(read.WithoutValues(batch.Context), changes)
		if err != nil {
			return err
		}
		var insertedKeys []string
		for index, write := range writes {
			if !states[index].IsWritable() {
				continue
			}
			if batch.Transaction.AddWrite(write); write.Operation == head.OperationPut && states[index].Stored.IsTombstone() {
				insertedKeys = append(insertedKeys, write.Key)
			}
		}
		batch.LogVersions(false)
		return MarkReturnedEvents(batch, insertedKeys)
	})
	return err
}
