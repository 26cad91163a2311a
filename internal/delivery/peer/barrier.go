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
	extent := newBarrierExtent(start, b.Keys)
	if !b.DelaysCommits && len(b.Keys) > 0 {
		extent.Keys = b.Keys.GetSpan()
	}
	if isViewTooLarge(view.Contents, extent) {
		return nil
	}
	return o.encoder.encodeView(ctx, e, view, extent)
}

// newBarrierExtent selects all statuses and intents of the head at start, but of a large intent only the part in the span of keys.
// A reader uses the view only for the keys that delivery.View.HasIntentsIn accepts.
func newBarrierExtent(start string, keys keyrange.Set) *head.Extent {
	if len(keys) == 0 {
		return &head.Extent{LargeIntentKeys: keyrange.ForKey(start)}
	}
	return &head.Extent{LargeIntentKeys: keys.GetSpan()}
}

// ReleaseBarriers is Writers.ReleaseBarriers at the owner. The view is that of newBarrierExtent.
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
	freshness, extent := o.host.RequireFresh(), newBarrierExtent(start, o.writers.GetBarrierKeys(start, id))
	view, err := o.writers.ReleaseBarriers(ctx, start, id, func() (*delivery.View, error) { return o.host.LoadStoredView(markRead(ctx), start, freshness) })
	if err != nil || isViewTooLarge(view.Contents, extent) {
		return err
	}
	return o.encoder.encodeView(ctx, e, view, extent)
}

func (c *Client) callForView(ctx context.Context, start string, method mesh.Method, payload []byte) (*delivery.View, error) {
	sentAt := time.Now()
	d, err := decompressReply(c.CallOwner(ctx, HashHead(start), method, payload))
	if err != nil {
		return nil, err
	}
	return c.decodeView(d, start, sentAt)
}
