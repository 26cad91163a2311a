package catalog

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// A table can be dropped and created again with another key type, while programs with the former declaration are running.
// Every call therefore has one of three proofs of its key type:
//   - CheckKeyType has accepted a catalog that was current during the call. If that lacks the table, a transaction also validates the catalog.
//   - It has accepted the cached catalog, and no head that the call uses has the fence that a later drop raises.
//   - The call has decoded a stored key. That spares most reads of a new instance the catalog.

// CheckKeyType returns ErrSchemaMismatch if c has d's table with another key type.
func (c *Catalog) CheckKeyType(d *TableDeclaration) error {
	if table := c.Tables[d.Name]; table != nil && table.KeyType != d.KeyType {
		return fmt.Errorf("%w: table %q is declared with key %s and stored with key %s", ErrSchemaMismatch, d.Name, d.KeyType, table.KeyType)
	}
	return nil
}

// keyTypeSubject is the name of no table, so only the fences without a subject apply to it. An index build raises none of those.
const keyTypeSubject = "/"

// FindKeyTypeFence returns the fence that proves d's key type at asOf or, if that is nil, now. It needs a cached catalog that has d.
func FindKeyTypeFence(e *engine.Engine, d *TableDeclaration, asOf *read.Snapshot) (fence head.Fence, isFound bool) {
	c := findCachedCatalog(e, asOf)
	if c == nil || c.Tables[d.Name] == nil {
		return fence, false
	}
	_, err := c.GetTable(d)
	return head.Fence{Prefix: d.Prefix, Subject: keyTypeSubject, Version: c.Version}, err == nil
}

// RequireKeyType is CheckKeyType with the current catalog, for a read that has no other proof. One with MaxStaleness accepts the cached catalog.
func RequireKeyType(ctx context.Context, e *engine.Engine, d *TableDeclaration, options read.Options) error {
	if cached := GetCatalogCache(e).Newest.Load(); options.MaxStaleness > 0 && cached != nil && cached.CheckKeyType(d) == nil {
		return nil
	}
	var c *Catalog
	var err error
	if options.AsOf == nil {
		c, err = LoadCatalogWithLease(ctx, e, options)
	} else {
		c, err = loadCatalogForRead(ctx, e, options.AsOf)
	}
	if err != nil {
		return err
	}
	return c.CheckKeyType(d)
}
