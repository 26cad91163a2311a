package table

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// rolloutPollInterval is the time between two checks of a build that waits for older writers.
const rolloutPollInterval = 2 * time.Second

// writerPresence tells index builds which declarations the instance writes with. It announces them
// only beside the application's calls, so an idle or short-lived instance sends nothing.
type writerPresence struct {
	// declarations maps a table's name to the *tableDeclaration of its last write.
	declarations       sync.Map
	instanceID         uint64
	initialization     sync.Once
	announcementUptime atomic.Int64
	// callCount counts the first calls after a write. A process that makes only a few does not pay for an announcement.
	callCount atomic.Int64
	hasTimer  atomic.Bool
}

func getWriterPresence(e *engine.Engine) *writerPresence {
	presence := engine.GetExtensionState[writerPresence](e)
	presence.initialization.Do(func() {
		presence.instanceID = e.GetResolver().Settings.GetRandom()
		e.SetCallObserver(func() { presence.announceIfDue(e) })
	})
	return presence
}

func getWriters(e *engine.Engine) registry.Writers {
	return registry.NewWriters(e.GetResolver().Store, e.GetResolver().Partitions.Directory.Names)
}

func (d *indexDeclaration) getSignature() string { return d.name + " " + d.getDefinition() }

func (p *writerPresence) recordWrite(d *tableDeclaration) {
	if known, _ := p.declarations.Load(d.name); known != d {
		p.declarations.Store(d.name, d)
	}
}

// scheduleRenewal repeats the announcement for as long as a scan, wait or feed is running.
func (p *writerPresence) scheduleRenewal(e *engine.Engine) {
	if !e.HasUnboundedCall() || p.hasTimer.Load() || p.hasTimer.Swap(true) {
		return
	}
	e.GetResolver().Tasks.StartGoroutine(func(ctx context.Context) {
		err := background.SleepFor(ctx, registry.WriterAnnouncementInterval)
		if p.hasTimer.Store(false); err == nil && e.HasUnboundedCall() {
			p.callCount.Store(policy.MaxShortCallCount + 1)
			p.announceIfDue(e)
		}
	})
}

func (p *writerPresence) announceIfDue(e *engine.Engine) {
	p.scheduleRenewal(e)
	if p.callCount.Load() <= policy.MaxShortCallCount && p.callCount.Add(1) <= policy.MaxShortCallCount {
		return
	}
	store := e.GetResolver().Store
	due, uptime := p.announcementUptime.Load(), store.GetUptime()
	if int64(uptime) < due || !p.announcementUptime.CompareAndSwap(due, int64(uptime+registry.WriterAnnouncementInterval)) {
		return
	}
	store.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, registry.WriterLifetime)
		defer cancel()
		if err := getWriters(e).AnnounceWriters(ctx, p.listWriters()); !store.Tasks.IsDraining() {
			store.Telemetry.ReportFailure(ctx, "announce schema", err)
		}
	})
}

func (p *writerPresence) listWriters() (writers []registry.TableWriter) {
	for _, value := range p.declarations.Range {
		d := value.(*tableDeclaration)
		writer := registry.TableWriter{Table: d.name, InstanceID: p.instanceID}
		for _, index := range d.getIndexes() {
			writer.Indexes = append(writer.Indexes, index.getSignature())
		}
		slices.Sort(writer.Indexes)
		writers = append(writers, writer)
	}
	slices.SortFunc(writers, func(first, second registry.TableWriter) int { return strings.Compare(first.Table, second.Table) })
	return writers
}

// waitForRollout returns when adding d to the catalog would fail no running writer, or when the catalog has d.
func waitForRollout(ctx context.Context, e *engine.Engine, d *indexDeclaration, options BuildOptions) error {
	for isWaiting := false; !options.RefuseOlderWriters; isWaiting = true {
		var isBlocked bool
		err := runStep(ctx, e, func(ctx context.Context) (err error) {
			isBlocked, err = checkBuildBlocked(ctx, e, d, options)
			return err
		})
		if err == nil && isBlocked {
			if !isWaiting {
				e.GetResolver().Settings.Logger.WarnContext(ctx, "the index build waits until all writers of the table declare the index", "table", d.table.name, "index", d.name)
			}
			err = background.SleepFor(ctx, rolloutPollInterval)
		}
		if ctx.Err() != nil && (isBlocked || isWaiting) {
			return fmt.Errorf("%w: %w", d.newNotReadyError("is not built, because running instances write its table and do not declare it"), ctx.Err())
		}
		if err != nil || !isBlocked {
			return err
		}
	}
	return nil
}

func checkBuildBlocked(ctx context.Context, e *engine.Engine, d *indexDeclaration, options BuildOptions) (bool, error) {
	c, err := loadCatalog(ctx, e)
	if err != nil {
		return false, err
	}
	if table := c.Tables[d.table.name]; table == nil || table.findIndex(d.name) != nil || table.wasDropped(d) && !options.RebuildDropped {
		return false, nil
	}
	writers, err := getWriters(e).ListWriters(ctx)
	return slices.ContainsFunc(writers, func(writer registry.TableWriter) bool {
		return writer.Table == d.table.name && writer.InstanceID != getWriterPresence(e).instanceID && !slices.Contains(writer.Indexes, d.getSignature())
	}), err
}

// DropIndex is Table.DropIndex for a collection of KindTable.
func (c *UntypedCollection) DropIndex(ctx context.Context, db *ledger.DB, name string) error {
	if c.Info.Kind != KindTable {
		return fmt.Errorf("%w: %q is a %s, and has no indexes", ledger.ErrInvalidArgument, c.Info.Name, c.Info.Kind)
	}
	return runDropIndex(ctx, db, newStoredDeclaration(c.Info), name)
}
