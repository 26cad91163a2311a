package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Cache is the newest catalog that one instance has seen.
type Cache struct {
	Newest atomic.Pointer[Catalog]
	// registrationLock keeps the instance's calls from racing to commit the edits in pending.
	registrationLock *semaphore.Weighted
	pending          pendingEdits
	// BuildLock keeps its writes from racing to build the indexes of empty tables.
	BuildLock      *semaphore.Weighted
	initialization sync.Once
	// checkpoint is that at which Newest was last read, in a standby.
	checkpoint atomicmax.Uint64
	// legacyTimestamp is Catalog.LegacyTimestamp, once that is final.
	legacyTimestamp atomic.Pointer[uint64]
	// lastLoad is set once Newest has what was stored at that time.
	lastLoad atomic.Pointer[loadStart]
}

// loadStart is the state of the instance before a load of the catalog.
type loadStart struct {
	time       time.Time
	sequence   uint64
	hasFormat4 bool
}

func GetCatalogCache(e *engine.Engine) *Cache {
	cache := engine.GetExtensionState[Cache](e)
	cache.initialization.Do(func() {
		cache.registrationLock, cache.BuildLock = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	})
	return cache
}

// cacheCatalog returns the newer of c and the cached catalog, and caches that. c must be committed: nothing replaces it with another catalog of its version.
func cacheCatalog(e *engine.Engine, c *Catalog) *Catalog {
	c.loadedAt, c.LoadedSequence = time.Now(), e.GetResolver().Partitions.GetSequence()
	for cache := GetCatalogCache(e); ; {
		cached := cache.Newest.Load()
		if cached != nil && cached.Version >= c.Version {
			return cached
		}
		if cache.Newest.CompareAndSwap(cached, c) {
			return c
		}
	}
}

// LoadCatalog returns a catalog that was current during the call.
func LoadCatalog(ctx context.Context, e *engine.Engine) (*Catalog, error) {
	reader := e.GetReader()
	start := &loadStart{time.Now(), reader.Partitions.GetSequence(), reader.Partitions.Directory.Format.HasFormat(codec.Format4)}
	session := NewCurrentSession(e)
	state, err := reader.SelectCheckpoint(ctx, read.Options{})
	if err != nil {
		return nil, err
	}
	if state.AsOf != nil {
		session = reader.NewSnapshotSession(state.AsOf, nil)
	}
	if GetCatalogCache(e).Newest.Load() == nil {
		// In a small database, these have the upper levels of whatever the call reads after the catalog.
		reader.Partitions.Prefetcher.PrefetchNamespace(ctx, keyrange.TableNamespace)
		reader.Partitions.Prefetcher.PrefetchNamespace(ctx, keyrange.UserNamespace)
	}
	c, err := ReadCatalog(ctx, session)
	if err != nil {
		return nil, err
	}
	if c = cacheCatalog(e, c); state.AsOf != nil {
		GetCatalogCache(e).checkpoint.RaiseValue(state.AsOf.Timestamp)
	}
	GetCatalogCache(e).lastLoad.Store(start)
	return c, nil
}

// ReadCatalogInRun adds the catalog to the reads of run, and returns that version.
// It caches only that of a read transaction. A read-write run can read a predicted version or its own write, which may never commit.
func ReadCatalogInRun(run *engine.Run) (*Catalog, error) {
	c, err := ReadCatalog(run.Context, run.Source)
	if err == nil && run.Transaction == nil {
		cacheCatalog(run.Engine, c)
	}
	return c, err
}

// FindCatalogLoadedSince returns the cached catalog if a load has confirmed it with GETs from sequence on, or else nil.
func FindCatalogLoadedSince(e *engine.Engine, sequence uint64) *Catalog {
	cache := GetCatalogCache(e)
	if last := cache.lastLoad.Load(); last != nil && last.sequence >= sequence {
		return cache.Newest.Load()
	}
	return nil
}

// LoadCatalogWithLease is LoadCatalog for a read with options. It accepts a read lease if that read does.
func LoadCatalogWithLease(ctx context.Context, e *engine.Engine, options read.Options) (c *Catalog, err error) {
	if !options.AcceptsLease || options.AsOf != nil || e.GetReader().Settings.ReadLeaseDuration == 0 || e.GetResolver().Partitions.Directory.Standby != nil {
		return LoadCatalog(ctx, e)
	}
	err = e.GetReader().RunTransaction(ctx, read.Options{AcceptsLease: true}, func(session *read.Session) (err error) {
		c, err = ReadCatalog(ctx, session)
		return err
	})
	if err != nil {
		return nil, err
	}
	return cacheCatalog(e, c), nil
}

