package registry

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Scope is the keys in Keys that match Pattern.
type Scope struct {
	Keys    keyrange.Range
	Pattern keyrange.Pattern
}

// OverlapsScope reports whether a key is in both scopes. The different patterns of policies select different keys.
func (s Scope) OverlapsScope(other Scope) bool {
	return s.Pattern == other.Pattern && s.Keys.OverlapsRange(other.Keys)
}

// UnlimitedAge is the ValueAge of a policy that deletes no current value.
const UnlimitedAge = time.Duration(math.MaxInt64)

// Ages is how long a policy keeps data. A higher field never keeps less.
type Ages struct {
	// ValueAge is the time after its last write at which a current value is deleted.
	ValueAge time.Duration
	// A version is removed once it was written VersionAge ago, and replaced or deleted EndAge ago.
	VersionAge, EndAge time.Duration
}

// ExtendAges returns the ages that keep all that a or other keeps.
func (a Ages) ExtendAges(other Ages) Ages {
	return Ages{max(a.ValueAge, other.ValueAge), max(a.VersionAge, other.VersionAge), max(a.EndAge, other.EndAge)}
}

// String describes a for a log record.
func (a Ages) String() string {
	history := fmt.Sprintf("earlier versions %v after their write and %v after their end", a.VersionAge, a.EndAge)
	switch a.ValueAge {
	case 0:
		return "none"
	case UnlimitedAge:
		return "values without limit, " + history
	default:
		return fmt.Sprintf("values %v, %s", a.ValueAge, history)
	}
}

// GetMinCursorTimestamp returns the lowest timestamp that a cursor should have at now. It rises in steps that all readers share.
func (a Ages) GetMinCursorTimestamp(now time.Time) uint64 {
	return uint64(max(now.Truncate(max(a.EndAge/policy.CursorAgeDivisor, policy.MinCursorAge)).UnixMicro(), 0))
}

// Policy is a stored retention policy.
type Policy struct {
	Scope
	Ages
}

// getAges returns the longest ages that are stored for any key of scope.
func (s *state) getAges(scope Scope) (ages Ages) {
	for _, stored := range s.policies {
		if stored.OverlapsScope(scope) {
			ages = ages.ExtendAges(stored.Ages)
		}
	}
	return ages
}

// ExtendPolicies stores the ages of policies with one PUT, as far as they are longer than the stored ones. It returns the ages that applied before.
func (r Registry) ExtendPolicies(ctx context.Context, policies ...Policy) (previous []Ages, err error) {
	previous = make([]Ages, len(policies))
	err = r.updateState(ctx, func(s *state) error {
		for position, next := range policies {
			s.inheritProtections(next.Keys)
			previous[position] = s.getAges(next.Scope)
			index := slices.IndexFunc(s.policies, func(stored Policy) bool { return stored.Scope == next.Scope })
			if index < 0 {
				index, s.policies = len(s.policies), append(s.policies, Policy{Scope: next.Scope})
			}
			s.policies[index].Ages = s.policies[index].ExtendAges(next.Ages)
		}
		return nil
	})
	return previous, err
}

// ReplacePolicy stores ages for scope, even if they are shorter. Other policies keep their ages for the keys outside scope.
func (r Registry) ReplacePolicy(ctx context.Context, scope Scope, ages Ages) error {
	return r.updateState(ctx, func(s *state) error {
		s.inheritProtections(scope.Keys)
		kept := []Policy{{scope, ages}}
		for _, stored := range s.policies {
			if !stored.OverlapsScope(scope) {
				kept = append(kept, stored)
				continue
			}
			for keys, isReplaced := range (keyrange.Set{scope.Keys}).DivideRange(stored.Keys) {
				if !isReplaced {
					kept = append(kept, Policy{Scope{keys, stored.Pattern}, stored.Ages})
				}
			}
		}
		s.policies = kept
		return nil
	})
}

// ReadPolicies returns the stored policies.
func (r Registry) ReadPolicies(ctx context.Context) ([]Policy, error) {
	current, _, err := r.readState(ctx)
	if err != nil {
		return nil, err
	}
	return current.policies, nil
}

// ReadAges returns the longest of declared and the ages that are stored for any key of scope.
func (r Registry) ReadAges(ctx context.Context, scope Scope, declared Ages) (Ages, error) {
	current, _, err := r.readState(ctx)
	if err != nil {
		return Ages{}, err
	}
	return declared.ExtendAges(current.getAges(scope)), nil
}

// Trim removes the versions of Scope that were written by MaxTimestamp and had ended by MaxEndTimestamp.
type Trim struct {
	Scope
	MaxTimestamp, MaxEndTimestamp uint64
}

// BeginTrim registers and returns the part of requested that leaves every protected timestamp readable.
func (r Registry) BeginTrim(ctx context.Context, requested Trim) (allowed Trim, err error) {
	err = r.updateState(ctx, func(s *state) error {
		r.expireProtections(s)
		s.inheritProtections(requested.Keys) // A declaration is stored in the background.
		allowed = requested
		for _, p := range s.protections {
			if p.keys.OverlapsRange(allowed.Keys) && allowed.Pattern.MayMatchRange(p.keys) {
				allowed.MaxEndTimestamp = min(allowed.MaxEndTimestamp, p.limitCutoff(requested.MaxEndTimestamp))
			}
		}
		allowed.MaxTimestamp = min(allowed.MaxTimestamp, allowed.MaxEndTimestamp)
		index := slices.IndexFunc(s.trims, func(other Trim) bool { return other.Scope == allowed.Scope })
		if index < 0 {
			index, s.trims = len(s.trims), append(s.trims, allowed)
		}
		s.trims[index] = allowed.extendTrim(s.trims[index])
		return nil
	})
	return allowed, err
}

func (t Trim) extendTrim(other Trim) Trim {
	return Trim{t.Scope, max(t.MaxTimestamp, other.MaxTimestamp), max(t.MaxEndTimestamp, other.MaxEndTimestamp)}
}

// FinishTrim records that no version that trim selects remains.
func (r Registry) FinishTrim(ctx context.Context, trim Trim) error {
	return r.updateState(ctx, func(s *state) error {
		s.trims = slices.DeleteFunc(s.trims, func(other Trim) bool { return other.extendTrim(trim) == trim })
		return nil
	})
}
