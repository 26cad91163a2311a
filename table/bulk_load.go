package table

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxSortWidth bounds the runs that a BulkLoad indexes and sorts at once.
const maxSortWidth = 8

// BulkLoadOptions configures NewBulkLoad.
type BulkLoadOptions struct {
	// JobID is required. See ledger.WithJobID.
	JobID string
	// TemporaryDirectory needs room for all records and index entries, or for twice that above 1 GiB. The default is os.TempDir.
	TemporaryDirectory string
}

// BulkLoad builds a new database from the records of any tables, in any order, without transactions and in
// bounded memory. Call Table.StageRecord for each record, and then CreateDatabase. It is safe for concurrent use.
type BulkLoad struct {
	options BulkLoadOptions
	sorts   errgroup.Group
	// failure ends with the first error, which every later call returns.
	failure       context.Context
	recordFailure context.CancelCauseFunc

	mutex   sync.Mutex
	catalog *catalog.Catalog
	tables  map[*catalog.TableDeclaration]*catalog.BoundTable
	// sorters has the content of each partition, by its start key: a group, a table outside groups or an index.
	sorters map[string]*bulk.Sorter
	run     []stagedRecord
	runSize int
}

type stagedRecord struct {
	table      *catalog.BoundTable
	key, value string
}

// NewBulkLoad returns an empty load of tables. The caller must call Close.
func NewBulkLoad(options BulkLoadOptions, tables ...Declaration) *BulkLoad {
	l := &BulkLoad{
		options: options, catalog: &catalog.Catalog{Format: catalog.Format, Version: 1, Tables: map[string]*catalog.StoredTable{}},
		tables: map[*catalog.TableDeclaration]*catalog.BoundTable{}, sorters: map[string]*bulk.Sorter{},
	}
	l.failure, l.recordFailure = context.WithCancelCause(context.Background())
	if err := jobs.CheckID(options.JobID); err != nil {
		l.recordFailure(err)
	}
	l.sorts.SetLimit(min(maxSortWidth, runtime.GOMAXPROCS(0)))
	// Index IDs are in the keys, so a load that resumes must assign the same.
	for _, table := range slices.SortedStableFunc(slices.Values(tables), func(first, second Declaration) int {
		return cmp.Compare(first.getDeclaration().Name, second.getDeclaration().Name)
	}) {
		if err := l.addTable(table.getDeclaration()); err != nil {
			l.recordFailure(err)
		}
	}
	return l
}

// StageRecord adds a record to load, with its entries in the declared indexes. It does not retain value.
// An error fails the whole load. It may concern an earlier record, because index functions run in the background.
func (t *Table[K, V]) StageRecord(load *BulkLoad, key K, value V) error {
	write, err := t.listing.records.encodeWrite(head.OperationInsert, key, value)
	if err == nil {
		err = load.addRecord(t.declaration, write)
	}
	if err != nil {
		load.recordFailure(err)
	}
	return context.Cause(load.failure)
}

func (l *BulkLoad) addRecord(d *catalog.TableDeclaration, write head.Write) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	table := l.tables[d]
	if err := l.failure.Err(); err != nil || table == nil {
		return cmp.Or(err, fmt.Errorf("%w: table %q was not passed to NewBulkLoad", ledger.ErrInvalidArgument, d.Name))
	}
	l.run = append(l.run, stagedRecord{table, write.Key, write.Value})
	if l.runSize += (&tree.Entry{Key: write.Key, Value: write.Value}).GetSize(); l.runSize >= bulk.RunSize {
		l.startSort()
	}
	return nil
}

