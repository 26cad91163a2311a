package storeio

import (
	"path"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestEpochsOfOneHeadUseAllStripes(t *testing.T) {
	names, directories := NewNames(DatabaseID{}), map[string]bool{}
	for epoch := range uint64(2 * StripeCount) {
		for _, isLegacy := range []bool{false, true} {
			id := tree.ObjectID{Head: tree.HeadID{1}, BaseRevision: epoch*EpochSize + epoch%EpochSize, Nonce: [8]byte{2}, IsLegacy: isLegacy}
			name := names.GetObjectName(id)
			directories[path.Dir(name)] = true
			if parsed, isValid := names.ParseObjectName(id.Head, name); !isValid || parsed != id {
				t.Fatalf("name=%s: id=%+v isValid=%t, expected %+v", name, parsed, isValid, id)
			}
			if prefix := names.GetEpochPrefix(id.Head, epoch*EpochSize, isLegacy); !strings.HasPrefix(name, prefix) || path.Dir(name) != path.Dir(prefix) {
				t.Fatalf("name=%s, expected the prefix %s and its directory", name, prefix)
			}
		}
	}
	if len(directories) != StripeCount+1 {
		t.Errorf("directory count = %d, expected %d stripes and the legacy directory", len(directories), StripeCount)
	}
}
