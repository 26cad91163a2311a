package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Any count of Commits can write one key in one PUT, whereas an intent blocks the key for two round trips.
// An instance therefore remembers the keys on which intents have blocked it, and makes their head its status object.

const maxContendedKeyCount = 1024

func (d *dependencies) isKeyContended(key string) bool {
	if d.store.GetUptime() >= time.Duration(d.contentionExpiry.GetValue()) {
		return false
	}
	blockedAt, found := d.contendedKeys.Peek(key)
	return found && time.Since(blockedAt) < policy.ContendedKeyMemory
}

func (d *dependencies) hasContendedWrite(p *part) bool {
	return slices.ContainsFunc(p.writes, func(write head.Write) bool { return d.isKeyContended(write.Key) })
}

// recordContendedKeys remembers the keys that both parts and running blockers write. It reports whether another
// attempt should start at once, because that has a contended key in its Commit and this one has none.
func (a *attempt) recordContendedKeys(blockers []conflict.Blocker, parts ...*part) (shouldReplan bool) {
	isPrewriteContended := false
	for _, p := range parts {
		for _, write := range p.writes[:min(len(p.writes), policy.MaxRequestedKeyCount)] {
			writesKey := func(b conflict.Blocker) bool {
				in := p.view.FindIntent(b.ID)
				return a.resolver.MayBeRunning(b) && in != nil && (in.HasWriteIn(keyrange.ForKey(write.Key)) ||
					slices.Contains(in.Locks, head.Lock{Keys: keyrange.ForKey(write.Key), IsExclusive: true, IsAdvisory: true}))
			}
			if !write.IsAbsenceCheck() && !isAppend(write) && !isSubtotal(write) && slices.ContainsFunc(blockers, writesKey) {
				a.contendedKeys.Add(strings.Clone(write.Key), time.Now())
				a.contentionExpiry.RaiseValue(uint64(a.store.GetUptime() + policy.ContendedKeyMemory))
				isPrewriteContended = isPrewriteContended || !p.isCommit
			}
		}
	}
	c := a.call
	return isPrewriteContended && !c.hasReplanned && !c.isLocking && a.repair == nil && !a.owner.IsWide() && !a.turn.isGranted() && !a.hasContendedWrite(a.plan.commit)
}

// isRacingWithoutTurn reports whether t is too large for a turn, and rewrites a key that a closure has just rewritten.
// Through a combiner alone it would lose to each conflicting call that is retrying, because those send their own PUTs.
func (d *dependencies) isRacingWithoutTurn(t *Transaction) bool {
	return !t.fitsTurn() && slices.ContainsFunc(t.readEntries, func(entry tree.Entry) bool {
		return d.isRecentRewrite(&entry) && len(t.writes[entry.Key]) > 0
	})
}

func (d *dependencies) isRecentRewrite(version *tree.Entry) bool {
	return version.Flags&head.FlagReadModifyWrite != 0 &&
		version.Timestamp+uint64(d.store.GetDelay(policy.ContentionMemory).Microseconds()) > d.partitions.GetMaxWallMicros()
}
