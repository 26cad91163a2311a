package table

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nuvola-fleet/ledger"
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
	errSuperseded        = fmt.Errorf("%w: an import, restore, deletion or erasure has superseded this call", ErrParentChanged)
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

func (p *parentScope) getClaimKey() string { return p.prefix + claimTag }

// getAcquisitionKey returns the key that an import or restore writes with the claim key, and that a removal does not.
func (p *parentScope) getAcquisitionKey() string { return p.prefix + acquisitionTag }

func (p *parentScope) getUndoKey() string { return p.prefix + undoTag }

// getFencingKeys returns the range of those three keys.
func (p *parentScope) getFencingKeys() keyrange.Range { return keyrange.ForPrefix(p.getClaimKey()) }

// parentClaim is the fencing token of one import or restore, which may be paused at any instruction.
//
// Invariants:
//   - The operation holds the claim while the newest version of the claim key is from one of its attempts.
//   - Each of its transactions reads that key, and commits only while it holds the claim.
//   - It acquires the claim only if nobody else has since its first read. It never regains a claim that it has lost.
type parentClaim struct {
	*recordRange
	// start is set by runWithClaim.
	start removal.Start
	// startTimestamp covers the commits in the parent that precede the operation, and checkedTimestamp those that its last check has read.
	startTimestamp, checkedTimestamp uint64
	// initialTimestamp is that of the newest version of the claim key at the start of the operation.
	initialTimestamp uint64
	wasAcquired      bool

	// attemptIDs has every attempt of the operation, whatever its outcome. mutex guards it.
	attemptIDs map[tree.TransactionID]bool
	mutex      sync.Mutex
}

// newParentClaim returns a claim that is not acquired yet.
func (r *recordRange) newParentClaim(ctx context.Context) (*parentClaim, error) {
	claim := &parentClaim{recordRange: r, attemptIDs: map[tree.TransactionID]bool{}}
	return claim, runStep(ctx, r.engine, func(ctx context.Context) error {
		newest, err := claim.loadNewestVersion(ctx)
		claim.initialTimestamp = newest.Timestamp
		return err
	})
}

// deleteAndRevokeClaim is removal.Deletion.DeleteRanges whose first commit in a parent supersedes its imports and restores.
// It commits nothing in a parent or one of its streams after one of those has acquired the claim.
func (r *recordRange) deleteAndRevokeClaim(ctx context.Context, keys keyrange.Set, deleteKeys func(*engine.Run, keyrange.Set) error) error {
	writesClaim := false
	err := r.deletion.DeleteRanges(ctx, keys, func(run *engine.Run, keys keyrange.Set) error {
		if err := r.requireNoLaterAcquisition(run); err != nil {
			return err
		}
		err := deleteKeys(run, keys)
		if writesClaim = r.parent != nil && r.revocationTimestamp.Load() == 0; writesClaim {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: r.parent.getClaimKey()})
		}
		return err
	})
	if err == nil && writesClaim {
		r.revocationTimestamp.CompareAndSwap(0, r.deletion.GetTimestamp())
	}
	return err
}

// requireNoLaterAcquisition keeps run from committing after an import or restore has acquired the claim during r.deletion.
// Such a call gives equal values no new version, so their keys stay pending.
func (r *recordRange) requireNoLaterAcquisition(run *engine.Run) error {
	key := r.acquisitionKey
	if key == "" {
		return nil
	}
	// The commit validates this read, and the history shows the versions that precede it.
	if _, err := run.Transaction.GetStoredEntries(run.Context, key); err != nil {
		return err
	}
	wasAcquired, err := r.HasVersionAfter(run.Context, keyrange.ForKey(key), r.deletion.GetStartTimestamp(), func(*tree.Entry) bool { return true })
	if err == nil && wasAcquired {
		return errRemovalSuperseded
	}
	return err
}

