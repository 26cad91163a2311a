package txn

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The first run of a closure reads the last revisions that the owners of its heads know, without a store request. Its commit validates
// those reads. It returns any other outcome only after read.Session.ValidateReads has found them current during the call.
//
// A run on a contended key is speculative: it reads predicted versions, the results of an earlier run, and revisions
// that may precede the call.
//
// Invariants:
//   - The outcome of a speculative run is returned only if its Commit has found all reads valid or locked.
//     Any other outcome, such as the closure's error, is repeated in an anchored run.
//   - An anchored run reads the contended keys from current revisions, and reuses the other reads of the run before it. Its
//     outcome is returned only if those are still current afterwards. They were then valid at the instant of its own reads.

// knownRead is the result of a read of one key, and what validates it.
type knownRead struct {
	entry tree.Entry
	reads []head.Read
}

// knownReads has, by key, the reads that a run answers without a request.
type knownReads map[string]knownRead

func (known knownReads) addVersions(versions []turn.Version) {
	for _, version := range versions {
		if delete(known, version.Key); !version.IsUnknown {
			known[version.Key] = knownRead{version.Entry, []head.Read{head.NewChainedRead(&version.Entry, version.IsPredicted)}}
		}
	}
}

// addEntry adds entry, which one of reads has returned, unless that was chained or has omitted the value.
func (known knownReads) addEntry(entry tree.Entry, reads []head.Read) {
	if entry.Flags&tree.FlagExternal != 0 {
		return
	}
	added := knownRead{entry: entry}
	for _, read := range reads {
		if read.Keys.ContainsKey(entry.Key) {
			if read.Keys = keyrange.ForKey(entry.Key); read.IsChained {
				return
			}
			added.reads = append(added.reads, read)
		}
	}
	if len(added.reads) > 0 {
		known[entry.Key] = added
	}
}

// collectKnownReads returns the reads of the last run that are probably still valid, and a read of queue.conditionKey.
func (c *call) collectKnownReads(ctx context.Context) (knownReads, error) {
	known, reads := knownReads{}, c.queue.lastRun.getReads()
	for _, entry := range c.queue.lastRun.readEntries {
		if !c.mayChangeSoon(entry) {
			known.addEntry(entry, reads)
		}
	}
	if c.queue.conditionKey == "" {
		return known, nil
	}
	session := c.reader.NewSession(c.partitions.RequireFresh(), tree.TransactionID{})
	entries, err := session.GetEntries(ctx, c.queue.conditionKey)
	if err == nil {
		known.addEntry(entries[0], session.GetReads())
	}
	return known, err
}

// startSpeculation lets the session, which has read nothing, use the last revisions that the heads' owners know.
func (t *Transaction) startSpeculation() {
	if freshness, found := t.call.partitions.Turns.GetSpeculativeFreshness(); found {
		fences, budget := t.session.Fences, t.session.GetValueBudget()
		t.session = t.call.reader.NewSession(freshness, t.attemptID)
		t.session.SetValueBudget(budget)
		t.session.Fences, t.isSpeculative = fences, true
	}
}

// findKnownRead returns the entry of key if it takes no request, and records the read.
func (t *Transaction) findKnownRead(key string, needsTimestamp bool) (tree.Entry, bool) {
	known, found := t.knownReads[key]
	if !found || needsTimestamp && known.entry.Timestamp == 0 && !known.entry.IsTombstone() {
		return tree.Entry{}, false
	}
	t.reuseReads(known.reads)
	return known.entry, true
}

// reuseReads adds reads to t.reusedReads. Overlapping results share reads, so duplicates would multiply with each run.
func (t *Transaction) reuseReads(reads []head.Read) {
	for _, added := range reads {
		if !slices.ContainsFunc(t.reusedReads, func(other head.Read) bool {
			return other.Keys.ContainsRange(added.Keys) && other.Revision == added.Revision && other.IsChained == added.IsChained && slices.Equal(other.Observed, added.Observed)
		}) {
			t.reusedReads = append(t.reusedReads, added)
		}
	}
}

