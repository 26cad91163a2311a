package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	// minCompressedSize is the size below which compression saves less than it costs.
	minCompressedSize = 512
	windowSize        = 256 << 10
	// decoderSlack is spare capacity that lets the decoder copy in whole words.
	decoderSlack = 16
	// s2Tag precedes an S2 block. No Zstandard frame starts with it.
	s2Tag = 'z'
)

// The constructors fail only for invalid options.
var (
	encoder    = newEncoder()
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxHeadPayloadSize+decoderSlack))
)

func newEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(windowSize), zstd.WithLowerEncoderMem(true))
	// The first use creates a channel, which must not belong to a caller's testing/synctest bubble.
	encoder.EncodeAll([]byte{0}, nil)
	return encoder
}

// compressor appends the compressed payload to body.
type compressor func(payload, body []byte) []byte

func appendS2Block(payload, body []byte) []byte {
	body = slices.Grow(append(body, s2Tag), s2.MaxEncodedLen(len(payload)))
	return body[:len(body)+len(s2.Encode(body[len(body):cap(body)], payload))]
}

// appendCompressed appends the size of payload, and then payload or, if that is shorter, its compressed form.
func appendCompressed(body, payload []byte, compress compressor) []byte {
	if len(payload) < minCompressedSize {
		return append(binary.AppendUvarint(body, uint64(len(payload))), payload...)
	}
	return appendShorterForm(body, payload, compress)
}

func appendShorterForm(body, payload []byte, compress compressor) []byte {
	body = binary.AppendUvarint(body, uint64(len(payload)))
	if compressed := compress(payload, body); len(compressed)-len(body) < len(payload) {
		return compressed
	}
	return append(body, payload...)
}

var errPayloadSize = errors.New("invalid payload size")

// decompressPayload reads what appendCompressed wrote, into new memory. maxSize limits a payload that is compressed.
func decompressPayload(stored []byte, maxSize int) ([]byte, error) {
	size, length := binary.Uvarint(stored)
	if length <= 0 {
		return nil, errPayloadSize
	}
	if stored = stored[length:]; uint64(len(stored)) == size {
		return bytes.Clone(stored), nil
	}
	if size > uint64(maxSize) {
		return nil, errPayloadSize
	}
	if block, isS2 := bytes.CutPrefix(stored, []byte{s2Tag}); isS2 {
		if blockSize, err := s2.DecodedLen(block); err != nil || uint64(blockSize) != size {
			return nil, errPayloadSize
		}
		return s2.Decode(nil, block)
	}
	payload, err := decoder.DecodeAll(stored, make([]byte, 0, size+decoderSlack))
	if err == nil && uint64(len(payload)) != size {
		err = errPayloadSize
	}
	return payload, err
}

// CompressMessage returns payload, which it may overwrite, in the form for DecompressMessage. It has no envelope.
func CompressMessage(payload []byte) []byte {
	if len(payload) < minCompressedSize {
		var size [binary.MaxVarintLen16]byte
		return slices.Insert(payload, 0, binary.AppendUvarint(size[:0], uint64(len(payload)))...)
	}
	return UseScratchEncoder(func(e *Encoder) []byte {
		e.Bytes = appendShorterForm(e.Bytes, payload, appendS2Block)
		return append(payload[:0], e.Bytes...)
	})
}

// DecompressMessage makes d read the payload of the result of CompressMessage that remains in it.
func DecompressMessage(d *Decoder) error {
	stored := d.rest
	if size := d.GetUint(); d.err == nil && size == uint64(len(d.rest)) {
		return nil
	}
	payload, err := decompressPayload(unsafe.Slice(unsafe.StringData(stored), len(stored)), MaxPayloadSize)
	*d = *TakeBytes(payload)
	return err
}
