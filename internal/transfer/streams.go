package transfer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// StreamImport finds the markers that an import into an existing database must write, so that
// no listing there skips a removed event. It holds a few keys per stream. The zero value is empty.
type StreamImport struct {
	// ExportTimestamp is that of the export's snapshot, or 0 for an input without a header.
	ExportTimestamp uint64
	// MayLackGaps is set for a tenant export that does not state that it has all gaps. Any of its events may precede one.
	MayLackGaps bool
	// RewritesGaps is set if the cancellation of an earlier import may revert a gap that the database has.
	RewritesGaps bool

	streams map[string]*exportedStream
	// ordinaryKeys have the shape of a marker's key, and a value in the export.
	ordinaryKeys map[string]bool
}

// exportedStream has the records of one stream. lastPosition is the highest of them.
type exportedStream struct {
	streams.Summary
	lastPosition string
	// lastValue is the highest position with a value. rewrittenGap is the last gap whose event the import may write before it deletes that again.
	lastValue, rewrittenGap string
}

// AddRecord takes any record of the export. The versions of one key must be adjacent, and oldest first.
func (s *StreamImport) AddRecord(record tree.Entry) {
	position := streams.GetPosition(record.Key)
	if position == "" {
		return
	}
	if s.streams == nil {
		s.streams, s.ordinaryKeys = map[string]*exportedStream{}, map[string]bool{}
	}
	if position != record.Key && (!record.IsTombstone() || s.ordinaryKeys[record.Key]) {
		s.ordinaryKeys[strings.Clone(record.Key)] = true
		return
	}
	exported := cmp.Or(s.streams[streams.GetPrefix(position)], &exportedStream{})
	exported.AddVersion(tree.Entry{Key: record.Key, Timestamp: max(record.Timestamp, 1), Flags: record.Flags})
	s.streams[streams.GetPrefix(position)], exported.lastPosition = exported, max(exported.lastPosition, position)
	if !record.IsTombstone() {
		exported.lastValue = position
	} else if exported.lastValue >= position && (streams.IsExpiry(&record) || head.IsErasureTombstone(&record)) {
		exported.rewrittenGap = position
	}
}

// MayBeMarker reports whether record, which AddRecord has taken, is a marker or cancels one, as far as the export shows.
func (s *StreamImport) MayBeMarker(record *tree.Entry) bool {
	return streams.MayBeMarker(record) && !s.ordinaryKeys[record.Key]
}

// HasOrdinaryMarkerKey reports whether the export has a value at a key with the shape of a marker's.
func (s *StreamImport) HasOrdinaryMarkerKey() bool { return len(s.ordinaryKeys) > 0 }

// GetKeys returns the keys of the exported streams.
func (s *StreamImport) GetKeys() keyrange.Set {
	var ranges []keyrange.Range
	for prefix := range s.streams {
		ranges = append(ranges, streams.GetKeys(prefix))
	}
	return keyrange.NewSet(ranges...)
}

