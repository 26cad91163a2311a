package maintenance

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/compaction"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/objects"
)

// One range deletion starts a step in each of its heads. Beyond fullDeletionStepCount, the steps
// of an instance share the leaves of that many. None waits, because it holds its head's claim.
const fullDeletionStepCount = 4

// A flush adds further steps of maxFurtherLeafCount leaves, until it has taken maxSharedFlushDuration or has released maxSharedValueCount values.
const (
	maxFurtherLeafCount    = 8
	maxSharedFlushDuration = 600 * time.Millisecond
	maxSharedValueCount    = 64
)

// compactHead is a flush that also does steps of the head's range deletions or purges. The
// PUT that installs it claims the next step. A closing instance leaves that to the next writer.
func (s *Service) compactHead(ctx context.Context, view *View) (err error) {
	plan, startTime := view.Head.PlanFlush(s.Settings), time.Now()
	if s.Tasks.IsDraining() && plan.IsEmpty() {
		return nil
	}
	shape := view.GetShape(s.Settings)
	editor, edit, steps := s.newEditor(view, shape), newEdit(view), compaction.ListSteps(view.Head)
	if view.Load.ClaimCount > 1 {
		steps = steps[:1]
	}
	step, extended := steps[0], plan
	for _, next := range steps {
		extended = next.ExtendFlush(view.Head, extended)
	}
	piece := head.Piece{Start: view.Keys.Start, LiveRoot: view.LiveRoot, HistoryRoot: view.HistoryRoot}
	if err := edit.FlushEntries(ctx, editor, shape, piece, extended); err != nil {
		return err
	}
	piece = edit.Pieces[0]
	if piece.HistoryRoot, _, err = editor.InsertEntries(ctx, tree.SectionHistory, piece.HistoryRoot, edit.Displaced); err != nil {
		return err
	}
	// A step that outlasts its claim is repeated by others, with half as many leaves each time.
	leafCount := s.Settings.CompactionLeafCount >> (max(view.Load.ClaimCount, 1) - 1)
	if step.Result.DeletionCount > 0 {
		leafCount = leafCount * fullDeletionStepCount / max(int(s.deletionStepCount.Add(1)), fullDeletionStepCount)
		defer s.deletionStepCount.Add(-1)
	}
	if err := step.EditTrees(ctx, editor, &piece, leafCount, headValues{s.objects, view}); err != nil {
		return err
	}
	edit.Displaced, edit.Compaction, edit.Replaced = nil, step.Result, step.ReleasedValues
	for _, further := range steps[1:] {
		if time.Since(startTime) > maxSharedFlushDuration || len(edit.Replaced) > maxSharedValueCount {
			break
		}
		if err := further.EditTrees(ctx, editor, &piece, min(leafCount, maxFurtherLeafCount), headValues{s.objects, view}); err != nil {
			return err
		}
		edit.Compaction.Further, edit.Replaced = append(edit.Compaction.Further, further.Result), append(edit.Replaced, further.ReleasedValues...)
	}
	edit.Pieces[0] = piece
	installed, err := s.installEdit(ctx, view, head.KindInstallFlush, edit, editor)
	if installed == nil {
		return err
	}
	s.Telemetry.CountEvent(telemetry.MaintenanceCompaction)
	if !installed.Head.NeedsCompaction() || !plan.IsEmpty() {
		s.startSweep(installed)
	}
	return nil
}

// headValues is the compaction.ValueStore of view.
type headValues struct {
	*objects.Store
	view *View
}

func (v headValues) PutValue(ctx context.Context, version *tree.Entry) error {
	return v.PutCopiedValue(ctx, v.view, version)
}
