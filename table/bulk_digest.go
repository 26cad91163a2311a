package table

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// valueDigest identifies the staged values of a load, in any order and whatever bytes their codecs choose, as for a random nonce.
type valueDigest [sha256.Size / 8]atomic.Uint64

func (d *valueDigest) addValue(key string, value []byte) {
	var e codec.Encoder
	e.PutString(key)
	digest := sha256.Sum256(append(e.Bytes, value...))
	for index := range d {
		d[index].Add(binary.LittleEndian.Uint64(digest[8*index:]))
	}
}

func (d *valueDigest) getSum() (sum []byte) {
	for index := range d {
		sum = binary.LittleEndian.AppendUint64(sum, d[index].Load())
	}
	return sum
}

// encodeStagedWrite is encodeWrite that adds the value to the digest of load. A value with
// a codec of the application contributes its JSON, unless that does not represent it exactly.
func (c *collection[K, V]) encodeStagedWrite(load *BulkLoad, operation head.Operation, key K, value V) (head.Write, error) {
	write, err := c.encodeWrite(operation, key, value)
	if err != nil {
		return write, err
	}
	content := []byte(write.Value)
	if _, isJSON := c.values.(JSONCodec[V]); !isJSON {
		if data, err := (JSONCodec[V]{}).EncodeValue(value); err == nil {
			content = binary.AppendUvarint(data, c.options.schemaVersion)
		}
	}
	load.values.addValue(write.Key, content)
	return write, nil
}
