package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The functions of this file give each call by key a proof of its key type, as catalog.CheckKeyType describes.
// Writes and the reads of indexes bind their declarations instead.

// checkKeysInRun calls readKeys, which reports whether it has decoded a stored key, as a part of run.
func (c *collection[K, V]) checkKeysInRun(run *engine.Run, readKeys func() (hasKey bool, err error)) error {
	if c.table != nil {
		indexing.RecordRead(run.Engine, c.table, run.Transaction != nil)
	}
	needsProof := c.table != nil && !indexing.DeclareKeyType(run, c.table)
	hasKey, err := readKeys()
	if err == nil && needsProof && !hasKey {
		return indexing.GetRunState(run).RequireKeyType(c.table)
	}
	return err
}

// checkKeysInCall is checkKeysInRun outside a transaction. readKeys must declare the Fences of its options, and is repeated if one is outdated.
func (c *collection[K, V]) checkKeysInCall(ctx context.Context, e *engine.Engine, options read.Options, readKeys func(read.Options) (hasKey bool, err error)) error {
	for c.table != nil {
		indexing.RecordRead(e, c.table, false)
		fence, isFound := catalog.FindKeyTypeFence(e, c.table, options.AsOf)
		if !isFound {
			break
		}
		fenced := options
		fenced.Fences = []head.Fence{fence}
		if _, err := readKeys(fenced); !errors.Is(err, failure.ErrFenced) {
			return err
		}
		if err := catalog.ReplaceFencedCatalog(ctx, e, fence.Version); err != nil {
			return err
		}
	}
	hasKey, err := readKeys(options)
	if err != nil || hasKey {
		return err
	}
	return c.requireKeyType(ctx, e, options)
}

// requireKeyType reads the catalog. It is for a call that cannot be repeated.
func (c *collection[K, V]) requireKeyType(ctx context.Context, e *engine.Engine, options read.Options) error {
	if c.table == nil {
		return nil
	}
	return catalog.RequireKeyType(ctx, e, c.table, options)
}

// checkErasure fails unless the keys that start with prefix, the internal key of a record or stream, belong to that alone until the commit of run.
func (c *collection[K, V]) checkErasure(run *engine.Run, prefix string) error {
	if c.table != nil {
		if err := indexing.GetRunState(run).DependOnKeyType(c.table); err != nil {
			return err
		}
		_, err := run.Source.GetEntries(run.Context, prefix) // The fence applies to this read.
		return err
	}
	// Nothing stores the key type of a log or counter. A further element would sort before the events of a stream.
	longer, err := run.Source.GetRange(run.Context, read.Scan{Keys: keyrange.Range{Start: prefix + "\x00", End: getEventKeys(prefix).Start}, Limit: 1, OmitsValues: true})
	if err == nil && len(longer) > 0 {
		return fmt.Errorf("%w: %q has longer keys that start with %v", ErrSchemaMismatch, c.name, c.DescribeKey(prefix))
	}
	return err
}

// getEventKeys returns the keys of the events of the stream with prefix.
func getEventKeys(prefix string) keyrange.Range { return keyrange.ForPrefix(prefix + "@") }
