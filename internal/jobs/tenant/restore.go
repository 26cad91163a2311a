package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// RestoreSettings is table.RestoreOptions with untyped declarations.
type RestoreSettings struct {
	JobID   string
	Exclude []string
	Tables  []*catalog.TableDeclaration
	DryRun  bool
}

// parentRestore compares the state of a parent in the snapshot of its writer with that at currentTimestamp.
type parentRestore struct {
	*ParentWriter
	selected         keyrange.Set
	currentTimestamp uint64
	// erasedCount is that of the last pass of visitChanges.
	erasedCount int64
}

// RestoreParent runs the job that gives r its state at timestamp.
func RestoreParent(ctx context.Context, db *ledger.DB, r *recordremoval.RecordRange, timestamp uint64, settings RestoreSettings) (report tabletype.ChangeReport, err error) {
	parameters := jobParameters{Timestamp: timestamp, Excluded: slices.Sorted(slices.Values(settings.Exclude))}
	checkCall := func(ctx context.Context, currentTimestamp uint64) (plan changePlan, err error) {
		plan, report, err = planRestore(ctx, db, r, parameters, settings.Tables, currentTimestamp)
		return plan, err
	}
	if !settings.DryRun {
		return runJob(ctx, r, jobs.Request{ID: settings.JobID, Kind: jobs.KindRestoreParent, SourceTimestamp: timestamp}, parameters, checkCall, newRestorePlanner(r, parameters, settings.Tables))
	}
	currentTimestamp, err := getCurrentTimestamp(ctx, r)
	if err != nil {
		return report, err
	}
	plan, err := checkCall(ctx, currentTimestamp)
	plan.Close(ctx)
	return report, err
}

// resumeRestore is a jobs.Runner.
func resumeRestore(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	r, parameters, err := decodeParameters(job)
	if err != nil {
		return nil, err
	}
	return commitPlan(ctx, job, newRestorePlanner(r, parameters, getTables(ctx)))
}

// newRestorePlanner returns the planner of a stored job.
func newRestorePlanner(r *recordremoval.RecordRange, parameters jobParameters, tables []*catalog.TableDeclaration) planner {
	return func(ctx context.Context, cutoff uint64) (changePlan, error) {
		plan, _, err := planRestore(ctx, nil, r, parameters, tables, cutoff)
		return plan, err
	}
}

// planRestore is a planner that also counts the changes. db is nil if the job is stored, so its call has passed the checks for a mistake in parameters.
func planRestore(ctx context.Context, db *ledger.DB, r *recordremoval.RecordRange, parameters jobParameters, tables []*catalog.TableDeclaration, currentTimestamp uint64) (plan changePlan, report tabletype.ChangeReport, err error) {
	snapshot, err := openParentSnapshot(ctx, r, parameters.Timestamp)
	if err != nil {
		return plan, report, err
	}
	j := &parentRestore{ParentWriter: NewParentWriter(snapshot, tables), currentTimestamp: currentTimestamp}
	plan = changePlan{j.ParentWriter, encodeReport(j.commitRestore)}
	if j.selected, err = j.selectCollections(ctx, db, parameters.Excluded, false); err != nil {
		return plan, report, err
	}
	j.selected = j.omitDroppingTables(j.selected)
	if err := j.protection.CheckEarlierTrims(ctx, j.selected); err != nil {
		return plan, report, err
	}
	// A drop may have removed the last value of the snapshot since the check of the call.
	if err := j.requireValue(ctx, j.selected, "restore"); err != nil && (db != nil || !errors.Is(err, ledger.ErrNotFound)) {
		return plan, report, err
	}
	report, err = j.CheckChanges(ctx, j.visitChanges)
	report.ErasedCount = j.erasedCount
	return plan, report, err
}

func (j *parentRestore) commitRestore(ctx context.Context) (report tabletype.ChangeReport, err error) {
	// These come first, so that no call finds its effects restored and its record absent.
	if err := j.restoreIdempotencyRecords(ctx); err != nil {
		return report, err
	}
	if report, err = j.commitChanges(ctx, j.visitChanges); err != nil {
		return report, err
	}
	report.ErasedCount = j.erasedCount
	return report, j.restoreGaps(ctx)
}

