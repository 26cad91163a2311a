package transfer

import (
	"fmt"
	"io"
)

// Input is a stream that an import reads several times: first to check it, and then to apply it.
// It is not safe for concurrent use, but the reads of several of its readers may interleave.
type Input struct {
	stream io.ReadSeeker
	// start is the offset of the first byte, and offset the current one of stream.
	start, offset int64
}

// NewInput returns the Input that starts at the current offset of stream.
func NewInput(stream io.ReadSeeker) (*Input, error) {
	start, err := stream.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, fmt.Errorf("the input is read twice, so it must be seekable: %w", err)
	}
	return &Input{stream, start, start}, nil
}

// NewReader returns a reader of the whole input.
func (i *Input) NewReader() io.Reader { return &inputReader{i, i.start} }

type inputReader struct {
	input  *Input
	offset int64
}

func (r *inputReader) Read(buffer []byte) (int, error) {
	if r.input.offset != r.offset {
		if _, err := r.input.stream.Seek(r.offset, io.SeekStart); err != nil {
			return 0, err
		}
	}
	byteCount, err := r.input.stream.Read(buffer)
	r.offset += int64(byteCount)
	r.input.offset = r.offset
	return byteCount, err
}
