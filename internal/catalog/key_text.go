package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

func init() { engine.TableKeyDecoder = keyDecoder{} }

// keyDecoder implements engine.KeyDecoder.
type keyDecoder struct{}

func (keyDecoder) CacheSchema(ctx context.Context, e *engine.Engine) error {
	_, err := LoadCatalog(ctx, e)
	return err
}

func (keyDecoder) DescribeKey(e *engine.Engine, key string) engine.KeyText {
	rest := key[len(keyrange.TableNamespace):]
	switch {
	case rest == "":
		return engine.KeyText{Key: "the first table key"}
	case key == Key:
		return engine.KeyText{Key: "the table catalog"}
	case strings.HasPrefix(rest, EntryTag):
		encodedID, value, _ := tuple.CutElements(rest[len(EntryTag):], 1)
		if id, err := IDCodec.DecodeKey(encodedID); err == nil {
			return engine.KeyText{Collection: getIndexName(GetCatalogCache(e).Newest.Load(), id), Key: formatElements(value)}
		}
	}
	var parent string
	header, groupPrefix, isGrouped := CutGroup(key)
	if isGrouped {
		parent, _, _ = tuple.CutElements(key[len(groupPrefix):], header.ParentLength)
	}
	if info, prefix := ParseCollectionKey(key); info.Name != "" {
		return engine.KeyText{Collection: info.Name, Key: formatElements(parent + key[len(prefix):])}
	} else if isGrouped {
		return engine.KeyText{Collection: header.Name, Key: formatElements(key[len(groupPrefix):])}
	}
	return engine.KeyText{Key: "table key " + strconv.Quote(rest)}
}

// formatElements returns the complete elements of encoded as a tuple, and quotes the bytes after them. A manifest is shown as its record.
func formatElements(encoded string) string {
	complete, rest, _ := tuple.CutElements(encoded, len(tuple.ListElementTypes(encoded)))
	if rest == "" || rest == ManifestSuffix {
		return DescribeKey(complete).String()
	}
	return DescribeKey(complete).String() + "+" + strconv.Quote(rest)
}

// getIndexName returns "TABLE:INDEX", or the ID if c is nil or lacks the index.
func getIndexName(c *Catalog, id uint64) string {
	if c != nil {
		for name, table := range c.Tables {
			for _, index := range table.Indexes {
				if index.ID == id {
					return name + ":" + index.Name
				}
			}
		}
	}
	return fmt.Sprint("index:", id)
}
