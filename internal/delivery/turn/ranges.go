package turn

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Closures that scan a range and write in it conflict as those of one key do, whichever keys they write. They share the queue of the
// range's start. The grant then has the versions of all earlier members, and not only that of the last.

// extendQueueLocked makes the queue of keys.Start include keys.
func (t *Table) extendQueueLocked(keys keyrange.Range) {
	q := t.openQueueLocked(keys.Start)
	if q.keys = q.keys.ExtendRange(keys); !slices.Contains(t.rangeQueues, q) {
		t.rangeQueues = append(t.rangeQueues, q)
	}
}

// listQueuesLocked returns the queues that include key.
func (t *Table) listQueuesLocked(key string) (queues []*keyQueue) {
	if q := t.queues[key]; q != nil {
		queues = append(queues, q)
	}
	for _, q := range t.rangeQueues {
		if q.keys.Start != key && q.keys.ContainsKey(key) {
			queues = append(queues, q)
		}
	}
	return queues
}

func (t *Table) hasQueueLocked(key string) bool { return len(t.listQueuesLocked(key)) > 0 }

// listWriters returns the members up to last whose versions the next closure reads. last is a result of findLastMember.
func (q *keyQueue) listWriters(last *member) (writers []*member) {
	if q.keys.IsSingleKey() {
		return []*member{last}
	}
	for _, m := range q.members[:slices.Index(q.members, last)] {
		if !m.hasEnded() && m.writesIn(q) {
			writers = append(writers, m)
		}
	}
	return append(writers, last)
}

// findUnpredictableWriter returns the last of writers that has an unknown version, or whose versions would make the grant too large. It may return nil.
func (q *keyQueue) findUnpredictableWriter(writers []*member) *member {
	count, size := 0, 0
	for _, m := range slices.Backward(writers) {
		for _, version := range m.selectVersions(q.keys) {
			if count, size = count+1, size+len(version.Key)+len(version.Value); version.IsUnknown || count > policy.MaxPredictedCount || size > policy.MaxPredictedSize {
				return m
			}
		}
	}
	return nil
}