func (l *BulkLoad) addTable(d *catalog.TableDeclaration) error {
	if l.catalog.Tables[d.Name] == nil {
		l.catalog.AddTable(d)
	}
	table, err := l.catalog.BindTable(d)
	if err != nil {
		return err
	}
	if len(table.UnbuiltIndexes) > 0 {
		return fmt.Errorf("%w: another declaration in the load lacks %v", ErrSchemaMismatch, table.UnbuiltIndexes[0].IndexDeclaration)
	}
	addSorter := func(start string) {
		l.sorters[start] = cmp.Or(l.sorters[start], &bulk.Sorter{Directory: l.options.TemporaryDirectory})
	}
	addSorter(table.Prefix)
	for _, index := range table.ListIndexesAndAggregates() {
		addSorter(index.Prefix)
	}
	l.tables[d] = table
	return nil
}

func (l *BulkLoad) startSort() {
	records, sorters := l.run, maps.Clone(l.sorters)
	l.run, l.runSize = make([]stagedRecord, 0, len(records)), 0
	l.sorts.Go(func() error {
		err := sortRecords(records, sorters)
		if err != nil {
			l.recordFailure(err)
		}
		return err
	})
}

// sortRecords adds records, their manifests and their entries to sorters.
func sortRecords(records []stagedRecord, sorters map[string]*bulk.Sorter) error {
	runs, size := map[string][]tree.Entry{}, 0
	addEntry := func(start string, entry tree.Entry) {
		runs[start], size = append(runs[start], entry), size+entry.GetSize()
	}
	for position, staged := range records {
		table, record := staged.table, tree.Entry{Key: staged.key, Value: staged.value}
		entries, err := table.ComputeEntries(table.Indexes, record)
		if err = cmp.Or(err, catalog.CheckEntrySizes(entries)); err != nil {
			return err
		}
		subtotals := catalog.Subtotals{}
		sections, err := catalog.ReplaceContributions(table.Aggregates, nil, record, catalog.SelectStripe(record.Key), subtotals)
		if err != nil {
			return err
		}
		encodedManifest := catalog.EncodeManifest(append(table.NewManifest(entries), sections...))
		if valueSize := max(len(record.Value), len(encodedManifest)); valueSize > ledger.MaxValueSize {
			return fmt.Errorf("%w: the value or the index values of record %v of table %q have %d bytes, the limit is %d",
				ledger.ErrTooLarge, table.DescribeKey(record.Key), table.Name, valueSize, ledger.MaxValueSize)
		}
		// A record and its manifest are sorted as one entry, whose Timestamp is the size of the manifest.
		addEntry(table.Prefix, tree.Entry{Key: record.Key, Value: encodedManifest + record.Value, Timestamp: uint64(len(encodedManifest))})
		for _, entry := range entries {
			addEntry(entry.Index.Prefix, tree.Entry{Key: entry.Key, Value: entry.GetStoredValue()})
		}
		for _, entry := range subtotals.ListEntries() {
			addEntry(table.FindAggregate(entry.Key).Prefix, entry)
		}
		if size >= 4*bulk.RunSize || position == len(records)-1 {
			for start, run := range runs {
				if err := sorters[start].AddRun(run); err != nil {
					return err
				}
			}
			runs, size = map[string][]tree.Entry{}, 0
		}
	}
	return nil
}

// CreateDatabase stores the staged records as a database, which appears atomically. All have one timestamp, at which
// the history starts. If two have the same key or unique value, it returns a *UniquenessError and writes nothing. It returns
// ledger.ErrKeyExists if store has another database. After any other error, or a crash, a call with the same job ID and records resumes.
func (l *BulkLoad) CreateDatabase(ctx context.Context, store objectstore.Store, options ...ledger.Option) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startSort()
	if err := cmp.Or(l.sorts.Wait(), context.Cause(l.failure)); err != nil {
		return err
	}
	sorters := map[string]*bulk.Sorter{keyrange.IdempotencyNamespace: {}, keyrange.UserNamespace: {}, keyrange.TableNamespace: {}}
	defer sorters[keyrange.TableNamespace].Close()
	maps.Copy(sorters, l.sorters)
	encodedCatalog, err := json.Marshal(l.catalog)
	if err = cmp.Or(err, sorters[keyrange.TableNamespace].AddRun([]tree.Entry{{Key: catalog.Key, Value: string(encodedCatalog)}})); err != nil {
		return err
	}
	starts := slices.Sorted(maps.Keys(sorters))
	return storeio.UseClient(ctx, store, options, func(client *storeio.Client) error {
		digests := make([][]byte, len(starts))
		err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) (err error) {
			digests[index], err = l.checkPartition(ctx, starts[index], sorters[starts[index]])
			return err
		})
		if err != nil {
			return err
		}
		digest := sha256.Sum256(slices.Concat(digests...))
		_, err = load.Request{ID: l.options.JobID, Kind: load.KindLoad, InputDigest: digest[:]}.RunJob(ctx, client, func(ctx context.Context, job *load.Job) ([]string, json.RawMessage, error) {
			return starts, nil, l.writePartitions(ctx, job.Load, tree.TransactionID(digest[:]), starts, sorters)
		})
		return err
	})
}

