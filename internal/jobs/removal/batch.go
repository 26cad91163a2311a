package removal

import (
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Batch is one transaction of a Plan.
type Batch struct {
	*engine.Run
	// Keys has the keys that no earlier batch has covered.
	Keys keyrange.Set
	// NextKey is the first of Keys that the batch leaves to the next one. It is empty if the batch covers all.
	NextKey string

	cutoff    uint64
	isErasure bool
	// laterKeys has the keys whose values are above cutoff.
	laterKeys []string
	// selectedRanges has one range for each sequence of values up to cutoff. isRangeOpen means that no later value follows the last one.
	selectedRanges []keyrange.Range
	isRangeOpen    bool
	// markers follow the deletion of selectedRanges, which may contain their keys.
	markers []head.Write
}

// keepLaterValue reports whether value is above the cutoff, and then notes its key.
func (b *Batch) keepLaterValue(value tree.Entry) bool {
	if value.Timestamp <= b.cutoff {
		return false
	}
	b.laterKeys = append(b.laterKeys, value.Key)
	return true
}

// DeleteValue deletes the keys from that of value to lastKey, unless value is above the cutoff. It must be called
// in key order, for all values that a read of a range has returned, and only while HasRoom is true.
func (b *Batch) DeleteValue(value tree.Entry, lastKey string) (isDeleted bool) {
	isDeleted = !b.keepLaterValue(value)
	if end := keyrange.ForKey(lastKey).End; isDeleted && b.isRangeOpen {
		b.selectedRanges[len(b.selectedRanges)-1].End = end
	} else if isDeleted {
		b.selectedRanges = append(b.selectedRanges, keyrange.Range{Start: value.Key, End: end})
	}
	b.isRangeOpen = isDeleted
	return isDeleted
}

// HasRoom reports whether the transaction can delete another range.
func (b *Batch) HasRoom() bool { return len(b.selectedRanges)+len(b.Keys) <= txn.MaxDeletedRangeCount }

func (b *Batch) deleteSelectedRanges() error {
	for _, selected := range b.selectedRanges {
		for _, keys := range b.Keys.IntersectRange(selected) {
			b.Transaction.DeleteRange(head.DeletedRange{Keys: keys, IncludesRecords: b.isErasure})
		}
	}
	return transfer.WriteMarkers(b.Run, b.markers...)
}

// countRewrittenKeys counts the later values that may be derived from one up to the cutoff.
func (b *Batch) countRewrittenKeys() (count int, _ error) {
	if len(b.laterKeys) == 0 {
		return 0, nil
	}
	versions, err := b.Engine.GetReader().NewSnapshotSession(read.NewSnapshot(b.cutoff), nil).GetEntries(read.WithoutValues(b.Context), b.laterKeys...)
	if errors.Is(err, failure.ErrHistoryUnavailable) {
		return len(b.laterKeys), nil
	}
	for _, version := range versions {
		if !version.IsTombstone() {
			count++
		}
	}
	return count, err
}
