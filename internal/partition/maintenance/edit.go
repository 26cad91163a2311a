package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/objects"
)

func (s *Service) newEditor(view *View, shape head.Shape) *tree.Editor {
	return tree.NewEditor(s.objects, shape.Limits, func() tree.ObjectID { return s.objects.NewID(view, view.Revision) })
}

// newReusingEditor returns an Editor whose nodes replace spares while there are any. It adds those to spares.
func (s *Service) newReusingEditor(view *View, shape head.Shape, cursor *objects.SpareCursor, spares map[tree.Slot]objects.Spare) *tree.Editor {
	return tree.NewEditor(s.objects, shape.Limits, func() tree.ObjectID {
		id := s.objects.NewID(view, view.Revision)
		if spare, found := cursor.TakeSpare(); found {
			id.ReusedSlot = spare.ID.GetSlot()
			spares[id.ReusedSlot] = spare
		}
		return id
	})
}

func newEdit(view *View) *head.Edit {
	return &head.Edit{Head: head.GetID(view.Keys.Start), TreeVersion: view.TreeVersion}
}

// spareMargin is the count of spares that a flush with a backlog leaves for the next one, in percent of its own nodes.
const spareMargin = 200

// hasBacklog reports whether the flushes of a coarse head follow each other without a pause, so that their duration determines its size.
func hasBacklog(view *View, shape head.Shape, plan head.FlushPlan) bool {
	return view.Load.IsCoarse && head.GetEntriesSize(plan.Live)+head.GetEntriesSize(plan.History) >= 2*shape.FlushSize
}

// FlushHead moves the entries of plan from view's buffers into its trees.
func (s *Service) FlushHead(ctx context.Context, view *View, plan head.FlushPlan) error {
	shape, cursor, spares := view.GetShape(s.Settings), s.objects.NewSpareCursor(view), map[tree.Slot]objects.Spare{}
	flush := func(editor *tree.Editor) (*View, error) {
		edit := newEdit(view)
		if err := edit.FlushEntries(ctx, editor, shape, head.Piece{Start: view.Keys.Start, LiveRoot: view.LiveRoot, HistoryRoot: view.HistoryRoot}, plan); err != nil {
			return nil, err
		}
		s.prefetchNextFlush(view, editor, edit.Pieces[0], plan)
		createdCount := 0
		if hasBacklog(view, shape, plan) {
			createdCount = max(spareMargin*len(editor.GetNewNodes())/100-cursor.CountSpares(), 0)
		}
		return s.installReusingEdit(ctx, view, head.KindInstallFlush, edit, editor, spares, createdCount)
	}
	installed, err := flush(s.newReusingEditor(view, shape, cursor, spares))
	if errors.Is(err, objects.ErrSpareLost) {
		installed, err = flush(s.newEditor(view, shape))
	}
	if installed != nil {
		s.Telemetry.CountEvent(telemetry.MaintenanceFlush)
		s.startSweep(installed)
	}
	return err
}

// startSweep runs sweepHead in a task of its own, for which no call waits.
func (s *Service) startSweep(view *View) {
	s.StartLoggedTask("sweep", view, func(ctx context.Context) error { return s.sweepHead(ctx, view) })
}

// sweepHead reclaims the objects of view's head that were never installed, and records
// how far it came. It does nothing while this instance is already sweeping the head.
func (s *Service) sweepHead(ctx context.Context, view *View) error {
	if _, isRunning := s.sweeps.LoadOrStore(view.Keys.Start, struct{}{}); isRunning {
		return nil
	}
	defer s.sweeps.Delete(view.Keys.Start)
	if s.SweepObjects == nil {
		return nil
	}
	sweptRevision, err := s.SweepObjects(ctx, view)
	if sweptRevision <= view.SweptRevision {
		return err
	}
	return errors.Join(err, s.CleanUpHead(ctx, view, head.Edit{SweptRevision: sweptRevision}))
}

// installEdit stores the editor's nodes and submits edit. It returns a nil view
// unless the edit is known to be installed. It also reclaims the garbage that
// earlier edits left, if their instances have not.
func (s *Service) installEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, editor *tree.Editor) (*View, error) {
	return s.installReusingEdit(ctx, view, kind, edit, editor, nil, 0)
}

// installReusingEdit is installEdit for the result of newReusingEditor. The error may be objects.ErrSpareLost.
// The edit also adds createdCount new spares to the head.
func (s *Service) installReusingEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, editor *tree.Editor, spares map[tree.Slot]objects.Spare, createdCount int) (*View, error) {
	var created []tree.ObjectID
	var creation sync.WaitGroup
	if createdCount > 0 {
		creation.Go(func() { created = s.objects.CreateSpares(ctx, view, createdCount) })
	}
	ids, err := s.storeNodes(ctx, view, edit, editor, spares)
	if creation.Wait(); err != nil {
		return nil, s.ignoreOutdatedEdit(err)
	}
	return s.submitEdit(ctx, view, kind, edit, ids, created...)
}

