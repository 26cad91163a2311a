package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// notationCheckInterval bounds the age of the catalog with which a write compares its notation, before format 4.
const notationCheckInterval = time.Minute

// ReloadIfNotationMayBeLost looks for a change of the catalog by version 0.5, which no fence reveals. The first load in format 4 is the last check.
func ReloadIfNotationMayBeLost(ctx context.Context, e *engine.Engine, d *TableDeclaration) error {
	last, hasFormat4 := GetCatalogCache(e).lastLoad.Load(), e.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format4)
	if last != nil && (last.hasFormat4 || !hasFormat4 && time.Since(last.time) < notationCheckInterval) || !d.hasNotation() {
		return nil
	}
	_, err := LoadCatalog(ctx, e)
	return err
}

func (d *TableDeclaration) hasNotation() bool {
	return d.Values != nil && d.Values.Version > 0 || d.HasLeases || len(d.Float64Positions) > 0 ||
		slices.ContainsFunc(d.GetIndexes(), func(index *IndexDeclaration) bool { return index.Fields.GetDecoders() != nil })
}
