package head

import (
	"encoding/binary"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/tuple"
)

// IndexEntryPrefix starts the key of every index entry of package table. Tuple elements follow it.
const IndexEntryPrefix = keyrange.TableNamespace + "x"

// EntryFilter selects the index entries whose record key has a prefix. It is the count of the elements that precede
// the record key in an entry's key, as an unsigned varint, and then that prefix. The empty filter selects everything.
// If the count is 0, the record key is the entry's value, which must be inline. Only versions up to 0.4 store a filter.
type EntryFilter string

// MatchesVersion reports whether f selects version, which has a value.
func (f EntryFilter) MatchesVersion(version *tree.Entry) bool {
	elementCount, size := binary.Uvarint([]byte(f[:min(len(f), binary.MaxVarintLen16)]))
	if size <= 0 {
		return f == ""
	}
	if elementCount == 0 {
		return version.Flags&tree.FlagExternal == 0 && strings.HasPrefix(version.Value, string(f[size:]))
	}
	_, recordKey, isEntry := tuple.CutElements(strings.TrimPrefix(version.Key, IndexEntryPrefix), int(elementCount))
	return isEntry && strings.HasPrefix(recordKey, string(f[size:]))
}
