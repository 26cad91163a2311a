package admin

import (
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// selectPassAsOf returns the count of passes up to the first complete one that has all commits up to options.AsOf.
func (j *restoreJob) selectPassAsOf(isComplete []bool) (passCount int, err error) {
	if !j.plan.History {
		return 0, fmt.Errorf("%w: a restore as of a timestamp needs a backup with history; restore the last backup before that time instead", ledger.ErrInvalidArgument)
	}
	lastTimestamp := uint64(0)
	for index, start := range j.passes {
		if isComplete[index] {
			if lastTimestamp = start.Header.Timestamp; lastTimestamp >= uint64(j.options.AsOf) {
				return index + 1, nil
			}
		}
	}
	return 0, fmt.Errorf("%w: timestamp %d is after the last backup, which ends at %s", ledger.ErrInvalidArgument, j.options.AsOf, describeTimestamp(lastTimestamp))
}

func describeTimestamp(timestamp uint64) string {
	return fmt.Sprintf("%d (%s)", timestamp, ledger.Timestamp(timestamp).GetTime().UTC().Format(time.RFC3339Nano))
}

// asOfFilter drops the versions after timestamp, and notices if the state at that is incomplete.
type asOfFilter struct {
	timestamp uint64
	visit     func(tree.Entry) error
	// erasedKey is the key of the last version passed, if that is a stub.
	erasedKey string
	// minTimestamp is the lowest from which all stubs at timestamp had been replaced.
	minTimestamp uint64
}

func (f *asOfFilter) addVersion(version tree.Entry) error {
	if version.Timestamp > f.timestamp {
		if version.Key == f.erasedKey {
			if f.minTimestamp = max(f.minTimestamp, version.Timestamp); version.Flags&head.FlagErased == 0 {
				f.erasedKey = ""
			}
		}
		return nil
	}
	if f.erasedKey = ""; version.Flags&head.FlagErased != 0 {
		f.erasedKey = version.Key
	}
	return f.visit(version)
}

// requireCompleteState follows the last version. floors are those of the backup.
func (f *asOfFilter) requireCompleteState(floors head.HistoryFloors) error {
	cause := "an erasure has removed a part of the state at timestamp %d before the next backup"
	for _, floor := range floors {
		if floor.Timestamp <= max(f.minTimestamp, f.timestamp) {
			continue
		}
		// A floor does not say when the removed versions were written.
		f.minTimestamp, cause = floor.Timestamp, "an erasure or a drop has removed versions before the next backup, which therefore cannot show whether the state at timestamp %d is complete"
		if floor.Removal == head.RemovalTrimmed {
			cause = "a retention policy has removed versions before the next backup, which therefore cannot show whether the state at timestamp %d is complete"
		}
	}
	if f.minTimestamp <= f.timestamp {
		return nil
	}
	return fmt.Errorf("%w: %s; restore the backup before that time, or choose a time from %s on",
		ledger.ErrHistoryUnavailable, fmt.Sprintf(cause, f.timestamp), describeTimestamp(f.minTimestamp))
}
