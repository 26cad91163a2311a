package registry

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Retention is the part of a registry that a copy of its database inherits. The other protections and the trims belong to running calls.
type Retention struct {
	Policies []Policy
	// Feeds has the protections of the feeds, whose cursors are valid in the copy too.
	Feeds []FeedProtection
}

// FeedProtection has the lowest timestamp that a feed has protected in keys.
type FeedProtection struct {
	keys      keyrange.Range
	timestamp uint64
}

// PutFeedProtection appends p.
func PutFeedProtection(e *codec.Encoder, p FeedProtection) {
	e.PutRange(p.keys)
	e.PutUint(p.timestamp)
}

// GetFeedProtection reads what PutFeedProtection wrote.
func GetFeedProtection(d *codec.Decoder) FeedProtection {
	return FeedProtection{d.GetRange(), d.GetUint()}
}

// LoadRetention returns the stored policies, and the protections of feeds that have not expired.
func (r Registry) LoadRetention(ctx context.Context) (Retention, error) {
	current, _, err := r.readState(ctx)
	if err != nil {
		return Retention{}, err
	}
	r.expireProtections(current)
	loaded := Retention{Policies: current.policies}
	for _, p := range current.protections {
		switch index := slices.IndexFunc(loaded.Feeds, func(other FeedProtection) bool { return other.keys == p.keys }); {
		case !p.isFeed:
		case index < 0:
			loaded.Feeds = append(loaded.Feeds, FeedProtection{p.keys, p.timestamp})
		default:
			loaded.Feeds[index].timestamp = min(loaded.Feeds[index].timestamp, p.timestamp)
		}
	}
	return loaded, nil
}

// InheritRetention adds the Retention of another database. Of overlapping policies, the longest ages apply.
// Each protection starts again, because its feed could not renew it while the database was being replaced.
func (r Registry) InheritRetention(ctx context.Context, inherited Retention) error {
	return r.updateState(ctx, func(s *state) error {
		for _, next := range inherited.Policies {
			if !slices.Contains(s.policies, next) {
				s.policies = append(s.policies, next)
			}
		}
		for _, next := range inherited.Feeds {
			index := slices.IndexFunc(s.protections, func(p protection) bool {
				return p.id == sharedID && p.keys == next.keys && p.timestamp == next.timestamp
			})
			if index < 0 {
				index, s.protections = len(s.protections), append(s.protections, protection{sharedID, next.keys, next.timestamp, 0, true})
			}
			if p := &s.protections[index]; p.expiryTime < r.getExpiryTime(policy.ProtectionDuration-policy.ProtectionRenewalInterval) {
				p.expiryTime = r.getExpiryTime(policy.ProtectionDuration)
			}
		}
		return nil
	})
}
