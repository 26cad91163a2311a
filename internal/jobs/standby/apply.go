package standby

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// One request has up to maxCopySize bytes, and up to maxUploadCount external values.
const maxCopySize, maxUploadCount = 1 << 20, 32

// applyPass finishes r.pass, however much of it other processes have applied, and starts its purges.
func (r *Replica) applyPass(ctx context.Context) error {
	r.partitions.RecordReachedTimestamp(r.pass.Timestamp) // The primary's clocks may be ahead of this instance's.
	var purges block
	var floors []head.HistoryFloor
	purgeSize := 0
	err := r.visitBlocks(ctx, func(requests block) error {
		for _, request := range requests {
			if isPurge(request) {
				purges, purgeSize = append(purges, request), purgeSize+request.Edit.Purge.GetSize()
			} else if request.Kind == head.KindPurge {
				floors = append(floors, request.Edit.Compaction.Floor)
			}
		}
		return background.RunParallel(ctx, len(requests), func(ctx context.Context, index int) error {
			return r.applyRequest(ctx, requests[index])
		})
	})
	if err == nil {
		err = r.purgeBeforeCheckpoint(ctx, purges, floors)
	}
	if err == nil {
		err = r.publishCheckpoint(ctx, r.pass, len(purges) > 0)
	}
	if err == nil {
		err = r.startPurges(ctx, purges)
	}
	waits := r.pass.IsSealed || purgeSize > maxCarriedSize
	if err == nil && waits {
		err = r.waitForPurges()
	}
	if err != nil || r.pass.BlockCount == 0 && (!waits || len(r.pass.LastBlock) == 0) {
		return err
	}
	return r.clearPass(ctx, r.pass.settings)
}

func (r *Replica) applyRequest(ctx context.Context, request *head.Request) error {
	switch {
	case isPurge(request):
		return nil
	case request.Kind == head.KindCopy:
		return r.copyVersions(ctx, request.Edit.Copy)
	}
	return r.partitions.VisitHeads(ctx, keyrange.Set{request.Span}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		first := view
		err := r.engine.RunStep(ctx, stepName, func(ctx context.Context) error {
			for code := head.CodeNotApplied; code != head.CodeDone; {
				result, err := r.partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindPurge, BaseRevision: view.Revision, RoutingKey: part[0].Start, Edit: request.Edit})
				if err != nil {
					return err
				}
				view, code = result.View, result.Code
			}
			return nil
		})
		if view.Keys.ContainsRange(first.Keys) {
			view = first
		}
		return view, err
	})
}

// copyVersions gives each head its versions in order, and serves all heads at once.
func (r *Replica) copyVersions(ctx context.Context, all head.Copy) error {
	if slices.ContainsFunc(all.Versions, func(version tree.Entry) bool { return version.Flags&tree.FlagLegacyInsert != 0 }) {
		if err := r.partitions.Directory.Format.RecordLegacyValues(ctx); err != nil {
			return err
		}
	}
	err := r.divideCopy(ctx, all, func(ctx context.Context, start string, part head.Copy) error {
		r.partitions.Telemetry.ReportFailure(ctx, "split", r.followLayout(ctx, start, part))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return r.divideCopy(ctx, all, func(ctx context.Context, _ string, rest head.Copy) (err error) {
		for freshness := (partition.Freshness{}); len(rest.Versions) > 0 && err == nil; {
			err = r.engine.RunStep(ctx, stepName, func(ctx context.Context) error {
				copiedCount, err := r.copyFirstVersions(ctx, rest, freshness)
				if rest.Versions, rest.FirstSequence = rest.Versions[copiedCount:], rest.FirstSequence+uint64(copiedCount); copiedCount == 0 {
					freshness = r.partitions.RequireFresh()
				}
				return err
			})
		}
		return err
	})
}

// divideCopy passes the start key of each listed head to visit, with its part of all, concurrently.
func (r *Replica) divideCopy(ctx context.Context, all head.Copy, visit func(ctx context.Context, start string, part head.Copy) error) error {
	starts, err := r.partitions.Directory.ListStarts(ctx, keyrange.Range{})
	if err != nil {
		return err
	}
	ends := slices.Concat(starts[1:], []string{""})
	return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		part := all
		part.FirstSequence += uint64(len(all.Versions) - len(tree.SelectEntries(all.Versions, keyrange.Range{Start: starts[index]})))
		part.Versions = tree.SelectEntries(all.Versions, keyrange.Range{Start: starts[index], End: ends[index]})
		return visit(ctx, starts[index], part)
	})
}

func getSpan(versions []tree.Entry) keyrange.Range {
	return keyrange.Range{Start: versions[0].Key, End: keyrange.ForKey(versions[len(versions)-1].Key).End}
}

func newCopyRequest(view *partition.View, c head.Copy) *head.Request {
	return &head.Request{Kind: head.KindCopy, BaseRevision: view.Revision, RoutingKey: c.Versions[0].Key, Span: getSpan(c.Versions), Edit: &head.Edit{Copy: c}}
}

// copyFirstVersions sends one request. It returns 0 if that must be sent again, with a newer head.
func (r *Replica) copyFirstVersions(ctx context.Context, c head.Copy, freshness partition.Freshness) (copiedCount int, err error) {
	key := c.Versions[0].Key
	view, err := r.partitions.LoadHead(ctx, key, freshness)
	if err != nil {
		return 0, err
	}
	var uploadIndexes []int
	count := 0
	for size := 0; count < len(c.Versions) && size < maxCopySize && len(uploadIndexes) < maxUploadCount && view.Keys.ContainsKey(c.Versions[count].Key); count++ {
		if version := &c.Versions[count]; len(version.Value) > r.partitions.Settings.MaxInlineValueSize {
			uploadIndexes = append(uploadIndexes, count)
		} else {
			size += version.GetSize()
		}
	}
	c.Versions = slices.Clone(c.Versions[:count])
	request := newCopyRequest(view, c)
	if view.Head.FindOutcome(request).Code == head.CodeDone {
		return count, nil
	}
	err = background.RunParallel(ctx, len(uploadIndexes), func(ctx context.Context, index int) error {
		return r.partitions.Objects.PutCopiedValue(ctx, view, &c.Versions[uploadIndexes[index]])
	})
	if err != nil {
		return 0, err
	}
	switch result, err := r.partitions.SubmitRequest(ctx, view, request); {
	case err == nil && result.Code == head.CodeDone:
		return count, nil
	case err == nil && result.Code == head.CodeOverloaded:
		_, err = jobs.WaitForMaintenance(ctx, r.partitions, result.View, key, func(current *partition.View) bool {
			return !current.Head.IsOverloaded(request, r.partitions.Settings)
		})
		return 0, err
	default:
		return 0, err
	}
}
