package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	maxExportedHeadCount = 8
	maxQueuedChunkCount  = 16
	chunkSize            = 128 << 10
)

var allExportedKeys = keyrange.Range{Start: keyrange.IdempotencyNamespace}

// ExportOptions configure [ExportRecords].
type ExportOptions struct {
	// History exports every version and deletion instead of the current values.
	History bool
	// Prefix, if set, restricts the export to the keys of package ledger that have it.
	Prefix string
	// AsOf, if set, exports the state at that timestamp instead of the current one. A
	// timestamp before the first commit or the available history gives ledger.ErrHistoryUnavailable.
	AsOf ledger.Timestamp
	// Since, if set, makes the export incremental: it has only what changed after that timestamp, which is
	// usually the ExportReport.Timestamp of an earlier export. See ImportOptions.Increments.
	Since      ledger.Timestamp
	OnProgress ProgressFunc
}

// An ExportReport is the result of [ExportRecords].
type ExportReport struct {
	// Timestamp is that of the snapshot. Exporting AsOf it gives the same records.
	Timestamp   ledger.Timestamp `json:"timestamp"`
	RecordCount int64            `json:"record_count"`
}

// ExportRecords writes one consistent snapshot of db to output as JSON Lines, in key
// order and bounded memory, without blocking writers. It includes tables, indexes
// and idempotency records, so [ImportRecords] restores the whole database from it.
//
// After an error the output lacks its last line, and ImportRecords refuses it.
func ExportRecords(ctx context.Context, db *ledger.DB, output io.Writer, options ExportOptions) (report ExportReport, err error) {
	job := &exportJob{reader: engine.UnwrapHandle(db).GetReader(), timestamp: uint64(options.AsOf), since: uint64(options.Since), hasHistory: options.History}
	if options.AsOf != 0 && options.Since > options.AsOf {
		return report, fmt.Errorf("%w: Since %d is after AsOf %d", ledger.ErrInvalidArgument, options.Since, options.AsOf)
	}
	keys := allExportedKeys
	if options.Prefix != "" {
		keys = keyrange.ForPrefix(keyrange.UserNamespace + options.Prefix)
	}
	encoder, progress := jsonl.NewEncoder(output), newProgressCounter(options.OnProgress, "records exported", 0)
	err = engine.UnwrapHandle(db).RunUnboundedOperation(ctx, "export", func(ctx context.Context) error {
		if options.AsOf == 0 {
			snapshot, err := job.reader.OpenSnapshot(ctx, keys, job.reader.Partitions.RequireFresh())
			if err != nil {
				return err
			}
			job.timestamp = max(snapshot.Timestamp, job.since)
		}
		if err := checkExportTimestamp(job.timestamp); err != nil {
			return err
		}
		if job.legacyImports, err = job.reader.LoadLegacyImports(ctx); err != nil {
			return err
		}
		report.Timestamp = ledger.Timestamp(job.timestamp)
		if err := encoder.Encode(exportLine{Header: &exportHeader{exportVersion, job.timestamp, options.History, job.since, []byte(options.Prefix)}}); err != nil {
			return err
		}
		var floors head.HistoryFloors
		var gaps []head.HistoryFloor
		err := job.exportRange(ctx, keys, func(lines *chunk) error {
			floors = floors.AddFloors(lines.floors...)
			gaps = append(gaps, lines.gaps...)
			report.RecordCount += lines.recordCount
			progress.addCount(lines.recordCount)
			_, err := lines.WriteTo(output)
			return err
		})
		if err == nil && options.AsOf != 0 && options.Since == 0 && report.RecordCount == 0 {
			err = job.requireEarlierCommit(ctx)
		}
		if err != nil {
			return err
		}
		for _, floor := range floors {
			if err := encoder.Encode(exportLine{Floor: encodeFloor(floor)}); err != nil {
				return err
			}
		}
		for _, gap := range gaps {
			if err := encoder.Encode(exportLine{Replaced: encodeFloor(gap)}); err != nil {
				return err
			}
		}
		return encoder.Encode(exportLine{Trailer: &exportTrailer{report.RecordCount}})
	})
	return report, err
}

// exportJob reads one snapshot.
type exportJob struct {
	reader           read.Reader
	timestamp, since uint64
	hasHistory       bool
	legacyImports    read.LegacyImports
}

// chunk is consecutive lines of an export.
type chunk struct {
	bytes.Buffer
	recordCount int64
	// floors is set in the last chunk of a part of an export with history, or of an incremental one.
	floors head.HistoryFloors
	// gaps is set in the last chunk of a part of an incremental export.
	gaps []head.HistoryFloor
}

