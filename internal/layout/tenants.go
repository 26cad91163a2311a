package layout

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// encloseHeavyTenant returns the separators between a tenant that saturates the owned head h, and the other tenants of transactions.
// The cost of a plan weighs operations by their rate, so it would keep a few of those behind the many of that tenant.
func (c *Conditions) encloseHeavyTenant(h *head.Head, transactions []*transaction, rate float64) []string {
	const minLargeShare = 1.0 / 3
	if !c.HasOwners {
		return nil
	}
	demands, heaviest, totalDemand := map[string]float64{}, "", 0.0
	for _, sampled := range transactions {
		tenant, demand := head.GetTenant(sampled.Keys[0]), sampled.getDemand()
		if demands[tenant], totalDemand = demands[tenant]+demand, totalDemand+demand; demands[tenant] > demands[heaviest] {
			heaviest = tenant
		}
	}
	share := demands[heaviest] / max(totalDemand, 1)
	if share*rate <= saturationRatio*c.Settings.TargetDemand && (share < minLargeShare || !c.refusesLargeWrites(h)) {
		return nil
	}
	keys := keyrange.ForPrefix(heaviest)
	return slices.DeleteFunc(h.EncloseSpan(keys), func(separator string) bool {
		return !slices.ContainsFunc(transactions, func(other *transaction) bool {
			return !slices.ContainsFunc(other.Keys, keys.ContainsKey) &&
				(separator == keys.Start && other.Keys[0] < separator || separator == keys.End && other.Keys[len(other.Keys)-1] >= separator)
		})
	})
}

// addTenantBounds returns separators with bounds, the result of encloseHeavyTenant. It omits each separator
// that no sampled key divides from one of bounds, because the piece between them would be idle.
func (s splitter) addTenantBounds(separators, bounds []string) []string {
	separators = slices.DeleteFunc(slices.Clone(separators), func(separator string) bool {
		return slices.ContainsFunc(bounds, func(bound string) bool {
			between := keyrange.Range{Start: min(bound, separator), End: max(bound, separator)}
			return !slices.ContainsFunc(s.transactions, func(sampled *transaction) bool { return slices.ContainsFunc(sampled.Keys, between.ContainsKey) })
		})
	})
	return slices.Sorted(slices.Values(append(separators, bounds...)))
}
