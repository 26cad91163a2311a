package head

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// IsVisibleKey returns false for an idempotency record, which no range read returns.
func IsVisibleKey(key string) bool {
	_, isRecord := keyrange.FindRecordRange(key)
	return !isRecord
}

// MayInvalidateRead returns false only if h alone shows that no visible write has followed read.
func (h *Head) MayInvalidateRead(ctx context.Context, source tree.Source, read Read) bool {
	if !h.IsActive() || !h.Keys.ContainsRange(read.Keys) {
		return true
	}
	for index := range h.Intents {
		if in := &h.Intents[index]; in.HasSelectedWriteIn(read.Keys, IsVisibleKey) && !slices.Contains(read.Observed, in.ID) {
			return true
		}
	}
	hasChanged, err := h.HasSelectedChange(ctx, source, read, IsVisibleKey)
	return hasChanged || err != nil
}

// PutCondition appends a read and the fences that it requires.
func PutCondition(e *codec.Encoder, read Read, fences []Fence) {
	putRead(e, read)
	codec.PutList(e, fences, putFence)
}

// GetCondition reads what PutCondition wrote.
func GetCondition(d *codec.Decoder) (Read, []Fence) { return getRead(d), codec.GetList(d, getFence) }
