package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	body := SealEnvelope(KindHead, []byte("a payload, a payload, a payload"))
	for index := range body {
		if _, err := OpenEnvelope(KindHead, body[:index]); !errors.Is(err, failure.ErrCorrupt) {
			t.Errorf("length=%d: err=%v, expected ErrCorrupt", index, err)
		}
		for bit := range 8 {
			flipped := slices.Clone(body)
			flipped[index] ^= 1 << bit
			if _, err := OpenEnvelope(KindHead, flipped); !errors.Is(err, failure.ErrCorrupt) {
				t.Errorf("index=%d bit=%d: err=%v, expected ErrCorrupt", index, bit, err)
			}
		}
	}
}

func TestTransientEnvelopeIsCompressedAndOpens(t *testing.T) {
	var e Encoder
	text := strings.Repeat("payload", minCompressedSize)
	e.PutString(text)
	body := SealTransientEnvelope(KindHead, e.Bytes)
	if d, err := OpenEnvelope(KindHead, body); err != nil || d.GetString() != text || len(body) > len(text)/10 {
		t.Fatalf("bodySize=%d err=%v, expected the payload from at most %d bytes", len(body), err, len(text)/10)
	}
}

// The input is an envelope without its checksum.
func FuzzOpenEnvelope(f *testing.F) {
	for _, body := range [][]byte{
		SealEnvelope(KindNode, bytes.Repeat([]byte("payload"), minCompressedSize)),
		SealTransientEnvelope(KindNode, bytes.Repeat([]byte("payload"), minCompressedSize)), SealEnvelope(KindReclaimed, nil),
	} {
		f.Add(body[:len(body)-checksumSize])
	}
	f.Add(binary.AppendUvarint([]byte("LG\x01N"), MaxPayloadSize+1))
	f.Add([]byte("LG\x02N"))
	f.Fuzz(func(t *testing.T, unsealed []byte) {
		d, err := OpenEnvelope(KindNode, binary.LittleEndian.AppendUint32(slices.Clip(unsealed), crc32.Checksum(unsealed, checksumTable)))
		switch {
		case err == nil && d.GetRemainingSize() > MaxPayloadSize:
			t.Fatalf("payloadSize=%d, expected at most %d", d.GetRemainingSize(), MaxPayloadSize)
		case err != nil && !errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, failure.ErrNewerFormat) && !errors.Is(err, failure.ErrReclaimed):
			t.Fatalf("err=%v, expected ErrCorrupt, ErrNewerFormat or ErrReclaimed", err)
		}
	})
}

func FuzzOpenText(f *testing.F) {
	f.Add(SealText(KindCursor, []byte("payload")))
	f.Add(SealText(KindCursor, make([]byte, maxTextSize+1)))
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := OpenText(KindCursor, text); err == nil && d.GetRemainingSize() > maxTextSize {
			t.Fatalf("payloadSize=%d, expected at most %d", d.GetRemainingSize(), maxTextSize)
		}
	})
}

func FuzzPrimitivesRoundTrip(f *testing.F) {
	f.Add(uint64(1<<64-1), uint64(0), int64(-1<<63), "\x00\xff")
	f.Fuzz(func(t *testing.T, unsigned, base uint64, signed int64, text string) {
		var e Encoder
		e.PutUint(unsigned)
		e.PutDelta(unsigned, base)
		e.PutInt(signed)
		e.PutString(text)
		d := NewDecoder(string(e.Bytes))
		if d.GetUint() != unsigned || d.GetDelta(base) != unsigned || d.GetInt() != signed || d.GetString() != text || d.FinishDecoding() != nil {
			t.Fatalf("unsigned=%d base=%d signed=%d text=%q: the decoded values differ", unsigned, base, signed, text)
		}
	})
}
