package txn

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// findAbsenceRevision returns a recent revision of the head of p in which none of its inserted keys has a value, or 0.
func (c *call) findAbsenceRevision(ctx context.Context, p *part) uint64 {
	keys := listKeys(selectAbsenceChecks(p.writes))
	return c.recordAbsence(keys, c.partitions.Planner.FindAbsenceRevision(ctx, p.view, keys))
}

// recordAbsence returns revision, the result of a search for keys. The call remembers if its idempotency record was absent.
func (c *call) recordAbsence(keys []string, revision uint64) uint64 {
	if state := c.idempotency; revision != 0 && state != nil && slices.Contains(keys, state.RecordKey) {
		state.wasRecordAbsent.Store(true)
	}
	return revision
}

func listKeys(writes []head.Write) []string {
	keys := make([]string, len(writes))
	for index := range writes {
		keys[index] = writes[index].Key
	}
	return keys
}

// isStillAbsent reports whether view has no entry of key that is later than absenceRevision, which may be 0.
func (d *dependencies) isStillAbsent(ctx context.Context, view *partition.View, key string, absenceRevision uint64) bool {
	if absenceRevision == 0 {
		return false
	}
	if _, isBuffered := view.FindBufferedVersion(key); isBuffered {
		return false
	}
	isChanged, err := tree.FindChange(ctx, d.partitions.Objects, view.LiveRoot, keyrange.ForKey(key), absenceRevision, nil)
	return err == nil && !isChanged
}