// requireEarlierCommit returns ErrHistoryUnavailable unless the database has a version at
// or below the job's timestamp. An empty backup from before that is a mistake in the time or its unit.
func (j *exportJob) requireEarlierCommit(ctx context.Context) error {
	errVersionFound := errors.New("found a version")
	search := &exportJob{reader: j.reader, timestamp: j.timestamp, hasHistory: true}
	err := search.exportRange(ctx, allExportedKeys, func(lines *chunk) error {
		if lines.recordCount > 0 {
			return errVersionFound
		}
		return nil
	})
	if errors.Is(err, errVersionFound) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: timestamp %d (%s) is before the first commit; the unit is microseconds",
		ledger.ErrHistoryUnavailable, j.timestamp, ledger.Timestamp(j.timestamp).GetTime().UTC().Format(time.RFC3339)))
}

// exportRange passes the lines of keys to write, in order. It reads several
// partitions at once, because each costs a few round trips however small it is.
func (j *exportJob) exportRange(ctx context.Context, keys keyrange.Range, write func(*chunk) error) error {
	starts, err := j.reader.Partitions.Directory.ListStarts(ctx, keys)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var queues []chan *chunk
	group.Go(func() error {
		for ends := slices.Concat(starts[1:], []string{keys.End}); len(starts)+len(queues) > 0; queues = queues[1:] {
			for ; len(starts) > 0 && len(queues) < maxExportedHeadCount; starts, ends = starts[1:], ends[1:] {
				part, queue := keyrange.Range{Start: starts[0], End: ends[0]}, make(chan *chunk, maxQueuedChunkCount)
				queues = append(queues, queue)
				group.Go(func() error {
					err := j.exportPart(ctx, part, queue)
					if err == nil {
						close(queue) // After an error, ctx ends instead.
					}
					return err
				})
			}
			if err := drainQueue(ctx, queues[0], write); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func drainQueue(ctx context.Context, queue <-chan *chunk, write func(*chunk) error) error {
	for {
		select {
		case lines, isOpen := <-queue:
			if !isOpen {
				return nil
			}
			if err := write(lines); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (j *exportJob) exportPart(ctx context.Context, keys keyrange.Range, queue chan<- *chunk) (err error) {
	lines := &chunk{}
	encoder := jsonl.NewEncoder(lines)
	sendChunk := func() error {
		select {
		case queue <- lines:
			lines = &chunk{}
			encoder = jsonl.NewEncoder(lines)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var sendErr error
	addRecord := func(entry tree.Entry) bool {
		lines.recordCount++
		line := encodeRecord(entry)
		line.Legacy = j.legacyImports.MayBeRecord(entry)
		if sendErr = encoder.Encode(line); sendErr == nil && lines.Len() >= chunkSize {
			sendErr = sendChunk()
		}
		return sendErr == nil
	}
	var floors, gaps head.HistoryFloors
	switch {
	case j.hasHistory:
		floors, gaps, err = j.reader.ScanVersionsAfter(ctx, keys, j.since, j.timestamp, addRecord)
	case j.since != 0:
		floors, gaps, err = j.scanLastChanges(ctx, keys, addRecord)
	default:
		err = j.reader.ScanEntries(ctx, read.Scan{Keys: keys, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(j.timestamp)}, addRecord)
	}
	if err = cmp.Or(err, sendErr); err != nil {
		return err
	}
	lines.floors, lines.gaps = floors, gaps
	return sendChunk()
}

// scanLastChanges is ScanVersionsAfter that passes only the last version of each key, and returns only the floors of erasures.
func (j *exportJob) scanLastChanges(ctx context.Context, keys keyrange.Range, yield func(tree.Entry) bool) (floors, gaps head.HistoryFloors, err error) {
	var last tree.Entry
	yieldLast := func() bool { return last.Key == "" || last.Flags&head.FlagErased == 0 && yield(last) }
	hasMore := true
	floors, gaps, err = j.reader.ScanVersionsAfter(ctx, keys, j.since, j.timestamp, func(version tree.Entry) bool {
		if hasMore = version.Key == last.Key || yieldLast(); hasMore {
			last = version
		}
		return hasMore
	})
	if err == nil && (!hasMore || !yieldLast()) && last.Flags&head.FlagErased != 0 {
		err = read.ErrVersionErased
	}
	return selectErasures(floors), gaps, err
}
