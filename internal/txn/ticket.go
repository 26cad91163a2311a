package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Without an owner, no process sees the whole queue for a key. A call's ticket is the time at which it joined, and
// the ID of its attempt carries that ticket into the version that it writes. A reader of the version so learns how long the
// winner has waited, and sends no PUT until it has waited almost as long. Only the oldest calls race, and the queue costs no write.
//
// Calls that arrive together have the same ticket. Each races for one round, and then backs off for a random time. A call
// with prewrites sees the intents of conflicting attempts, and skips a round in which there are enough older ones.

// raceState is what a call knows of the races for its key.
type raceState struct {
	// key is the recently rewritten key that the call rewrites too, or "". hasPrewrites means that it also writes other heads.
	key          string
	hasPrewrites bool
	// hasTicket means that the call has lost a race, or has waited for older calls.
	hasTicket bool
	// winnerQueueTime is that of the last version that the call has lost to or has deferred to.
	winnerQueueTime time.Duration
	// startedAt is the start of its first round. roundStartedAt is that of the current one, or zero.
	startedAt, roundStartedAt time.Time
}

const (
	// ticketMarker is the first byte of an ID with a ticket. The next three have the ticket in milliseconds, modulo ticketModulus.
	ticketMarker  = 0xa7
	ticketModulus = 1 << 24
)

// setTicket stores the call's ticket in id. The time for its prewrites is no wait, so it does not count.
func (c *call) setTicket(id *tree.TransactionID) {
	age := time.Since(c.startedAt)
	if c.queue.race.hasPrewrites {
		age -= max(time.Duration(c.lastPrewriteDuration.Load()), c.store.GetDelay(policy.PrewriteDuration))
	}
	ticket := c.partitions.GetMaxWallMicros()/1000 - uint64(age.Milliseconds())
	binary.BigEndian.PutUint32(id[:], ticketMarker*ticketModulus+uint32(ticket%ticketModulus))
}

// clearTicketMarker changes a random id that starts with ticketMarker, so that no reader decodes a ticket from it.
func clearTicketMarker(id *tree.TransactionID) {
	if id[0] == ticketMarker {
		id[0]--
	}
}

// getWinnerQueueTime returns for how long the writer of version has waited, or 0. A timestamp can be
// ahead of wallMicros. If that lead counted, each winner would pass on a longer wait than its own.
func getWinnerQueueTime(version *tree.Entry, wallMicros uint64) time.Duration {
	ticket := uint64(binary.BigEndian.Uint32(version.Transaction[:]))
	queueTime := time.Duration((min(version.Timestamp, wallMicros)/1000-ticket)%ticketModulus) * time.Millisecond
	if version.Transaction[0] != ticketMarker || queueTime > policy.MaxQueueTime {
		return 0
	}
	return queueTime
}

// deferToOlderCalls reports whether t has rewritten a key that older calls are racing for. The next attempt then waits for them.
// A run that follows another of this instance shares the PUT of that, and so need not wait.
func (c *call) deferToOlderCalls(ctx context.Context, t *Transaction) bool {
	q := &c.queue
	if !c.partitions.Turns.ExpectsRace(t.turn.Grant) || q.lossCount > 0 || t.hasIntents || t.turn.hasPrediction() || !t.fitsTurn() {
		return false
	}
	versions := q.listReadVersions()
	for index := range versions {
		version := &versions[index]
		if !q.isRewritten(version.Key) || !c.isRecentRewrite(version) {
			continue
		}
		keys, _ := c.partitions.Planner.SelectKeysInHead(ctx, version.Key, t.ListWrittenKeys()) // The plan meets the same error.
		q.race.key, q.race.hasPrewrites = version.Key, len(keys) < len(t.writes)
		wallMicros := c.partitions.GetMaxWallMicros()
		idleTime := time.Duration(wallMicros-version.Timestamp) * time.Microsecond
		q.race.winnerQueueTime = getWinnerQueueTime(version, wallMicros)
		wait := policy.GetTicketWait(time.Since(c.startedAt), q.race.winnerQueueTime, idleTime, getRemainingTime(ctx)-2*c.getContendedCommitTime(ctx), c.store.GetSlowRoundTrip())
		if wait > 0 {
			q.key, q.backoffEnd, q.race.hasTicket = version.Key, time.Now().Add(wait), true
			return true
		}
	}
	return false
}

// listConflictingAttempts returns the attempts with tickets that have intents in the head of p and share the status object of a. It sends no lookup.
func (a *attempt) listConflictingAttempts(p *part) (others []conflict.Blocker) {
	for index := 0; a.call.queue.race.hasPrewrites && index < len(p.view.Intents); index++ {
		if owner := p.view.Intents[index].Owner; owner.ID[0] == ticketMarker && a.statusView.Keys.ContainsKey(owner.PrimaryKey) {
			other := conflict.Blocker{Owner: owner}
			if position := slices.IndexFunc(a.statusView.Statuses, func(status head.Status) bool { return status.Attempt == owner.Attempt }); position >= 0 {
				other.Status = a.statusView.Statuses[position]
			}
			others = append(others, other)
		}
	}
	return others
}

// listAttemptsToResolve returns the conflicting attempts that have ended, whose Resolves the Prewrite of p carries.
// A run that follows another of this instance leaves them to that: hundreds of runs would each queue hundreds of Resolves.
func (a *attempt) listAttemptsToResolve(p *part) []conflict.Blocker {
	if a.turn.hasPrediction() {
		return nil
	}
	return slices.DeleteFunc(a.listConflictingAttempts(p), conflict.Blocker.IsPending)
}

// skipContendedRound reports whether the heads of the plan show enough older conflicting attempts. The call then backs off without its prewrites.
func (a *attempt) skipContendedRound(ctx context.Context) bool {
	isContended := !a.turn.hasPrediction() && slices.ContainsFunc(a.plan.prewrites, func(p *part) bool {
		return len(slices.DeleteFunc(a.listConflictingAttempts(p), func(other conflict.Blocker) bool {
			return !other.HasPriorityOver(&a.owner) || !a.resolver.MayBeRunning(other)
		})) >= policy.MaxOlderAttemptCount
	})
	if isContended {
		a.call.queue.key = a.call.queue.race.key
		a.recordLostRace(ctx)
	}
	return isContended
}

// recordLostRace sets a backoff if the end of a is that of the call's round. An attempt that can retain its intents is a whole round.
func (a *attempt) recordLostRace(ctx context.Context) {
	race, roundTrip := &a.call.queue.race, a.store.GetSlowRoundTrip()
	race.roundStartedAt = cmp.Or(race.roundStartedAt, a.lease.startedAt, time.Now())
	race.startedAt, race.hasTicket = cmp.Or(race.startedAt, race.roundStartedAt), true
	isSkipped := len(a.plan.prewrites) > 0 && len(a.prewritten) == 0
	if isSkipped || len(a.prewritten) > 0 && !a.call.hasVaryingPrewrites || time.Since(race.roundStartedAt) >= policy.GetRaceRoundDuration(roundTrip) {
		// A winner that has hardly waited shows that few instances race. A long backoff would leave the key to younger calls.
		backoff := a.Settings.AddJitter(policy.GetRoundBackoff(min(time.Since(race.startedAt), race.winnerQueueTime), getRemainingTime(ctx), roundTrip))
		race.roundStartedAt, a.call.queue.backoffEnd = time.Time{}, time.Now().Add(backoff)
	}
}
