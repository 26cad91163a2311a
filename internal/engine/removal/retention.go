package removal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// MinAge is the lowest age of a policy.
const MinAge = time.Second

// Policy is the retention of the keys in Keys that match Pattern.
type Policy struct {
	Keys    keyrange.Range
	Pattern keyrange.Pattern
	// MaxAge, if set, is the age at which a current value is deleted. HistoryAge, if set, is how
	// long a version is kept after it has ended. Otherwise it is kept until it has MaxAge.
	MaxAge, HistoryAge time.Duration

	// ExpireKey, if set, replaces the plain deletion of an expired key.
	ExpireKey func(run *engine.Run, key string)
	// IsAuxiliaryKey, if set, selects the keys that only expire with another.
	IsAuxiliaryKey func(key string) bool
	// ListDependentRanges, if set, returns more keys whose history is trimmed, before that of Keys.
	ListDependentRanges func(context.Context) ([]keyrange.Range, error)
}

func (p *Policy) getPassInterval() time.Duration {
	age := min(cmp.Or(p.MaxAge, p.HistoryAge), cmp.Or(p.HistoryAge, p.MaxAge))
	return min(max(age/policy.RetentionPassesPerAge, policy.MinRetentionInterval), policy.MaxRetentionInterval)
}

// getIdentity is equal for the policies that select the same keys.
func (p *Policy) getIdentity() string {
	return fmt.Sprintf("%q %q %d", p.Keys, p.Pattern.Infix, p.Pattern.Records)
}

// declarations has the policies of one instance.
type declarations struct {
	mutex    sync.Mutex
	policies []*Policy
}

// DeclarePolicy makes the instance take part in applying policy until it is closed.
func (r Remover) DeclarePolicy(policy *Policy) error {
	isInvalid := func(age time.Duration) bool { return age != 0 && age < MinAge }
	if isInvalid(policy.MaxAge) || isInvalid(policy.HistoryAge) || policy.MaxAge == 0 && policy.HistoryAge == 0 {
		return fmt.Errorf("%w: MaxAge is %v and HistoryAge is %v; each must be 0 or at least %v, and one must be set",
			failure.ErrInvalidArgument, policy.MaxAge, policy.HistoryAge, MinAge)
	}
	if r.partitions.Tasks.IsDraining() {
		return failure.ErrClosed
	}
	if _, err := r.getConfirmedTime(); err != nil {
		return err
	}
	declared := engine.GetExtensionState[declarations](r.engine)
	declared.mutex.Lock()
	defer declared.mutex.Unlock()
	if slices.ContainsFunc(declared.policies, func(other *Policy) bool {
		return other.Keys.OverlapsRange(policy.Keys) && other.Pattern == policy.Pattern
	}) {
		return fmt.Errorf("%w: a retention is already declared for some of the keys", failure.ErrInvalidArgument)
	}
	declared.policies = append(declared.policies, policy)
	r.partitions.Tasks.StartGoroutine(func(ctx context.Context) { r.schedulePasses(ctx, policy) })
	return nil
}

// ApplyPolicies runs one pass of each declared policy.
func (r Remover) ApplyPolicies(ctx context.Context) error {
	declared := engine.GetExtensionState[declarations](r.engine)
	declared.mutex.Lock()
	policies := declared.policies
	declared.mutex.Unlock()
	for _, policy := range policies {
		if err := r.ApplyPolicy(ctx, policy); err != nil {
			return err
		}
	}
	return nil
}

func (r Remover) getConfirmedTime() (time.Time, error) {
	now, isKnown := r.partitions.Store.GetConfirmedTime()
	if !isKnown {
		return now, fmt.Errorf("%w: retention needs a store that reports its time (objectstore.Clock), so that one wrong clock expires nothing early", failure.ErrInvalidArgument)
	}
	return now, nil
}

// ApplyPolicy runs one pass: it deletes the expired values, and then trims the history.
func (r Remover) ApplyPolicy(ctx context.Context, policy *Policy) error {
	now, err := r.getConfirmedTime()
	if err != nil {
		return err
	}
	return r.ApplyPolicyAt(ctx, policy, now)
}

// ApplyPolicyAt is ApplyPolicy for a time that is known to have been reached.
func (r Remover) ApplyPolicyAt(ctx context.Context, policy *Policy, now time.Time) error {
	getCutoff := func(age time.Duration) uint64 { return uint64(max(now.Add(-age).UnixMicro(), 0)) }
	if policy.MaxAge != 0 {
		if err := r.expireValues(ctx, policy, getCutoff(policy.MaxAge)); err != nil {
			return err
		}
	}
	// Without HistoryAge, an ended version outlasts one more pass, for the cursors that are open.
	purge := head.Purge{
		Ranges: keyrange.Set{policy.Keys}, Scope: policy.Keys, Pattern: policy.Pattern, Removal: head.RemovalTrimmed,
		MaxTimestamp:    getCutoff(cmp.Or(policy.HistoryAge, policy.MaxAge)),
		MaxEndTimestamp: getCutoff(cmp.Or(policy.HistoryAge, policy.getPassInterval())),
	}
	purge.MaxStatusTimestamp = purge.MaxTimestamp
	if policy.ListDependentRanges != nil {
		ranges, err := policy.ListDependentRanges(ctx)
		if err != nil {
			return err
		}
		purges := slices.Repeat([]head.Purge{purge}, len(ranges))
		for index, keys := range ranges {
			purges[index].Ranges, purges[index].Scope, purges[index].Pattern = keyrange.Set{keys}, keys, keyrange.Pattern{}
		}
		if err := r.TrimVersions(ctx, purges...); err != nil {
			return err
		}
	}
	return r.TrimVersions(ctx, purge)
}
