package recordremoval

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// ErrParentChanged means that Group.ImportParent or Group.RestoreParent has stopped in order to keep the result of another
// call on the same parent. Look at the parent before you repeat the call, because a repetition replaces that result.
var ErrParentChanged = errors.New("another call has changed the parent")

var (
	ErrSuperseded = fmt.Errorf("%w: an import, restore, deletion or erasure has superseded this call", ErrParentChanged)
	// errOutdatedCheck means that the parent has changed between the check of an operation and its first claim.
	errOutdatedCheck = errors.New("the checked state of the parent is outdated")
)

// These follow the prefix of a parent in three keys whose versions are all deletions, so that no listing or export of the parent has them.
const (
	claimTag       = "o"
	acquisitionTag = "oa"
	undoTag        = "ou"
)

func (p *ParentScope) getClaimKey() string { return p.Prefix + claimTag }

// getAcquisitionKey returns the key that an import or restore writes with the claim key, and that a removal does not.
func (p *ParentScope) getAcquisitionKey() string { return p.Prefix + acquisitionTag }

func (p *ParentScope) GetUndoKey() string { return p.Prefix + undoTag }

// GetFencingKeys returns the range of those three keys.
func (p *ParentScope) GetFencingKeys() keyrange.Range { return keyrange.ForPrefix(p.getClaimKey()) }

// ParentClaim is the fencing token of one import or restore, which may be paused at any instruction.
//
// Invariants:
//   - The operation holds the claim while the newest version of the claim key is from one of its attempts.
//   - Each of its transactions reads that key, and commits only while it holds the claim.
//   - It acquires the claim only if nobody else has since its first read. It never regains a claim that it has lost.
type ParentClaim struct {
	*RecordRange
	// Start is set by RunWithClaim.
	Start removal.Start
	// StartTimestamp covers the commits in the parent that precede the operation, and CheckedTimestamp those that its last check has read.
	StartTimestamp, CheckedTimestamp uint64
	// initialTimestamp is that of the newest version of the claim key at the start of the operation.
	initialTimestamp uint64
	WasAcquired      bool
	// job orders the operation against removals. AcquireClaim starts it with request, which has a generated ID.
	job     *jobs.Job
	request jobs.Request

	// attemptIDs has every attempt of the operation, whatever its outcome. mutex guards it.
	attemptIDs map[tree.TransactionID]bool
	mutex      sync.Mutex
}

// newParentClaim returns a claim that is not acquired yet.
func (r *RecordRange) newParentClaim(ctx context.Context) (*ParentClaim, error) {
	claim := &ParentClaim{RecordRange: r, attemptIDs: map[tree.TransactionID]bool{}}
	return claim, catalog.RunStep(ctx, r.Engine, func(ctx context.Context) error {
		newest, err := claim.loadNewestVersion(ctx)
		claim.initialTimestamp = newest.Timestamp
		return err
	})
}

// RunWithClaim calls run, which checks and commits changes, and once more after errOutdatedCheck. It has the precondition of RecordStart.
func (r *RecordRange) RunWithClaim(ctx context.Context, kind jobs.Kind, run func(*ParentClaim) error) error {
	start := r.RecordStart(ctx)
	observedTimestamp, err := r.LoadMaxCommitTimestamp(ctx, keyrange.Set{keyrange.ForKey(r.Parent.getClaimKey())})
	if err != nil {
		return err
	}
	bounds, err := start.LoadBounds(ctx, observedTimestamp)
	if err != nil {
		return err
	}
	// A repetition by any release first advances the clocks of all these heads to their last commit.
	parentTimestamp, err := r.LoadMaxCommitTimestamp(ctx, keyrange.Set{r.Keys})
	if err != nil {
		return err
	}
	startTimestamp := max(bounds.Max, start.LimitTimestamp(parentTimestamp))
	// This read is not timed, because it may load many nodes. A claim that is written meanwhile is above observedTimestamp.
	claim, err := r.newParentClaim(ctx)
	if err != nil {
		return err
	}
	if claim.initialTimestamp > bounds.Min {
		return ErrSuperseded
	}
	claim.Start, claim.StartTimestamp = start, startTimestamp
	claim.request = jobs.Request{ID: fmt.Sprintf("generated-%x", r.Engine.GetResolver().Partitions.NewRequestID()), Kind: kind, Scope: keyrange.Set{r.Keys}}
	claim.request.PrepareStart = func(context.Context) (func(*jobs.Batch) error, error) {
		return func(batch *jobs.Batch) error {
			err := claim.validateClaim(batch.Run)
			for _, key := range []string{r.Parent.getClaimKey(), r.Parent.getAcquisitionKey()} {
				batch.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
			}
			return err
		}, nil
	}
	if err = run(claim); errors.Is(err, errOutdatedCheck) {
		err = run(claim)
	}
	if claim.job != nil {
		_, finishErr := jobs.RunJob(ctx, r.Engine, claim.request, func(context.Context, *jobs.Job) (json.RawMessage, error) { return nil, nil })
		if !errors.Is(finishErr, jobs.ErrSuperseded) {
			err = cmp.Or(err, finishErr)
		}
	}
	if err == nil && claim.WasAcquired {
		start.WaitForStoreClock(ctx)
	}
	return err
}

