package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// recordConflict tells the step log of ctx if err, the outcome of a run of the closure, is a conflict.
// An abort proves none: a head also refuses a Commit that has lost races to the writers of other keys for too long.
func recordConflict(ctx context.Context, err error) {
	if retry, isRetry := errors.AsType[*retryError](err); isRetry && (retry.cause == telemetry.RetryStaleRead || retry.cause == telemetry.CommitWaiting) {
		telemetry.GetStepLog(ctx).RecordLostAttempt(cmp.Or(retry.staleKey, conflict.FindConflictKey(retry.blockers)))
	}
}

// beginConflict is telemetry.BeginConflict for the head of key.
func (d *dependencies) beginConflict(ctx context.Context, key string) (context.Context, telemetry.OpenStep) {
	return telemetry.BeginConflict(ctx, d.partitions.Directory.FindKnownStart(key), key)
}

// FindConflictKey implements conflict.BlockedItems. It prefers the keys that blocker writes, because both may only read the others.
func (p *part) FindConflictKey(blocker tree.TransactionID) string {
	in, ranges := p.view.FindIntent(blocker), p.getRanges()
	if in == nil {
		return ""
	}
	hasExclusiveLockIn := func(keys keyrange.Range) bool {
		return slices.ContainsFunc(in.Locks, func(lock head.Lock) bool { return lock.IsExclusive && lock.Keys.OverlapsRange(keys) })
	}
	for _, conflictsWith := range []func(keyrange.Range) bool{in.HasWriteIn, hasExclusiveLockIn} {
		if index := slices.IndexFunc(ranges[:min(len(ranges), maxSearchedRangeCount)], conflictsWith); index >= 0 {
			return ranges[index].Start
		}
	}
	written := ranges[len(p.reads):]
	if index := slices.IndexFunc(written[:min(len(written), maxSearchedRangeCount)], in.HasLockIn); index >= 0 {
		return written[index].Start
	}
	return ""
}

// maxSearchedRangeCount keeps the search for a conflict key linear in the size of the blocker.
const maxSearchedRangeCount = 256
