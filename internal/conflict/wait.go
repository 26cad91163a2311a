package conflict

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Blocker is an attempt whose intent conflicts with a transaction.
type Blocker struct {
	head.Owner
	// IntentView is a head that has the intent.
	IntentView *partition.View
	// Status is the latest one that is known.
	Status head.Status
	// Blocked is the first items that it was found to block, or nil.
	Blocked BlockedItems
	// headStarts has the start keys of all heads in which it blocks, and locks its locks there.
	headStarts []string
	locks      []head.Lock
}

// BlockedItems is reads and writes in one head.
type BlockedItems interface {
	// FindConflictKey returns a key on which the attempt blocker conflicts with the items, or "".
	FindConflictKey(blocker tree.TransactionID) string
}

// FindConflictKey returns a key on which the first pending one of blockers conflicts, or "".
func FindConflictKey(blockers []Blocker) string {
	for index := range blockers {
		if b := &blockers[index]; b.IsPending() && b.Blocked != nil {
			return b.Blocked.FindConflictKey(b.ID)
		}
	}
	return ""
}

// blockerWait is the state of one wait for a blocker.
type blockerWait struct {
	*Blocker
	pollCount  int
	needsAbort bool
	woundAt    time.Time
}

// IsPending reports whether the attempt may still commit.
func (b Blocker) IsPending() bool { return b.Status.State == head.StatePending }

// AddBlockers appends the owners of intents in intentView to blockers, unless that has them.
func AddBlockers(blockers []Blocker, intentView *partition.View, owners ...head.Owner) []Blocker {
	for _, owner := range owners {
		index := slices.IndexFunc(blockers, func(b Blocker) bool { return b.ID == owner.ID })
		if index < 0 {
			index, blockers = len(blockers), append(blockers, Blocker{Owner: owner})
		}
		if b := &blockers[index]; !slices.Contains(b.headStarts, intentView.Keys.Start) {
			b.IntentView, b.headStarts = intentView, append(b.headStarts, intentView.Keys.Start)
			if in := intentView.FindIntent(owner.ID); in != nil { // A partial view may lack it.
				b.locks = append(b.locks, in.Locks...)
			}
		}
	}
	return blockers
}

// LoadStatuses sets the status of each of blockers.
func (r *Resolver) LoadStatuses(ctx context.Context, blockers []Blocker) error {
	return background.RunParallel(ctx, len(blockers), func(ctx context.Context, index int) (err error) {
		b := &blockers[index]
		b.Status, err = r.GetStatus(ctx, b.IntentView, &b.Owner)
		return err
	})
}

// WaitForBlockers returns once the status of each of blockers is final. It aborts one whose lease expires. It
// also aborts one that is younger than waiter after policy.WoundDelay, which bounds the wait of the oldest transaction.
func (r *Resolver) WaitForBlockers(ctx context.Context, waiter *head.Owner, blockers []Blocker) error {
	return r.WaitForBlockersUnless(ctx, waiter, blockers, func(Blocker) bool { return false })
}

// WaitForBlockersUnless is WaitForBlockers that also returns as soon as shouldStop is true for one of blockers.
func (r *Resolver) WaitForBlockersUnless(ctx context.Context, waiter *head.Owner, blockers []Blocker, shouldStop func(Blocker) bool) error {
	isOver := func() bool {
		return !slices.ContainsFunc(blockers, Blocker.IsPending) || slices.ContainsFunc(blockers, shouldStop)
	}
	if isOver() {
		return nil
	}
	r.Telemetry.CountEvent(telemetry.IntentBlocked)
	ctx, step := telemetry.BeginConflict(ctx, blockers[0].IntentView.Keys.Start, FindConflictKey(blockers))
	defer step.EndStep()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waits := make([]blockerWait, len(blockers))
	for index := range waits {
		waits[index] = blockerWait{Blocker: &blockers[index], woundAt: time.Now().Add(r.Store.GetDelay(policy.WoundDelay))}
		waits[index].needsAbort = r.isOverdue(waiter, &waits[index])
	}
	replies, progressAt, timer := make(chan pollReply, policy.MaxStatusPollCount*len(blockers)), time.Now(), time.NewTimer(0)
	defer timer.Stop()
	turnCount := 0
	for freshness := r.Partitions.RequireFresh(); !isOver(); {
		select {
		case <-timer.C:
			if turnCount == 0 {
				turnCount = countTurns(r.selectQueued(blockers))
			}
			pause := time.Duration(math.MaxInt64)
			for index := range blockers {
				if b := &waits[index]; b.IsPending() {
					r.startPoll(ctx, b, freshness, replies)
					pause = min(pause, policy.GetStatusPollInterval(time.Since(progressAt), r.Store.GetSlowRoundTrip(), b.IsWide(), turnCount))
				}
			}
			freshness = r.Partitions.RequireFresh() // The waiters of one process share the GETs that are sent during the pause.
			timer.Reset(pause)
		case reply := <-replies:
			if reply.err != nil {
				return reply.err
			}
			if b := reply.blocker; b.IsPending() {
				b.Status, b.pollCount = reply.status, b.pollCount-1
				if b.needsAbort = r.isOverdue(waiter, b); !b.IsPending() {
					progressAt, turnCount = time.Now(), 0
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

type pollReply struct {
	blocker *blockerWait
	status  head.Status
	err     error
}

// startPoll looks up b, or aborts it, without waiting for the replies to earlier polls.
func (r *Resolver) startPoll(ctx context.Context, b *blockerWait, freshness partition.Freshness, replies chan<- pollReply) {
	if b.pollCount >= policy.MaxStatusPollCount {
		return
	}
	owner, needsAbort := b.Owner, b.needsAbort
	if b.pollCount++; needsAbort {
		b.pollCount += 2 * policy.MaxStatusPollCount // The reply is final.
	}
	r.Tasks.StartGoroutine(func(context.Context) {
		reply := pollReply{blocker: b}
		var wasPending bool
		if !needsAbort {
			reply.status, _, reply.err = r.loadStatus(ctx, owner.Attempt, freshness)
		} else if reply.status, wasPending, reply.err = r.AbortAttempt(ctx, owner.Attempt); wasPending && reply.err == nil {
			r.startResolvingParticipants(&owner, reply.status)
		}
		replies <- reply
	})
}

// isOverdue notes a renewal in the status of b, and reports whether waiter should abort it.
func (r *Resolver) isOverdue(waiter *head.Owner, b *blockerWait) bool {
	now := time.Now()
	renewedAt, duration := getLease(&b.Owner, b.Status)
	var waited time.Duration
	if startedAt, found, _ := r.waitStarts.PeekOrAdd(leaseID{b.ID, renewedAt}, now); found {
		waited = time.Since(startedAt)
	}
	// The age of the lease comes from another clock, so it cannot shorten the wait below a quarter of the expiry.
	return waited >= duration || waited >= toDuration(b.Expiry)/4 && r.getAge(renewedAt) >= duration ||
		waiter.HasPriorityOver(&b.Owner) && !now.Before(b.woundAt)
}
