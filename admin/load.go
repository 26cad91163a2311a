package admin

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const maxStatusPartitionCount = 1 << 20

// A LoadPlan fixes the ID and the partitions of a database that is built without
// transactions. Nothing is visible before CreateDatabase. The plan can be encoded
// as JSON, so that several processes can share one load. Do not modify its fields.
type LoadPlan struct {
	DatabaseID           [8]byte  `json:"database_id"`
	Boundaries           [][]byte `json:"boundaries"`
	StatusPartitionCount int      `json:"status_partition_count"`
}

// A Record is a key and its versions, oldest first.
type Record struct {
	Key      string
	Versions []Version
}

// A Version is one committed write.
type Version struct {
	Value   []byte
	Deleted bool
	// Timestamp must ascend within a Record. Zero stands for the time of the plan's first LoadPartition.
	Timestamp     ledger.Timestamp
	TransactionID ledger.TransactionID
}

// NewLoadPlan returns a plan with len(boundaries)+1 partitions of user keys.
// boundaries must be strictly ascending, and none may lie among the appends of a
// prefix. statusPartitionCount is the initial count of dedicated status objects,
// or 0 for the default.
//
// A partition starts at a random key just below its boundary, so that the name of its object confirms no guess of an
// erased key. The keys in between have four consecutive bytes 0xff. GetPartitionRange returns the exact ranges.
func NewLoadPlan(boundaries []string, statusPartitionCount int) (*LoadPlan, error) {
	if statusPartitionCount < 0 || statusPartitionCount > maxStatusPartitionCount {
		return nil, fmt.Errorf("%w: statusPartitionCount=%d is outside [0, %d]", ledger.ErrInvalidArgument, statusPartitionCount, maxStatusPartitionCount)
	}
	plan := &LoadPlan{StatusPartitionCount: cmp.Or(statusPartitionCount, bulk.DefaultStatusPartitionCount)}
	settings, previous := config.NewConfig(), ""
	settings.FillRandom(plan.DatabaseID[:])
	for _, boundary := range boundaries {
		switch {
		case boundary <= previous:
			return nil, fmt.Errorf("%w: boundary %q follows %q", ledger.ErrInvalidArgument, boundary, previous)
		case len(boundary) > ledger.MaxKeySize:
			return nil, fmt.Errorf("%w: a boundary has %d bytes, the limit is %d", ledger.ErrTooLarge, len(boundary), ledger.MaxKeySize)
		case !head.IsValidSeparator(boundary):
			return nil, fmt.Errorf("%w: boundary %q lies among the appends of a prefix", ledger.ErrInvalidArgument, boundary)
		}
		var salt [head.SaltSize]byte
		settings.FillRandom(salt[:])
		start := head.AddSalt(keyrange.UserNamespace+boundary, salt)[len(keyrange.UserNamespace):]
		if start <= previous || start > boundary || !head.IsValidSeparator(start) {
			start = boundary
		}
		plan.Boundaries, previous = append(plan.Boundaries, []byte(start)), boundary
	}
	return plan, nil
}

// GetPartitionCount returns the count of partitions that the caller has to load.
func (p *LoadPlan) GetPartitionCount() int { return len(p.Boundaries) + 1 }

// GetPartitionRange returns the keys [start, end) of a partition. An empty end is unbounded.
func (p *LoadPlan) GetPartitionRange(index int) (start, end string) {
	if index > 0 {
		start = string(p.Boundaries[index-1])
	}
	if index < len(p.Boundaries) {
		end = string(p.Boundaries[index])
	}
	return start, end
}

func (p *LoadPlan) getInternalRange(index int) keyrange.Range {
	start, end := p.GetPartitionRange(index)
	if end == "" {
		return keyrange.Range{Start: keyrange.UserNamespace + start, End: keyrange.TableNamespace}
	}
	return keyrange.Range{Start: keyrange.UserNamespace + start, End: keyrange.UserNamespace + end}
}

