package jsonl

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// decodeText returns input as UTF-8, without the byte order mark that selects its encoding.
func decodeText(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(3)
	var order binary.ByteOrder
	switch {
	case err != nil && err != io.EOF:
		return failedReader{err}
	case bytes.HasPrefix(start, []byte("\ufeff")):
		_, _ = buffered.Discard(3) // Peek has buffered them.
		return buffered
	case bytes.HasPrefix(start, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(start, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return buffered
	}
	_, _ = buffered.Discard(2)
	return transform.NewReader(buffered, utf16Decoder{order: order})
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

// utf16Decoder writes a byte that is not UTF-8 for an unpaired surrogate, so that its line is refused.
// The decoder of package x/text writes U+FFFD, which is valid.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(output, input []byte, isEnd bool) (writtenSize, readSize int, _ error) {
	for readSize < len(input) {
		rest := input[readSize:]
		if len(output)-writtenSize < utf8.UTFMax {
			return writtenSize, readSize, transform.ErrShortDst
		}
		character, size := rune(-1), 1
		if len(rest) >= 2 {
			character, size = rune(d.order.Uint16(rest)), 2
		}
		if !isEnd && (size == 1 || utf16.IsSurrogate(character) && len(rest) < 4) {
			return writtenSize, readSize, transform.ErrShortSrc
		}
		if len(rest) >= 4 {
			if pair := utf16.DecodeRune(character, rune(d.order.Uint16(rest[2:]))); pair != unicode.ReplacementChar {
				character, size = pair, 4
			}
		}
		if readSize += size; utf8.ValidRune(character) {
			writtenSize += utf8.EncodeRune(output[writtenSize:], character)
		} else {
			output[writtenSize] = 0xff
			writtenSize++
		}
	}
	return writtenSize, readSize, nil
}
