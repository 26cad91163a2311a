package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// replicaServer has the slices that this instance follows.
type replicaServer struct {
	*Endpoint
	encoder   *viewEncoder
	sliceMaps *SliceMaps

	followers *lru.Cache[sliceID, *follower]
}

// A replica answers the reads of one slice, and reads all their nodes through its own cache. Any
// member can do that for any bounds, so a replica neither checks the placement nor relays.

// replica is one replica of a slice. The zero value stands for the owner of the head.
type replica struct {
	slice *slicing.Slice
	// index is in slice.Units.
	index int
}

// selectReplica returns a random replica of the slice that slicing.Map.FindSlice returns.
func (c *Client) selectReplica(known slicing.Map, section tree.Section, keys keyrange.Range, isReverse bool) replica {
	slice := known.FindSlice(section, keys, isReverse)
	if slice == nil || len(slice.Units) == 1 {
		return replica{slice: slice}
	}
	return replica{slice, int(c.Settings.GetRandom() % uint64(len(slice.Units)))}
}

// callReplica appends the bounds and the unit of target to request, and sends that. A late call is hedged to another member.
func (c *Client) callReplica(ctx context.Context, target replica, method mesh.Method, request []byte) (*codec.Decoder, error) {
	units := target.slice.Units
	addTarget := func(request []byte, unit uint64) []byte {
		e := codec.Encoder{Bytes: request}
		e.PutRange(target.slice.Keys)
		e.PutUint(unit)
		return e.Bytes
	}
	return decompressReply(runHedged(ctx, c.Services, c.getHedgeDelay(method), func(ctx context.Context) (*codec.Decoder, error) {
		return c.CallOwner(ctx, units[target.index], method, addTarget(request, units[target.index]))
	}, func(ctx context.Context) (*codec.Decoder, error) {
		member, found := c.Mesh.FindAlternate(units[target.index])
		if len(units) > 1 {
			member, found = c.Mesh.FindOwner(units[(target.index+1)%len(units)])
		}
		if !found || c.Overload.IsShortOfCPU() {
			return nil, ErrNoOwner
		}
		c.Telemetry.CountEvent(telemetry.ReplicaHedged)
		return c.CallMember(ctx, member, method, addTarget(slices.Clip(request), 0))
	}))
}

// getHedgeDelay lets a replica bypass its owner first. It grows when all calls are late, because the other member may have no node of the slice.
func (c *Client) getHedgeDelay(method mesh.Method) time.Duration {
	bypassDelay := c.store.GetDelay(policy.OwnerReplyTimeout)
	return bypassDelay + max(bypassDelay, c.Mesh.GetLateDelay(method))
}

// finishReplicaRequest reads what callReplica has appended, and counts the read.
func (s *replicaServer) finishReplicaRequest(d *codec.Decoder, start string) (*follower, error) {
	bounds, unit := getKeys(d), d.GetUint()
	if bounds.Start == "" {
		d.RecordError("the slice has no start key")
	}
	if err := d.FinishDecoding(); err != nil {
		return nil, err
	}
	if s.Mesh.HasGivenUpWork() {
		return nil, mesh.ErrUnavailable
	}
	if unit != 0 {
		s.Mesh.RecordRead(unit, HashHead(start))
	}
	return s.getFollower(sliceID{start, bounds}), nil
}

func (s *replicaServer) serveReplicaRead(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query, knownVersion := getSlicedQuery(d)
	f, err := s.finishReplicaRequest(d, query.start)
	if err != nil {
		return err
	}
	defer s.Mesh.RecordReadTime(time.Now())
	s.Telemetry.CountEvent(telemetry.ReplicaRead)
	f.recordLoad(query.getLoad())
	// A flush may replace a node while the read waits for the store. The caller would then read the head and its nodes itself.
	for retryCount, size := 0, len(e.Bytes); ; retryCount++ {
		if err := s.encodeReplicaView(markRead(ctx), e, f, &query, knownVersion); !errors.Is(err, failure.ErrReclaimed) || retryCount == policy.MaxPartialViewRetryCount {
			return err
		}
		e.Bytes = e.Bytes[:size]
	}
}

func (s *replicaServer) encodeReplicaView(ctx context.Context, e *codec.Encoder, f *follower, query *headQuery, knownVersion uint64) (err error) {
	var prepared preparedFragments
	limits := fragmentLimits{bounds: f.bounds}
	view := f.findLeasedView(ctx, query)
	if view == nil {
		view, err = f.loadView(ctx, s.getFreshness(query), func(cached *servedView) { prepared = s.encoder.prefetchExtent(ctx, cached, &query.extent, limits) })
	}
	if err != nil {
		return err
	}
	s.sliceMaps.putLaterMap(e, query.start, knownVersion)
	canAnswer := view.CanAnswer(&query.extent)
	if e.PutBool(canAnswer); query.hasClockCheck() {
		e.PutBool(view.leasedKeys != nil)
	}
	if !canAnswer || isViewTooLarge(&view.Contents, &query.extent) {
		return nil
	}
	if !prepared.isValidFor(view.servedRevision, &query.extent) {
		return s.encoder.encodePartialView(ctx, e, view, &query.extent, limits)
	}
	s.encoder.encodeViewHeader(e, view, &query.extent)
	e.Bytes = append(e.Bytes, prepared.encoded...)
	return nil
}

// serveReplicaRevision continues a read in the revision of its partial view, which another member may have sent.
func (s *replicaServer) serveReplicaRevision(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query := getFragmentQuery(d)
	f, err := s.finishReplicaRequest(d, query.start)
	if err != nil {
		return err
	}
	defer s.Mesh.RecordReadTime(time.Now())
	s.Telemetry.CountEvent(telemetry.ReplicaRevisionRead)
	served, err := f.loadRevision(ctx, query.revision)
	if err != nil {
		return err
	}
	return s.encoder.encodeFragment(markRead(ctx), e, served, &query, f.bounds)
}
