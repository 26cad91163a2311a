package peer

import (
	"context"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The validator of a head with many replicas answers their calls for strong reads from its own GETs, so that the
// owner only writes. It passes their load to the owner. Any member can do that.

// forwardedLoads has the loads that a validator has not reported, by start key.
type forwardedLoads struct {
	mutex   sync.Mutex
	byStart map[string][]slicing.Load
}

// forwardLoad adds load to the next report to the owner of the head at start.
func (p *Publisher) forwardLoad(start string, load slicing.Load) {
	loads := &p.forwardedLoads
	loads.mutex.Lock()
	defer loads.mutex.Unlock()
	if loads.byStart[start] = append(loads.byStart[start], load); len(loads.byStart[start]) > 1 {
		return
	}
	p.Tasks.StartGoroutine(func(ctx context.Context) {
		if background.SleepFor(ctx, p.Settings.SlicePlanInterval/policy.LoadReportCount) != nil {
			return
		}
		loads.mutex.Lock()
		due := loads.byStart[start]
		delete(loads.byStart, start)
		loads.mutex.Unlock()
		p.reportLoads(ctx, start, due)
	})
}

// reportLoads also exchanges the slice maps. A lost report only lowers the load of one plan.
func (p *Publisher) reportLoads(ctx context.Context, start string, loads []slicing.Load) {
	ctx, cancel := context.WithTimeout(ctx, p.Settings.SlicePlanInterval)
	defer cancel()
	var e codec.Encoder
	e.PutString(start)
	slicing.PutMap(&e, p.sliceMaps.getMap(start))
	codec.PutList(&e, loads, slicing.PutLoad)
	if d, err := p.CallOwner(ctx, HashHead(start), methodReportLoads, e.Bytes); err == nil {
		p.sliceMaps.StoreSliceMap(start, slicing.GetMap(d))
	}
}

func (p *Publisher) serveLoads(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, known, loads := d.GetString(), slicing.GetMap(d), codec.GetList(d, slicing.GetLoad)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	p.sliceMaps.StoreSliceMap(start, known)
	stored, err := p.host.LoadStoredView(markRead(ctx), start, delivery.Freshness{MaxAge: p.Settings.PollInterval})
	if err != nil {
		return err
	}
	p.writers.FlushDeferredResolves(stored, stored.Intents) // The validator does not know their statuses, so each reader would look them up.
	view := p.revisions.retainStoredView(stored)
	for _, load := range loads {
		p.sliceMaps.recordLoad(&view.Slice, load)
	}
	p.sliceMaps.putLaterMap(e, start, known.Version)
	return nil
}
