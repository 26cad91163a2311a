package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	methodPlaceBarrier mesh.Method = iota + 36
	methodReleaseBarriers
)

// CanPlaceBarrier reports whether the head at start has an owner.
func (c *Client) CanPlaceBarrier(start string) bool {
	_, hasOwner := c.Mesh.FindOwner(HashHead(start))
	return hasOwner
}

// PlaceBarrier is Writers.PlaceBarrier at the owner. It returns the last revision that the owner then knows, without a Sequence.
func (c *Client) PlaceBarrier(ctx context.Context, start string, b delivery.Barrier) (*delivery.View, error) {
	var e codec.Encoder
	e.PutString(start)
	e.PutUint(b.ID)
	codec.PutList(&e, b.Keys, (*codec.Encoder).PutRange)
	e.PutBool(b.DelaysCommits)
	e.PutInt(int64(b.Timeout))
	return c.callForView(ctx, start, methodPlaceBarrier, e.Bytes)
}

func (o *Owner) servePlacement(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	b := delivery.Barrier{ID: d.GetUint(), Keys: keyrange.NewSet(codec.GetList(d, getKeys)...), DelaysCommits: d.GetBool()}
	b.Timeout = min(time.Duration(d.GetInt()), o.store.GetDelay(policy.MaxExclusiveDuration))
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	o.Telemetry.CountEvent(telemetry.OwnerBarrier)
	if err := o.writers.PlaceBarrier(ctx, start, b); err != nil {
		return err
	}
	view, err := o.host.LoadStoredView(markRead(ctx), start, delivery.Freshness{})
	if err != nil {
		return err
	}
	var extent head.Extent
	if !b.DelaysCommits && len(b.Keys) > 0 {
		extent.Keys = b.Keys.GetSpan()
	}
	return o.encodeBarrierView(ctx, e, view, &extent, b.Keys)
}

// encodeBarrierView appends the view for extent, in which a large intent has only the span of keys. If that is still
// too large, the intent has only keys, which then follow the view. A reader uses the view only for what delivery.View.HasIntentsIn accepts.
func (o *Owner) encodeBarrierView(ctx context.Context, e *codec.Encoder, view *delivery.View, extent *head.Extent, keys keyrange.Set) error {
	extent.LargeIntentKeys = &keyrange.Set{keyrange.ForKey(view.Keys.Start)}
	if len(keys) > 0 {
		extent.LargeIntentKeys = &keyrange.Set{keys.GetSpan()}
	}
	if !isViewTooLarge(view.Contents, extent) {
		return o.encoder.encodeView(ctx, e, view, extent)
	}
	// Version 0.4 compatibility: it cannot read the list of keys.
	if extent.LargeIntentKeys = &keys; len(keys) < 2 || !view.HasFormat(codec.Format3) || isViewTooLarge(view.Contents, extent) {
		return nil
	}
	err := o.encoder.encodeView(ctx, e, view, extent)
	codec.PutList(e, keys[1:], (*codec.Encoder).PutRange)
	return err
}

// ReleaseBarriers is Writers.ReleaseBarriers at the owner. The view is that of encodeBarrierView, with all statuses.
func (c *Client) ReleaseBarriers(ctx context.Context, start string, id uint64) (*delivery.View, error) {
	var e codec.Encoder
	e.PutString(start)
	e.PutUint(id)
	sent, sentAt := c.host.RequireFresh(), time.Now()
	view, err := c.callForView(overload.WithPriority(ctx, overload.PriorityRunningCommit), start, methodReleaseBarriers, e.Bytes)
	if err == nil {
		view.Sequence, view.RequestedAt = sent.Sequence, sentAt
	}
	return view, err
}

func (o *Owner) serveRelease(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, id := d.GetString(), d.GetUint()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	o.Mesh.RecordRead(HashHead(start), HashHead(start))
	freshness, keys := o.host.RequireFresh(), o.writers.GetBarrierKeys(start, id)
	view, err := o.writers.ReleaseBarriers(ctx, start, id, func() (*delivery.View, error) { return o.host.LoadStoredView(markRead(ctx), start, freshness) })
	if err != nil {
		return err
	}
	return o.encodeBarrierView(ctx, e, view, &head.Extent{}, keys)
}

func (c *Client) callForView(ctx context.Context, start string, method mesh.Method, payload []byte) (*delivery.View, error) {
	sentAt := time.Now()
	d, err := decompressReply(c.CallOwner(ctx, HashHead(start), method, payload))
	if err != nil {
		return nil, err
	}
	return c.decodeView(d, start, sentAt)
}
