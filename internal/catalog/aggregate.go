package catalog

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/format/manifest"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// An aggregate is a declared count or sum. The catalog has it as an index, whose entries are subtotals:
// the key is an index value and a stripe, and the total of that value is the sum of all its stripes.
//
// Invariants:
//   - A subtotal is the sum of the amounts in the manifest sections that name its key. Every transaction that changes a
//     section has read it, and adds the difference to the subtotals without reading those.
//   - While the aggregate is readable, every record has a section, computed from its current value.
//   - A subtotal of 0 is absent, so no key outlasts the last record with its value.

// StripeCount is the most subtotals of one value. Two transactions that add to one key outside
// their status object wait for each other, so each prefers a stripe of its own. See journal/counts-and-sums.md.
const StripeCount = 1024

// Aggregate is the part of an IndexDeclaration that makes it a count or a sum.
type Aggregate struct {
	// Amount is the integer field of a sum, and nil for a count.
	Amount *indexfield.Definition
}

const aggregateSeparator, countText, sumText = " aggregate=", "count", "sum:"

var amountTypes = []string{"integer"}

func (a *Aggregate) String() string {
	if a.Amount == nil {
		return countText
	}
	return sumText + strconv.Quote(a.Amount.String())
}

// cutAggregate reverses Aggregate.String at the start of text. A malformed sum is returned as a count, whose definition differs.
func cutAggregate(text string) (a *Aggregate, rest string) {
	quoted, _ := strconv.QuotedPrefix(strings.TrimPrefix(text, sumText))
	field, _ := strconv.Unquote(quoted)
	amount, err := indexfield.ParseDefinition(field, amountTypes)
	if err != nil || amount.IsMultivalued() {
		return &Aggregate{}, text
	}
	return &Aggregate{amount}, strings.TrimPrefix(text, sumText+quoted)
}

// maxRecordsPerStripe bounds the records that one transaction adds to a stripe, since later writers of those records wait for each other.
const maxRecordsPerStripe = 4

// SelectStripe returns the stripe of the record at position among the recordCount records of a transaction, whose first has firstKey.
// Consecutive records get consecutive stripes, so two transactions seldom overlap.
func SelectStripe(firstKey string, position, recordCount int) uint64 {
	stripeCount := (recordCount + maxRecordsPerStripe - 1) / maxRecordsPerStripe
	return (xxhash.Sum64String(firstKey)%StripeCount + uint64(position%stripeCount)) % StripeCount
}

// ComputeContribution returns the section that record, which is no tombstone, needs in the aggregate x.
func (x *BoundIndex) ComputeContribution(record tree.Entry, stripe uint64) (ManifestSection, error) {
	recordKey := x.Table.GetTupleKey(record.Key)
	value, _ := recordvalue.CutVersion(record.Value)
	section := ManifestSection{IndexID: x.Stored.ID, Kind: manifest.KindAggregate, Stripe: stripe, Amount: "1"}
	err := x.checkConversion()
	if err != nil {
		return section, err
	}
	if section.Values, err = x.Fields.ComputeValues(recordKey, value, x.IsSparse); err == nil && x.Aggregate.Amount != nil {
		var amounts []string
		if amounts, err = x.Aggregate.Amount.ComputeValues(recordKey, value, false); err == nil {
			section.Amount = fmt.Sprint(DescribeKey(amounts[0])[0])
		}
	}
	switch {
	case err != nil:
		return section, x.newMismatchError(recordKey, err)
	case section.Amount == "0":
		section.Values = nil
	case len(section.Values) > txn.MaxKeyCount:
		return section, fmt.Errorf("%w: record %v has %d values in %v, the limit is %d", ledger.ErrTooLarge, DescribeKey(recordKey), len(section.Values), x.IndexDeclaration, txn.MaxKeyCount)
	}
	return section, CheckEntrySizes(x.AppendEntries(nil, recordKey, section.Values))
}

// hasContributions reports whether a write gives its record a section in the aggregate x.
func (x *BoundIndex) hasContributions() bool {
	return x.Stored.State == tabletype.IndexBuilding || x.Stored.State == tabletype.IndexReady || x.Stored.HasReaders
}

