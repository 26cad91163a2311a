package transfer

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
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
		writes, err := background.MapParallel(ctx, len(markers), func(ctx context.Context, index int) (head.Write, error) {
			return c.getMarkerReversal(ctx, reader, markers[index])
		})
		if err != nil {
			return err
		}
		var changes []jobs.Change
		for index, write := range writes {
			if write.Key != "" {
				changes = append(changes, markers[index].GetChange())
			}
		}
		writes = slices.DeleteFunc(writes, func(write head.Write) bool { return write.Key == "" })
		if err := RevertKeys(ctx, c.Job, changes, writes); err != nil {
			return err
		}
	}
	return nil
}

// getMarkerReversal returns the zero value for a return marker whose events stay, as after their import by a later job.
func (c *Cancellation) getMarkerReversal(ctx context.Context, reader read.Reader, marker jobs.Reversal) (head.Write, error) {
	key, isNeeded := marker.Current.Key, false
	if _, isReturnMarker := streams.ParseReturnMarkerKey(key); isReturnMarker {
		scan := read.Scan{Keys: keyrange.Range{Start: streams.GetFirstPosition(streams.GetPrefix(key), 0), End: key}, OmitsValues: true}
		err := reader.ScanEntries(ctx, scan, read.Options{}, func(event tree.Entry) bool {
			_, appendTimestamp, _ := head.ParseAppendKey(event.Key)
			isNeeded = event.Timestamp > max(appendTimestamp, c.Job.Cutoff)
			return !isNeeded
		})
		if err != nil || isNeeded {
			return head.Write{}, err
		}
	}
	var earlier tree.Entry
	_, err := reader.ScanVersions(ctx, keyrange.ForKey(key), marker.FirstTimestamp-1, func(version tree.Entry) bool { earlier = version; return true })
	if streams.IsExpiry(&earlier) {
		return head.Write{Operation: head.OperationExpire, Key: key}, err
	}
	return head.Write{Operation: head.OperationDelete, Key: key}, err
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