// revokeClaim supersedes the imports and restores of the parent, unless one has acquired the claim after timestamp.
func (r *recordRange) revokeClaim(ctx context.Context, timestamp uint64) error {
	claim, err := r.newParentClaim(ctx)
	if err != nil || claim.initialTimestamp > timestamp {
		return err
	}
	if err := claim.invalidateAttempts(ctx, r.parent.getClaimKey()); errors.Is(err, errSuperseded) {
		return nil
	} else if err != nil {
		return err
	}
	return runStep(ctx, r.engine, func(ctx context.Context) error {
		newest, err := claim.loadNewestVersion(ctx)
		if claim.isOwnVersion(&newest) {
			r.revocationTimestamp.Store(newest.Timestamp)
		}
		return err
	})
}

// runWithClaim calls run, which checks and commits changes, and once more after errOutdatedCheck. It has the precondition of RecordStart.
func (r *recordRange) runWithClaim(ctx context.Context, run func(*parentClaim) error) error {
	start := r.RecordStart(ctx)
	observedTimestamp, err := r.LoadMaxCommitTimestamp(ctx, keyrange.Set{keyrange.ForKey(r.parent.getClaimKey())})
	if err != nil {
		return err
	}
	bounds, err := start.LoadBounds(ctx, observedTimestamp)
	if err != nil {
		return err
	}
	// A repetition by any release first advances the clocks of all these heads to their last commit.
	parentTimestamp, err := r.LoadMaxCommitTimestamp(ctx, keyrange.Set{r.keys})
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
		return errSuperseded
	}
	claim.start, claim.startTimestamp = start, startTimestamp
	if err = run(claim); errors.Is(err, errOutdatedCheck) {
		err = run(claim)
	}
	if err == nil && claim.wasAcquired {
		start.WaitForStoreClock(ctx)
	}
	return err
}

// loadNewestVersion reads the claim key. After an erasure of the parent, the result has the timestamp of the history floor.
func (c *parentClaim) loadNewestVersion(ctx context.Context) (newest tree.Entry, err error) {
	err = c.engine.GetReader().ScanHistory(ctx, read.HistoryScan{Key: c.parent.getClaimKey(), Reverse: true, Limit: 1}, read.Options{}, func(version tree.Entry) bool {
		newest = version
		return false
	})
	return newest, err
}

func (c *parentClaim) isOwnVersion(version *tree.Entry) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attemptIDs[version.Transaction]
}

// runFencedTransaction commits the writes of write, or returns errSuperseded.
func (c *parentClaim) runFencedTransaction(ctx context.Context, write func(*engine.Run) error) error {
	return c.RunTransaction(ctx, func(run *engine.Run) error {
		c.mutex.Lock()
		c.attemptIDs[run.Transaction.GetAttemptID()] = true
		c.mutex.Unlock()
		// The commit validates these reads, and the history shows the versions that precede them.
		if _, err := run.Transaction.GetStoredEntries(run.Context, c.parent.getClaimKey(), c.parent.getUndoKey()); err != nil {
			return err
		}
		newest, err := c.loadNewestVersion(run.Context)
		if err != nil {
			return err
		}
		if isAvailable := !c.wasAcquired && newest.Timestamp == c.initialTimestamp; !isAvailable && !c.isOwnVersion(&newest) {
			return errSuperseded
		}
		return write(run)
	})
}

// invalidateAttempts deletes keys, which include the claim key or the undo key. No earlier attempt of any import or restore of the parent can commit afterwards.
func (c *parentClaim) invalidateAttempts(ctx context.Context, keys ...string) error {
	return c.runFencedTransaction(ctx, func(run *engine.Run) error {
		for _, key := range keys {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: key})
		}
		return nil
	})
}

// acquireClaim returns errOutdatedCheck if the previous holder may have written or undone something after checkedTimestamp.
func (c *parentClaim) acquireClaim(ctx context.Context, checkedTimestamp uint64) error {
	if c.wasAcquired {
		return nil
	}
	if err := c.start.WaitForEarlierCalls(ctx); err != nil {
		return err
	}
	if err := c.invalidateAttempts(ctx, c.parent.getClaimKey(), c.parent.getAcquisitionKey()); err != nil {
		return err
	}
	c.wasAcquired = true
	isOutdated, err := c.HasVersionAfter(ctx, c.keys, checkedTimestamp, func(version *tree.Entry) bool { return !c.isOwnVersion(version) })
	if err == nil && isOutdated {
		return errOutdatedCheck
	}
	return err
}
