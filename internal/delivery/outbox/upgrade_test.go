package outbox

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// An instance of format 1 can post a Commit without reading the head. It would repeat a call whose record has format 2.
func TestRequestsOfOlderFormatAreIgnored(t *testing.T) {
	const versionOffset, checksumSize = 2, 4
	var e codec.Encoder
	for range 5 { // The owner, nonce, wall time, entry count and serial number.
		e.PutUint(1)
	}
	head.PutRequest(&e, &head.Request{Kind: head.KindCommit})
	for version, expectedCount := range map[byte]int{1: 0, codec.FormatVersion: 1} {
		body := codec.SealEnvelope(codec.KindOutbox, e.Bytes)
		body[versionOffset], body = version, body[:len(body)-checksumSize]
		body = binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		if entryCount := len(decodeContent(codec.KindOutbox, body).entries); entryCount != expectedCount {
			t.Errorf("version=%d: entryCount=%d, expected %d", version, entryCount, expectedCount)
		}
	}
}
