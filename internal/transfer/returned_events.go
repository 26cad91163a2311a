package transfer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An import, a restore or a cancellation writes events at their old positions. A consumer may have passed such a
// position if a later event of its stream was written while it had no value. The batch then also writes a return marker.

// absence is a period in which a position of the stream with prefix had no value. Both timestamps are exclusive.
type absence struct {
	prefix                       string
	startTimestamp, endTimestamp uint64
}

// MarkReturnedEvents must be called in each batch that writes records. insertedKeys ascend, and are the keys without a value to which it gives one.
func MarkReturnedEvents(batch *jobs.Batch, insertedKeys []string) error {
	var positions []string
	var tails []keyrange.Range
	for _, key := range insertedKeys {
		if streams.GetPosition(key) == key {
			positions, tails = append(positions, key), append(tails, keyrange.Range{Start: key, End: streams.GetKeys(streams.GetPrefix(key)).End})
		}
	}
	if len(positions) == 0 {
		return nil
	}
	keys := keyrange.NewSet(tails...)
	if err := readLastEvents(batch, keys); err != nil {
		return err
	}
	reader, ctx := batch.Engine.GetReader(), read.WithoutValues(batch.Context)
	reader.IgnoresFloors = true
	timestamp, err := reader.FindLastCommit(ctx, keys)
	if err != nil {
		return err
	}
	history := eventHistory{reader, timestamp}
	if hasValue, err := history.hasValue(ctx, keys.GetSpan(), absence{endTimestamp: timestamp + 1}); err != nil || !hasValue {
		return err
	}
	passed, err := history.findPassedPositions(ctx, positions)
	for _, position := range passed {
		batch.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationExpire, Key: streams.GetReturnMarkerKey(position, timestamp)})
	}
	return err
}

// readLastEvents makes batch conflict with the appends to keys. One read suffices if none of them has a value.
func readLastEvents(batch *jobs.Batch, keys keyrange.Set) error {
	readLast := func(keys keyrange.Range) ([]tree.Entry, error) {
		return batch.Transaction.GetStoredRange(batch.Context, read.Scan{Keys: keys, Reverse: true, Limit: 1, OmitsValues: true})
	}
	last, err := readLast(keys.GetSpan())
	for index := 0; index < len(keys)-1 && len(last) > 0 && err == nil; index++ {
		_, err = readLast(keys[index])
	}
	return err
}

// eventHistory reads the versions up to timestamp.
type eventHistory struct {
	reader    read.Reader
	timestamp uint64
}

// findPassedPositions returns, for each stream, the first of positions that a consumer may have passed.
func (h eventHistory) findPassedPositions(ctx context.Context, positions []string) ([]string, error) {
	var mutex sync.Mutex
	firstPositions := map[absence]string{}
	err := background.RunParallel(ctx, len(positions), func(ctx context.Context, index int) error {
		absences, err := h.listAbsences(ctx, positions[index])
		mutex.Lock()
		defer mutex.Unlock()
		for _, period := range absences {
			firstPositions[period] = min(cmp.Or(firstPositions[period], positions[index]), positions[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	absences := slices.Collect(maps.Keys(firstPositions))
	slices.SortFunc(absences, func(first, second absence) int {
		return cmp.Or(cmp.Compare(first.prefix, second.prefix), cmp.Compare(firstPositions[first], firstPositions[second]), cmp.Compare(first.startTimestamp, second.startTimestamp))
	})
	passed, err := background.MapParallel(ctx, len(absences), func(ctx context.Context, index int) (string, error) {
		period, position := absences[index], firstPositions[absences[index]]
		laterKeys := keyrange.Range{Start: keyrange.ForKey(position).End, End: streams.GetKeys(period.prefix).End}
		if isPassed, err := h.hasValue(ctx, laterKeys, period); err != nil || !isPassed {
			return "", err
		}
		return position, nil
	})
	passed = slices.DeleteFunc(passed, func(position string) bool { return position == "" })
	return slices.CompactFunc(passed, func(first, second string) bool { return streams.GetPrefix(first) == streams.GetPrefix(second) }), err
}

// listAbsences omits the periods that start with a gap, which no consumer passes without an error.
func (h eventHistory) listAbsences(ctx context.Context, position string) (absences []absence, _ error) {
	current, isAbsent := absence{prefix: streams.GetPrefix(position)}, true
	_, appendTimestamp, _ := head.ParseAppendKey(position)
	_, err := h.reader.ScanVersions(ctx, keyrange.ForKey(position), h.timestamp, func(version tree.Entry) bool {
		switch {
		case streams.IsExpiry(&version) || head.IsErasureTombstone(&version):
			isAbsent, current.startTimestamp = false, head.MaxTimestamp
		case !version.IsTombstone():
			if current.endTimestamp = version.Timestamp; isAbsent && version.Timestamp != appendTimestamp {
				absences = append(absences, current)
			}
			isAbsent, current.startTimestamp = false, 0
		case !isAbsent && current.startTimestamp == 0:
			isAbsent, current.startTimestamp = true, version.Timestamp
		}
		return true
	})
	if current.endTimestamp = h.timestamp + 1; isAbsent {
		absences = append(absences, current)
	}
	return absences, err
}

// hasValue reports whether one of keys has got a value during period. The scan skips the subtrees of other times.
func (h eventHistory) hasValue(ctx context.Context, keys keyrange.Range, period absence) (hasValue bool, _ error) {
	_, _, err := h.reader.ScanVersionsAfter(ctx, keys, period.startTimestamp, period.endTimestamp-1, func(version tree.Entry) bool {
		// A trim can leave only the deletion of an event, whose position has the time of its append.
		_, appendTimestamp, _ := head.ParseAppendKey(version.Key)
		hasValue = version.Timestamp > period.startTimestamp && (!version.IsTombstone() || appendTimestamp > period.startTimestamp && !streams.IsMarkerKey(version.Key))
		return !hasValue
	})
	return hasValue, err
}
