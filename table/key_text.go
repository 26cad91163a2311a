package table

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
	_, err := loadCatalog(ctx, e)
	return err
}

func (keyDecoder) DescribeKey(e *engine.Engine, key string) engine.KeyText {
	rest := key[len(keyrange.TableNamespace):]
	switch {
	case rest == "":
		return engine.KeyText{Key: "the first table key"}
	case key == catalogKey:
		return engine.KeyText{Key: "the table catalog"}
	case strings.HasPrefix(rest, entryTag):
		encodedID, value, _ := tuple.CutElements(rest[len(entryTag):], 1)
		if id, err := idCodec.DecodeKey(encodedID); err == nil {
			return engine.KeyText{Collection: getIndexName(getCatalogCache(e).newest.Load(), id), Key: formatElements(value)}
		}
	}
	var parent string
	header, groupPrefix, isGrouped := cutGroup(key)
	if isGrouped {
		parent, _, _ = tuple.CutElements(key[len(groupPrefix):], header.ParentLength)
	}
	if info, prefix := parseCollectionKey(key); info.Name != "" {
		return engine.KeyText{Collection: info.Name, Key: formatElements(parent + key[len(prefix):])}
	} else if isGrouped {
		return engine.KeyText{Collection: header.Name, Key: formatElements(key[len(groupPrefix):])}
	}
	return engine.KeyText{Key: "table key " + strconv.Quote(rest)}
}

// formatElements returns the complete elements of encoded as a tuple, and quotes the bytes after them. A manifest is shown as its record.
func formatElements(encoded string) string {
	complete, rest, _ := tuple.CutElements(encoded, len(tuple.ListElementTypes(encoded)))
	if rest == "" || rest == manifestSuffix {
		return describeKey(complete).String()
	}
	return describeKey(complete).String() + "+" + strconv.Quote(rest)
}

// getIndexName returns "TABLE:INDEX", or the ID if c is nil or lacks the index.
func getIndexName(c *catalog, id uint64) string {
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

// GetKeyPrefix returns the prefix, in admin.NamespaceTable, of all records of parent.
func (g *Group[P]) GetKeyPrefix(parent P) (string, error) {
	if g.checkParent != nil {
		if err := g.checkParent(parent); err != nil {
			return "", err
		}
	}
	return g.prefix + g.parents.EncodeKey(parent), nil
}

// GetKeyPrefix returns the prefix, in admin.NamespaceTable, of the records whose keys start with the elements of prefix.
func (c *UntypedCollection) GetKeyPrefix(prefix tuple.Tuple) (string, error) {
	encoded, err := tuple.EncodePrefix(prefix, c.Info.KeyTypes)
	if err != nil {
		return "", err
	}
	return c.listing.records.makeKey(encoded)[len(keyrange.TableNamespace):], nil
}
