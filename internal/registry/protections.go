package registry

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// sharedID marks the protections that all feeds without a backlog share. Those are never released.
const sharedID = 0

// protection keeps trims from removing a version of keys that ends above timestamp.
type protection struct {
	id        uint64
	keys      keyrange.Range
	timestamp uint64
	// expiryTime is in Unix microseconds.
	expiryTime int64
	isFeed     bool
}

// limitCutoff returns the part of a trim up to cutoff that p allows. A consumer may fail at one cursor forever, so a feed's delay is bounded.
func (p protection) limitCutoff(cutoff uint64) uint64 {
	limit := p.timestamp
	if p.isFeed {
		limit = max(limit, cutoff-min(cutoff, uint64(policy.MaxRemovalDelay.Microseconds())))
	}
	return min(cutoff, limit)
}

var errProtectionExpired = fmt.Errorf("%w: the protection of the timestamp was not renewed for %v", failure.ErrHistoryUnavailable, policy.ProtectionDuration)

// NewProtectionID returns the ID of one reader's protection.
func (r Registry) NewProtectionID() uint64 { return max(r.store.Settings.GetRandom(), sharedID+1) }

// getExpiryTime uses the later of the instance's and the store's clock, and expireProtections the earlier.
// So one wrong clock ends no protection early.
func (r Registry) getExpiryTime(duration time.Duration) int64 {
	return r.store.GetLatestTime().Add(duration).UnixMicro()
}

// expireProtections also lowers the expiry times that a wrong clock has set.
func (r Registry) expireProtections(s *state) {
	now, isKnown := r.store.GetConfirmedTime()
	if !isKnown {
		// Such a store has no retention, and nothing confirms the instance's clock.
		now = r.store.Settings.GetWallTime().Add(-policy.MaxRemovalDelay)
	}
	s.protections = slices.DeleteFunc(s.protections, func(p protection) bool { return p.expiryTime < now.UnixMicro() })
	for index := 0; index < len(s.protections) && isKnown; index++ {
		s.protections[index].expiryTime = min(s.protections[index].expiryTime, r.getExpiryTime(policy.ProtectionDuration))
	}
}

func (s *state) findProtection(id uint64) (*protection, error) {
	index := slices.IndexFunc(s.protections, func(p protection) bool { return p.id == id })
	if index < 0 {
		return nil, errProtectionExpired
	}
	return &s.protections[index], nil
}

func (s *state) removeProtections(id uint64) {
	s.protections = slices.DeleteFunc(s.protections, func(p protection) bool { return p.id == id })
}

// AddProtection protects timestamp in keys for policy.ProtectionDuration. It returns the
// unfinished trims that precede the protection, and may still make timestamp unreadable. It omits
// those of a policy that has been extended since, because no later pass finishes them.
func (r Registry) AddProtection(ctx context.Context, id uint64, keys keyrange.Range, timestamp uint64) (unfinished []Trim, err error) {
	err = r.updateState(ctx, func(s *state) error {
		s.removeProtections(id)
		s.protections = append(s.protections, protection{id, keys, timestamp, r.getExpiryTime(policy.ProtectionDuration), false})
		unfinished = slices.DeleteFunc(slices.Clone(s.trims), func(trim Trim) bool {
			return trim.MaxEndTimestamp <= timestamp || !trim.Keys.OverlapsRange(keys) || r.exceedsAges(trim, s.getAges(trim.Scope))
		})
		return nil
	})
	return unfinished, err
}

func (r Registry) exceedsAges(trim Trim, ages Ages) bool {
	now := r.store.GetLatestTime()
	return now.Sub(time.UnixMicro(int64(trim.MaxTimestamp))) < ages.VersionAge || now.Sub(time.UnixMicro(int64(trim.MaxEndTimestamp))) < ages.EndAge
}

// RenewProtection returns ErrHistoryUnavailable if the protection has been dropped.
func (r Registry) RenewProtection(ctx context.Context, id uint64) error {
	return r.updateState(ctx, func(s *state) error {
		p, err := s.findProtection(id)
		if err == nil {
			p.expiryTime = r.getExpiryTime(policy.ProtectionDuration)
		}
		return err
	})
}

// ReleaseProtection ends a protection before its expiry.
func (r Registry) ReleaseProtection(ctx context.Context, id uint64) error {
	return r.updateState(ctx, func(s *state) error {
		s.removeProtections(id)
		return nil
	})
}

// futurePolicyKeys is the empty range of the shared protections that every new policy inherits.
var futurePolicyKeys = keyrange.Range{Start: "\x00", End: "\x00"}

func (s *state) hasPolicyFor(keys keyrange.Range) bool {
	return slices.ContainsFunc(s.policies, func(stored Policy) bool { return stored.Keys.ContainsRange(keys) })
}

// inheritProtections protects keys, unless they have a policy, for the running feeds. Those find the policy before that expires.
func (s *state) inheritProtections(keys keyrange.Range) {
	if s.hasPolicyFor(keys) {
		return
	}
	for _, p := range s.protections {
		isInherited := p.keys == futurePolicyKeys
		if p.keys = keys; isInherited && !slices.Contains(s.protections, p) {
			s.protections = append(s.protections, p)
		}
	}
}

// ProtectFeed replaces the protection of the feed id, which needs the changes of keys above timestamp. It protects the keys of
// whole policies, and futurePolicyKeys if some of keys have none. It writes no shared protection
// if another feed has recently done so, which bounds the PUTs for any count of feeds. It returns all policies.
func (r Registry) ProtectFeed(ctx context.Context, id uint64, keys keyrange.Set, timestamp uint64, isShared bool) (policies []Policy, err error) {
	ownerID := id
	if isShared {
		ownerID = sharedID
	}
	err = r.updateState(ctx, func(s *state) error {
		policies = s.policies
		s.removeProtections(id)
		minExpiryTime := r.getExpiryTime(policy.ProtectionDuration - policy.ProtectionRenewalInterval)
		protectRange := func(ownerID uint64, protected keyrange.Range) {
			if !slices.ContainsFunc(s.protections, func(p protection) bool {
				return (p.id == sharedID || p.id == id) && p.keys.ContainsRange(protected) && p.timestamp <= timestamp && p.expiryTime >= minExpiryTime
			}) {
				s.protections = append(s.protections, protection{ownerID, protected, timestamp, r.getExpiryTime(policy.ProtectionDuration), true})
			}
		}
		for _, stored := range s.policies {
			if keys.OverlapsRange(stored.Keys) {
				protectRange(ownerID, stored.Keys)
			}
		}
		if slices.ContainsFunc(keys, func(member keyrange.Range) bool { return !s.hasPolicyFor(member) }) {
			protectRange(sharedID, futurePolicyKeys)
		}
		return nil
	})
	return policies, err
}
