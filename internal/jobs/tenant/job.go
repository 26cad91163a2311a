package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// An import or restore makes the changes from the parent's state at the job's cutoff to a target state.
//
// Invariants:
//   - Every runner of a job derives the same changes, so the job needs no stored progress.
//   - A change is written only if its key has no version after the cutoff. One of the job's own means that it is done.
//   - A call that its check refuses stores no job, and stops no other one.

// ErrParentChanged is documented in package table.
var ErrParentChanged = failure.NewLoggableError("another call has changed the parent")

func init() {
	handler := jobs.Handler{Revert: revertChanges, CheckRevert: checkCancellation, ExplainError: explainError}
	jobs.RegisterHandler(jobs.KindImportParent, handler)
	handler.Resume = resumeRestore
	jobs.RegisterHandler(jobs.KindRestoreParent, handler)
}

type tablesKey struct{}

// WithTables gives a resumption or a cancellation with ctx the declarations that compute index values.
func WithTables(ctx context.Context, tables []*catalog.TableDeclaration) context.Context {
	return context.WithValue(ctx, tablesKey{}, tables)
}

func getTables(ctx context.Context) []*catalog.TableDeclaration {
	tables, _ := ctx.Value(tablesKey{}).([]*catalog.TableDeclaration)
	return tables
}

// jobParameters is the stored input of an import or restore.
type jobParameters struct {
	GroupName string   `json:"group"`
	Key       []byte   `json:"key"`
	Prefix    []byte   `json:"prefix"`
	Types     []string `json:"types"`
	// Excluded is sorted.
	Excluded   []string `json:"excluded,omitempty"`
	Timestamp  uint64   `json:"timestamp,omitempty"`
	Overwrites bool     `json:"overwrites,omitempty"`
}

func decodeParameters(job *jobs.Job) (r *recordremoval.RecordRange, parameters jobParameters, err error) {
	err = json.Unmarshal(job.Parameters, &parameters)
	parent := &recordremoval.ParentScope{GroupName: parameters.GroupName, Key: string(parameters.Key), Prefix: string(parameters.Prefix), Types: parameters.Types}
	return recordremoval.NewParentRange(job.Engine, parent), parameters, err
}

// changePlan is changes that have been checked against the state of the parent at one timestamp.
type changePlan struct {
	*ParentWriter
	// commit makes the changes as ParentWriter.job, and returns the result of the job.
	commit func(context.Context) (json.RawMessage, error)
}

func encodeReport(commit func(context.Context) (tabletype.ChangeReport, error)) func(context.Context) (json.RawMessage, error) {
	return func(ctx context.Context) (json.RawMessage, error) {
		report, err := commit(ctx)
		if err != nil {
			return nil, err
		}
		return json.Marshal(report)
	}
}

// planner checks the changes from the state at timestamp. The caller must close the result.
type planner func(ctx context.Context, timestamp uint64) (changePlan, error)

// runJob starts the job of request or resumes it. It sets request.Scope and request.Parameters.
// checkCall is the planner before the start, and newPlan that of the stored job.
func runJob(ctx context.Context, r *recordremoval.RecordRange, request jobs.Request, parameters jobParameters, checkCall, newPlan planner) (report tabletype.ChangeReport, err error) {
	p := r.Parent
	parameters.GroupName, parameters.Key, parameters.Prefix, parameters.Types = p.GroupName, []byte(p.Key), []byte(p.Prefix), p.Types
	if request.Parameters, err = json.Marshal(parameters); err != nil {
		return report, err
	}
	var checked changePlan
	var checkTimestamp uint64
	isChecked := false
	defer func() { checked.Close(ctx) }()
	request.Scope, request.Description = p.SelectKeys(parameters.Excluded, nil, true), fmt.Sprint(p.GroupName, " ", catalog.DescribeKey(p.Key))
	request.PrepareStart = func(ctx context.Context) (_ func(*jobs.Batch) error, err error) {
		checked.Close(ctx)
		checked, checkTimestamp, err = planFromPresent(ctx, r, checkCall)
		if isChecked = err == nil; errors.Is(err, ledger.ErrKeyExists) {
			err = fmt.Errorf("%w; nothing was changed", err)
		}
		return func(batch *jobs.Batch) error { return advanceGeneration(r, batch, checkTimestamp) }, err
	}
	record, err := jobs.RunJob(ctx, r.Engine, request, func(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
		return commitPlan(ctx, job, func(ctx context.Context, cutoff uint64) (changePlan, error) {
			if isChecked {
				isChecked = false
				if isValid, err := checked.isValidAt(ctx, checkTimestamp, cutoff); isValid || err != nil {
					return checked, err
				}
			}
			plan, err := newPlan(ctx, cutoff)
			if errors.Is(err, ledger.ErrHistoryUnavailable) && request.Kind == jobs.KindImportParent {
				// A copy without history has the job. The check of the cutoff still refuses each change that may replace a later commit.
				plan.Close(ctx)
				plan, _, err = planFromPresent(ctx, r, newPlan)
			}
			return plan, err
		})
	})
	if err == nil {
		err = json.Unmarshal(record.Result, &report)
	}
	return report, err
}

