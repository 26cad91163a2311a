package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	// RunSize is the bytes of entries that a caller should pass to one AddRun.
	RunSize = 4 << 20
	// maxUnspilledSize is the bytes that a Sorter holds without a temporary file.
	maxUnspilledSize = 1 << 20
	// A merge reads up to maxMergeWidth runs, each through a buffer of bufferSize.
	maxMergeWidth = 256
	bufferSize    = 32 << 10
)

// Sorter is a stable external merge sort of versions by key. The caller must call Close.
type Sorter struct {
	// Directory holds the temporary file. The default is os.TempDir.
	Directory string

	mutex     sync.Mutex
	runs      []*io.SectionReader
	addedSize int
	file      *os.File
}

// AddRun adds entries, which it does not retain. It is safe for concurrent use.
func (s *Sorter) AddRun(entries []tree.Entry) error {
	order, size := make([]int, len(entries)), 0
	for index := range entries {
		order[index], size = index, size+entries[index].GetSize()
	}
	slices.SortFunc(order, func(first, second int) int {
		return cmp.Or(strings.Compare(entries[first].Key, entries[second].Key), first-second)
	})
	e := codec.Encoder{Bytes: make([]byte, 0, size)}
	for _, index := range order {
		putSortedEntry(&e, &entries[index])
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addedSize += size; s.addedSize <= maxUnspilledSize {
		s.runs = append(s.runs, io.NewSectionReader(bytes.NewReader(e.Bytes), 0, int64(len(e.Bytes))))
		return nil
	}
	run, err := s.spillRun(func(output io.Writer) error {
		_, err := output.Write(e.Bytes)
		return err
	})
	if err == nil {
		s.runs = append(s.runs, run)
	}
	return err
}

// spillRun appends the output of write to the temporary file.
func (s *Sorter) spillRun(write func(io.Writer) error) (_ *io.SectionReader, err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.Directory, "ledger-sort-"); err != nil {
			return nil, err
		}
		_ = os.Remove(s.file.Name()) // A killed process then leaves no data behind, except on Windows.
	}
	start, err := s.file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	output := bufio.NewWriterSize(s.file, bufferSize)
	if err := cmp.Or(write(output), output.Flush()); err != nil {
		return nil, err
	}
	end, err := s.file.Seek(0, io.SeekEnd)
	return io.NewSectionReader(s.file, start, end-start), err
}

// VisitEntries passes all entries to visit in order. It can be repeated, and must not overlap another call.
func (s *Sorter) VisitEntries(ctx context.Context, visit func(tree.Entry) error) error {
	for len(s.runs) > maxMergeWidth {
		var merged []*io.SectionReader
		for runs := range slices.Chunk(s.runs, maxMergeWidth) {
			run, err := s.spillRun(func(output io.Writer) error {
				var e codec.Encoder
				return mergeRuns(ctx, runs, func(entry tree.Entry) error {
					e.Bytes = e.Bytes[:0]
					putSortedEntry(&e, &entry)
					_, err := output.Write(e.Bytes)
					return err
				})
			})
			if err != nil {
				return err
			}
			merged = append(merged, run)
		}
		s.runs = merged
	}
	return mergeRuns(ctx, s.runs, visit)
}

// Close removes the temporary file.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Close()
		os.Remove(s.file.Name())
	}
}

const lengthSize = 4

func putSortedEntry(e *codec.Encoder, entry *tree.Entry) {
	start := len(e.Bytes)
	e.PutFixed(make([]byte, lengthSize))
	e.PutString(entry.Key)
	e.PutString(entry.Value)
	e.PutUint(entry.Timestamp)
	e.PutByte(byte(entry.Flags))
	e.PutFixed(entry.Transaction[:])
	binary.BigEndian.PutUint32(e.Bytes[start:], uint32(len(e.Bytes)-start-lengthSize))
}

// runReader is a position in the run with the given index.
type runReader struct {
	input   *bufio.Reader
	index   int
	length  [lengthSize]byte
	current tree.Entry
}

// readNextEntry sets r.current, or returns io.EOF.
func (r *runReader) readNextEntry() error {
	if _, err := io.ReadFull(r.input, r.length[:]); err != nil {
		return err
	}
	payload := make([]byte, binary.BigEndian.Uint32(r.length[:]))
	if _, err := io.ReadFull(r.input, payload); err != nil {
		return err
	}
	d := codec.TakeBytes(payload)
	r.current = tree.Entry{Key: d.GetString(), Value: d.GetString(), Timestamp: d.GetUint(), Flags: tree.GetFlags(d)}
	d.GetFixed(r.current.Transaction[:])
	return d.FinishDecoding()
}

// runHeap implements heap.Interface.
type runHeap []*runReader

func (h *runHeap) Len() int { return len(*h) }
func (h *runHeap) Less(first, second int) bool {
	return cmp.Or(strings.Compare((*h)[first].current.Key, (*h)[second].current.Key), (*h)[first].index-(*h)[second].index) < 0
}
func (h *runHeap) Swap(first, second int) { (*h)[first], (*h)[second] = (*h)[second], (*h)[first] }
func (h *runHeap) Push(reader any)        { *h = append(*h, reader.(*runReader)) }
func (h *runHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func mergeRuns(ctx context.Context, runs []*io.SectionReader, visit func(tree.Entry) error) error {
	var readers runHeap
	for index, run := range runs {
		reader := &runReader{input: bufio.NewReaderSize(io.NewSectionReader(run.Outer()), bufferSize), index: index}
		if err := reader.readNextEntry(); err == nil {
			heap.Push(&readers, reader)
		} else if !errors.Is(err, io.EOF) {
			return err
		}
	}
	for len(readers) > 0 && ctx.Err() == nil {
		if err := visit(readers[0].current); err != nil {
			return err
		}
		switch err := readers[0].readNextEntry(); {
		case err == nil:
			heap.Fix(&readers, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&readers)
		default:
			return err
		}
	}
	return ctx.Err()
}