// storeNodes stores the editor's nodes, returns their IDs and completes edit. copied has the other active heads whose entries they hold.
func (s *Service) storeNodes(ctx context.Context, view *View, edit *head.Edit, editor *tree.Editor, spares map[tree.Slot]objects.Spare, copied ...*View) ([]tree.ObjectID, error) {
	nodes := editor.GetNewNodes()
	edit.Replaced = append(edit.Replaced, editor.GetReplacedNodes()...)
	err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			return s.objects.PutReservedNodes(ctx, view, nodes, spares, func() (bool, error) {
				return s.hasCurrentTrees(ctx, append([]*View{view}, copied...)...)
			})
		}
		edit.Reclaimed, err = s.objects.ReclaimOldGarbage(ctx, view, spares)
		return err
	})
	ids := make([]tree.ObjectID, len(nodes))
	for index, node := range nodes {
		if ids[index] = node.ID; node.ID.IsReusing() {
			edit.Reclaimed = append(edit.Reclaimed, spares[node.ID.ReusedSlot].ID)
		}
	}
	if err != nil {
		s.discardNodes(ctx, view, ids)
		return nil, err
	}
	if s.peers != nil {
		s.peers.Publisher.AnnounceNodes(view, nodes)
	}
	return ids, nil
}

// discardNodes reclaims ids, the nodes of an edit of view's head that has not applied and never will.
func (s *Service) discardNodes(ctx context.Context, view *View, ids []tree.ObjectID) {
	s.runReclamation(ctx, view, func(ctx context.Context) error { return s.objects.ReclaimObjects(ctx, ids) })
}

// runReclamation calls reclaim for the nodes of a failed edit, and again in a task if that fails. After
// a pause, ctx may have expired, the nodes may hold erased values, and their epoch may have been swept.
func (s *Service) runReclamation(ctx context.Context, view *View, reclaim func(context.Context) error) {
	if reclaim(ctx) != nil {
		s.StartLoggedTask("reclaim", view, reclaim)
	}
}

// submitEdit is the last step of installEdit. ids are the edit's stored nodes, and created its new spares.
func (s *Service) submitEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, ids []tree.ObjectID, created ...tree.ObjectID) (*View, error) {
	replaced := edit.Replaced
	edit.Replaced = slices.Concat(replaced, created)
	result, err := s.host.SubmitRequest(ctx, view, &head.Request{Kind: kind, BaseRevision: view.Revision, RoutingKey: view.Keys.Start, Edit: edit})
	if err == nil && result.Code == head.CodeDone && result.Rejection.Reason == head.ReasonNone {
		s.objects.RecordInstalled(slices.Concat(ids, created))
		s.objects.ScheduleReclamation(view, replaced)
		return result.View, nil
	}
	if err == nil {
		s.Telemetry.CountEvent(telemetry.MaintenanceLost)
	}
	if err == nil && (result.Code == head.CodeDone || result.View.TreeVersion == view.TreeVersion) {
		s.discardNodes(ctx, view, ids)
	} else if s.SweepListedObjects != nil {
		// The edit may have applied.
		s.runReclamation(ctx, view, func(ctx context.Context) error { return s.SweepListedObjects(ctx, view.Keys.Start, ids) })
	}
	return nil, err
}

// CleanUpHead records in view's head the complete work that edit reports.
func (s *Service) CleanUpHead(ctx context.Context, view *View, edit head.Edit) error {
	edit.Head = head.GetID(view.Keys.Start)
	_, err := s.host.SubmitRequest(ctx, view, &head.Request{Kind: head.KindCleanUp, RoutingKey: view.Keys.Start, Edit: &edit})
	return err
}

// ignoreOutdatedEdit returns nil for objects.ErrEditOutdated, as for any other edit that has lost a race.
func (s *Service) ignoreOutdatedEdit(err error) error {
	if !errors.Is(err, objects.ErrEditOutdated) {
		return err
	}
	s.Telemetry.CountEvent(telemetry.MaintenanceLost)
	return nil
}

// hasCurrentTrees reports whether the heads of views are active and still have the same trees. The sweep of any erasure then
// starts later, and lists the nodes that were copied from views. Otherwise those may hold values whose sweep has passed.
func (s *Service) hasCurrentTrees(ctx context.Context, views ...*View) (bool, error) {
	isCurrent := make([]bool, len(views))
	err := background.RunParallel(ctx, len(views), func(ctx context.Context, index int) error {
		current, err := s.host.LoadHeadByStart(ctx, views[index].Keys.Start)
		isCurrent[index] = err == nil && current.IsActive() && current.TreeVersion == views[index].TreeVersion
		return err
	})
	return !slices.Contains(isCurrent, false), err
}
