package catalog

import (
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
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