// ReplaceContributions returns the sections that final needs in aggregates, and adds to deltas how those differ from the ones in old.
// A record keeps its stripe, so an update that changes no aggregated field changes no subtotal.
func ReplaceContributions(aggregates []*BoundIndex, old Manifest, final tree.Entry, newStripe uint64, deltas Subtotals) (sections Manifest, err error) {
	for _, aggregate := range aggregates {
		stripe := newStripe
		if position := old.FindSection(aggregate); position >= 0 {
			stripe = old[position].Stripe
			deltas.addSection(old[position], (*big.Int).Sub)
		}
		if final.IsTombstone() || !aggregate.hasContributions() {
			continue
		}
		section, err := aggregate.ComputeContribution(final, stripe)
		if err != nil {
			return nil, err
		}
		deltas.AddSection(section)
		sections = append(sections, section)
	}
	return sections, nil
}

func (s ManifestSection) listSubtotalKeys() []string {
	keys, prefix, suffix := make([]string, len(s.Values)), GetEntryPrefix(s.IndexID), IDCodec.EncodeKey(s.Stripe)
	for position, value := range s.Values {
		keys[position] = prefix + value + suffix
	}
	return keys
}

// FindAggregate returns nil unless key is in an aggregate of t.
func (t *BoundTable) FindAggregate(key string) *BoundIndex {
	for _, aggregate := range t.Aggregates {
		if strings.HasPrefix(key, aggregate.Prefix) {
			return aggregate
		}
	}
	return nil
}

// GetSubtotalValue returns the encoded index value in the key of a subtotal of x.
func (x *BoundIndex) GetSubtotalValue(key string) string {
	value, _, _ := tuple.CutElements(key[len(x.Prefix):], len(x.ValueTypes))
	return value
}

// ParseSubtotal sets amount to a stored subtotal of x.
func (x *BoundIndex) ParseSubtotal(stored tree.Entry, amount *big.Int) error {
	if number, err := strconv.ParseInt(stored.Value, 10, 64); err == nil { // SetString allocates.
		amount.SetInt64(number)
	} else if _, isValid := amount.SetString(stored.Value, 10); !isValid {
		return fmt.Errorf("%w: the total of %v in %v is not a decimal integer", ledger.ErrCorrupt, DescribeKey(x.GetSubtotalValue(stored.Key)), x.IndexDeclaration)
	}
	return nil
}

// Subtotals has amounts by key.
type Subtotals map[string]*big.Int

// GetAmount returns the amount of key, which the caller may change. It is 0 at first.
func (s Subtotals) GetAmount(key string) *big.Int {
	if s[key] == nil {
		s[key] = new(big.Int)
	}
	return s[key]
}

// AddSection adds the contribution of one record.
func (s Subtotals) AddSection(section ManifestSection) { s.addSection(section, (*big.Int).Add) }

func (s Subtotals) addSection(section ManifestSection, combine func(result, first, second *big.Int) *big.Int) {
	amount, _ := new(big.Int).SetString(section.Amount, 10) // DecodeManifest has checked it.
	for _, key := range section.listSubtotalKeys() {
		subtotal := s.GetAmount(key)
		combine(subtotal, subtotal, amount)
	}
}

// ListEntries returns the amounts other than 0 in their stored form, in key order.
func (s Subtotals) ListEntries() (entries []tree.Entry) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if s[key].Sign() != 0 {
			entries = append(entries, tree.Entry{Key: key, Value: s[key].String()})
		}
	}
	return entries
}

// WriteDeltas adds s to the stored subtotals. A transaction calls it once.
func (s Subtotals) WriteDeltas(t *txn.Transaction) {
	for _, delta := range s.ListEntries() {
		t.AddAuxiliaryWrite(head.Write{Operation: head.OperationAdd, Key: delta.Key, Value: delta.Value})
	}
}

// SumSortedEntries passes each key of sorter to visit once, with the sum of its amounts, unless that is 0.
// sorter has results of Subtotals.ListEntries.
func SumSortedEntries(ctx context.Context, sorter *bulk.Sorter, visit func(tree.Entry) error) error {
	pending := Subtotals{}
	visitPending := func() error {
		defer clear(pending)
		if entries := pending.ListEntries(); len(entries) > 0 {
			return visit(entries[0])
		}
		return nil
	}
	err := sorter.VisitEntries(ctx, func(entry tree.Entry) (err error) {
		if pending[entry.Key] == nil {
			err = visitPending()
		}
		amount, _ := new(big.Int).SetString(entry.Value, 10)
		pending[strings.Clone(entry.Key)] = amount.Add(amount, pending.GetAmount(entry.Key))
		return err
	})
	if err != nil {
		return err
	}
	return visitPending()
}
