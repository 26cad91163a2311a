package jsonl

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// compressLines returns three lines in each readable format.
func compressLines(t *testing.T) map[string][]byte {
	const content = `{"N":1}` + "\n" + `{"N":2}` + "\n" + `{"N":3}` + "\n"
	var gzipped bytes.Buffer
	writer := gzip.NewWriter(&gzipped)
	_, writeErr := io.WriteString(writer, content)
	encoder, encoderErr := zstd.NewWriter(nil)
	bzipped, hexErr := hex.DecodeString("425a683931415926535928120d230000095c800010100038100001000a200031064c411ea04dea89c226c1a3cfc5dc914e14240a048348c0")
	if err := errors.Join(writeErr, writer.Close(), encoderErr, hexErr); err != nil {
		t.Fatal(err)
	}
	return map[string][]byte{"gzip": gzipped.Bytes(), "zstd": encoder.EncodeAll([]byte(content), nil), "bzip2": bzipped}
}

func sumLines(input io.Reader) (sum int, err error) {
	err = ReadLines(input, func(line *struct{ N int }) error {
		sum += line.N
		return nil
	})
	return sum, err
}

func TestCompressedLinesAreRead(t *testing.T) {
	for name, compressed := range compressLines(t) {
		// Parallel compressors concatenate streams.
		if sum, err := sumLines(iotest.OneByteReader(bytes.NewReader(bytes.Repeat(compressed, 2)))); err != nil || sum != 12 {
			t.Errorf("%s: sum=%d err=%v, expected 12", name, sum, err)
		}
	}
}

func TestTruncatedCompressedInputIsRefused(t *testing.T) {
	errDisk := errors.New("simulated read error")
	for name, compressed := range compressLines(t) {
		for size := 4; size < len(compressed); size++ {
			if _, err := sumLines(bytes.NewReader(compressed[:size])); !errors.Is(err, failure.ErrInvalidArgument) || !strings.Contains(err.Error(), name) {
				t.Errorf("%s: size=%d err=%v, expected ErrInvalidArgument with the format", name, size, err)
			}
			if _, err := sumLines(io.MultiReader(bytes.NewReader(compressed[:size]), iotest.ErrReader(errDisk))); !errors.Is(err, errDisk) || errors.Is(err, failure.ErrInvalidArgument) {
				t.Errorf("%s: size=%d err=%v, expected only the read error", name, size, err)
			}
		}
	}
}

func TestUnsupportedCompressionIsNamed(t *testing.T) {
	for name, start := range map[string]string{"xz": "\xfd7zXZ\x00\x00", "zip": "PK\x03\x04\x14\x00"} {
		if _, err := sumLines(strings.NewReader(start)); !errors.Is(err, failure.ErrInvalidArgument) || !strings.Contains(err.Error(), "compressed with "+name) {
			t.Errorf("%s: err=%v, expected ErrInvalidArgument with the format", name, err)
		}
	}
}
