package workload

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type record = table.Record[string, string]

// listing is the range reads that a table and an index have in common.
type listing interface {
	GetRange(reader ledger.Reader, query table.Query) ([]record, error)
	LoadRange(ctx context.Context, db *ledger.DB, query table.Query, options ...ledger.ReadOption) ([]record, error)
	ListPage(ctx context.Context, db *ledger.DB, query table.Query, cursor string, options ...ledger.ReadOption) (table.Page[string, string], error)
	ScanRecords(ctx context.Context, db *ledger.DB, query table.Query, options ...ledger.ReadOption) iter.Seq2[record, error]
}

type index interface {
	listing
	BuildIndex(ctx context.Context, db *ledger.DB, options table.BuildOptions) error
}

var allIndexes = []checker.Index{checker.IndexUnique, checker.IndexGroup, checker.IndexOnlineUnique, checker.IndexOnlineGroup}

// schema is the declarations of one table, as one release of a program has them.
type schema struct {
	records *table.Table[string, string]
	indexes map[checker.Index]index
}

// getSchema returns the request's declarations of the table called name.
func (e *execution) getSchema(name string) *schema {
	if e.schema != nil {
		return e.schema
	}
	records := table.NewTableWithCodec[string](name, table.BytesCodec[string]{})
	e.schema = &schema{records, map[checker.Index]index{}}
	for _, index := range allIndexes {
		getAttribute := func(_, value string) string { return index.GetAttribute(value) }
		switch {
		case index.IsOnline() && e.request.HasOldSchema:
		case index == checker.IndexOnlineUnique:
			e.schema.indexes[index] = table.NewUniqueIndex(records, string(index), getAttribute, table.WithoutZeroValue(), table.WithStagedRollout(), table.WithPagination())
		case index.IsUnique():
			e.schema.indexes[index] = table.NewUniqueIndex(records, string(index), getAttribute, table.WithoutZeroValue())
		default:
			e.schema.indexes[index] = table.NewIndex(records, string(index), getAttribute, table.WithoutZeroValue(), table.WithPagination())
		}
	}
	return e.schema
}

// getListing returns the table or index of query, and the equivalent table.Query.
func (e *execution) getListing(query checker.Query, unboundedLimit int) (listing, table.Query) {
	converted := table.Query{Reverse: query.Reverse, Limit: cmp.Or(query.Limit, unboundedLimit)}
	if query.Prefix != "" {
		converted.Prefix = tuple.Tuple{query.Prefix}
	}
	if query.Index == "" {
		return e.getSchema(query.Table).records, converted
	}
	return e.getSchema(query.Table).indexes[query.Index], converted
}

// getStepTable returns the table that step uses, or "".
func getStepTable(step *checker.Step) string {
	if len(step.Keys) > 0 {
		return checker.GetTableName(step.Keys[0])
	}
	return cmp.Or(step.Query.Table, checker.GetTableName(step.Key))
}

// runTableStep is one step of a closure. writer is nil in a read transaction.
func (e *execution) runTableStep(reader ledger.Reader, writer *ledger.Tx, step *checker.Step, value string) ([]record, error) {
	records := e.getSchema(getStepTable(step)).records
	switch step.Action {
	case checker.ActionGet:
		return records.GetRecords(reader, step.Keys...)
	case checker.ActionGetRange:
		source, query := e.getListing(step.Query, ledger.MaxPageSize)
		unique, isUnique := source.(*table.UniqueIndex[string, string, string])
		if !isUnique || step.Query.Prefix == "" || query.Reverse || writer != nil && query.Limit > 1 { // Own writes can give a value several records.
			return source.GetRange(reader, query)
		}
		found, err := unique.GetRecord(reader, step.Query.Prefix)
		if errors.Is(err, ledger.ErrNotFound) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		return []record{found}, nil
	case checker.ActionInsert:
		records.InsertRecord(writer, step.Key, value)
	case checker.ActionDelete:
		records.DeleteRecord(writer, step.Key)
	default:
		records.PutRecord(writer, step.Key, value)
	}
	return nil, nil
}

