package conflict

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// MeasureQueue describes the queued attempts among blockers. It omits the leading ones
// whose leases have expired, so that the caller goes on to abort those. It seldom needs a lookup.
func (r *Resolver) MeasureQueue(ctx context.Context, blockers []Blocker) (_ policy.Queue, err error) {
	queue := r.selectQueued(blockers)
	slices.SortFunc(queue, func(first, second Blocker) int { return cmp.Compare(first.Priority, second.Priority) })
	for ; len(queue) > 0; queue = queue[1:] {
		first := queue[0]
		if !r.hasLease(&first.Owner, first.Status) {
			if first.Status, _, err = r.loadStatus(ctx, first.Attempt, partition.Freshness{MaxAge: toDuration(first.Expiry) / 4}); err != nil {
				return policy.Queue{}, err
			}
		}
		if r.hasLease(&first.Owner, first.Status) {
			return policy.Queue{TurnCount: countTurns(queue), Delay: r.getAge(first.CreatedAt)}, nil
		}
	}
	return policy.Queue{}, nil
}

// countTurns returns the length of the longest chain in queue in which each attempt has to wait for the previous one.
func countTurns(queue []Blocker) (turnCount int) {
	// lastTurns has the last turns with any lock, and with an exclusive lock, on some keys.
	type lastTurns struct{ locked, exclusive int }
	byKey, byRange := map[keyrange.Range]lastTurns{}, map[keyrange.Range]lastTurns{}
	for _, b := range queue {
		turn := 1
		for _, lock := range b.locks {
			followTurns := func(last lastTurns) {
				if turn = max(turn, last.exclusive+1); lock.IsExclusive {
					turn = max(turn, last.locked+1)
				}
			}
			followOverlapping := func(earlier map[keyrange.Range]lastTurns) {
				for keys, last := range earlier {
					if keys.OverlapsRange(lock.Keys) {
						followTurns(last)
					}
				}
			}
			if followOverlapping(byRange); lock.Keys.IsSingleKey() {
				followTurns(byKey[lock.Keys])
			} else {
				followOverlapping(byKey)
			}
		}
		for _, lock := range b.locks {
			turns := byRange
			if lock.Keys.IsSingleKey() {
				turns = byKey
			}
			last := turns[lock.Keys]
			if last.locked = max(last.locked, turn); lock.IsExclusive {
				last.exclusive = turn
			}
			turns[lock.Keys] = last
		}
		turnCount = max(turnCount, turn)
	}
	return turnCount
}

// HasQueue reports whether attempts among blockers are waiting for their turn. A single one with advisory locks is no
// reason for others to queue too: turns take longer than races, so a queue would outlast the contention that started it.
func (r *Resolver) HasQueue(blockers []Blocker) bool { return r.CountQueued(blockers) > 1 }

// CountQueued returns how many of blockers have a position in a queue.
func (r *Resolver) CountQueued(blockers []Blocker) int { return len(r.selectQueued(blockers)) }

// selectQueued returns those of blockers that have advisory locks, and are not known to have ended.
func (r *Resolver) selectQueued(blockers []Blocker) []Blocker {
	return slices.DeleteFunc(slices.Clone(blockers), func(b Blocker) bool {
		return !slices.ContainsFunc(b.locks, func(lock head.Lock) bool { return lock.IsAdvisory }) || r.finalStatuses.Contains(b.Attempt)
	})
}
