package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The validator of a head with many replicas answers their calls for strong reads from its own GETs, so that the
// owner only writes. It passes their load to the owner. Any member can do that.
//
// All replicas choose the same alternate for a late validator, and so share its GETs too. Their own
// downloads of the head would multiply the load of a storage node that may be the cause of the delay.

func (s *replicaServer) findAlternateValidator(known slicing.Map) (member mesh.MemberID, found bool) {
	if known.Validator == 0 {
		return 0, false
	}
	return s.Mesh.FindAlternate(known.Validator)
}

// callValidator sends query to the validator, or first to its alternate.
func (s *replicaServer) callValidator(ctx context.Context, query *sliceQuery) (*codec.Decoder, error) {
	const method = methodFollowSlice | relayedMethodFlag
	request := encodeSliceQuery(query)
	if query.usesAlternate {
		if member, found := s.findAlternateValidator(query.knownMap); found {
			if d, err := s.CallMember(ctx, member, method, request); !errors.Is(err, ErrNoOwner) {
				return d, err
			}
		}
	}
	return s.CallOwner(ctx, query.unit, method, request)
}

// canUseAlternate returns false for a head with a flush backlog. Its size explains a late call, and a second validator would double its downloads.
func (f *follower) canUseAlternate() bool {
	if latest := f.latest.Load(); latest != nil && latest.GetHeadBufferSize() > policy.MaxAlternateBufferSize {
		return false
	}
	_, found := f.server.findAlternateValidator(f.server.sliceMaps.getMap(f.start))
	return found
}

func (f *follower) isUsingAlternate() bool {
	return int64(f.server.store.GetUptime()) < f.alternateUntil.Load()
}

// selectValidator sends the next calls to the validator or, for policy.AlternateValidatorPeriod, to its alternate.
func (f *follower) selectValidator(usesAlternate bool) {
	var until time.Duration
	if usesAlternate {
		until = f.server.store.GetUptime() + policy.AlternateValidatorPeriod
	}
	f.alternateUntil.Store(int64(until))
}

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
