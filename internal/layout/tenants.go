package layout

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// heavyTenant is a tenant that needs a head of its own, and the separators between it and the other tenants there.
type heavyTenant struct {
	keys   keyrange.Range
	bounds []string
}

// writesIn reports whether any of transactions is the tenant's. A split after the end of its burst would only delay the others.
func (t heavyTenant) writesIn(transactions []*transaction) bool {
	return slices.ContainsFunc(transactions, func(sampled *transaction) bool { return slices.ContainsFunc(sampled.Keys, t.keys.ContainsKey) })
}

// findHeavyTenant judges the owned head h by the sample transactions.
// The cost of a plan weighs operations by their rate, so it would keep a few of those behind the many of that tenant.
func (c *Conditions) findHeavyTenant(h *head.Head, transactions []*transaction, rate float64) heavyTenant {
	const minLargeShare = 0.25
	if !c.HasOwners {
		return heavyTenant{}
	}
	demands, heaviest, totalDemand := map[string]float64{}, "", 0.0
	for _, sampled := range transactions {
		tenant, demand := head.GetTenant(sampled.Keys[0]), sampled.getDemand()
		if demands[tenant], totalDemand = demands[tenant]+demand, totalDemand+demand; demands[tenant] > demands[heaviest] {
			heaviest = tenant
		}
	}
	keys, share, minRatio := keyrange.ForPrefix(heaviest), demands[heaviest]/max(totalDemand, 1), splitRatio
	if slices.ContainsFunc(transactions, func(sampled *transaction) bool {
		return keys.ContainsKey(sampled.Keys[0]) != keys.ContainsKey(sampled.Keys[len(sampled.Keys)-1])
	}) {
		minRatio = saturationRatio // Below that, a merge would remove a bound that divides its transactions.
	}
	// A head takes large transactions in bursts, and may refuse some, so their sampled share is only a lower bound.
	isBulk := share >= minLargeShare && slices.ContainsFunc(transactions, func(sampled *transaction) bool { return sampled.isLarge() && keys.ContainsKey(sampled.Keys[0]) })
	if share*rate <= minRatio*c.Settings.TargetDemand && !isBulk {
		return heavyTenant{}
	}
	return heavyTenant{keys, slices.DeleteFunc(h.EncloseSpan(keys), func(separator string) bool {
		return !slices.ContainsFunc(transactions, func(other *transaction) bool {
			return !slices.ContainsFunc(other.Keys, keys.ContainsKey) &&
				(separator == keys.Start && other.Keys[0] < separator || separator == keys.End && other.Keys[len(other.Keys)-1] >= separator)
		})
	})}
}

// isolateTenant returns the bounds of tenant, with those of separators that divide its sampled keys. It returns separators if there are
// no bounds. The other tenants' heads decide for themselves afterwards: this one's capacity and load say nothing about theirs.
func (s splitter) isolateTenant(tenant heavyTenant, separators []string) []string {
	if len(tenant.bounds) == 0 {
		return separators
	}
	hasKeyIn := func(keys keyrange.Range) bool {
		return slices.ContainsFunc(s.transactions, func(sampled *transaction) bool { return slices.ContainsFunc(sampled.Keys, keys.ContainsKey) })
	}
	separators = slices.DeleteFunc(slices.Clone(separators), func(separator string) bool {
		return !hasKeyIn(keyrange.Range{Start: tenant.keys.Start, End: separator}) || !hasKeyIn(keyrange.Range{Start: separator, End: tenant.keys.End})
	})
	return slices.Sorted(slices.Values(append(separators, tenant.bounds...)))
}
