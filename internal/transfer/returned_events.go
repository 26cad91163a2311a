package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An import, a restore or a cancellation writes events at their old positions. A consumer may have passed such a
// position if a later event of its stream had a value while it had none. The batch then also writes a return marker.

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
	passed, err := eventHistory{reader, timestamp}.findPassedPositions(ctx, keys.GetSpan(), positions)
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

// findPassedPositions returns, for each stream, the lowest position of a consumer that may have passed one of positions. span has their later events.
func (h eventHistory) findPassedPositions(ctx context.Context, span keyrange.Range, positions []string) ([]string, error) {
	hasVersion := false
	floors, err := h.reader.ScanVersions(ctx, span, h.timestamp, func(tree.Entry) bool { hasVersion = true; return false })
	if err != nil || !hasVersion && !slices.ContainsFunc(floors, isTrimmedFloor) {
		return nil, err
	}
	var mutex sync.Mutex
	firstPositions := map[absence]string{}
	err = background.RunParallel(ctx, len(positions), func(ctx context.Context, index int) (err error) {
		absences := []absence{{prefix: streams.GetPrefix(positions[index]), endTimestamp: h.timestamp + 1}}
		if hasVersion {
			absences, err = h.listAbsences(ctx, positions[index])
		}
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
		return cmp.Or(cmp.Compare(firstPositions[first], firstPositions[second]), cmp.Compare(first.startTimestamp, second.startTimestamp))
	})
	passed, err := background.MapParallel(ctx, len(absences), func(ctx context.Context, index int) (string, error) {
		return h.findVisibleEvent(ctx, firstPositions[absences[index]], absences[index])
	})
	passed = slices.DeleteFunc(passed, func(position string) bool { return position == "" })
	slices.SortFunc(passed, func(first, second string) int {
		return cmp.Or(cmp.Compare(streams.GetPrefix(first), streams.GetPrefix(second)), cmp.Compare(first, second))
	})
	return slices.CompactFunc(passed, func(first, second string) bool { return streams.GetPrefix(first) == streams.GetPrefix(second) }), err
}

func isTrimmedFloor(floor head.HistoryFloor) bool { return floor.Removal == head.RemovalTrimmed }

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

// findVisibleEvent returns the first event after position that had a value during period, or "". It returns position if a trim or an erasure may have removed that event.
func (h eventHistory) findVisibleEvent(ctx context.Context, position string, period absence) (visible string, _ error) {
	keys := keyrange.Range{Start: keyrange.ForKey(position).End, End: streams.GetKeys(period.prefix).End}
	selectEvent := func(version tree.Entry) (continues bool) {
		if streams.GetPrefix(version.Key) == period.prefix && !streams.IsMarkerKey(version.Key) {
			visible, keys.End = version.Key, version.Key
		}
		return keys.End != version.Key
	}
	// Such an event was written or deleted during period, or has a value at its end.
	floors, _, err := h.reader.ScanVersionsAfter(ctx, keys, period.startTimestamp, period.endTimestamp-1, func(version tree.Entry) bool {
		return version.Timestamp <= period.startTimestamp || selectEvent(version)
	})
	if err != nil {
		return "", err
	}
	if isTrimmed, err := h.hasTrimmedEvents(ctx, position, period, floors); err != nil || isTrimmed {
		return position, err
	}
	if period.startTimestamp == 0 {
		return visible, nil
	}
	if floors.GetRangeErasureTimestamp(keys) > period.startTimestamp {
		return position, nil
	}
	keys.Start = position // It had no value then. A scan that starts after it would be checked like that of a consumer.
	err = h.reader.ScanEntries(ctx, read.Scan{Keys: keys, OmitsValues: true}, read.Options{AsOf: read.NewSnapshot(period.endTimestamp - 1)}, selectEvent)
	if errors.Is(err, failure.ErrHistoryUnavailable) {
		return position, nil
	}
	return visible, err
}

// hasTrimmedEvents reports whether a trim may have removed an event after position that had a value during period. A trim keeps one deletion of each stream.
func (h eventHistory) hasTrimmedEvents(ctx context.Context, position string, period absence, floors head.HistoryFloors) (hasDeletion bool, _ error) {
	floors = slices.DeleteFunc(slices.Clone(floors), func(floor head.HistoryFloor) bool { return !isTrimmedFloor(floor) })
	trimTimestamp := floors.GetRemovalTimestamp(position, head.RemovalTrimmed)
	if _, appendTimestamp, _ := head.ParseAppendKey(position); trimTimestamp <= max(period.startTimestamp, appendTimestamp) {
		return false, nil
	}
	err := h.reader.VisitEndedVersions(ctx, streams.GetKeys(period.prefix), func(*partition.View) uint64 { return h.timestamp }, func(version tree.Entry) {
		hasDeletion = hasDeletion || version.IsTombstone() && streams.GetPrefix(version.Key) == period.prefix
	})
	return hasDeletion, err
}
