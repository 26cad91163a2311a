package indexing

import (
	"maps"
	"math/big"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// maxSubtotalPageSize bounds one read of subtotals.
const maxSubtotalPageSize = 8 * catalog.StripeCount

// Total is the count or sum of the records with one encoded value.
type Total struct {
	Value  string
	Amount *big.Int
}

// replaceContributions returns the sections that the record of change needs in aggregates, and adds its effect on them to deltas.
func (s *RunState) replaceContributions(change *recordChange, aggregates []*catalog.BoundIndex, deltas catalog.Subtotals) (catalog.Manifest, error) {
	if len(aggregates) == 0 {
		return nil, nil
	}
	stripe := catalog.SelectStripe(s.changes[0].final.Key, change.position, len(s.changes))
	return catalog.ReplaceContributions(aggregates, change.old.Manifest, change.final, stripe, deltas)
}

// ReadTotals returns the first scan.Limit totals other than 0 in scan, as the run's record writes would leave them.
func (s *RunState) ReadTotals(aggregate *catalog.BoundIndex, scan read.Scan) (totals []Total, err error) {
	defer func() { err = s.recordFailure(err) }()
	amounts, err := s.computeOwnTotals(aggregate, scan)
	if err != nil {
		return nil, err
	}
	var subtotal big.Int
	for rest := scan.SelectPart(scan.Keys, min((scan.Limit+1)*catalog.StripeCount, maxSubtotalPageSize)); ; {
		page, err := s.Source.GetRange(s.Context, rest)
		if err != nil {
			return nil, err
		}
		for _, stored := range page {
			if err := aggregate.ParseSubtotal(stored, &subtotal); err != nil {
				return nil, err
			}
			amount := amounts.GetAmount(aggregate.GetSubtotalValue(stored.Key))
			amount.Add(amount, &subtotal)
		}
		values, isLastPage := slices.Sorted(maps.Keys(amounts)), len(page) < rest.Limit
		if scan.Reverse {
			slices.Reverse(values)
		}
		if !isLastPage { // The next page may have more stripes of the last value.
			lastKey := page[len(page)-1].Key
			values, rest.Keys = values[:slices.Index(values, aggregate.GetSubtotalValue(lastKey))], rest.Keys.GetRemainder(lastKey, scan.Reverse)
		}
		for _, value := range values {
			if amounts[value].Sign() != 0 {
				totals = append(totals, Total{value, amounts[value]})
			}
			delete(amounts, value)
		}
		if isLastPage || len(totals) >= scan.Limit {
			return totals[:min(len(totals), scan.Limit)], nil
		}
	}
}

// computeOwnTotals returns what the run's record writes add to the totals in scan, by encoded value.
func (s *RunState) computeOwnTotals(aggregate *catalog.BoundIndex, scan read.Scan) (catalog.Subtotals, error) {
	deltas, amounts := catalog.Subtotals{}, catalog.Subtotals{}
	changes := slices.DeleteFunc(slices.Clone(s.changes), func(change *recordChange) bool { return change.table.Name != aggregate.Table.Name })
	err := s.visitOldRecords(changes, func(change *recordChange) error {
		_, err := s.replaceContributions(change, []*catalog.BoundIndex{aggregate}, deltas)
		return err
	})
	if err != nil {
		return nil, err
	}
	for key, delta := range deltas {
		if scan.Keys.ContainsKey(key) {
			amount := amounts.GetAmount(aggregate.GetSubtotalValue(key))
			amount.Add(amount, delta)
		}
	}
	return amounts, nil
}
