package table

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
)

// GetInternalKey returns the key under which the engine stores a record.
func (t *Table[K, V]) GetInternalKey(key K) string {
	return t.declaration.MakeKey(t.listing.records.keys.EncodeKey(key))
}

// GetParentBoundary returns the lowest internal key of parent.
func (g *Group[P]) GetParentBoundary(parent P) string {
	return "t" + g.prefix + g.parents.EncodeKey(parent)
}

// GetEntryPrefix returns the lowest internal key of the index with indexID.
var GetEntryPrefix = catalog.GetEntryPrefix

// ManifestSuffix follows the internal key of a record in that of its manifest.
const ManifestSuffix = catalog.ManifestSuffix

// MarkTableDropping leaves the catalog as a DropTable does that crashes after its first commit.
func MarkTableDropping(ctx context.Context, db *ledger.DB, name string) error {
	_, err := schema.EditCatalog(ctx, engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		c.Tables[name].DropVersion = c.Version + 1
		return true, nil
	})
	return err
}

// RemoveNotation leaves the table called name as a change of the catalog by version 0.5 does.
func RemoveNotation(ctx context.Context, db *ledger.DB, name string) error {
	_, err := schema.EditCatalog(ctx, engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		c.Tables[name].SchemaVersion = 0
		for _, index := range c.Tables[name].Indexes {
			index.Decoders = nil
		}
		return true, nil
	})
	return err
}

// RecordTableDrops leaves the catalog as the creation and the drop of count more tables do.
func RecordTableDrops(ctx context.Context, db *ledger.DB, count int) error {
	_, err := schema.EditCatalog(ctx, engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		for number := range count {
			c.DeleteTable("table-" + strconv.Itoa(number))
		}
		return true, nil
	})
	return err
}

// RegisterTable records table in the catalog, and caches that, as the first write of db does.
func RegisterTable(ctx context.Context, db *ledger.DB, table Declaration) error {
	_, err := schema.RegisterNewTable(ctx, engine.UnwrapHandle(db), table.getDeclaration(), BuildOptions{RefuseOlderWriters: true})
	return err
}

// FillCatalog gives the catalog exactly size bytes, with a dropped index of the table called name.
func FillCatalog(ctx context.Context, db *ledger.DB, name string, size int) error {
	_, err := schema.EditCatalog(ctx, engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		c.Tables[name].Dropped = []catalog.DroppedIndex{{Name: "padding"}}
		data, err := json.Marshal(c)
		c.Tables[name].Dropped[0].Definition = strings.Repeat("x", size-len(data))
		return true, err
	})
	return err
}
