package read

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func (s *Session) getFloorFilter() head.FloorFilter {
	return head.FloorFilter{IncludesRecords: s.includesRecords, AcceptsErasures: s.reader.AcceptsErasures}
}

// checkKeyFloor is checkHistoryFloor for a read of one key that has found entry. An erasure removes
// the oldest versions of a key first, so it cannot have removed a later one than a version that was found.
func (s *Session) checkKeyFloor(p *pin, keys keyrange.Range, entry *tree.Entry) error {
	filter := s.getFloorFilter()
	filter.AcceptsErasures = filter.AcceptsErasures || entry.Timestamp != 0
	return s.checkHistoryFloor(p, keys, filter)
}

// checkHistoryFloor returns ErrHistoryUnavailable if the session's snapshot is below a floor of keys.
func (s *Session) checkHistoryFloor(p *pin, keys keyrange.Range, filter head.FloorFilter) error {
	if s.snapshot == nil || s.reader.IgnoresFloors {
		return nil
	}
	err := checkTimestampIsAvailable(p, keys, filter, s.snapshot.StableTimestamp)
	if err != nil && s.snapshot.isCheckpoint {
		return ErrErasedDuringRead
	}
	return err
}

// errBelowFloor is the ErrHistoryUnavailable that a read at a later timestamp avoids.
var errBelowFloor = fmt.Errorf("%w", failure.ErrHistoryUnavailable)

func checkTimestampIsAvailable(p *pin, keys keyrange.Range, filter head.FloorFilter, timestamp uint64) error {
	if floor := p.view.HistoryFloors.GetMinTimestamp(keys, filter); timestamp < floor {
		return fmt.Errorf("%w: timestamp %d is below %d (%s), where the history of the keys starts",
			errBelowFloor, timestamp, floor, time.UnixMicro(int64(floor)).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// checkHistoryPosition returns ErrHistoryUnavailable if versions next to scan.After may be
// missing. A key's history is complete from its oldest stored version, which may be below the floor.
// The timestamp just before that version is that of the entry that marks the gap.
func (s *Session) checkHistoryPosition(ctx context.Context, p *pin, scan HistoryScan) error {
	floorErr := checkTimestampIsAvailable(p, keyrange.ForKey(scan.Key), head.FloorFilter{IncludesRecords: true}, scan.After)
	if scan.After == 0 || floorErr == nil {
		return nil
	}
	err := s.visitHistory(ctx, p, HistoryScan{Key: scan.Key, Reverse: true, After: scan.After + 2, Limit: 1}, func(tree.Entry) bool {
		floorErr = nil
		return false
	})
	if err != nil {
		return err
	}
	return floorErr
}
