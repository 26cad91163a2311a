package removal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// MinAge is the lowest age of a policy.
const MinAge = time.Second

// Policy is the retention of the keys in Keys that match Pattern.
type Policy struct {
	// Name describes the keys in log records.
	Name    string
	Keys    keyrange.Range
	Pattern keyrange.Pattern
	// MaxAge, if set, is the age at which a current value is deleted. HistoryAge, if set, is how
	// long a version is kept after it has ended. Otherwise it is kept until it has MaxAge.
	MaxAge, HistoryAge time.Duration

	// ExpireKey, if set, replaces the plain deletion of an expired key.
	ExpireKey func(run *engine.Run, key string)
	// IsRecordError, if set, selects the errors with which ExpireKey refuses a single key.
	IsRecordError func(error) bool
	// IsAuxiliaryKey, if set, selects the keys that only expire with another.
	IsAuxiliaryKey func(key string) bool
	// ListDependentRanges, if set, returns more keys whose history is trimmed, before that of Keys.
	ListDependentRanges func(context.Context) ([]keyrange.Range, error)
}

func (p *Policy) getPassInterval() time.Duration {
	age := min(cmp.Or(p.MaxAge, p.HistoryAge), cmp.Or(p.HistoryAge, p.MaxAge))
	return min(max(age/policy.RetentionPassesPerAge, policy.MinRetentionInterval), policy.MaxRemovalDelay)
}

func (p *Policy) getScope() registry.Scope { return registry.Scope{Keys: p.Keys, Pattern: p.Pattern} }

// getAges keeps an ended version for one more pass if HistoryAge is not set, for the cursors that are open.
func (p *Policy) getAges() registry.Ages {
	return registry.Ages{ValueAge: cmp.Or(p.MaxAge, registry.UnlimitedAge), VersionAge: cmp.Or(p.HistoryAge, p.MaxAge), EndAge: cmp.Or(p.HistoryAge, p.getPassInterval())}
}

// getIdentity is equal for the policies that select the same keys.
func (p *Policy) getIdentity() string {
	return fmt.Sprintf("%q %q %d", p.Keys, p.Pattern.Infix, p.Pattern.Records)
}

// declarations has the policies of one instance.
type declarations struct {
	mutex    sync.Mutex
	policies []*Policy
	// applyCallCount counts the running calls of ApplyPolicies.
	applyCallCount atomic.Int64
	// admittedAt is when admitBackgroundPass last returned true.
	admittedAt time.Time
}

// DeclarePolicy stores policy in the background, and makes the instance take part in applying it until it is closed.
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
	if slices.ContainsFunc(declared.policies, func(other *Policy) bool { return other.getScope().OverlapsScope(policy.getScope()) }) {
		return fmt.Errorf("%w: a retention is already declared for some of the keys", failure.ErrInvalidArgument)
	}
	declared.policies = append(declared.policies, policy)
	// Close waits for the first attempt, so that a short-lived instance stores its policies too.
	r.partitions.Tasks.StartTask(r.partitions.Settings.OperationTimeout, func(ctx context.Context) {
		isStored := r.storePolicy(ctx, policy) == nil
		r.partitions.Tasks.StartGoroutine(func(ctx context.Context) { r.schedulePasses(ctx, policy, isStored) })
	})
	return nil
}

func (r Remover) listPolicies() []*Policy {
	declared := engine.GetExtensionState[declarations](r.engine)
	declared.mutex.Lock()
	defer declared.mutex.Unlock()
	return declared.policies
}

// storePolicy stores the ages of policy that are longer than the stored ones, and logs any difference.
func (r Remover) storePolicy(ctx context.Context, policy *Policy) error {
	declared := policy.getAges()
	previous, err := r.registry.ExtendPolicy(ctx, policy.getScope(), declared)
	switch logger := r.partitions.Settings.Logger; {
	case err != nil || previous == declared:
	case declared.ExtendAges(previous) == declared:
		logger.InfoContext(ctx, "ledger: stored a retention policy", "policy", policy.Name, "previous", previous.String(), "stored", declared.String())
	default:
		logger.WarnContext(ctx, "ledger: the declared retention is shorter than the stored one, which applies until ShortenRetention is called",
			"policy", policy.Name, "declared", declared.String(), "stored", previous.String())
	}
	return err
}

