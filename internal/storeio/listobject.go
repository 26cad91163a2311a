package storeio

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// ListObject is a small object that holds a list and a nonce, and that any instance may change. A missing object is an empty list.
type ListObject[Item any] struct {
	Client  *Client
	Name    string
	Kind    codec.Kind
	PutItem func(*codec.Encoder, Item)
	GetItem func(*codec.Decoder) Item
	// IgnoresDamage makes a damaged object an empty list too, which the next update replaces.
	IgnoresDamage bool
}

// ReadItems returns the stored list.
func (o ListObject[Item]) ReadItems(ctx context.Context) ([]Item, error) {
	items, _, err := o.readObject(ctx)
	return items, err
}

func (o ListObject[Item]) readObject(ctx context.Context) (items []Item, eTag objectstore.ETag, err error) {
	object, err := o.Client.GetObject(ctx, o.Name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, objectstore.NoETag, nil
	}
	if err != nil {
		return nil, objectstore.NoETag, err
	}
	err = codec.DecodeObject(o.Name, o.Kind, object.Body, func(d *codec.Decoder) {
		items = codec.GetList(d, o.GetItem)
		d.GetUint() // The nonce.
	})
	if o.IgnoresDamage && errors.Is(err, failure.ErrCorrupt) {
		o.Client.Settings.Logger.WarnContext(ctx, "ledger: an object is damaged, and counts as empty", "object", o.Name)
		return nil, object.ETag, nil
	}
	if err != nil {
		return nil, objectstore.NoETag, err
	}
	return items, object.ETag, nil
}

// UpdateItems calls edit with the stored list until that changes nothing, or its result is stored. It returns that result.
// edit must be idempotent: a PUT that another has replaced may have been applied.
func (o ListObject[Item]) UpdateItems(ctx context.Context, edit func([]Item) []Item) ([]Item, error) {
	return o.UpdateItemsPerAttempt(ctx, func() func([]Item) []Item { return edit })
}

// UpdateItemsPerAttempt is UpdateItems that calls selectEdit before the GET of each attempt.
func (o ListObject[Item]) UpdateItemsPerAttempt(ctx context.Context, selectEdit func() func([]Item) []Item) ([]Item, error) {
	for lossCount := 1; ; lossCount++ {
		startedAt, edit := time.Now(), selectEdit()
		items, eTag, err := o.readObject(ctx)
		if err != nil {
			return nil, err
		}
		var original, edited codec.Encoder
		codec.PutList(&original, items, o.PutItem)
		items = edit(items)
		if codec.PutList(&edited, items, o.PutItem); bytes.Equal(edited.Bytes, original.Bytes) {
			return items, nil
		}
		edited.PutUint(o.Client.Settings.GetRandom())
		if _, isOwn, err := o.Client.SwapObject(ctx, Swap{Name: o.Name, Body: codec.SealEnvelope(o.Kind, edited.Bytes), ExpectedETag: eTag}); isOwn || err != nil {
			return items, err
		}
		if err := background.SleepFor(ctx, o.Client.Settings.AddJitter(policy.GetRegistryBackoff(time.Since(startedAt), lossCount))); err != nil {
			return nil, err
		}
	}
}
