package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const maxInspectedHeadCount = 256

// A Namespace is a part of the key space. Its keys are separate from all others.
type Namespace string

// Namespaces.
const (
	// NamespaceUser holds the keys of package ledger.
	NamespaceUser Namespace = "user"
	// NamespaceTable holds the records, indexes and schemas of package table.
	NamespaceTable Namespace = "table"
	// NamespaceIdempotency holds idempotency records and the progress of imports.
	NamespaceIdempotency Namespace = "idempotency"
	// NamespaceJob holds the records of jobs.
	NamespaceJob Namespace = "job"
	// NamespaceStatus holds dedicated transaction status objects.
	NamespaceStatus Namespace = "status"
	// NamespaceReserved holds nothing.
	NamespaceReserved Namespace = "reserved"
)

var namespacePrefixes = map[Namespace]string{
	NamespaceUser: keyrange.UserNamespace, NamespaceTable: keyrange.TableNamespace, NamespaceJob: keyrange.JobNamespace,
	NamespaceIdempotency: keyrange.IdempotencyNamespace, NamespaceStatus: keyrange.StatusNamespace,
}

func splitKey(internalKey string) (Namespace, string) {
	for namespace, prefix := range namespacePrefixes {
		if key, found := strings.CutPrefix(internalKey, prefix); found {
			return namespace, key
		}
	}
	return NamespaceReserved, internalKey
}

// splitRange returns an empty end if keys reach the end of the namespace of their start.
func splitRange(keys keyrange.Range) (namespace Namespace, start, end string) {
	namespace, start = splitKey(strings.Clone(keys.Start))
	if endNamespace, end := splitKey(strings.Clone(keys.End)); endNamespace == namespace {
		return namespace, start, end
	}
	return namespace, start, ""
}

// An Inspection is the result of [InspectDatabase].
type Inspection struct {
	// Partitions is in key order.
	Partitions []PartitionInfo
	// Intents lists the unresolved intents, oldest first.
	Intents []IntentInfo
}

// PartitionInfo describes one partition. Its JSON form omits the keys, which may not be UTF-8.
type PartitionInfo struct {
	// Object is the name of the partition's head in the store.
	Object    string    `json:"object"`
	Namespace Namespace `json:"namespace"`
	// The partition holds the keys [Start, End) of Namespace. An empty End is unbounded.
	Start, End string `json:"-"`
	// Revision grows with every PUT of the head.
	Revision uint64 `json:"revision"`
	HeadSize int    `json:"head_size"`
	// Depth is the count of GETs below the head that a read of a flushed key needs.
	Depth int `json:"depth"`
	// The counts are upper bounds, before compression and without large values. Live
	// covers current versions, History superseded versions and commit records.
	LiveEntryCount    uint64 `json:"live_entry_count"`
	LiveByteCount     uint64 `json:"live_byte_count"`
	HistoryEntryCount uint64 `json:"history_entry_count"`
	HistoryByteCount  uint64 `json:"history_byte_count"`
	// WriteRate estimates the recent write requests per second.
	WriteRate float64 `json:"write_rate_per_s"`
	// IsCombined reports that one instance writes the head on behalf of all.
	IsCombined  bool `json:"is_combined"`
	IntentCount int  `json:"intent_count"`
	// Owner is the address of a member, as in [MemberInfo], or empty if there is none.
	Owner string `json:"owner,omitempty"`
}

// IntentInfo describes the tentative writes and locks of one transaction in one partition.
type IntentInfo struct {
	Object        string               `json:"object"`
	TransactionID ledger.TransactionID `json:"-"`
	Namespace     Namespace            `json:"namespace"`
	// Key is the first key that the intent writes or locks.
	Key        string `json:"-"`
	WriteCount int    `json:"write_count"`
	LockCount  int    `json:"lock_count"`
	// Age compares the writer's wall clock with this instance's.
	Age time.Duration `json:"-"`
	// IsExpired means that the next instance to read the partition resolves the intent. In peer
	// mode, that of a finished transaction also waits for the next write, for about a minute at most.
	IsExpired bool `json:"is_expired"`
}

// An InspectOption configures [InspectDatabase].
type InspectOption func(*inspectSettings)

type inspectSettings struct{ onProgress ProgressFunc }

// WithInspectProgress reports the count of heads that have been read.
func WithInspectProgress(onProgress ProgressFunc) InspectOption {
	return func(settings *inspectSettings) { settings.onProgress = onProgress }
}

