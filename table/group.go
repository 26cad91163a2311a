package table

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Group interleaves tables, logs and counters by the parent key P, with which all
// their keys start. One parent's records are adjacent and normally share a partition.
type Group[P any] struct {
	name, prefix string
	parents      keyCodec[P]
	// checkParent is set if P has values that are not parents.
	checkParent func(P) error
}

// NewGroup declares a group.
func NewGroup[P any](name string) *Group[P] {
	parents := catalog.MustNewKeyCodec[P](name)
	return &Group[P]{name, catalog.GetGroupPrefix(name, len(parents.GetElementTypes())), parents, nil}
}

// WithIdempotencyParent stores the record of ledger.WithIdempotencyKey under
// parent, which saves a partition. Each parent then has its own idempotency keys.
func (g *Group[P]) WithIdempotencyParent(parent P) ledger.TransactionOption {
	return func(options *engine.TransactionOptions) {
		options.IdempotencyNamespace = keyrange.TableNamespace
		options.IdempotencyPrefix = g.prefix + g.parents.EncodeKey(parent) + catalog.IdempotencyTag
	}
}

// OpenGroup returns the group called name without its Go type, or ledger.ErrNotFound if it has neither a table nor a version.
func OpenGroup(ctx context.Context, db *ledger.DB, name string) (*Group[tuple.Tuple], error) {
	var group *Group[tuple.Tuple]
	s := catalog.NewCollectionSearch(db)
	selectGroup := func(info CollectionInfo) bool {
		if strings.HasPrefix(info.Name, name+"/") {
			group = newUntypedGroup(name, info.KeyTypes[:info.ParentLength])
		}
		return group != nil
	}
	err := s.Engine.RunUnboundedOperation(ctx, "open_group", func(ctx context.Context) error {
		if err := s.AddTables(ctx); err != nil {
			return err
		}
		for _, info := range s.Found {
			if other := group; selectGroup(info) && other != nil && other.prefix != group.prefix {
				return fmt.Errorf("%w: groups with the parent types %v and %v are both called %q, so only a declaration can select one",
					ledger.ErrInvalidArgument, other.GetParentTypes(), group.GetParentTypes(), name)
			}
		}
		if group != nil {
			return nil
		}
		// The only parent may have been deleted, so the search includes the history.
		keys := keyrange.ForPrefix(keyrange.TableNamespace + catalog.GroupTag + catalog.NameCodec.EncodeKey(name))
		timestamp, err := removal.NewRemover(s.Engine).GetTimestamp(ctx, keys)
		if err == nil {
			_, err = s.Engine.GetReader().ScanVersions(ctx, keys, timestamp, func(version tree.Entry) bool {
				info, _ := catalog.ParseCollectionKey(strings.Clone(version.Key))
				return !selectGroup(info)
			})
		}
		if err != nil || group != nil {
			return err
		}
		erased, err := s.ListErasedPrefixes(ctx, keys.Start)
		for _, key := range erased {
			header, prefix, isGrouped := catalog.CutGroup(key)
			if types := tuple.ListElementTypes(key[len(prefix):]); isGrouped && len(types) == header.ParentLength {
				group = newUntypedGroup(name, types)
			}
		}
		return err
	})
	if err == nil && group == nil {
		err = fmt.Errorf("%w: the database has no group %q", ledger.ErrNotFound, name)
	}
	return group, err
}

func newUntypedGroup(name string, parentTypes untypedKeys) *Group[tuple.Tuple] {
	return &Group[tuple.Tuple]{name, catalog.GetGroupPrefix(name, len(parentTypes)), parentTypes, parentTypes.checkKey}
}

// runParentOperation calls run as an operation without a default timeout.
func (g *Group[P]) runParentOperation(ctx context.Context, db *ledger.DB, name string, parent P, run func(context.Context, *recordremoval.RecordRange) error) error {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return err
	}
	return r.Engine.RunUnboundedOperation(ctx, name, func(ctx context.Context) error { return run(ctx, r) })
}

func (g *Group[P]) newParentRange(db *ledger.DB, parent P) (*recordremoval.RecordRange, error) {
	if g.checkParent != nil {
		if err := g.checkParent(parent); err != nil {
			return nil, err
		}
	}
	key := g.parents.EncodeKey(parent)
	scope := &recordremoval.ParentScope{GroupName: g.name, Key: key, Prefix: keyrange.TableNamespace + g.prefix + key, Types: g.parents.GetElementTypes()}
	return recordremoval.NewParentRange(engine.UnwrapHandle(db), scope), nil
}

// GetParentTypes names the element types of a parent, as tuple.Codec.GetElementTypes does.
func (g *Group[P]) GetParentTypes() []string { return slices.Clone(g.parents.GetElementTypes()) }

// GetKeyPrefix returns the prefix, in admin.NamespaceTable, of all records of parent.
func (g *Group[P]) GetKeyPrefix(parent P) (string, error) {
	if g.checkParent != nil {
		if err := g.checkParent(parent); err != nil {
			return "", err
		}
	}
	return g.prefix + g.parents.EncodeKey(parent), nil
}

// Option configures the declaration of a table, log or counter.
type Option func(*collectionOptions)

// InGroup stores the records in group. Their key type must start with the elements of P.
// The group is part of a table's identity: a table cannot move into or out of one.
func InGroup[P any](group *Group[P]) Option {
	return func(o *collectionOptions) {
		o.placement = catalog.NewGroupPlacement(group.name, group.parents.GetElementTypes())
	}
}
