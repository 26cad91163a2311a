package codec

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"
)

const (
	// minCompressedSize is the size below which compression saves less than it costs.
	minCompressedSize = 512
	windowSize        = 256 << 10
	// decoderSlack is spare capacity that lets the decoder copy in whole words.
	decoderSlack = 16
)

// The constructors fail only for invalid options.
var (
	encoder    = newEncoder()
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(MaxPayloadSize+decoderSlack))
)

func newEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(windowSize), zstd.WithLowerEncoderMem(true))
	// The first use creates a channel, which must not belong to a caller's testing/synctest bubble.
	encoder.EncodeAll([]byte{0}, nil)
	return encoder
}

// appendCompressed appends the size of payload, and then payload or, if that is shorter, a Zstandard frame of it.
func appendCompressed(body, payload []byte) []byte {
	body = binary.AppendUvarint(body, uint64(len(payload)))
	if len(payload) >= minCompressedSize {
		if compressed := encoder.EncodeAll(payload, body); len(compressed)-len(body) < len(payload) {
			return compressed
		}
	}
	return append(body, payload...)
}

var errPayloadSize = errors.New("invalid payload size")

// decompressPayload reads what appendCompressed wrote, into new memory.
func decompressPayload(stored []byte) ([]byte, error) {
	size, length := binary.Uvarint(stored)
	if length <= 0 || size > MaxPayloadSize {
		return nil, errPayloadSize
	}
	if stored = stored[length:]; uint64(len(stored)) == size {
		return bytes.Clone(stored), nil
	}
	payload, err := decoder.DecodeAll(stored, make([]byte, 0, size+decoderSlack))
	if err == nil && uint64(len(payload)) != size {
		err = errPayloadSize
	}
	return payload, err
}
