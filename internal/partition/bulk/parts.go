package bulk

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Partition is one that several processes build. Each stores the leaves of a part of the keys, and one then
// stores the nodes above all leaves. Objects are named by content, so a repetition of either step leaves no garbage.
type Partition struct {
	Load     Load
	Keys     keyrange.Range
	IsCoarse bool
}

// NewWriter returns a Writer that takes the encoded parts. The caller must call Close.
func (p Partition) NewWriter(ctx context.Context) *Writer {
	w := NewWriter(ctx, p.Load.Client, p.Load.GetNames(), p.Keys)
	p.Load.initializeHead(w.head)
	if w.storedNames, w.residentBudget, w.hasFixedShape = map[string]bool{}, 0, true; p.IsCoarse {
		w.setCoarseShape()
	}
	return w
}

// NewPartWriter returns a Writer that takes the versions of keys. The caller must call Close.
func (p Partition) NewPartWriter(ctx context.Context, keys keyrange.Range) *Writer {
	w := p.NewWriter(ctx)
	w.keys = keys
	w.live.BuildOnlyLeaves(keys)
	w.history.BuildOnlyLeaves(head.GetHistoryRange(keys))
	return w
}

// StoreLeaves stores the remaining leaves of a part. It follows the last AddVersion, and releases all versions.
func (w *Writer) StoreLeaves() error {
	err := w.finishTrees()
	w.live, w.history, w.previous = nil, nil, tree.Entry{}
	return err
}

// EncodePart follows StoreLeaves, and returns the argument of AddPart.
func (w *Writer) EncodePart() []byte { return head.EncodeHead(w.head) }

// AddPart adds the part that follows those added before.
func (w *Writer) AddPart(encoded []byte) error {
	part, _, err := head.DecodeHead(w.head.Keys.Start, encoded)
	if err != nil {
		return err
	}
	w.SetHistoryBounds(part.HistoryFloors, part.Clock)
	w.RaisePurgedTimestamp(part.MaxPurgedTimestamp)
	w.head.MaxExpiredTimestamp = max(w.head.MaxExpiredTimestamp, part.MaxExpiredTimestamp)
	return errors.Join(w.live.AddLeaves(part.LiveRoot), w.history.AddLeaves(part.HistoryRoot))
}

func (w *Writer) setCoarseShape() {
	w.head.Load.IsCoarse = true
	limits := w.head.GetShape(w.client.Settings).Limits
	w.live.SetLimits(limits[tree.SectionLive])
	w.history.SetLimits(limits[tree.SectionHistory])
}