// visitChanges is a changeSource.
func (j *parentRestore) visitChanges(ctx context.Context, visit func(ParentRecord) error) error {
	timestamp := j.ScanOptions.AsOf.Timestamp
	j.erasedCount = 0
	for _, keys := range j.selected {
		var page []changedKey
		var gaps []head.HistoryFloor
		pageSize, byteCount := catalog.MinPageSize, 0
		err := catalog.ConsumeEntries(func(visit func(tree.Entry) bool) (err error) {
			_, gaps, err = j.Engine.GetReader().ScanVersionsAfter(ctx, keys, timestamp, max(timestamp, j.currentTimestamp), visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// addIndexValues reports the error.
			if isManifest, _ := j.Finder.IsManifestKey(version.Key); isManifest || j.Parent.GetGenerationKeys().ContainsKey(version.Key) {
				return true, nil
			}
			changed := changedKey{version, max(version.Timestamp, timestamp+1)}
			if last := len(page) - 1; last >= 0 && page[last].Key == version.Key {
				changed.Flags, changed.firstTimestamp = changed.Flags|page[last].Flags&head.FlagExpired, page[last].firstTimestamp
				page = page[:last]
			} else if len(page) >= pageSize || byteCount >= catalog.TargetPageBytes {
				pageSize, err = j.comparePage(ctx, page, visit)
				page, byteCount = nil, 0
			}
			page, byteCount = append(page, changed), byteCount+version.GetSize()
			return true, err
		})
		if err == nil && len(gaps) > 0 {
			err = fmt.Errorf("%w: an erasure, a drop or a retention policy has removed versions up to timestamp %d; restore to a later time, or exclude the collection",
				ledger.ErrHistoryUnavailable, gaps[0].Timestamp)
		}
		if err == nil {
			_, err = j.comparePage(ctx, page, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changedKey is the current version of a key. It has head.FlagExpired if the key has expired at any time since the snapshot.
type changedKey struct {
	tree.Entry
	// firstTimestamp is that of the first version after the snapshot.
	firstTimestamp uint64
}

// comparePage passes the earlier states that differ from the current versions to visit. It returns the size of the next page.
func (j *parentRestore) comparePage(ctx context.Context, current []changedKey, visit func(ParentRecord) error) (nextSize int, err error) {
	current = slices.DeleteFunc(current, func(version changedKey) bool {
		return version.IsTombstone() && version.Flags&head.FlagExpired != 0
	})
	if len(current) == 0 {
		return catalog.MinPageSize, nil
	}
	err = read.RunInParts(current, read.DefaultValueBudget, func(current []changedKey, budget *read.ValueBudget) (err error) {
		nextSize, err = j.comparePart(ctx, current, budget, visit)
		return err
	})
	return nextSize, err
}

// comparePart is comparePage that calls visit only after it has loaded all earlier states within budget.
func (j *parentRestore) comparePart(ctx context.Context, current []changedKey, budget *read.ValueBudget, visit func(ParentRecord) error) (int, error) {
	reader := j.Engine.GetReader()
	reader.ValueBudget = budget
	earlier, manifests := make([]tree.Entry, len(current)), make([]string, len(current))
	err := background.RunParallel(ctx, len(current), func(ctx context.Context, index int) error {
		key := current[index].Key
		version, manifest, err := jobs.LoadReplacedVersion(ctx, reader, key, catalog.ManifestSuffix, current[index].firstTimestamp)
		if errors.Is(err, read.ErrVersionErased) {
			earlier[index], err = tree.Entry{Key: key, Flags: head.FlagErased}, nil
		} else if err == nil {
			earlier[index], manifests[index] = version, manifest.Value
		}
		return err
	})
	for index := 0; index < len(earlier) && err == nil; index++ {
		switch version := earlier[index]; {
		case current[index].Flags&head.FlagExpired != 0 && !version.IsTombstone():
			// The earlier value is the expired one, or older still.
		case version.Flags&head.FlagErased != 0:
			j.erasedCount++
		case !recordremoval.HasSameValue(&version, &current[index].Entry):
			var record ParentRecord
			if record, err = j.addIndexValues(ctx, version, manifests[index], current[index].firstTimestamp); err == nil {
				err = visit(record)
			}
		}
	}
	return catalog.GetNextPageSize(earlier), err
}
