package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// AreReadsCurrent reports whether reads, which earlier sessions have made, are unchanged now.
func (r Reader) AreReadsCurrent(ctx context.Context, reads []head.Read, fences []head.Fence) (bool, error) {
	s := r.NewSession(r.Partitions.RequireFresh(), tree.TransactionID{})
	s.Fences = fences
	return classifyCheck(s.checkReads(ctx, reads, s.freshness))
}
