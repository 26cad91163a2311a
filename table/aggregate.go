package table

import (
	"cmp"
	"context"
	"fmt"
	"reflect"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Aggregate is a declaration of a count or a sum of a table's records, for each value of type I. The transaction that writes a record
// updates its totals without reading them, so writers do not invalidate each other. The database has an Aggregate as an index:
// Table.ListIndexes, Table.VerifyIndexes and Table.DropIndex cover it. It is safe for concurrent use.
type Aggregate[I any] struct{ totalListing[I] }

// UntypedAggregate lists the totals of a count or sum of an UntypedCollection.
type UntypedAggregate struct {
	totalListing[tuple.Tuple]
	Info IndexInfo
}

// Total is the count or sum of the records that have Value.
type Total[I any] struct {
	Value  I
	Amount int64
	// Position, as Query.After, continues the listing after this total.
	Position Position
}

// DeclareCount declares the count of the records of table with each value of I. options are those of DeclareIndex.
// With struct{} as I and no field, it counts all records. A multivalued field counts a record once for each distinct value.
func DeclareCount[I, K, V any](table *Table[K, V], name string, options ...IndexOption) *Aggregate[I] {
	return declareAggregate[I](table, &catalog.IndexDeclaration{Name: name, Aggregate: &catalog.Aggregate{}}, options)
}

// DeclareSum is DeclareCount that adds up the integer field at amountPath, which is as in OnField and has no "[]".
func DeclareSum[I, K, V any](table *Table[K, V], name, amountPath string, options ...IndexOption) *Aggregate[I] {
	d := &catalog.IndexDeclaration{Table: table.declaration, Name: name, Aggregate: &catalog.Aggregate{}}
	if d.Aggregate.Amount = table.resolveFields(d, []indexfield.Source{{Path: amountPath}}, reflect.TypeFor[int64]()); d.Aggregate.Amount.IsMultivalued() {
		panic(fmt.Sprintf("table: declaration of %v: amountPath %q selects several numbers; store their sum in a field", d, amountPath))
	}
	return declareAggregate[I](table, d, options)
}

func declareAggregate[I, K, V any](table *Table[K, V], d *catalog.IndexDeclaration, options []IndexOption) *Aggregate[I] {
	index := declareIndex[I](table, d, options)
	if d.ConvertsFunction || d.IsStaged || d.IsPaginated || d.IsSparse && len(d.ValueTypes) == 0 {
		panic(fmt.Sprintf("table: declaration of %v: a count or sum takes only OnField, OnKeyField, WithVersion and, with a field, WithoutZeroValue", d))
	}
	return &Aggregate[I]{totalListing[I]{d, index.values}}
}

// GetName returns the name of the count or sum.
func (a *Aggregate[I]) GetName() string { return a.index.Name }

// BuildIndex is Index.BuildIndex: it adds the count or sum to a table that is in use. Until it has returned, reads get ErrIndexNotReady.
// It returns ledger.ErrUpgradePending until the database's upgrade is finalized.
func (a *Aggregate[I]) BuildIndex(ctx context.Context, db *ledger.DB, options BuildOptions) error {
	return buildIndex(ctx, db, a.index, options)
}

// GetTotal returns the count or sum of the records that have value, which is 0 if none has it. A read-write transaction sees its own
// writes, and conflicts with every write that changes the total. A sum outside the range of int64 gives ledger.ErrTooLarge.
func (a *Aggregate[I]) GetTotal(reader ledger.Reader, value I) (int64, error) {
	encoded, err := a.index.Fields.NormalizeBound(a.values.EncodeKey(value), nil)
	if err := cmp.Or(err, a.index.CheckValueSize(encoded)); err != nil {
		return 0, err
	}
	totals, err := readInRun(reader, a.index.Table, func(run *engine.Run) ([]Total[I], error) {
		return a.readTotals(run, func(l catalog.Layout) (read.Scan, error) {
			return read.Scan{Keys: keyrange.ForPrefix(l.Prefix + encoded), Limit: 1}, nil
		})
	})
	if err != nil || len(totals) == 0 {
		return 0, err
	}
	return totals[0].Amount, nil
}

// LoadTotal is GetTotal in a transaction of its own. Its cost does not depend on the count of records.
func (a *Aggregate[I]) LoadTotal(ctx context.Context, db *ledger.DB, value I, options ...ledger.ReadOption) (int64, error) {
	return runRead(ctx, db, options, func(tx *ledger.ReadTx) (int64, error) { return a.GetTotal(tx, value) })
}

// totalListing is the range reads of a count or sum.
type totalListing[I any] struct {
	index  *catalog.IndexDeclaration
	values keyCodec[I]
}

// GetTotals returns the totals other than 0 of the values that query selects, in their order. query.Limit is as in Index.GetRange.
func (l totalListing[I]) GetTotals(reader ledger.Reader, query Query) ([]Total[I], error) {
	return readInRun(reader, l.index.Table, func(run *engine.Run) ([]Total[I], error) {
		return read.GetLimitedRange(query.Limit, func(limit int) ([]Total[I], error) {
			return l.readTotals(run, func(layout catalog.Layout) (read.Scan, error) {
				scan, err := query.getScan(layout, indexQueryCodec{l.values, l.index})
				if lastKey, isValid := parsePosition(layout, query.After); isValid && !query.Reverse {
					scan.Keys = scan.Keys.IntersectRange(keyrange.Range{Start: keyrange.ForPrefix(lastKey).End}) // Its subtotals follow that key.
				}
				scan.Limit, scan.AcknowledgesGaps = limit, false // Totals have no gaps, and a scan that looks for them gets no turn.
				return scan, err
			})
		})
	})
}

// LoadTotals is GetTotals in a transaction of its own.
func (l totalListing[I]) LoadTotals(ctx context.Context, db *ledger.DB, query Query, options ...ledger.ReadOption) ([]Total[I], error) {
	return runRead(ctx, db, options, func(tx *ledger.ReadTx) ([]Total[I], error) { return l.GetTotals(tx, query) })
}

func (l totalListing[I]) readTotals(run *engine.Run, getScan func(catalog.Layout) (read.Scan, error)) ([]Total[I], error) {
	state := indexing.GetRunState(run)
	aggregate, err := state.BindIndex(l.index)
	if err != nil {
		return nil, err
	}
	scan, err := getScan(aggregate.Layout)
	if err != nil {
		return nil, err
	}
	stored, err := state.ReadTotals(aggregate, scan)
	if err != nil {
		return nil, err
	}
	totals := make([]Total[I], len(stored))
	for position, total := range stored {
		if !total.Amount.IsInt64() {
			return nil, fmt.Errorf("%w: the total of %v in %v is %v, which is outside the range of int64", ledger.ErrTooLarge, catalog.DescribeKey(total.Value), l.index, total.Amount)
		}
		value, err := l.values.DecodeKey(total.Value)
		if err != nil {
			return nil, fmt.Errorf("%w: the value %v in %v does not fit the type %T", ErrSchemaMismatch, catalog.DescribeKey(total.Value), l.index, value)
		}
		totals[position] = Total[I]{value, total.Amount.Int64(), getPosition(aggregate.Layout, aggregate.Prefix+total.Value)}
	}
	return totals, nil
}

// GetAggregate returns the count or sum of c.Info that has name, or ledger.ErrNotFound.
func (c *UntypedCollection) GetAggregate(name string) (*UntypedAggregate, error) {
	d, info, err := c.findIndex(name, true)
	if err != nil {
		return nil, err
	}
	return &UntypedAggregate{totalListing[tuple.Tuple]{d, untypedKeys(d.ValueTypes)}, info}, nil
}
