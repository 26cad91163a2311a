package removal

import "github.com/nuvola-fleet/ledger/internal/format/keyrange"

// SelectMinCursorTimestamp returns the lowest timestamp that a new page cursor of keys should have under the declared policies, or 0.
// The last commit of an idle partition can be so old that the next pass would end a cursor at that timestamp.
func (r Remover) SelectMinCursorTimestamp(keys keyrange.Range) (timestamp uint64) {
	for _, policy := range r.listPolicies() {
		if policy.Pattern.Records != keyrange.OnlyRecords && policy.Keys.OverlapsRange(keys) && policy.Pattern.MayMatchRange(keys) {
			now, _ := r.partitions.Store.GetConfirmedTime()
			timestamp = max(timestamp, policy.getAges().GetMinCursorTimestamp(now))
		}
	}
	r.partitions.RecordReachedTimestamp(timestamp)
	return timestamp
}
