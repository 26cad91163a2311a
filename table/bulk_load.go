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
	"sync/atomic"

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
	// MaxDuplicateCount bounds BulkDuplicatesError.Duplicates. The default is 100.
	MaxDuplicateCount int
}

// BulkLoad builds a new database from records, events and counters, in any order, without transactions and in bounded
// memory. Call Table.StageRecord, Log.StageEvent or Counter.StageValue for each, and then CreateDatabase. It is safe for concurrent use.
type BulkLoad struct {
	options BulkLoadOptions
	sorts   errgroup.Group
	// failure ends with the first error, which every later call returns.
	failure       context.Context
	recordFailure context.CancelCauseFunc
	eventCount    atomic.Uint64
	values        valueDigest

	mutex   sync.Mutex
	catalog *catalog.Catalog
	tables  map[*catalog.TableDeclaration]*catalog.BoundTable
	// sorters has the content of each partition, by its start key: a group, a collection outside groups or an index.
	sorters map[string]*bulk.Sorter
	run     []stagedRecord
	runSize int
}

type stagedRecord struct {
	// table is nil for an event or a counter. start is the key of its sorter.
	table             *catalog.BoundTable
	start, key, value string
}

// NewBulkLoad returns an empty load of tables. The caller must call Close.
func NewBulkLoad(options BulkLoadOptions, tables ...Declaration) *BulkLoad {
	if options.MaxDuplicateCount <= 0 {
		options.MaxDuplicateCount = defaultMaxDuplicateCount
	}
	l := &BulkLoad{
		options: options, catalog: &catalog.Catalog{Format: catalog.Format, Version: 1, HasFormat4: true, Tables: map[string]*catalog.StoredTable{}},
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

// appendToRun requires l.mutex.
func (l *BulkLoad) appendToRun(record stagedRecord) error {
	if err := l.failure.Err(); err != nil {
		return err
	}
	l.addSorter(record.start)
	l.run = append(l.run, record)
	if l.runSize += (&tree.Entry{Key: record.key, Value: record.value}).GetSize(); l.runSize >= bulk.RunSize {
		l.startSort()
	}
	return nil
}

func (l *BulkLoad) addSorter(start string) {
	if l.sorters[start] == nil {
		l.sorters[start] = &bulk.Sorter{Directory: l.options.TemporaryDirectory}
	}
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
	l.addSorter(table.Prefix)
	for _, index := range table.ListIndexesAndAggregates() {
		l.addSorter(getPartitionStart(table, index))
	}
	l.tables[d] = table
	return nil
}

// getPartitionStart returns the start key of the partition of index. Adjacent aggregates share one, so that one Commit can add to all of them.
func getPartitionStart(table *catalog.BoundTable, index *catalog.BoundIndex) string {
	for _, previous := range slices.Backward(table.Aggregates) {
		if index.Aggregate != nil && previous.Stored.ID == index.Stored.ID-1 {
			index = previous
		}
	}
	return index.Prefix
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
		if staged.table == nil {
			addEntry(staged.start, tree.Entry{Key: staged.key, Value: staged.value})
		} else if err := visitRecordEntries(staged.table, tree.Entry{Key: staged.key, Value: staged.value}, addEntry); err != nil {
			return err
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

// visitRecordEntries passes record and its entries to addEntry, each with the start key of its partition.
func visitRecordEntries(table *catalog.BoundTable, record tree.Entry, addEntry func(start string, entry tree.Entry)) error {
	entries, err := table.ComputeEntries(table.Indexes, record)
	if err = cmp.Or(err, catalog.CheckEntrySizes(entries)); err != nil {
		return err
	}
	subtotals := catalog.Subtotals{}
	sections, err := catalog.ReplaceContributions(table.Aggregates, nil, record, catalog.SelectStripe(record.Key, 0, 1), subtotals)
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
		addEntry(getPartitionStart(table, table.FindAggregate(entry.Key)), entry)
	}
	return nil
}

// CreateDatabase stores the staged records as a database, which appears atomically. All but the events have one timestamp, at which
// the history starts. If two have the same key or unique value, it returns a *BulkDuplicatesError and writes nothing. It returns
// ledger.ErrKeyExists if store has another database. After any other error, or a crash, a call with the same job ID and records resumes.
// If a codec then returns other bytes for the same values, the call stores all records again.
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
		digests, keyDigests, duplicates := make([][]byte, len(starts)), make([][]byte, len(starts)), make([]duplicateCollector, len(starts))
		err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) (err error) {
			digests[index], keyDigests[index], err = l.checkPartition(ctx, starts[index], sorters[starts[index]], &duplicates[index])
			return err
		})
		if err = cmp.Or(err, joinDuplicates(duplicates, l.options.MaxDuplicateCount)); err != nil {
			return err
		}
		digest := sha256.Sum256(slices.Concat(digests...))
		request := load.Request{ID: l.options.JobID, Kind: load.KindLoad, InputDigest: digest[:], ContentDigest: slices.Concat(encodedCatalog, l.values.getSum(), slices.Concat(keyDigests...))}
		_, err = request.RunJob(ctx, client, func(ctx context.Context, job *load.Job) ([]string, json.RawMessage, error) {
			if job.Result != nil { // An earlier call has stored every partition.
				return starts, nil, nil
			}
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
	var numberer eventNumberer
	return sorter.VisitEntries(ctx, func(entry tree.Entry) error { return visit(numberer.numberEvent(entry)) })
}

// checkPartition returns the digests of the entries of sorter and of their keys, and adds those with one key to duplicates.
func (l *BulkLoad) checkPartition(ctx context.Context, start string, sorter *bulk.Sorter, duplicates *duplicateCollector) (digest, keyDigest []byte, err error) {
	hash, keyHash := sha256.New(), sha256.New()
	duplicates.load = l
	var e codec.Encoder
	err = l.visitPartition(ctx, start, sorter, func(entry tree.Entry) error {
		if duplicates.addEntry(entry); entry.Key == catalog.Key {
			entry.Value = l.catalog.EncodeAsFormat3() // A load that version 0.5 has begun must get the same digest.
		}
		e.Bytes = e.Bytes[:0]
		e.PutString(entry.Key)
		keyHash.Write(e.Bytes)
		e.PutString(entry.Value)
		hash.Write(e.Bytes)
		return nil
	})
	duplicates.addEntry(tree.Entry{})
	return hash.Sum(nil), keyHash.Sum(nil), err
}

func (l *BulkLoad) writePartitions(ctx context.Context, target bulk.Load, transaction tree.TransactionID, starts []string, sorters map[string]*bulk.Sorter) error {
	loadTime := target.Record.LoadTime
	return target.WritePartitions(ctx, starts, func(writers []*bulk.Writer) error {
		return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
			writers[index].SetHistoryBounds(head.HistoryFloors{head.NewLoadFloor(loadTime)}, loadTime)
			return l.visitPartition(ctx, starts[index], sorters[starts[index]], func(entry tree.Entry) error {
				if entry.Transaction != (tree.TransactionID{}) {
					_, entry.Timestamp, _ = head.ParseAppendKey(entry.Key)
					return writers[index].AddVersion(entry)
				}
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
