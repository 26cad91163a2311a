package tenant

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// revertChanges is the jobs.Handler.Revert of imports and restores.
func revertChanges(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	r, _, err := decodeParameters(job)
	if err != nil {
		return nil, err
	}
	snapshot, err := openParentSnapshot(ctx, r, job.Cutoff)
	if err != nil {
		return nil, err
	}
	writer := NewParentWriter(snapshot, nil)
	defer writer.Close(ctx)
	writer.setJob(job)
	scan := &jobs.ReversalScan{Job: job, Keys: job.Scope, CompanionSuffix: catalog.ManifestSuffix, IsDerivedKey: func(key string) bool {
		// The only error is that of a dropped table, which has nothing to revert.
		isManifest, err := snapshot.Finder.IsManifestKey(key)
		return isManifest || err != nil
	}}
	markers := map[string]bool{}
	source := func(ctx context.Context, visit func(ParentRecord) error) error {
		return scan.VisitReversals(ctx, func(reversal jobs.Reversal) error {
			if key := reversal.Current.Key; r.Parent.GetLogKeys().ContainsKey(key) && streams.IsMarkerKey(key) {
				markers[key] = true
				return nil
			}
			record, err := snapshot.addIndexValues(ctx, reversal.Earlier, reversal.EarlierCompanion.Value)
			if record.replacedTimestamp = reversal.Current.Timestamp; err != nil {
				return err
			}
			return visit(record)
		})
	}
	if _, err := writer.CheckChanges(ctx, source); err != nil {
		return nil, err
	}
	if _, err := writer.commitChanges(ctx, source); err != nil {
		return nil, err
	}
	// The markers come last, so that no listing skips an event that has not returned yet.
	if len(markers) > 0 {
		timestamp, err := getCurrentTimestamp(ctx, r)
		if err != nil {
			return nil, err
		}
		writes, err := transfer.ListGapReversals(ctx, job.Engine.GetReader(), job.Scope.IntersectRange(r.Parent.GetLogKeys()), job.Cutoff, timestamp)
		if err == nil {
			err = transfer.CommitMarkers(ctx, job, slices.DeleteFunc(writes, func(write head.Write) bool { return !markers[write.Key] }))
		}
		if err != nil {
			return nil, err
		}
	}
	return json.Marshal(scan.Result)
}
