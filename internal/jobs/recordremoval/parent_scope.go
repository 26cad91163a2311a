package recordremoval

import (
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ParentScope is the keys of one parent.
type ParentScope struct {
	GroupName string
	// Key is the tuple key of the parent, whose elements have types. Its internal keys start with prefix.
	Key, Prefix string
	Types       []string
}

func (p *ParentScope) GetLogKeys() keyrange.Range {
	return keyrange.ForPrefix(p.Prefix + catalog.LogTag)
}

func (p *ParentScope) OmitTable(keys keyrange.Set, name string) keyrange.Set {
	return keys.SubtractSet(keyrange.NewSet(p.GetCollectionKeys(catalog.TableTag, name)))
}

// SelectKeys returns the keys of p without those of the excluded collections.
func (p *ParentScope) SelectKeys(excluded, droppedTables []string, includesIdempotency bool) keyrange.Set {
	var omitted []keyrange.Range
	if !includesIdempotency {
		omitted = append(omitted, p.GetIdempotencyKeys())
	}
	for _, name := range excluded {
		for _, tag := range catalog.KindTags {
			omitted = append(omitted, p.GetCollectionKeys(tag, name))
		}
	}
	for _, name := range droppedTables {
		omitted = append(omitted, p.GetCollectionKeys(catalog.TableTag, name))
	}
	return keyrange.Set{keyrange.ForPrefix(p.Prefix)}.SubtractSet(keyrange.NewSet(omitted...))
}

func (p *ParentScope) GetCollectionKeys(kindTag, name string) keyrange.Range {
	return keyrange.ForPrefix(p.Prefix + kindTag + catalog.NameCodec.EncodeKey(strings.TrimPrefix(name, p.GroupName+"/")))
}

func (p *ParentScope) GetIdempotencyKeys() keyrange.Range {
	return keyrange.ForPrefix(p.Prefix + catalog.IdempotencyTag)
}

func HasSameValue(first, second *tree.Entry) bool {
	return first.IsTombstone() == second.IsTombstone() && first.Value == second.Value
}

// DescribeRecord names the record, event or counter with the internal key, for an error.
func (p *ParentScope) DescribeRecord(key string) string {
	info, prefix := catalog.ParseCollectionKey(key)
	elements, _, _ := tuple.CutElements(key[len(prefix):], len(info.KeyTypes)-info.ParentLength)
	return fmt.Sprintf("%v of %s %q", catalog.DescribeKey(p.Key+elements), info.Kind, info.Name)
}
