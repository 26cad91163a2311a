package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A small transaction on a contended key runs its closure once to learn its keys. It then waits for its turn (see package
// turn) and runs the closure again, with the versions that come with the turn and with the other reads of the first run.
// The head of the turn is its status object.

// errNeedsTurn asks for another run of the closure in the same attempt, after a wait for the turn.
var errNeedsTurn = errors.New("the run has rewritten a contended key without its turn")

// queuePosition is what a call knows of the queue for its keys, across its attempts.
type queuePosition struct {
	// lastRun is the last run of the closure, or nil.
	lastRun *Transaction
	// ranges has the rewritten ranges of lastRun.
	ranges []rewrittenRange
	// key is the contended key whose turn the next run waits for, or "".
	key string
	// priority is that of the call at its first request for a turn.
	priority uint64
	// staleCounts counts, by key, the reads that failed validation.
	staleCounts map[string]int
	// lossCount counts the failures after which the call has asked for a turn.
	// unfairLossCount counts those of them that may repeat forever, because the call has a lower chance than the conflicting ones.
	lossCount, unfairLossCount int
	// backoffEnd is when a turn without an owner may start.
	backoffEnd time.Time
	race       raceState
	// turnDuration and prewriteDuration are those of the last turn.
	turnDuration, prewriteDuration time.Duration
	// callDuration is that of the last preview of a key, which estimates a round trip to its owner.
	callDuration time.Duration
	// needsAnchoredRun applies to the next run. See speculation.go.
	needsAnchoredRun bool
	// conditionKey is that of a condition that has failed in a Prewrite, or "".
	conditionKey string
}

// activeTurn is the turn of one run. Its View is nil if the run has none.
type activeTurn struct {
	turn.Grant
	request turn.Request
	// endedAt is when the announcement or the Commit was sent.
	startedAt, endedAt time.Time
	// needsRelease means that others may still wait for the run or for its Commit.
	needsRelease bool
}

func (t *activeTurn) isGranted() bool { return t.View != nil }

func (t *activeTurn) hasPrediction() bool {
	return slices.ContainsFunc(t.Versions, func(version turn.Version) bool { return version.IsPredicted })
}

func (t *activeTurn) includesKey(key string) bool {
	return t.isGranted() && (slices.Contains(t.request.RewrittenKeys, key) || slices.Contains(t.request.ReadKeys, key) || t.includesRange(keyrange.ForKey(key)))
}

// fitsTurn reports whether one request can name all that t may have rewritten, and another run can reuse its other reads.
func (t *Transaction) fitsTurn() bool {
	count := len(t.rangeResults)
	for index := range t.readEntries {
		if len(t.writes[t.readEntries[index].Key]) > 0 {
			count++
		}
	}
	return t.readCount <= policy.MaxRequestedKeyCount || t.readCount <= policy.MaxTurnKeyCount && count < policy.MaxRequestedKeyCount
}

// selectTurnKey returns the lowest contended key that the last run has rewritten, or "". A key that is only
// read counts from the second failure on: a record that all transactions read must not put them all in one queue.
func (c *call) selectTurnKey(ctx context.Context) string {
	t, staleCounts := c.queue.lastRun, c.queue.staleCounts
	if t == nil || c.isLocking || !t.fitsTurn() || t.runDuration >= time.Duration(policy.MaxExclusiveDuration) {
		return ""
	}
	var rewrittenKey, readKey string
	for _, key := range c.queue.listReadKeys() {
		hasTurns := slices.Contains(t.keysWithTurns, key)
		isBusy := c.failureCount > 0 && slices.ContainsFunc(c.queue.listReadVersions(), func(entry tree.Entry) bool { return entry.Key == key && c.isRecentRewrite(&entry) })
		if c.queue.isRewritten(key) && (hasTurns || isBusy || t.turn.includesKey(key) || staleCounts[key] > 0 || c.isKeyContended(key)) {
			rewrittenKey = cmp.Or(rewrittenKey, key)
		} else if hasTurns && c.failureCount > 1 || staleCounts[key] > 1 {
			readKey = cmp.Or(readKey, key)
		}
	}
	return cmp.Or(rewrittenKey, readKey, c.selectOverwrittenKey(ctx))
}

// listReadKeys returns the queue keys that the last run has read, in order.
func (q *queuePosition) listReadKeys() []string {
	keys := q.lastRun.listReadKeys()
	for index, key := range keys {
		keys[index] = q.getQueueKey(key)
	}
	for _, r := range q.ranges {
		keys = append(keys, r.extent.Keys.Start)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// selectOverwrittenKey returns the lowest contended key that the last run has overwritten, if another is in a different head and so has to be an intent.
func (c *call) selectOverwrittenKey(ctx context.Context) string {
	if len(c.queue.lastRun.writes)+c.queue.lastRun.readCount > policy.MaxRequestedKeyCount {
		return ""
	}
	var keys []string
	for key, writes := range c.queue.lastRun.writes {
		if writes[0].IsUnconditional() && c.isKeyContended(key) {
			keys = append(keys, key)
		}
	}
	return c.partitions.Turns.SelectKeyForOverwrites(ctx, keys)
}

// newTurnRequest returns the request for the keys that the last run has read in the head of c.queue.key.
func (c *call) newTurnRequest(ctx context.Context, id tree.TransactionID) (turn.Request, error) {
	q := &c.queue
	q.priority = cmp.Or(q.priority, c.priority)
	request := turn.Request{Transaction: id, Priority: q.priority, HasLost: q.lossCount > 0}
	keys := q.listReadKeys()
	if !slices.Contains(keys, q.key) {
		keys = append(keys, q.key)
	}
	keys, err := c.partitions.Planner.SelectKeysInHead(ctx, q.key, keys)
	for _, key := range keys {
		if extent, found := q.findRange(key); found && key == extent.Keys.Start {
			request.Ranges, request.NeedsTimestamps = append(request.Ranges, extent), true
		}
		if q.isRewritten(key) {
			request.RewrittenKeys = append(request.RewrittenKeys, key)
		} else {
			request.ReadKeys = append(request.ReadKeys, key)
		}
		request.NeedsTimestamps = request.NeedsTimestamps || slices.Contains(q.lastRun.keysWithTimestamps, key)
	}
	if spareCount := policy.MaxRequestedKeyCount - len(request.RewrittenKeys); len(request.ReadKeys) > spareCount {
		request.ReadKeys = c.selectBusyKeys(request.ReadKeys, spareCount)
	}
	// Transactions that also conflict outside the turn's keys cannot overlap.
	for key, count := range q.staleCounts {
		isInRange := slices.ContainsFunc(q.lastRun.rangeResults, func(result rangeResult) bool { return result.scan.Keys.ContainsKey(key) })
		_, hasRangeTurn := q.findRange(key)
		request.ReadsStored = request.ReadsStored || count > 1 && (!slices.Contains(keys, key) || isInRange && !hasRangeTurn)
	}
	for _, key := range q.lastRun.ListWrittenKeys() {
		if c.isKeyContended(key) && err == nil {
			keys, err = c.partitions.Planner.SelectKeysInHead(ctx, q.key, []string{key})
			request.ReadsStored = request.ReadsStored || len(keys) == 0
		}
	}
	duration := max(q.turnDuration, q.lastRun.runDuration)
	if request.OutlastsCommit = request.ReadsStored; request.OutlastsCommit {
		duration = max(duration, c.store.GetDelay(policy.PrewriteDuration))
	}
	request.TurnTimeout = policy.GetTurnTimeout(duration+min(q.callDuration, c.store.GetRoundTrip()), q.lossCount)
	return request, err
}

// selectBusyKeys returns up to count of keys, which the last run has read: queue.key, and those that others are probably writing.
func (c *call) selectBusyKeys(keys []string, count int) (selected []string) {
	if slices.Contains(keys, c.queue.key) {
		selected = append(selected, c.queue.key)
	}
	for _, entry := range c.queue.lastRun.readEntries {
		if len(selected) < count && entry.Key != c.queue.key && slices.Contains(keys, entry.Key) && c.mayChangeSoon(entry) {
			selected = append(selected, entry.Key)
		}
	}
	return selected
}

// acquireTurn waits for the turn of the next run, if that needs one. It returns the reads that the run need not repeat.
func (a *attempt) acquireTurn(ctx context.Context) (knownReads, error) {
	q := &a.call.queue
	if a.turn = (activeTurn{}); q.needsAnchoredRun {
		defer func() { q.needsAnchoredRun, a.call.freshness = false, a.partitions.RequireFresh() }()
		return a.call.collectKnownReads(ctx)
	} else if q.key == "" {
		return nil, nil
	}
	key := q.key
	request, err := a.call.newTurnRequest(ctx, a.owner.ID)
	if q.key = ""; err != nil {
		return nil, err
	}
	known, err := a.call.collectKnownReads(ctx)
	ctx, step := a.beginConflict(ctx, key)
	defer step.EndStep()
	for err == nil && !a.turn.isGranted() {
		request.Backoff = time.Until(q.backoffEnd)
		if request.WaitTimeout = getRemainingTime(ctx) - a.call.getContendedCommitTime(ctx); request.WaitTimeout <= 0 {
			a.Telemetry.CountEvent(telemetry.CommitOverloaded)
			return nil, fmt.Errorf("%w: the wait for a contended key leaves too little time for the commit", failure.ErrDeadlineNear)
		}
		a.turn.Grant, err = a.partitions.Turns.AcquireTurn(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	a.turn.request, a.turn.startedAt, a.turn.needsRelease = request, time.Now(), true
	a.Telemetry.CountEvent(telemetry.CommitChained)
	known.addVersions(a.turn.Versions)
	return known, nil
}

// announceWrites passes the turn on if the Commit of all has to wait for other requests, or does not show the values that it writes.
func (a *attempt) announceWrites(ctx context.Context, run *Transaction, all items) error {
	t := &a.turn
	if !t.isGranted() || t.request.OutlastsCommit {
		return nil
	}
	hasOtherHead := slices.ContainsFunc(all.getRanges(), func(keys keyrange.Range) bool { return !t.View.Keys.ContainsRange(keys) })
	isPredictedUpload := func(write head.Write) bool {
		return len(write.Value) > head.MaxSmallPredictionSize && len(write.Value) <= head.MaxPredictionSize && t.includesKey(write.Key) && t.View.HasFormat(codec.Format3)
	}
	var writes []head.Write
	hasComputedValue := false
	for _, write := range all.writes {
		if !t.includesKey(write.Key) {
			continue
		}
		if !write.IsUnconditional() && write.Operation != head.OperationCheckLegacy {
			if predicted, found := run.predictWrite(write.Key); found {
				write, hasComputedValue = predicted, true
			}
		}
		if len(write.Value) > a.Settings.MaxInlineValueSize && !isPredictedUpload(write) {
			write.Value, write.IsExternal = "", true
		}
		writes = append(writes, write)
	}
	var delay time.Duration
	switch {
	case a.retained != nil:
	case hasOtherHead:
		delay = max(a.store.GetDelay(policy.PrewriteDuration), a.call.queue.prewriteDuration)
	case slices.ContainsFunc(writes, isPredictedUpload) || t.IsFromOwner && len(selectAbsenceChecks(all.writes)) > 0 && a.partitions.Planner.ShouldSearchAhead(t.View, true):
		delay = max(a.store.GetDelay(policy.PrewriteDuration)/2, a.call.queue.prewriteDuration) // It only uploads its values, and searches for its inserted keys.
	}
	if delay == 0 && !hasComputedValue {
		return nil
	}
	commit := &head.Request{Kind: head.KindCommit, Owner: a.owner, Writes: writes, Timestamp: a.Settings.GetWallMicros(), MinTimestamp: a.minTimestamp.GetValue()}
	t.endedAt = time.Now()
	if !a.partitions.Turns.AnnounceWrites(ctx, t.View, turn.Announcement{Commit: commit, Delay: delay}) {
		return &retryError{cause: telemetry.RetryStaleRead, staleKey: t.request.GetFirstKey()}
	}
	return nil
}

// passTurn records that the Commit has been sent. That ends the turn when it arrives.
func (t *activeTurn) passTurn(c *call) {
	if t.needsRelease = t.needsRelease && (t.request.OutlastsCommit || !t.IsFromOwner); t.request.OutlastsCommit {
		return
	}
	if t.endedAt.IsZero() {
		t.endedAt = time.Now()
	}
	c.queue.prewriteDuration = time.Since(t.endedAt)
}

// releaseTurn ends the turn, unless a Commit has.
func (t *activeTurn) releaseTurn(c *call) {
	if !t.isGranted() {
		return
	}
	t.endedAt = cmp.Or(t.endedAt, time.Now())
	if c.queue.turnDuration = t.endedAt.Sub(t.startedAt); t.needsRelease {
		t.needsRelease = false
		c.partitions.Turns.ReleaseTurn(t.View, &t.request)
	}
}

// isInTurn reports whether keys are in a range of the turn of the last run.
func (c *call) isInTurn(keys keyrange.Range) bool {
	return c.queue.lastRun != nil && c.queue.lastRun.turn.includesRange(keys)
}

// findHeadForWrite returns the head of key if that needs no request, or nil. It prefers the view that came with the turn: all waiters pay for each call during a turn.
func (c *call) findHeadForWrite(key string, freshness partition.Freshness) *partition.View {
	if t := c.queue.lastRun; t != nil && t.turn.isGranted() && t.turn.View.Keys.ContainsKey(key) && time.Since(t.turn.startedAt) < freshness.MaxAge {
		return t.turn.View
	}
	return c.partitions.Planner.FindHeadForWrite(key, freshness)
}
