package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// segmentSize is the bytes of a stream after which a new object begins.
const segmentSize = 8 << 20

// maxSegmentSize bounds the memory of a reader. A segment exceeds segmentSize by less than one line of an export.
const maxSegmentSize = 8 * segmentSize

// Stream names a stream of bytes that is stored as a sequence of gzip objects.
type Stream struct {
	Prefix       string `json:"prefix"`
	SegmentCount int    `json:"segment_count"`
}

func (s Stream) getSegmentName(index int) string {
	return fmt.Sprintf("%s%05d.jsonl.gz", s.Prefix, index)
}

// WriteStream stores the output of write under prefix. The names are new, so that repetitions of a task do not mix their objects.
func WriteStream(ctx context.Context, client *storeio.Client, prefix string, write func(io.Writer) error) (Stream, error) {
	w := &streamWriter{ctx: ctx, client: client, Stream: Stream{Prefix: fmt.Sprintf("%s%016x-", prefix, client.Settings.GetRandom())}}
	w.compressor, _ = gzip.NewWriterLevel(&w.segment, gzip.BestSpeed) // The level is valid.
	err := write(w)
	if err == nil && w.size > 0 {
		err = w.storeSegment()
	}
	return w.Stream, err
}

type streamWriter struct {
	Stream
	ctx        context.Context
	client     *storeio.Client
	compressor *gzip.Writer
	// segment has size bytes, compressed.
	segment bytes.Buffer
	size    int
}

func (w *streamWriter) Write(content []byte) (int, error) {
	byteCount, err := w.compressor.Write(content)
	if w.size += byteCount; err == nil && w.size >= segmentSize {
		err = w.storeSegment()
	}
	return byteCount, err
}

func (w *streamWriter) storeSegment() error {
	if err := w.compressor.Close(); err != nil {
		return err
	}
	name, body := w.getSegmentName(w.SegmentCount), w.segment.Bytes()
	w.segment, w.size, w.SegmentCount = bytes.Buffer{}, 0, w.SegmentCount+1 // A hedged PUT may still read body.
	w.compressor.Reset(&w.segment)
	return w.client.CreateObject(w.ctx, name, body)
}

// NewReader returns a reader of s. It returns no byte of a segment that is damaged.
func (s Stream) NewReader(ctx context.Context, client *storeio.Client) io.Reader {
	return &streamReader{Stream: s, ctx: ctx, client: client}
}

type streamReader struct {
	Stream
	ctx       context.Context
	client    *storeio.Client
	segment   bytes.Buffer
	nextIndex int
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	for ; r.segment.Len() == 0 && r.nextIndex < r.SegmentCount; r.nextIndex++ {
		if err := r.loadSegment(r.getSegmentName(r.nextIndex)); err != nil {
			r.segment.Reset()
			return 0, err
		}
	}
	return r.segment.Read(buffer)
}

// errDamagedInTransit is no ErrRetryable, because the earlier segments may have been applied.
var errDamagedInTransit = errors.New("the reply was damaged in transit")

// loadSegment reports corruption only if two replies have the same damaged body. One may have been damaged in transit.
func (r *streamReader) loadSegment(name string) error {
	const maxReplyCount = 10
	var damaged storeio.DamagedReplies
	for {
		object, err := r.client.GetRequiredObject(r.ctx, name)
		if err != nil {
			return err
		}
		r.segment.Reset()
		content, err := gzip.NewReader(bytes.NewReader(object.Body))
		if err == nil {
			_, err = r.segment.ReadFrom(io.LimitReader(content, maxSegmentSize+1))
		}
		if r.segment.Len() > maxSegmentSize {
			err = fmt.Errorf("the segment has more than %d bytes", maxSegmentSize)
		}
		if err == nil {
			return nil
		}
		if damaged.AddBody(object.Body) {
			return &failure.ObjectError{Name: name, Err: fmt.Errorf("%w: %s", failure.ErrCorrupt, err.Error())}
		}
		if len(damaged) == maxReplyCount {
			return &failure.ObjectError{Name: name, Err: fmt.Errorf("%w %d times: %s", errDamagedInTransit, maxReplyCount, err.Error())}
		}
		if err := background.SleepFor(r.ctx, policy.GetStoreBackoff(len(damaged), false)); err != nil {
			return err
		}
	}
}
