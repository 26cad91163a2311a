package read

import (
	"context"
)

func (s *Session) needsSecondPass() bool { return s.isReadOnly && s.snapshot == nil && s.cut == nil }

// startSecondPass reloads the heads that the second pass needs, so that this overlaps the node
// fetches of the last one.
func (s *Session) startSecondPass(ctx context.Context) {
	pins, freshness := s.planSecondPass()
	for _, p := range pins {
		s.reader.Partitions.Prefetcher.ReloadHead(ctx, p.view, freshness)
	}
}