// LoadPartition writes one partition from records with strictly ascending keys,
// in bounded memory. Call it for every index, concurrently if desired. A call
// that failed can be repeated. It returns ErrKeyExists if the partition is
// already loaded, which keeps its content.
func (p *LoadPlan) LoadPartition(ctx context.Context, store objectstore.Store, index int, records iter.Seq[Record], options ...ledger.Option) error {
	if index < 0 || index >= p.GetPartitionCount() {
		return fmt.Errorf("%w: index=%d, the plan has %d partitions", ledger.ErrInvalidArgument, index, p.GetPartitionCount())
	}
	return storeio.UseClient(ctx, store, options, func(client *storeio.Client) error {
		loadTime, err := bulk.RegisterLoad(ctx, client, p.DatabaseID)
		if err != nil {
			return err
		}
		writer := bulk.NewWriter(ctx, client, storeio.NewNames(p.DatabaseID), p.getInternalRange(index))
		defer writer.Close()
		previousKey := ""
		for record := range records {
			if record.Key <= previousKey {
				return fmt.Errorf("%w: partition %d: key %q follows %q", ledger.ErrInvalidArgument, index, record.Key, previousKey)
			}
			if err := addRecord(writer, record, loadTime); err != nil {
				return fmt.Errorf("partition %d, key %.100q: %w", index, record.Key, err)
			}
			previousKey = record.Key
		}
		return writer.FinishPartition()
	})
}

func addRecord(writer *bulk.Writer, record Record, loadTime uint64) error {
	if len(record.Versions) == 0 {
		return fmt.Errorf("%w: the record has no version", ledger.ErrInvalidArgument)
	}
	key, timestamp := keyrange.UserNamespace+record.Key, uint64(0)
	if _, isRecord := keyrange.FindRecordRange(key); isRecord {
		return fmt.Errorf("%w: the key is reserved for an idempotency record", ledger.ErrInvalidArgument)
	}
	for _, version := range record.Versions {
		if err := checkSizes(len(record.Key), ledger.MaxKeySize, len(version.Value)); err != nil {
			return err
		}
		timestamp = selectTimestamp(uint64(version.Timestamp), timestamp, loadTime)
		entry := tree.Entry{Key: key, Value: string(version.Value), Timestamp: timestamp, Transaction: tree.TransactionID(version.TransactionID)}
		if version.Deleted {
			entry.Value, entry.Flags = "", tree.FlagTombstone
		}
		if err := writer.AddVersion(entry); err != nil {
			return err
		}
	}
	return nil
}

// selectTimestamp returns the timestamp of a version that follows previous in its key.
func selectTimestamp(requested, previous, loadTime uint64) uint64 {
	return cmp.Or(requested, max(loadTime, previous+1))
}

func checkSizes(keySize, maxKeySize, valueSize int) error {
	switch {
	case keySize > maxKeySize:
		return fmt.Errorf("%w: the key has %d bytes, the limit is %d", ledger.ErrTooLarge, keySize, maxKeySize)
	case valueSize > ledger.MaxValueSize:
		return fmt.Errorf("%w: the value has %d bytes, the limit is %d", ledger.ErrTooLarge, valueSize, ledger.MaxValueSize)
	}
	return nil
}

// CreateDatabase makes the loaded database visible, atomically. It returns
// ErrInvalidArgument if a partition is not loaded, and ErrKeyExists if the store
// holds another database. It can be repeated.
func (p *LoadPlan) CreateDatabase(ctx context.Context, store objectstore.Store, options ...ledger.Option) error {
	return storeio.UseClient(ctx, store, options, func(client *storeio.Client) error {
		if err := directory.ProbeStore(ctx, client); err != nil {
			return err
		}
		names := storeio.NewNames(p.DatabaseID)
		objects, err := client.ListObjects(ctx, names.GetHeadPrefix())
		if err != nil {
			return err
		}
		isStored := make(map[string]bool, len(objects))
		for _, object := range objects {
			isStored[object.Name] = true
		}
		starts := append(bulk.GetStatusStarts(p.StatusPartitionCount), keyrange.IdempotencyNamespace)
		for index := range p.GetPartitionCount() {
			start := p.getInternalRange(index).Start
			if starts = append(starts, start); !isStored[names.GetHeadName(head.GetID(start))] {
				return fmt.Errorf("%w: partition %d is not loaded", ledger.ErrInvalidArgument, index)
			}
		}
		if err := bulk.StoreLastTimestamp(ctx, client, names, starts[len(starts)-p.GetPartitionCount():]); err != nil {
			return err
		}
		return directory.CreateDatabase(ctx, client, names.ID, append(starts, keyrange.TableNamespace), isStored)
	})
}
