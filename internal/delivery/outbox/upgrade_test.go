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
	countEntries := func(version byte, payload []byte) int {
		body := codec.SealEnvelope(codec.KindOutbox, payload)
		body[versionOffset], body = version, body[:len(body)-checksumSize]
		body = binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		return len(decodeContent(codec.KindOutbox, body).entries)
	}
	if entryCount := countEntries(codec.BaseVersion, e.Bytes); entryCount != 1 {
		t.Errorf("version=%d: entryCount=%d, expected 1", codec.BaseVersion, entryCount)
	}
	// Format 1 has fewer fields. They are all zero here, so one prefix is the request in that format.
	for size := range len(e.Bytes) + 1 {
		if entryCount := countEntries(1, e.Bytes[:size]); entryCount != 0 {
			t.Errorf("version=1 size=%d: entryCount=%d, expected 0", size, entryCount)
		}
	}
}