// rangeResult is the entries that a scan has returned. reads validates them, once another run may reuse them.
type rangeResult struct {
	scan    read.Scan
	entries []tree.Entry
	reads   []head.Read
}

// collectKnownRanges returns the range reads of the last run that are probably still valid. Only a run in a turn
// reuses them: an anchored run could not tell whether an append may still appear below one of their entries.
func (c *call) collectKnownRanges() (known []rangeResult) {
	t := c.queue.lastRun
	for _, result := range t.rangeResults {
		keys := result.scan.Keys
		mayChange := slices.ContainsFunc(t.readEntries, func(entry tree.Entry) bool { return keys.ContainsKey(entry.Key) && c.mayChangeSoon(entry) }) ||
			slices.ContainsFunc(slices.Collect(maps.Keys(c.queue.staleCounts)), keys.ContainsKey) ||
			slices.ContainsFunc(c.queue.ranges, func(r rewrittenRange) bool {
				return c.queue.staleCounts[r.extent.Keys.Start] > 0 && r.extent.Keys.OverlapsRange(keys)
			})
		for _, covering := range t.getReads() {
			if covering.Keys = covering.Keys.IntersectRange(keys); !covering.Keys.IsEmpty() {
				result.reads, mayChange = append(result.reads, covering), mayChange || covering.IsChained
			}
		}
		if !mayChange {
			known = append(known, result)
		}
	}
	return known
}

// readRange returns the committed entries of scan, from knownRanges or else from the session.
func (t *Transaction) readRange(ctx context.Context, scan read.Scan) (entries []tree.Entry, err error) {
	if index := slices.IndexFunc(t.knownRanges, func(known rangeResult) bool { return known.scan == scan }); index >= 0 {
		entries = slices.Clone(t.knownRanges[index].entries)
		t.reuseReads(t.knownRanges[index].reads)
	} else if entries, err = t.session.GetRange(ctx, scan); err != nil {
		return nil, err
	}
	if t.readCount++; t.readCount <= policy.MaxTurnKeyCount {
		t.rangeResults = append(t.rangeResults, rangeResult{scan: scan, entries: slices.Clone(entries)})
	}
	return entries, nil
}

// checkKnownCondition evaluates the condition that has failed in an earlier attempt. If it fails again, its key counts as read.
func (c *call) checkKnownCondition(t *Transaction) error {
	key := c.queue.conditionKey
	known, found := t.knownReads[key]
	value := head.Value{Bytes: known.entry.Value, Flags: known.entry.Flags}
	for index := 0; found && index < len(t.writes[key]); index++ {
		var rejection head.Rejection
		if value, rejection = head.EvaluateWrite(&t.writes[key][index], value, c.Settings.MergeFunctions); rejection.IsCondition() {
			t.findKnownRead(key, false)
			return c.explainOutcome(head.Outcome{Code: head.CodeDone, Rejection: rejection})
		}
	}
	return nil
}

// mayChangeSoon reports whether other transactions are probably writing the key of entry, which the last run has read.
func (c *call) mayChangeSoon(entry tree.Entry) bool {
	return c.queue.staleCounts[entry.Key] > 0 || c.queue.staleCounts[c.queue.getQueueKey(entry.Key)] > 0 || c.isKeyContended(entry.Key) || c.isRecentRewrite(&entry) || slices.Contains(c.queue.lastRun.keysWithTurns, entry.Key)
}

// isFailureUnconfirmed reports whether readErr, which has ended t, may be due to a revision from before the call.
func (t *Transaction) isFailureUnconfirmed(readErr error) bool {
	return t.session.HasUnconfirmedView() && !errors.Is(classifyError(readErr), failure.ErrRetryable) && !errors.Is(readErr, failure.ErrFenced)
}

// retryOutcome returns the retry of a run without a commit whose outcome cannot be confirmed.
func (c *call) retryOutcome(t *Transaction) error {
	q := &c.queue
	mayAnchor := t.fitsTurn() && slices.ContainsFunc(t.readEntries, c.mayChangeSoon) && !c.isLocking
	q.needsAnchoredRun = t.isSpeculative || mayAnchor && t.knownReads == nil
	return &retryError{cause: telemetry.RetryStaleRead}
}