// loadCatalogForRead returns a catalog that was current during the call, and is not older than asOf, which may be nil.
func loadCatalogForRead(ctx context.Context, e *engine.Engine, asOf *read.Snapshot) (*Catalog, error) {
	if standby := e.GetResolver().Partitions.Directory.Standby; standby != nil && asOf != nil {
		// Otherwise the checkpoint could pass asOf between this load and the read.
		if err := standby.RequireTimestamp(ctx, asOf.MaxTimestamp); err != nil {
			return nil, err
		}
	}
	return LoadCatalog(ctx, e)
}

// findCachedCatalog returns the catalog that a read at asOf may try, or nil. A standby has no fences that reveal an outdated one.
func findCachedCatalog(e *engine.Engine, asOf *read.Snapshot) *Catalog {
	cache := GetCatalogCache(e)
	if e.GetResolver().Partitions.Directory.Standby != nil && (asOf == nil || asOf.MaxTimestamp > cache.checkpoint.GetValue()) {
		return nil
	}
	return cache.Newest.Load()
}

// ReplaceFencedCatalog caches a catalog above version, which a fence has refused.
func ReplaceFencedCatalog(ctx context.Context, e *engine.Engine, version uint64) error {
	if GetCatalogCache(e).Newest.Load().Version > version {
		return nil
	}
	c, err := LoadCatalog(ctx, e)
	if err == nil && c.Version <= version {
		return fmt.Errorf("%w: a partition requires a table catalog above the stored version %d", ledger.ErrCorrupt, c.Version)
	}
	return err
}

// ReadCatalogForEdit returns the catalog that run may change and pass to WriteNextVersion.
func ReadCatalogForEdit(run *engine.Run) (*Catalog, error) {
	c, err := ReadCatalog(run.Context, run.Transaction)
	if err == nil {
		c.HasFormat4 = run.Engine.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format4)
	}
	return c, err
}

// WriteNextVersion stores c, which transaction has read, as the next version of the catalog.
func (c *Catalog) WriteNextVersion(transaction *txn.Transaction) error {
	c.Format, c.Version = Format, c.Version+1
	transaction.RequireCommitAfter(c.MinNextTimestamp)
	data, err := json.Marshal(c)
	if c.sizeLimit != 0 && len(data) > c.sizeLimit {
		return fmt.Errorf("%w: the definitions of all tables and indexes would take %d bytes, the limit is %d; drop some of them", ledger.ErrTooLarge, len(data), c.sizeLimit)
	}
	value := string(data)
	if len(value) > ledger.MaxValueSize { // Version 0.5 has left no room for a drop.
		value = strings.NewReplacer(`,"ready_timestamp":0`, "", `,"indexes":null`, "").Replace(value)
	}
	c.storedSize = len(value)
	transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: Key, Value: value})
	return err
}

// UpdateCatalog calls edit in a transaction, and stores the catalog if edit reports a change. It returns the result.
func UpdateCatalog(ctx context.Context, e *engine.Engine, edit func(*Catalog) (bool, error)) (*Catalog, error) {
	var c *Catalog
	commit, err := e.RunTransaction(ctx, nil, func(tx *engine.Tx) (err error) {
		if c, err = ReadCatalogForEdit(tx.GetRun()); err != nil {
			return err
		}
		if isChanged, err := edit(c); err != nil || !isChanged {
			return err
		}
		return c.WriteNextVersion(tx.GetTransaction())
	})
	if err != nil {
		return nil, err
	}
	c.Timestamp = max(c.Timestamp, commit.Timestamp)
	cacheCatalog(e, c)
	return c, nil
}

// RequireFormat returns ledger.ErrUpgradePending for as long as a release without the storage format version can use the database.
func RequireFormat(ctx context.Context, e *engine.Engine, version int) error {
	return e.GetResolver().Partitions.Directory.Format.RequireFormat(ctx, version)
}

// BindToCatalog calls bind with the cached catalog. Fences reveal a success that
// is outdated. Nothing reveals an outdated failure, so it repeats that with the current catalog.
func BindToCatalog[T any](ctx context.Context, e *engine.Engine, d *TableDeclaration, bind func(*Catalog) (*T, error)) (*T, error) {
	if c := findCachedCatalog(e, nil); c != nil && c.Tables[d.Name] != nil {
		if bound, err := bind(c); err == nil {
			return bound, nil
		}
	}
	c, err := LoadCatalog(ctx, e)
	if err != nil {
		return nil, err
	}
	return bind(c)
}
