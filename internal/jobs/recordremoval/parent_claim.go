package recordremoval

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// ErrParentChanged means that Group.ImportParent or Group.RestoreParent has stopped in order to keep the result of another
// call on the same parent. Look at the parent before you repeat the call, because a repetition replaces that result.
var ErrParentChanged = errors.New("another call has changed the parent")

var (
	ErrSuperseded        = fmt.Errorf("%w: an import, restore, deletion or erasure has superseded this call", ErrParentChanged)
	errRemovalSuperseded = fmt.Errorf("an import or restore of the parent has superseded this call, which may have deleted a part of it before: %w", ledger.ErrConcurrentWrite)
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

// deleteAndRevokeClaim is removal.Deletion.DeleteRanges whose first commit in a parent supersedes its imports and restores.
// It commits nothing in a parent or one of its streams after one of those has acquired the claim.
func (r *RecordRange) deleteAndRevokeClaim(ctx context.Context, keys keyrange.Set, deleteKeys func(*engine.Run, keyrange.Set) error) error {
	writesClaim := false
	err := r.Deletion.DeleteRanges(ctx, keys, func(run *engine.Run, keys keyrange.Set) error {
		if err := r.requireNoLaterAcquisition(run); err != nil {
			return err
		}
		err := deleteKeys(run, keys)
		if writesClaim = r.Parent != nil && r.revocationTimestamp.Load() == 0; writesClaim {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: r.Parent.getClaimKey()})
		}
		return err
	})
	if err == nil && writesClaim {
		r.revocationTimestamp.CompareAndSwap(0, r.Deletion.GetTimestamp())
	}
	return err
}

// requireNoLaterAcquisition keeps run from committing after an import or restore has acquired the claim during r.deletion.
// Such a call gives equal values no new version, so their keys stay pending.
func (r *RecordRange) requireNoLaterAcquisition(run *engine.Run) error {
	key := r.acquisitionKey
	if key == "" {
		return nil
	}
	// The commit validates this read, and the history shows the versions that precede it.
	if _, err := run.Transaction.GetStoredEntries(run.Context, key); err != nil {
		return err
	}
	wasAcquired, err := r.HasVersionAfter(run.Context, keyrange.ForKey(key), r.Deletion.GetStartTimestamp(), func(*tree.Entry) bool { return true })
	if err == nil && wasAcquired {
		return errRemovalSuperseded
	}
	return err
}

// revokeClaim supersedes the imports and restores of the parent, unless one has acquired the claim after timestamp.
func (r *RecordRange) revokeClaim(ctx context.Context, timestamp uint64) error {
	claim, err := r.newParentClaim(ctx)
	if err != nil || claim.initialTimestamp > timestamp {
		return err
	}
	if err := claim.InvalidateAttempts(ctx, r.Parent.getClaimKey()); errors.Is(err, ErrSuperseded) {
		return nil
	} else if err != nil {
		return err
	}
	return catalog.RunStep(ctx, r.Engine, func(ctx context.Context) error {
		newest, err := claim.loadNewestVersion(ctx)
		if claim.IsOwnVersion(&newest) {
			r.revocationTimestamp.Store(newest.Timestamp)
		}
		return err
	})
}

// RunWithClaim calls run, which checks and commits changes, and once more after errOutdatedCheck. It has the precondition of RecordStart.
func (r *RecordRange) RunWithClaim(ctx context.Context, run func(*ParentClaim) error) error {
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
	if err = run(claim); errors.Is(err, errOutdatedCheck) {
		err = run(claim)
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
	if err := c.InvalidateAttempts(ctx, c.Parent.getClaimKey(), c.Parent.getAcquisitionKey()); err != nil {
		return err
	}
	c.WasAcquired = true
	isOutdated, err := c.HasVersionAfter(ctx, c.Keys, checkedTimestamp, func(version *tree.Entry) bool { return !c.IsOwnVersion(version) })
	if err == nil && isOutdated {
		return errOutdatedCheck
	}
	return err
}
