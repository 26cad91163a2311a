package catalog

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// No erasure reaches the catalog's history, and a whole hash confirms a guess of an erased value. From format 4, StoredIndex.DuplicateHashes
// therefore has short hashes. The whole ones are a Duplicates value, which is stored first, and which only a write with an equal short hash reads.

// Duplicates has the hashes of the values that several records have in the unique index IndexID.
type Duplicates struct {
	IndexID uint64   `json:"index_id"`
	Hashes  []uint64 `json:"duplicate_hashes"`
}

// GetDuplicatesKey returns the key of the Duplicates of an index.
func GetDuplicatesKey(indexID uint64) string {
	return keyrange.TableNamespace + CheckpointTag + IDCodec.EncodeKey(indexID) + "d"
}

// DecodeDuplicates returns false for a version that has been erased, or is that of a checkpoint.
func DecodeDuplicates(version tree.Entry) (duplicates Duplicates, isValid bool) {
	isValid = read.HasValue(&version) && json.Unmarshal([]byte(version.Value), &duplicates) == nil && len(duplicates.Hashes) > 0
	return duplicates, isValid
}

// HashValue returns the hash of an encoded index value.
func HashValue(encoded string) uint64 { return xxhash.Sum64String(encoded) }

// ShortenHash keeps 11 bits of hash, as many as the floor of an erasure keeps of a value.
func ShortenHash(hash uint64) uint64 { return hash % (1 << 11) }

// CheckValueIsIndexed reports whether each record that has the encoded value has its entry in x, a unique index that is not built.
func (x *StoredIndex) CheckValueIsIndexed(ctx context.Context, t *txn.Transaction, value string) (bool, error) {
	hash := HashValue(value)
	if len(x.DuplicateHashes) == 0 || slices.Contains(x.DuplicateHashes, hash) {
		return false, nil
	}
	if !slices.Contains(x.DuplicateHashes, ShortenHash(hash)) {
		return true, nil
	}
	stored, err := t.GetStoredEntries(ctx, GetDuplicatesKey(x.ID))
	if err != nil {
		return false, err
	}
	duplicates, isValid := DecodeDuplicates(stored[0])
	return isValid && !slices.Contains(duplicates.Hashes, hash), nil
}