// explainError is the jobs.Handler.ExplainError of imports and restores.
func explainError(record jobs.Record, err error) error {
	switch {
	case errors.Is(err, jobs.ErrSuperseded):
		err = fmt.Errorf("%w: %w", ErrParentChanged, err)
	case record.State == jobs.StateRunning && errors.Is(err, ledger.ErrHistoryUnavailable):
		err = fmt.Errorf("%w; the parent may be partly changed, and job %q cannot continue, so start a new job", err, record.ID)
	case record.State == jobs.StateRunning && errors.Is(err, ErrParentChanged):
		err = fmt.Errorf("%w; the parent may be partly changed, so cancel job %q to revert its writes, or start a new job", err, record.ID)
	case record.State == jobs.StateRunning:
		err = fmt.Errorf("%w; the parent may be partly changed, so repeat the call with the job ID %q, or cancel that job to revert its writes", err, record.ID)
	}
	return err
}

// planFromPresent returns the changes from the current state, and its timestamp.
// It starts again if a change of the catalog, such as the end of a drop, may have removed the history at that timestamp.
func planFromPresent(ctx context.Context, r *recordremoval.RecordRange, newPlan planner) (plan changePlan, timestamp uint64, err error) {
	for {
		if timestamp, err = getCurrentTimestamp(ctx, r); err != nil {
			return changePlan{}, 0, err
		}
		if plan, err = newPlan(ctx, timestamp); !errors.Is(err, ledger.ErrHistoryUnavailable) || plan.ParentWriter == nil || plan.Finder.Catalog.Timestamp <= timestamp {
			return plan, timestamp, err
		}
		plan.Close(ctx)
	}
}

// commitPlan is the jobs.Runner of newPlan. It starts again if the indexes have changed since the plan.
func commitPlan(ctx context.Context, job *jobs.Job, newPlan planner) (result json.RawMessage, _ error) {
	for {
		plan, err := newPlan(ctx, job.Cutoff)
		if err == nil {
			plan.job = job
			result, err = plan.commit(ctx)
		}
		if plan.Close(ctx); !errors.Is(err, catalog.ErrSchemaMismatch) || plan.ParentWriter == nil {
			return result, err
		}
		if c, loadErr := catalog.LoadCatalog(ctx, job.Engine); loadErr != nil || c.Version == plan.Finder.Catalog.Version {
			return nil, err
		}
	}
}

// advanceGeneration refuses the start of a job if another one on the whole parent has started after checkTimestamp.
func advanceGeneration(r *recordremoval.RecordRange, batch *jobs.Batch, checkTimestamp uint64) error {
	key := r.Parent.GetGenerationKeys().Start
	// The commit validates this read, and the history shows the versions that precede it.
	if _, err := batch.Transaction.GetStoredEntries(batch.Context, key); err != nil {
		return err
	}
	r.AdvanceGeneration(batch.Run)
	versions, gaps, err := listVersionsAfter(batch.Context, r, keyrange.ForKey(key), checkTimestamp, 1, func(*tree.Entry) bool { return true })
	if err == nil && len(versions)+len(gaps) > 0 {
		return fmt.Errorf("%w: an import, restore, deletion or erasure has started during the check of this call, which has changed nothing", ErrParentChanged)
	}
	return err
}

// isValidAt reports whether p, which was checked at checkTimestamp, also has the changes from the state at cutoff.
// A plan with dependencies never does, because it holds values that an erasure may have destroyed before the job's start.
func (p changePlan) isValidAt(ctx context.Context, checkTimestamp, cutoff uint64) (bool, error) {
	if len(p.dependencies.nodes) > 0 || checkTimestamp > cutoff {
		return false, nil
	}
	c, err := catalog.LoadCatalog(ctx, p.Engine)
	if err != nil || c.Version != p.Finder.Catalog.Version {
		return false, err
	}
	versions, gaps, err := listVersionsAfter(ctx, p.RecordRange, p.Keys, checkTimestamp, 1, func(version *tree.Entry) bool {
		return version.Timestamp <= cutoff && !p.Parent.GetGenerationKeys().ContainsKey(version.Key)
	})
	return len(versions)+len(gaps) == 0 && err == nil, err
}

// listVersionsAfter returns up to maxCount selected versions of keys from timestamp to the present, without their values, and the gaps before the last one.
func listVersionsAfter(ctx context.Context, r *recordremoval.RecordRange, keys keyrange.Range, timestamp uint64, maxCount int, isSelected func(*tree.Entry) bool) (versions []tree.Entry, gaps []head.HistoryFloor, err error) {
	currentTimestamp, err := r.GetTimestamp(ctx, keys)
	if err != nil || currentTimestamp <= timestamp {
		return nil, nil, err
	}
	// A scan after the timestamp 0, which a partition without commits has, reports no gaps.
	_, gaps, err = r.Engine.GetReader().ScanVersionsAfter(read.WithoutValues(ctx), keys, max(timestamp, 1), currentTimestamp, func(version tree.Entry) bool {
		if version.Timestamp > timestamp && isSelected(&version) {
			versions = append(versions, version)
		}
		return len(versions) < maxCount
	})
	return versions, gaps, err
}
