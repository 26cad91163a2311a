// Package disk keeps a storage node's Raft logs and objects in one Pebble
// database, so that all shards share each fsync.
//
// A body is written once, as part of its log entry. Applying the entry writes
// only a small Version record that points at it. The entry is deleted when its
// condition fails or its object is overwritten, so the applied part of the log
// is always compacted to the current objects.
package disk

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/maypok86/otter/v2"
)

// The first byte of a key is its kind.
const (
	kindLogEntry       = 'e' // shard, index: a log entry, which ends with its body
	kindHardState      = 'h' // shard: Raft's term, vote and commit index
	kindInstalledBody  = 'i' // shard, index: a body received during catch-up
	kindIdentity       = 'n' // the node's Identity
	kindSyncCounts     = 'r' // the node's SyncCounts
	kindAppliedState   = 's' // shard: usage and the last applied entry
	kindVersion        = 'v' // shard, name: an object's Version
	kindSequenceNumber = 'w' // number: empty; see commitBatch
)

// Identity ties a data directory to one member of one cluster.
type Identity struct {
	NodeIndex int
	NodeCount int
	// MemberID is the node's Raft ID. A node that has lost state takes a new one.
	MemberID uint64
	// FounderIDs holds each node's MemberID at the creation of the cluster. It is
	// empty until this node has learned it.
	FounderIDs []uint64
}

// ReplicaID identifies the replica of one shard on one member.
type ReplicaID struct {
	Shard    int
	MemberID uint64
}

// MarshalText implements encoding.TextMarshaler.
func (id ReplicaID) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", id.Shard, id.MemberID), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ReplicaID) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d/%d", &id.Shard, &id.MemberID)
	return err
}

// SyncCounts has the number of log syncs that this node knows each replica
// to have completed. It exposes a disk that was restored from a copy.
type SyncCounts map[ReplicaID]uint64

// Disk is a node's database.
type Disk struct {
	database *pebble.DB
	// cache holds current objects by name. It changes only under the mutex of the
	// object's Shard, together with the database.
	cache *otter.Cache[string, Object]

	// sequenceMutex orders the commits of batches, and guards sequenceNumber, the number of the last one.
	sequenceMutex  sync.Mutex
	sequenceNumber uint64
}

const (
	cacheSize = 512 << 20
	// cacheEntryOverhead estimates the memory of a cached object apart from its
	// name and body.
	cacheEntryOverhead = 256
)

// OpenDisk opens or creates the database in directory.
func OpenDisk(directory string) (*Disk, error) {
	return openDisk(directory, &pebble.Options{})
}

func openDisk(directory string, options *pebble.Options) (*Disk, error) {
	options.FormatMajorVersion = pebble.FormatValueSeparation
	options.Logger = errorLogger{pebble.DefaultLogger}
	options.CacheSize = 384 << 20 // Memtables count against it.
	options.MemTableSize = 64 << 20
	options.MemTableStopWritesThreshold = 4
	options.L0StopWritesThreshold = 64
	options.TargetFileSizes[0] = 16 << 20
	options.MaxOpenFiles = 4000
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           512,
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     20 * time.Second,
			TargetGarbageRatio:    0.3,
		}
	}
	if err := verifyFiles(directory, options); errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("data directory %q is in use by another process", directory)
	} else if err != nil {
		return nil, newVerificationError(directory, err)
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", directory, err)
	}
	disk := &Disk{database: database, cache: NewObjectCache(cacheSize)}
	if err := disk.loadSequenceNumber(); err != nil {
		return nil, errors.Join(newVerificationError(directory, err), database.Close())
	}
	return disk, nil
}

func newVerificationError(directory string, cause error) error {
	return fmt.Errorf("verify data directory %q: %w; in a cluster of 3 or more, start the node on an empty directory", directory, cause)
}

// NewObjectCache returns a cache of objects by name that holds about maxBytes.
func NewObjectCache(maxBytes uint64) *otter.Cache[string, Object] {
	return otter.Must(&otter.Options[string, Object]{
		MaximumWeight: maxBytes,
		Weigher: func(name string, object Object) uint32 {
			return uint32(cacheEntryOverhead+len(name)) + object.Version.Size
		},
	})
}

// Close releases the database. No other call may be running or follow.
func (d *Disk) Close() error { return d.database.Close() }

// GetSize returns the size of the database's files in bytes.
func (d *Disk) GetSize() int64 { return int64(d.database.Metrics().DiskSpaceUsage()) }

// LoadIdentity returns the saved Identity, or the zero value.
func (d *Disk) LoadIdentity() (Identity, error) { return loadJSON[Identity](d, kindIdentity) }

// SaveIdentity saves identity durably.
func (d *Disk) SaveIdentity(identity Identity) error { return saveJSON(d, kindIdentity, identity) }

// LoadSyncCounts returns the counts of the last SyncLogs, or nil.
func (d *Disk) LoadSyncCounts() (SyncCounts, error) { return loadJSON[SyncCounts](d, kindSyncCounts) }

// SyncLogs saves counts, and makes every earlier write of every shard durable.
func (d *Disk) SyncLogs(counts SyncCounts) error { return saveJSON(d, kindSyncCounts, counts) }

func saveJSON[Record Identity | SyncCounts](d *Disk, kind byte, record Record) error {
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	batch := d.database.NewBatch()
	defer closeBatch(batch)
	if err := batch.Set([]byte{kind}, value, nil); err != nil {
		return err
	}
	if err := d.commitBatch(batch); err != nil {
		return err
	}
	return d.syncBatches()
}

func loadJSON[Record Identity | SyncCounts](d *Disk, kind byte) (Record, error) {
	var record Record
	value, err := readValue(d.database, []byte{kind})
	if err == nil && value != nil {
		err = json.Unmarshal(value, &record)
	}
	return record, err
}

// readValue returns a copy of the value of key, or nil if there is none.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if len(value) == 0 {
		return []byte{}, closer.Close()
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

func (s *Shard) encodeKey(kind byte, suffix string) []byte {
	key := append(make([]byte, 0, 3+max(len(suffix), 8)), kind)
	return append(binary.BigEndian.AppendUint16(key, s.number), suffix...)
}

func (s *Shard) encodeIndexKey(kind byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(s.encodeKey(kind, ""), index)
}

// errorLogger drops Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

func (errorLogger) Errorf(format string, arguments ...any) {
	slog.Error("storage engine error", "detail", fmt.Sprintf(format, arguments...))
}
