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

// MayInvalidateRead returns false only if h alone shows that no visible write has followed read. h is active and owns read.Keys.
func (h *Contents) MayInvalidateRead(ctx context.Context, source tree.Source, read Read) bool {
	for index := range h.Intents {
		if in := &h.Intents[index]; in.HasSelectedWriteIn(read.Keys, IsVisibleKey) && !slices.Contains(read.Observed, in.ID) {
			return true
		}
	}
	hasChanged, err := h.HasSelectedChange(ctx, source, read, IsVisibleKey)
	return hasChanged || err != nil
}

// ChangeBase is what ListPossibleChanges needs of an earlier revision. With the zero value, every key may have changed.
type ChangeBase struct {
	revision uint64
	keys     keyrange.Range
	fences   []Fence
	// writers has the attempts whose intents have writes.
	writers map[tree.TransactionID]bool
}

// GetChangeBase returns the ChangeBase of h.
func (h *Contents) GetChangeBase() ChangeBase {
	base := ChangeBase{h.Revision, h.Keys, h.Fences, make(map[tree.TransactionID]bool, len(h.Intents))}
	for index := range h.Intents {
		base.writers[h.Intents[index].ID] = len(h.Intents[index].Writes) > 0
	}
	return base
}

// ListPossibleChanges returns ranges that overlap each read within span that base left valid, and that h may invalidate or fence.
func (h *Contents) ListPossibleChanges(ctx context.Context, source tree.Source, span keyrange.Range, base ChangeBase) (changes []keyrange.Range) {
	allKeys := []keyrange.Range{{}}
	if !h.IsActive() || h.Keys != base.keys || !slices.Equal(h.Fences, base.fences) {
		return allKeys
	}
	if h.Revision == base.revision {
		return nil
	}
	// No key is selected, so the result is true only after a range deletion or a removal.
	hasOtherChange, err := h.HasSelectedChange(ctx, source, Read{Keys: span, Revision: base.revision}, func(key string) bool {
		changes = append(changes, keyrange.ForKey(key))
		return false
	})
	if hasOtherChange || err != nil {
		return allKeys
	}
	for index := range h.Intents {
		if base.writers[h.Intents[index].ID] {
			continue // The writes of an intent never change.
		}
		for _, write := range h.Intents[index].Writes {
			switch {
			case write.IsAppend:
				changes = append(changes, getAppendRange(write.Key, 0))
			case write.End != "":
				changes = append(changes, write.getDeletedKeys())
			default:
				changes = append(changes, keyrange.ForKey(write.Key))
			}
		}
	}
	return changes
}

// PutCondition appends a read and the fences that it requires.
func PutCondition(e *codec.Encoder, read Read, fences []Fence) {
	putRead(e, read)
	codec.PutList(e, fences, putFence)
}

// GetCondition reads what PutCondition wrote.
func GetCondition(d *codec.Decoder) (Read, []Fence) { return getRead(d), codec.GetList(d, getFence) }
