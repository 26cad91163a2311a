package registry

import (
	"context"
	"slices"
)

// ListPolicies returns the stored policies.
func (r Registry) ListPolicies(ctx context.Context) ([]Policy, error) {
	current, _, err := r.readState(ctx)
	if err != nil {
		return nil, err
	}
	return current.policies, nil
}

// InheritPolicies adds the policies of another database. Of overlapping policies, the longest ages apply.
func (r Registry) InheritPolicies(ctx context.Context, policies []Policy) error {
	return r.updateState(ctx, func(s *state) error {
		for _, inherited := range policies {
			if !slices.Contains(s.policies, inherited) {
				s.policies = append(s.policies, inherited)
			}
		}
		return nil
	})
}
