package head

import (
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxTenantSegmentCount is the count of path segments that name the tenant of a raw key, as in "orgs/acme/".
const maxTenantSegmentCount = 2

// GetTenant returns the prefix of the keys that share a head's space with key: those of its parent in a
// group, of its table or index, or of its first path segments. It decides only which writes are refused first.
func GetTenant(key string) string {
	if parentEnd, isGrouped := findParentEnd(key); isGrouped {
		return key[:parentEnd]
	}
	offset, _ := findApplicationOffset(key)
	for count := 0; count < maxTenantSegmentCount && !strings.HasPrefix(key, keyrange.TableNamespace); count++ {
		offset += strings.IndexByte(key[offset:], '/') + 1
	}
	return key[:offset]
}

// GetTenant returns the tenant of the first write of r, which must have one.
func (r *Request) GetTenant() string { return GetTenant(r.Writes[0].Key) }

// exceedsTenantSize reports whether the buffered versions of tenant have more than limit bytes.
func (h *Contents) exceedsTenantSize(tenant string, limit int) bool {
	keys := keyrange.ForPrefix(tenant)
	for _, entries := range [...][]tree.Entry{tree.SelectEntries(h.Live, keys), tree.SelectEntries(h.History, GetHistoryRange(keys))} {
		for index := range entries {
			if limit -= entries[index].GetSize(); limit < 0 {
				return true
			}
		}
	}
	return false
}
