package codec

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// IsDamagedEnvelope reports whether body has either the magic or the checksum of an envelope, but not both. A body that ends within the magic has it.
func IsDamagedEnvelope(body []byte) bool {
	end := len(body) - checksumSize
	hasChecksum := end >= headerSize &&
		crc32.Update(magicChecksum, checksumTable, body[len(magic):end]) == binary.LittleEndian.Uint32(body[end:])
	return len(body) > 0 && hasChecksum != bytes.HasPrefix(body, []byte(magic[:min(len(magic), len(body))]))
}

var magicChecksum = crc32.Checksum([]byte(magic), checksumTable)
