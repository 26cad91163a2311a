package indexing

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// WriterPresence tells index builds which declarations the instance may write with. It announces them only beside the application's calls,
// from its first use of a table in a read-write transaction, so an idle, short-lived or read-only instance sends nothing.
type WriterPresence struct {
	// declarations maps a table's name to the *TableDeclaration of its last write or, failing that, of its first read.
	declarations       sync.Map
	InstanceID         uint64
	initialization     sync.Once
	announcementUptime atomic.Int64
	// callCount counts the first calls after a write. A process that makes only a few does not pay for an announcement.
	callCount atomic.Int64
	hasTimer  atomic.Bool
}

func GetWriterPresence(e *engine.Engine) *WriterPresence {
	presence := engine.GetExtensionState[WriterPresence](e)
	presence.initialization.Do(func() {
		presence.InstanceID = e.GetResolver().Settings.GetRandom()
		e.SetCallObserver(func() { presence.announceIfDue(e) })
	})
	return presence
}

func GetWriters(e *engine.Engine) registry.Writers {
	return registry.NewWriters(e.GetResolver().Store, e.GetResolver().Partitions.Directory.Names)
}

// RecordRead makes e announce d once it is a writer. It may write a table only rarely.
func RecordRead(e *engine.Engine, d *catalog.TableDeclaration, isWriter bool) {
	presence := engine.GetExtensionState[WriterPresence](e)
	if _, isKnown := presence.declarations.Load(d.Name); !isKnown {
		presence.declarations.LoadOrStore(d.Name, d)
	}
	if isWriter {
		GetWriterPresence(e)
	}
}

func (p *WriterPresence) recordWrite(d *catalog.TableDeclaration) {
	if known, _ := p.declarations.Load(d.Name); known != d {
		p.declarations.Store(d.Name, d)
	}
}

// scheduleRenewal repeats the announcement for as long as a scan, wait or feed is running.
func (p *WriterPresence) scheduleRenewal(e *engine.Engine) {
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

func (p *WriterPresence) announceIfDue(e *engine.Engine) {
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
		if err := GetWriters(e).AnnounceWriters(ctx, p.listWriters()); !store.Tasks.IsDraining() {
			store.Telemetry.ReportFailure(ctx, "announce schema", err)
		}
	})
}

func (p *WriterPresence) listWriters() (writers []registry.TableWriter) {
	for _, value := range p.declarations.Range {
		d := value.(*catalog.TableDeclaration)
		writer := registry.TableWriter{Table: d.Name, InstanceID: p.InstanceID}
		for _, index := range d.GetIndexes() {
			writer.Indexes = append(writer.Indexes, index.ListSignatures()...)
		}
		slices.Sort(writer.Indexes)
		writers = append(writers, writer)
	}
	slices.SortFunc(writers, func(first, second registry.TableWriter) int { return strings.Compare(first.Table, second.Table) })
	return writers
}