// visitPartition passes the entries of sorter to visit. In the partition of an aggregate, it adds up those with one key.
func (l *BulkLoad) visitPartition(ctx context.Context, start string, sorter *bulk.Sorter, visit func(tree.Entry) error) error {
	for _, table := range l.tables {
		if table.FindAggregate(start) != nil {
			return catalog.SumSortedEntries(ctx, sorter, visit)
		}
	}
	return sorter.VisitEntries(ctx, visit)
}

// checkPartition returns the digest of the entries of sorter, or a *UniquenessError if two have one key.
func (l *BulkLoad) checkPartition(ctx context.Context, start string, sorter *bulk.Sorter) ([]byte, error) {
	hash, previousKey := sha256.New(), ""
	var e codec.Encoder
	err := l.visitPartition(ctx, start, sorter, func(entry tree.Entry) error {
		if entry.Key == previousKey {
			return l.newUniquenessError(entry)
		}
		previousKey, e.Bytes = entry.Key, e.Bytes[:0]
		e.PutString(entry.Key)
		e.PutString(entry.Value)
		hash.Write(e.Bytes)
		return nil
	})
	return hash.Sum(nil), err
}

func (l *BulkLoad) newUniquenessError(duplicate tree.Entry) (err error) {
	for _, table := range l.tables {
		for _, index := range table.Indexes {
			if index.GetAllKeys().ContainsKey(duplicate.Key) {
				err = index.ParseEntry(duplicate).NewUniquenessError()
			}
		}
		if table.HasRecordKey(duplicate.Key) {
			err = &UniquenessError{Table: table.Name, Value: table.DescribeKey(duplicate.Key)}
		}
	}
	return err
}

func (l *BulkLoad) writePartitions(ctx context.Context, target bulk.Load, transaction tree.TransactionID, starts []string, sorters map[string]*bulk.Sorter) error {
	loadTime := target.Record.LoadTime
	return target.WritePartitions(ctx, starts, func(writers []*bulk.Writer) error {
		return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
			writers[index].SetHistoryBounds(head.HistoryFloors{head.NewLoadFloor(loadTime)}, loadTime)
			return l.visitPartition(ctx, starts[index], sorters[starts[index]], func(entry tree.Entry) error {
				encodedManifest := entry.Value[:entry.Timestamp]
				entry.Value, entry.Timestamp, entry.Transaction = entry.Value[entry.Timestamp:], loadTime, transaction
				if err := writers[index].AddVersion(entry); err != nil || encodedManifest == "" {
					return err
				}
				entry.Key, entry.Value = entry.Key+catalog.ManifestSuffix, encodedManifest
				return writers[index].AddVersion(entry)
			})
		})
	})
}

// Close removes the temporary files. Later calls return ledger.ErrClosed.
func (l *BulkLoad) Close() {
	l.recordFailure(ledger.ErrClosed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.sorts.Wait() // CreateDatabase reports it.
	for _, sorter := range l.sorters {
		sorter.Close()
	}
}