// InspectDatabase reads every head once and changes nothing, so it does not resolve the
// intents that it reports. The heads are not read at one instant.
func InspectDatabase(ctx context.Context, db *ledger.DB, options ...InspectOption) (inspection Inspection, err error) {
	var settings inspectSettings
	for _, option := range options {
		option(&settings)
	}
	manager := engine.UnwrapHandle(db).GetResolver().Partitions
	reader := headReader{manager.Store, manager.Directory.Names}
	var mutex sync.Mutex
	err = engine.UnwrapHandle(db).RunUnboundedOperation(ctx, "inspect", func(ctx context.Context) error {
		owners, err := loadOwners(ctx, manager)
		if err != nil {
			return err
		}
		byStart, progress := map[string]Inspection{}, newProgressCounter(settings.onProgress, "partitions read", int64(len(owners.starts)))
		found, err := walkHeads(ctx, owners.starts, maxInspectedHeadCount, func(ctx context.Context, link head.Link) (*head.Head, error) {
			stored, err := reader.readHead(ctx, link)
			if err != nil {
				return nil, err
			}
			wallTime := manager.Store.GetConvergentMicros()
			described := Inspection{Partitions: []PartitionInfo{describePartition(stored, wallTime)}}
			described.Partitions[0].Owner = owners.findOwner(link.Start).Address
			progress.addCount(1)
			for index := range stored.Intents {
				described.Intents = append(described.Intents, describeIntent(stored.name, &stored.Intents[index], wallTime))
			}
			mutex.Lock()
			defer mutex.Unlock()
			byStart[link.Start] = described
			return stored.Head, nil
		})
		for _, start := range found.owners {
			inspection.Partitions = append(inspection.Partitions, byStart[start].Partitions...)
			inspection.Intents = append(inspection.Intents, byStart[start].Intents...)
		}
		return err
	})
	if err != nil {
		return Inspection{}, err
	}
	slices.SortFunc(inspection.Intents, func(first, second IntentInfo) int { return cmp.Compare(second.Age, first.Age) })
	return inspection, nil
}

// GetHottestPartitions returns up to count partitions by descending WriteRate, then size.
func (i Inspection) GetHottestPartitions(count int) []PartitionInfo {
	partitions := slices.Clone(i.Partitions)
	slices.SortStableFunc(partitions, func(first, second PartitionInfo) int {
		return cmp.Or(cmp.Compare(second.WriteRate, first.WriteRate), cmp.Compare(second.LiveByteCount, first.LiveByteCount))
	})
	return partitions[:min(max(count, 0), len(partitions))]
}

func getAge(wallTime, eventTime uint64) time.Duration {
	return time.Duration(wallTime-min(eventTime, wallTime)) * time.Microsecond
}

func describePartition(h storedHead, wallTime uint64) PartitionInfo {
	live, history := h.LiveRoot.GetSummary(), h.HistoryRoot.GetSummary()
	info := PartitionInfo{
		Object: h.name, Revision: h.Revision, HeadSize: h.size, Depth: h.LiveRoot.GetDepth(),
		LiveEntryCount: live.EntryCount + uint64(len(h.Live)), LiveByteCount: live.ByteCount + uint64(head.GetEntriesSize(h.Live)),
		HistoryEntryCount: history.EntryCount + uint64(len(h.History)), HistoryByteCount: history.ByteCount + uint64(head.GetEntriesSize(h.History)),
		// The stored rate does not decay while the head is idle.
		WriteRate:  min(h.Load.GetRate(), idleIntervalCount/getAge(wallTime, h.Load.UpdatedAt).Seconds()),
		IsCombined: h.Load.Group != 0, IntentCount: len(h.Intents),
	}
	info.Namespace, info.Start, info.End = splitRange(h.Keys)
	return info
}

// idleIntervalCount is the count of mean intervals without a write from which WriteRate decays.
const idleIntervalCount = 4

func describeIntent(object string, intent *head.Intent, wallTime uint64) IntentInfo {
	info := IntentInfo{
		Object: object, TransactionID: ledger.TransactionID(intent.ID), WriteCount: len(intent.Writes), LockCount: len(intent.Locks),
		Age: getAge(wallTime, intent.CreatedAt),
	}
	info.IsExpired = info.Age > time.Duration(intent.Expiry)*time.Microsecond
	if len(intent.Writes) > 0 {
		info.Namespace, info.Key = splitKey(strings.Clone(intent.Writes[0].Key))
	} else if len(intent.Locks) > 0 {
		info.Namespace, info.Key = splitKey(strings.Clone(intent.Locks[0].Keys.Start))
	}
	return info
}
