package read

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// readChecker compares earlier reads with later revisions of their heads. A stale read is errChanged.
type readChecker struct {
	reader Reader
	fences []head.Fence
	// own is the attempt whose intents it ignores.
	own tree.TransactionID
	// isAwaited, if set, restricts the check to the keys whose changes end a wait.
	isAwaited func(key string) bool
}

func (s *Session) getChecker() readChecker {
	return readChecker{reader: s.reader, fences: s.Fences, own: s.own}
}

// AreReadsCurrent reports whether reads, which earlier sessions have made, are unchanged now.
func (r Reader) AreReadsCurrent(ctx context.Context, reads []head.Read, fences []head.Fence) (bool, error) {
	return classifyCheck(readChecker{reader: r, fences: fences}.checkReads(ctx, reads, r.Partitions.RequireFresh()))
}

func (c readChecker) checkPins(ctx context.Context, pins []*pin, freshness partition.Freshness) error {
	return background.RunParallel(ctx, len(pins), func(ctx context.Context, index int) error {
		return c.checkReads(ctx, pins[index].getReads(), freshness)
	})
}

func (c readChecker) checkReads(ctx context.Context, reads []head.Read, freshness partition.Freshness) error {
	return background.RunParallel(ctx, len(reads), func(ctx context.Context, index int) error {
		return c.checkParts(ctx, reads[index], freshness, func(*partition.View, keyrange.Range) {})
	})
}

// checkParts checks read in each head that owns a part of it, and passes the unchanged parts to visit, possibly in parallel.
func (c readChecker) checkParts(ctx context.Context, read head.Read, freshness partition.Freshness, visit func(*partition.View, keyrange.Range)) error {
	view, err := c.reader.Partitions.LoadExtent(ctx, head.NewExtent(read.Keys), freshness)
	if err != nil {
		return err
	}
	isDone := false
	err = c.reader.Partitions.ReadTrees(ctx, view, read.Keys.Start, func(view *partition.View) error {
		err := c.checkRead(ctx, view, read)
		if err == nil {
			visit(view, read.Keys.IntersectRange(view.Keys))
			isDone, read.Keys.Start = view.Keys.ContainsRange(read.Keys), view.Keys.End
		}
		return err
	})
	if err != nil || isDone {
		return err
	}
	starts, err := c.reader.Partitions.Directory.ListStarts(ctx, read.Keys)
	if err != nil {
		return err
	}
	return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		part := read
		if part.Keys.Start = starts[index]; index+1 < len(starts) {
			part.Keys.End = starts[index+1]
		}
		return c.checkParts(ctx, part, freshness, visit)
	})
}

// selectUnseenIntents returns the other attempts' intents in view whose writes read has not returned.
func (c readChecker) selectUnseenIntents(view *partition.View, read head.Read) []*head.Intent {
	return slices.DeleteFunc(selectIntents(view, read.Keys), func(in *head.Intent) bool {
		return in.ID == c.own || slices.Contains(read.Observed, in.ID)
	})
}

// checkRead returns errChanged if view shows a commit that read did not see. It
// repeats status lookups, because a commit changes only the status object.
func (c readChecker) checkRead(ctx context.Context, view *partition.View, read head.Read) error {
	if _, violated := view.FindViolatedFence(c.fences); violated {
		return failure.ErrFenced
	}
	read.Keys = read.Keys.IntersectRange(view.Keys)
	intents, hasChanged := c.selectUnseenIntents(view, read), view.HasChanged
	if c.isAwaited != nil {
		hasChanged = func(ctx context.Context, source tree.Source, read head.Read) (bool, error) {
			return view.HasSelectedChange(ctx, source, read, c.isAwaited)
		}
		intents = slices.DeleteFunc(intents, func(in *head.Intent) bool { return !in.HasSelectedWriteIn(read.Keys, c.isAwaited) })
	}
	return background.RunParallel(ctx, len(intents)+1, func(ctx context.Context, index int) (err error) {
		var changed bool
		if index == len(intents) {
			changed, err = hasChanged(ctx, c.reader.Partitions.Objects, read)
		} else {
			var status head.Status
			status, err = c.reader.Resolver.GetStatus(ctx, view, &intents[index].Owner)
			changed = status.State == head.StateCommitted || errors.Is(err, partition.ErrIntentOutdated)
		}
		if changed {
			return errChanged
		}
		return err
	})
}
