package jsonl

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// maxWindowSize bounds the memory of the zstd decoder. It is the default limit of the zstd command.
const maxWindowSize = 128 << 20

// compressionFormats is recognized by magic numbers, none of which can start JSON. A format without newReader is refused.
var compressionFormats = []struct {
	name, magic string
	newReader   func(io.Reader) (io.Reader, error)
}{
	{"gzip", "\x1f\x8b", func(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) }},
	{"zstd", "\x28\xb5\x2f\xfd", func(input io.Reader) (io.Reader, error) {
		// This decoder starts no goroutine, so it needs no Close.
		return zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
	}},
	{"bzip2", "BZh", func(input io.Reader) (io.Reader, error) { return bzip2.NewReader(input), nil }},
	{"xz", "\xfd7zXZ", nil},
	{"lz4", "\x04\x22\x4d\x18", nil},
	{"zip", "PK\x03\x04", nil},
	{"7z", "7z\xbc\xaf", nil},
}

// Decompress returns the content of input, which may be compressed with gzip, zstd or bzip2.
func Decompress(input io.Reader) (io.Reader, error) {
	source := &recordingReader{Reader: input}
	buffered := bufio.NewReader(source)
	start, err := buffered.Peek(len("\xfd7zXZ"))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for _, format := range compressionFormats {
		if !bytes.HasPrefix(start, []byte(format.magic)) {
			continue
		}
		if format.newReader == nil {
			return nil, fmt.Errorf("%w: the input is compressed with %s; decompress it first, or use gzip, zstd or bzip2", failure.ErrInvalidArgument, format.name)
		}
		content := &decompressor{name: format.name, source: source}
		content.decoder, err = format.newReader(buffered)
		return content, content.explainError(err)
	}
	return buffered, nil
}

// recordingReader keeps the last error of its Reader.
type recordingReader struct {
	io.Reader
	err error
}

func (r *recordingReader) Read(buffer []byte) (count int, _ error) {
	count, r.err = r.Reader.Read(buffer)
	return count, r.err
}

type decompressor struct {
	name    string
	source  *recordingReader
	decoder io.Reader
}

func (d *decompressor) Read(buffer []byte) (int, error) {
	count, err := d.decoder.Read(buffer)
	return count, d.explainError(err)
}

// explainError makes an error of the decoder itself one of the input's content.
func (d *decompressor) explainError(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, d.source.err) {
		return err
	}
	return fmt.Errorf("%w: the %s input is truncated or damaged: %w", failure.ErrInvalidArgument, d.name, err)
}
