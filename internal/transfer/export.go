package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

const (
	maxScannedRangeCount = 8
	maxQueuedChunkCount  = 16
	chunkSize            = 128 << 10
)

// CutRange divides keys at starts, which ascend from keys.Start.
func CutRange(keys keyrange.Range, starts []string) []keyrange.Range {
	ranges := make([]keyrange.Range, len(starts))
	for index, end := range slices.Concat(starts[1:], []string{keys.End}) {
		ranges[index] = keyrange.Range{Start: starts[index], End: end}
	}
	return ranges
}

// Export is the lines of one export.
type Export[Line any] struct {
	Header *Line
	// EncodeRange encodes one of RangeCount ascending ranges. Several calls run at once,
	// because each costs a few round trips however small its range is.
	RangeCount  int
	EncodeRange func(ctx context.Context, index int, encoder *Encoder[Line]) error
	// OnRecords, if set, receives the count of the records in each write to the output.
	OnRecords func(recordCount int64)
	// ListLastLines runs after all ranges are encoded. Its last line must have trailer, which it may complete.
	ListLastLines func(trailer *Trailer) ([]Line, error)
}

// WriteLines writes the export in bounded memory. After an error, output lacks the trailer.
func (e Export[Line]) WriteLines(ctx context.Context, output io.Writer) (trailer Trailer, err error) {
	encoder := jsonl.NewEncoder(output)
	if err := encoder.Encode(e.Header); err != nil {
		return trailer, err
	}
	err = e.visitChunks(ctx, func(lines *chunk) error {
		if trailer.RecordCount += lines.recordCount; e.OnRecords != nil {
			e.OnRecords(lines.recordCount)
		}
		_, err := lines.WriteTo(output)
		return err
	})
	if err != nil {
		return trailer, err
	}
	lines, err := e.ListLastLines(&trailer)
	for index := 0; index < len(lines) && err == nil; index++ {
		err = encoder.Encode(&lines[index])
	}
	return trailer, err
}

// visitChunks passes the chunks of all ranges to write, in order.
func (e Export[Line]) visitChunks(ctx context.Context, write func(*chunk) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for queues, nextIndex := []chan *chunk{}, 0; nextIndex < e.RangeCount || len(queues) > 0; queues = queues[1:] {
			for ; nextIndex < e.RangeCount && len(queues) < maxScannedRangeCount; nextIndex++ {
				index, queue := nextIndex, make(chan *chunk, maxQueuedChunkCount)
				group.Go(func() error { return e.fillQueue(ctx, index, queue) })
				queues = append(queues, queue)
			}
			if err := drainQueue(ctx, queues[0], write); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// fillQueue closes queue unless it fails, which ends ctx.
func (e Export[Line]) fillQueue(ctx context.Context, rangeIndex int, queue chan<- *chunk) error {
	encoder := &Encoder[Line]{ctx: ctx, queue: queue}
	encoder.beginChunk()
	err := e.EncodeRange(ctx, rangeIndex, encoder)
	if err == nil {
		err = encoder.sendChunk()
	}
	if err == nil {
		close(queue)
	}
	return err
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

// chunk is consecutive lines of an export.
type chunk struct {
	bytes.Buffer
	recordCount int64
}

// Encoder receives the lines of one range.
type Encoder[Line any] struct {
	ctx     context.Context
	queue   chan<- *chunk
	lines   *chunk
	encoder *json.Encoder
}

// EncodeRecord encodes a line that the trailer counts.
func (e *Encoder[Line]) EncodeRecord(line *Line) error {
	e.lines.recordCount++
	return e.EncodeMetadata(line)
}

// EncodeMetadata encodes any other line.
func (e *Encoder[Line]) EncodeMetadata(line *Line) error {
	if err := e.encoder.Encode(line); err != nil || e.lines.Len() < chunkSize {
		return err
	}
	return e.sendChunk()
}

func (e *Encoder[Line]) beginChunk() {
	e.lines = &chunk{}
	e.encoder = jsonl.NewEncoder(e.lines)
}

func (e *Encoder[Line]) sendChunk() error {
	select {
	case e.queue <- e.lines:
		e.beginChunk()
		return nil
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
}