// ShortenPolicies replaces the stored ages of each declared policy with the declared ones.
func (r Remover) ShortenPolicies(ctx context.Context) error {
	policies := r.listPolicies()
	if len(policies) == 0 {
		return fmt.Errorf("%w: the instance has declared no retention", failure.ErrInvalidArgument)
	}
	for _, policy := range policies {
		err := r.runStep(ctx, func(ctx context.Context) error {
			declared := policy.getAges()
			previous, err := r.registry.ReadAges(ctx, policy.getScope(), declared)
			if err != nil || previous == declared {
				return err
			}
			// The record precedes the PUT, which may apply even if the call fails.
			r.partitions.Settings.Logger.WarnContext(ctx, "ledger: shortening a retention policy", "policy", policy.Name, "previous", previous.String(), "stored", declared.String())
			return r.registry.ReplacePolicy(ctx, policy.getScope(), declared)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyPolicies runs the due sweeps of erasures, and one pass of each declared policy. The failure of one does not stop the others.
func (r Remover) ApplyPolicies(ctx context.Context) error {
	_, err := r.engine.GetSweepScheduler().RunDueSweeps(ctx)
	declared := engine.GetExtensionState[declarations](r.engine)
	declared.applyCallCount.Add(1)
	defer declared.applyCallCount.Add(-1)
	for _, policy := range r.listPolicies() {
		err = errors.Join(err, r.ApplyPolicy(ctx, policy))
	}
	return err
}

func (r Remover) getConfirmedTime() (time.Time, error) {
	now, isKnown := r.partitions.Store.GetConfirmedTime()
	if !isKnown {
		return now, fmt.Errorf("%w: retention needs a store that reports its time (objectstore.Clock), so that one wrong clock expires nothing early", failure.ErrInvalidArgument)
	}
	return now, nil
}

// ApplyPolicy runs one pass: it deletes the expired values, and then trims the history. Stored ages that are longer replace those of policy.
func (r Remover) ApplyPolicy(ctx context.Context, policy *Policy) error {
	now, err := r.getConfirmedTime()
	if err != nil {
		return err
	}
	var clocks clock.Reports
	err = r.runStep(ctx, func(ctx context.Context) (err error) {
		clocks, err = r.partitions.Store.LoadClockReports(ctx, r.partitions.Directory.Names)
		return err
	})
	if err != nil {
		return err
	}
	return r.ApplyPolicyAt(ctx, policy, func(age time.Duration) time.Time { return clocks.AdjustCutoff(now.Add(-age)) })
}

// ApplyPolicyAt is ApplyPolicy for which getCutoffTime returns the time up to which all commits are known to have an age.
func (r Remover) ApplyPolicyAt(ctx context.Context, policy *Policy, getCutoffTime func(age time.Duration) time.Time) error {
	var ages registry.Ages
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		ages, err = r.registry.ReadAges(ctx, policy.getScope(), policy.getAges())
		return err
	})
	if err != nil {
		return err
	}
	getCutoff := func(age time.Duration) uint64 { return uint64(max(getCutoffTime(age).UnixMicro(), 0)) }
	if ages.ValueAge != registry.UnlimitedAge {
		err = r.expireValues(ctx, policy, getCutoff(ages.ValueAge))
	}
	if errors.Is(err, failure.ErrReadOnly) {
		return err
	}
	return cmp.Or(r.runTrim(ctx, policy, registry.Trim{Scope: policy.getScope(), MaxTimestamp: getCutoff(ages.VersionAge), MaxEndTimestamp: getCutoff(ages.EndAge)}), err)
}

// runTrim removes the part of requested that no reader protects.
func (r Remover) runTrim(ctx context.Context, policy *Policy, requested registry.Trim) error {
	if err := r.partitions.Directory.RefuseStandby(); err != nil { // It gets the trims of its primary.
		return err
	}
	var trim registry.Trim
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		// An unfinished trim would refuse the restores of tenants.
		view, err := r.partitions.LoadHead(ctx, requested.Keys.Start, r.partitions.RequireFresh())
		if err != nil {
			return err
		}
		if view.IsReadOnly() {
			return failure.ErrReadOnly
		}
		trim, err = r.registry.BeginTrim(ctx, requested)
		return err
	})
	if err != nil {
		return err
	}
	if err := r.trimHistory(ctx, policy, newTrimPurge(trim)); err != nil {
		return err
	}
	return r.runStep(ctx, func(ctx context.Context) error { return r.registry.FinishTrim(ctx, trim) })
}

func newTrimPurge(trim registry.Trim) head.Purge {
	return head.Purge{
		Ranges: keyrange.Set{trim.Keys}, Scope: trim.Keys, Pattern: trim.Pattern, Removal: head.RemovalTrimmed,
		MaxTimestamp: trim.MaxTimestamp, MaxEndTimestamp: trim.MaxEndTimestamp, MaxStatusTimestamp: trim.MaxTimestamp,
	}
}

// trimHistory runs purge in the dependent ranges of policy, and then in its own keys.
func (r Remover) trimHistory(ctx context.Context, policy *Policy, purge head.Purge) error {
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
	purges, err := r.excludeProtectedHistory(ctx, policy, purge)
	if err != nil {
		return err
	}
	return r.TrimVersions(ctx, purges...)
}
