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
	"github.com/nuvola-fleet/ledger/internal/jobs"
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
	// storedCount is the length of the prefix of policies that is stored.
	storedCount int
	// attemptEnded is closed when the current attempt to store the others ends. It is nil while no task stores policies.
	attemptEnded chan struct{}
	// isRegistryUnusable means that the last attempt has failed before its timeout.
	isRegistryUnusable bool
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
	r.startStorage(declared)
	return nil
}

func (r Remover) listPolicies() []*Policy {
	declared := engine.GetExtensionState[declarations](r.engine)
	declared.mutex.Lock()
	defer declared.mutex.Unlock()
	return declared.policies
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
	ages, err := r.readAges(ctx, policy)
	if err != nil {
		return err
	}
	// A commit with a slow clock then either gets a timestamp above every cutoff, or has stored its report before the next step.
	if err := r.advanceClocks(ctx, policy, now.Add(-min(ages.ValueAge, ages.VersionAge, ages.EndAge))); err != nil {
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
	return r.applyAges(ctx, policy, ages, func(age time.Duration) time.Time { return clocks.AdjustCutoff(now.Add(-age)) })
}

// ApplyPolicyAt is ApplyPolicy for which getCutoffTime returns the time up to which all commits are known to have an age.
func (r Remover) ApplyPolicyAt(ctx context.Context, policy *Policy, getCutoffTime func(age time.Duration) time.Time) error {
	ages, err := r.readAges(ctx, policy)
	if err != nil {
		return err
	}
	return r.applyAges(ctx, policy, ages, getCutoffTime)
}

func (r Remover) readAges(ctx context.Context, policy *Policy) (ages registry.Ages, err error) {
	err = r.runStep(ctx, func(ctx context.Context) (err error) {
		ages, err = r.registry.ReadAges(ctx, policy.getScope(), policy.getAges())
		return err
	})
	return ages, err
}

// requireWritable returns ErrReadOnly in a standby, which gets the trims of its primary, and in a read-only database.
func (r Remover) requireWritable(ctx context.Context, policy *Policy) error {
	if err := r.partitions.Directory.RefuseStandby(); err != nil {
		return err
	}
	return r.runStep(ctx, func(ctx context.Context) error {
		view, err := r.partitions.LoadHead(ctx, policy.Keys.Start, r.partitions.RequireFresh())
		if err == nil && view.IsReadOnly() {
			return failure.ErrReadOnly
		}
		return err
	})
}

// advanceClocks keeps the later commits of the keys of policy, and of its dependent ranges, above cutoff.
func (r Remover) advanceClocks(ctx context.Context, policy *Policy, cutoff time.Time) (err error) {
	if err := r.requireWritable(ctx, policy); err != nil {
		return err
	}
	var ranges []keyrange.Range
	if policy.ListDependentRanges != nil {
		if ranges, err = policy.ListDependentRanges(ctx); err != nil {
			return err
		}
	}
	return jobs.AdvanceClocks(ctx, r.engine, keyrange.NewSet(append(ranges, policy.Keys)...), uint64(max(cutoff.UnixMicro(), 0)))
}

func (r Remover) applyAges(ctx context.Context, policy *Policy, ages registry.Ages, getCutoffTime func(age time.Duration) time.Time) (err error) {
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
	if err := r.requireWritable(ctx, policy); err != nil { // An unfinished trim would refuse the restores of tenants.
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
