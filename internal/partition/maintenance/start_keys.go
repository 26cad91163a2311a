package maintenance

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// SplitWithSalt is SplitHead for separators that are derived from stored keys. See head.AddSalt.
func (s *Service) SplitWithSalt(ctx context.Context, view *View, separators []string) error {
	starts := slices.DeleteFunc(slices.Clone(separators), func(separator string) bool { return separator == head.RemoveSalt(view.Keys.Start) })
	previous := view.Keys.Start
	for index, separator := range starts {
		var salt [head.SaltSize]byte
		s.Settings.FillRandom(salt[:])
		// Version 0.4 compatibility: it would split again at the separator itself.
		if start := head.AddSalt(separator, salt); view.HasFormat(codec.Format3) && start > previous && view.Keys.EndsAfter(start) && head.IsValidSeparator(start) {
			starts[index] = start
		}
		previous = starts[index]
	}
	slices.Sort(starts)
	return s.SplitHead(ctx, view, starts)
}

// RemoveBoundary merges the head at start into its lower neighbor, whatever both hold, and returns once it is a forwarding record.
func (s *Service) RemoveBoundary(ctx context.Context, start string) error {
	for {
		view, err := s.host.LoadHeadAt(ctx, directory.Position{Key: start}, s.heads.RequireFresh())
		switch {
		case err != nil:
		case view.Keys.Start != start || !view.IsActive():
			_, err = s.RetireHead(ctx, start)
			return err
		case len(view.GetUncreatedLinks()) > 0:
			err = s.FinishSplit(ctx, view)
		default:
			err = s.freezeBusyHead(ctx, view)
		}
		if err != nil {
			return err
		}
	}
}
