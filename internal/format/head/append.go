package head

import "github.com/nuvola-fleet/ledger/internal/format/keyrange"

// GetAppendRanges returns, for each append of the intent that may fall in keys, the keys there that it can get.
func (in *Intent) GetAppendRanges(keys keyrange.Range) (ranges []keyrange.Range) {
	for index := range in.Writes {
		if write := &in.Writes[index]; write.IsAppend && write.overlapsRange(keys, in.MinTimestamp) {
			ranges = append(ranges, getAppendRange(write.Key, in.MinTimestamp).IntersectRange(keys))
		}
	}
	return ranges
}
