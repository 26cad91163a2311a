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
	AsOf       ledger.Timestamp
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
	job := &exportJob{reader: engine.UnwrapHandle(db).GetReader(), timestamp: uint64(options.AsOf), hasHistory: options.History}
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
			job.timestamp = snapshot.Timestamp
		}
		if err := checkExportTimestamp(job.timestamp); err != nil {
			return err
		}
		if job.legacyImports, err = job.reader.LoadLegacyImports(ctx); err != nil {
			return err
		}
		report.Timestamp = ledger.Timestamp(job.timestamp)
		if err := encoder.Encode(exportLine{Header: &exportHeader{exportVersion, job.timestamp, options.History}}); err != nil {
			return err
		}
		var floors head.HistoryFloors
		err := job.exportRange(ctx, keys, func(lines *chunk) error {
			floors = floors.AddFloors(lines.floors...)
			report.RecordCount += lines.recordCount
			progress.addCount(lines.recordCount)
			_, err := lines.WriteTo(output)
			return err
		})
		if err == nil && options.AsOf != 0 && report.RecordCount == 0 {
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
		return encoder.Encode(exportLine{Trailer: &exportTrailer{report.RecordCount}})
	})
	return report, err
}

// exportJob reads one snapshot.
type exportJob struct {
	reader        read.Reader
	timestamp     uint64
	hasHistory    bool
	legacyImports read.LegacyImports
}

// chunk is consecutive lines of an export.
type chunk struct {
	bytes.Buffer
	recordCount int64
	// floors is set in the last chunk of a part of an export with history.
	floors head.HistoryFloors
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
	if j.hasHistory {
		var floors head.HistoryFloors
		floors, err = j.reader.ScanVersions(ctx, keys, j.timestamp, addRecord)
		lines.floors = floors // addRecord replaces lines.
	} else {
		err = j.reader.ScanEntries(ctx, read.Scan{Keys: keys, IncludesRecords: true}, read.Options{AsOf: read.NewSnapshot(j.timestamp)}, addRecord)
	}
	if err = cmp.Or(err, sendErr); err != nil {
		return err
	}
	return sendChunk()
}