// callTableAPI makes the calls on a table that have no closure.
func (e *execution) callTableAPI(ctx context.Context, step *checker.Step, options []ledger.ReadOption) ([]record, error) {
	s := e.getSchema(getStepTable(step))
	source, query := e.getListing(step.Query, ledger.MaxPageSize)
	switch e.request.Kind {
	case checker.KindGetEntry:
		found, err := s.records.LoadRecord(ctx, e.db, step.Keys[0], options...)
		if errors.Is(err, ledger.ErrNotFound) {
			return []record{{Key: step.Keys[0]}}, nil
		}
		if err != nil {
			return nil, err
		}
		return []record{found}, nil
	case checker.KindGetRange:
		return source.LoadRange(ctx, e.db, query, options...)
	case checker.KindListPage:
		page, err := source.ListPage(ctx, e.db, query, e.request.Continuation, options...)
		e.response.Continuation = page.Cursor
		return page.Records, err
	case checker.KindScanEntries:
		query.Limit = step.Query.Limit
		return collectElements(source.ScanRecords(ctx, e.db, query, options...))
	case checker.KindScanHistory:
		return collectElements(s.records.ScanHistory(ctx, e.db, step.Key, e.getHistoryQuery()))
	case checker.KindBuildIndex:
		return nil, s.indexes[step.Query.Index].BuildIndex(ctx, e.db, table.BuildOptions{RebuildDropped: true})
	case checker.KindDropIndex:
		return nil, s.records.DropIndex(ctx, e.db, string(step.Query.Index), ledger.WithJobID(fmt.Sprint("request-", e.request.ID)))
	default:
		report, err := s.records.VerifyIndexes(ctx, e.db)
		if report.FaultCount > 0 {
			return nil, fmt.Errorf("faults %v", report.Faults)
		}
		return nil, err
	}
}

// isExpectedSchemaError reports whether a concurrent change of an online index explains err.
func (e *execution) isExpectedSchemaError(err error) bool {
	usesOnlineIndex := e.request.Kind == checker.KindVerifyIndexes
	for _, step := range e.request.Steps {
		usesOnlineIndex = usesOnlineIndex || step.Query.Index.IsOnline()
	}
	isOutdatedCursor := e.request.Continuation != "" && errors.Is(err, ledger.ErrInvalidArgument)
	return usesOnlineIndex && (errors.Is(err, table.ErrIndexNotReady) || isOutdatedCursor) ||
		e.request.HasOldSchema && errors.Is(err, table.ErrSchemaMismatch)
}

// isLostIndexHistory reports whether a drop may explain err. The checker requires one.
func (e *execution) isLostIndexHistory(err error) bool {
	return errors.Is(err, ledger.ErrHistoryUnavailable) && e.request.Continuation != "" && len(e.request.Steps) > 0 && e.request.Steps[0].Query.Index.IsOnline()
}

// describeUniquenessError fills the response for a duplicate key or index value.
func describeUniquenessError(response *checker.Response, err *table.UniquenessError) {
	response.Status, response.ConditionKey = checker.StatusConditionFailed, fmt.Sprint(err.Value[0])
	if err.Index != "" {
		response.Status, response.ConditionKey, response.DuplicateValue = checker.StatusDuplicate, err.Table, fmt.Sprint(err.Value[0])
	}
}

func convertRecords(records []record) []checker.Entry {
	var converted []checker.Entry
	for _, r := range records {
		converted = append(converted, newEntry(r.Key, r.Exists, r.Value, r.Timestamp, r.TransactionID))
	}
	return converted
}

func newEntry(key string, exists bool, value string, timestamp ledger.Timestamp, id ledger.TransactionID) checker.Entry {
	entry := checker.Entry{Key: key, Exists: exists, Value: value, Timestamp: uint64(timestamp)}
	if timestamp != 0 {
		entry.TransactionID = hex.EncodeToString(id[:])
	}
	return entry
}