// ListGapWrites compares the export with the streams that keys have at timestamp, before the import. It returns
// ascending writes, which the import must commit before its records. They may be divided, and repeated.
func (s *StreamImport) ListGapWrites(ctx context.Context, reader read.Reader, keys keyrange.Set, timestamp uint64) (writes []head.Write, err error) {
	unvisited, freshness := maps.Clone(s.streams), reader.Partitions.RequireFresh()
	addStream := func(prefix string, stored *streams.Summary) error {
		delete(unvisited, prefix)
		view, err := reader.Partitions.LoadHead(ctx, streams.GetFirstPosition(prefix, 0), freshness)
		if err != nil {
			return err
		}
		if exported := s.streams[prefix]; exported != nil && exported.rewrittenGap == stored.Gap {
			stored.Gap = "" // The value ends that gap, and its deletion starts none.
		}
		if gap := s.findGap(prefix, stored, view); gap != "" && (gap != stored.Gap || s.RewritesGaps) {
			writes = append(writes, head.Write{Operation: head.OperationExpire, Key: streams.GetMarkerKey(gap)})
		}
		return nil
	}
	for _, part := range keys {
		if err := reader.VisitStreams(ctx, part, timestamp, addStream); err != nil {
			return nil, err
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(unvisited)) {
		if err := addStream(prefix, &streams.Summary{}); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(writes, func(first, second head.Write) int { return strings.Compare(first.Key, second.Key) })
	return writes, nil
}

// findGap returns the position below which a stream may lack events after the import, or "" if it needs no marker. view owns the stream.
func (s *StreamImport) findGap(prefix string, stored *streams.Summary, view *partition.View) string {
	exported := cmp.Or(s.streams[prefix], &exportedStream{})
	exported.FinishKey()
	_, lastTimestamp, _ := head.ParseAppendKey(exported.lastPosition)
	gap, end := exported.Gap, streams.GetFirstPosition(prefix, max(s.ExportTimestamp, lastTimestamp)+1)
	if _, timestamp, _ := head.ParseAppendKey(cmp.Or(exported.GetStart(), end)); gap == "" && s.ExportTimestamp != 0 {
		// The export has no earlier version, so the source may have erased events that this database has never had.
		if start := streams.GetFirstPosition(prefix, timestamp); stored.HasVersionBelow(start) {
			gap = start
		}
	}
	if s.MayLackGaps && exported.lastPosition != "" {
		gap = streams.GetFirstPosition(prefix, lastTimestamp+1)
	}
	// An erasure here may have destroyed events that are later than the export, or a later deletion that a consumer has passed.
	erasedEnd := streams.GetFirstPosition(prefix, min(view.HistoryFloors.GetRangeErasureTimestamp(streams.GetKeys(prefix)), view.MaxPurgedTimestamp)+1)
	if exported.lastPosition != "" && erasedEnd > end {
		gap = erasedEnd
	}
	return gap
}

// ListGapReversals returns the writes that give the markers in keys, as they are at timestamp, their state at earlierTimestamp.
// It leaves the return markers, because the events that they have announced may stay.
func ListGapReversals(ctx context.Context, reader read.Reader, keys keyrange.Set, earlierTimestamp, timestamp uint64) (writes []head.Write, err error) {
	current := map[string]tree.Entry{}
	for _, part := range keys {
		_, _, err := reader.ScanVersionsAfter(read.WithoutValues(ctx), part, earlierTimestamp, max(earlierTimestamp, timestamp), func(version tree.Entry) bool {
			if _, isReturnMarker := streams.ParseReturnMarkerKey(version.Key); streams.IsMarkerKey(version.Key) && !isReturnMarker {
				current[version.Key] = version
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(current)) {
		var earlier tree.Entry
		if _, err := reader.ScanVersions(ctx, keyrange.ForKey(key), earlierTimestamp, func(version tree.Entry) bool { earlier = version; return true }); err != nil {
			return nil, err
		}
		switch wasSet, isSet := streams.IsExpiry(&earlier), streams.IsExpiry(new(current[key])); {
		case wasSet && !isSet:
			writes = append(writes, head.Write{Operation: head.OperationExpire, Key: key})
		case isSet && !wasSet:
			writes = append(writes, head.Write{Operation: head.OperationDelete, Key: key})
		}
	}
	return writes, nil
}

// CommitMarkers commits writes, which have no values, in as many batches of job as they need.
func CommitMarkers(ctx context.Context, job *jobs.Job, writes []head.Write) error {
	for chunk := range slices.Chunk(writes, maxMarkerCount) {
		_, err := job.RunBatch(ctx, func(batch *jobs.Batch) error {
			batch.LogVersions(false)
			return WriteMarkers(batch.Run, chunk...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteMarkers adds writes to run, except those whose key the application has given a value.
func WriteMarkers(run *engine.Run, writes ...head.Write) error {
	keys := make([]string, len(writes))
	for index, write := range writes {
		keys[index] = write.Key
	}
	stored, err := run.Transaction.GetEntries(read.WithoutValues(run.Context), keys...)
	for index := range stored {
		if stored[index].IsTombstone() {
			run.Transaction.AddWrite(writes[index])
		}
	}
	return err
}