// loadNewestVersion reads the claim key. After an erasure of the parent, the result has the timestamp of the history floor.
func (c *ParentClaim) loadNewestVersion(ctx context.Context) (newest tree.Entry, err error) {
	err = c.Engine.GetReader().ScanHistory(ctx, read.HistoryScan{Key: c.Parent.getClaimKey(), Reverse: true, Limit: 1}, read.Options{}, func(version tree.Entry) bool {
		newest = version
		return false
	})
	return newest, err
}

func (c *ParentClaim) IsOwnVersion(version *tree.Entry) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attemptIDs[version.Transaction]
}

// RunFencedTransaction commits the writes of write, or returns ErrSuperseded.
func (c *ParentClaim) RunFencedTransaction(ctx context.Context, write func(*engine.Run) error) error {
	return c.RunTransaction(ctx, func(run *engine.Run) error {
		if err := c.validateClaim(run); err != nil {
			return err
		}
		if err := c.job.ValidateState(run); errors.Is(err, jobs.ErrStateChanged) {
			return ErrSuperseded
		} else if err != nil {
			return err
		}
		return write(run)
	})
}

// InvalidateAttempts deletes keys, which include the claim key or the undo key. No earlier attempt of any import or restore of the parent can commit afterwards.
func (c *ParentClaim) InvalidateAttempts(ctx context.Context, keys ...string) error {
	return c.RunFencedTransaction(ctx, func(run *engine.Run) error {
		for _, key := range keys {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
		}
		return nil
	})
}

// AcquireClaim returns errOutdatedCheck if the previous holder may have written or undone something after CheckedTimestamp.
func (c *ParentClaim) AcquireClaim(ctx context.Context, checkedTimestamp uint64) error {
	if c.WasAcquired {
		return nil
	}
	if err := c.Start.WaitForEarlierCalls(ctx); err != nil {
		return err
	}
	var err error
	if c.job, err = c.request.StartJob(ctx, c.Engine); err != nil {
		return err
	}
	c.WasAcquired = true
	isOutdated, err := c.HasVersionAfter(ctx, c.Keys, checkedTimestamp, func(version *tree.Entry) bool { return !c.IsOwnVersion(version) })
	if err == nil && isOutdated {
		return errOutdatedCheck
	}
	return err
}

func (c *ParentClaim) validateClaim(run *engine.Run) error {
	c.mutex.Lock()
	c.attemptIDs[run.Transaction.GetAttemptID()] = true
	c.mutex.Unlock()
	// The commit validates these reads, and the history shows the versions that precede them.
	if _, err := run.Transaction.GetStoredEntries(run.Context, c.Parent.getClaimKey(), c.Parent.GetUndoKey()); err != nil {
		return err
	}
	newest, err := c.loadNewestVersion(run.Context)
	if err != nil {
		return err
	}
	if isAvailable := !c.WasAcquired && newest.Timestamp == c.initialTimestamp; !isAvailable && !c.IsOwnVersion(&newest) {
		return ErrSuperseded
	}
	return nil
}

// revokeClaim makes the first batch of plan stop the imports and restores of the parent that have not started their job yet.
func (r *RecordRange) revokeClaim(plan removal.Plan) removal.Plan {
	prepareBatch := plan.PrepareBatch
	plan.PrepareBatch = func(ctx context.Context, keys keyrange.Set) (func(*removal.Batch) error, error) {
		run, err := prepareBatch(ctx, keys)
		return func(batch *removal.Batch) error {
			err := run(batch)
			if keys[0].Start == r.Keys.Start {
				batch.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: r.Keys.Start + claimTag})
			}
			return err
		}, err
	}
	return plan
}
