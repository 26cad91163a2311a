package partition

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// startMaintenance does the work that view claims for this instance.
func (m *Manager) startMaintenance(view *View) {
	endTask := m.edits.beginTask(view.Keys.Start)
	m.startLoggedTask("maintenance", view, func(ctx context.Context) error {
		defer endTask()
		if view.Load.Group != 0 { // Until it ends, each of the head's many readers downloads more.
			ctx = storeio.WithSharedRequests(ctx)
		}
		if len(view.GetUncreatedLinks()) > 0 {
			return m.FinishSplit(ctx, view)
		}
		if view.HasFrozenNeighbor {
			return m.absorbFrozenNeighbor(ctx, view)
		}
		if separators := view.GetDueSeparators(); len(separators) > 0 {
			if view.Load.OwnerScore > 0 {
				m.Telemetry.CountEvent(telemetry.OwnerSplit)
			}
			return m.SplitHead(ctx, view, separators)
		}
		m.getLayoutConditions().RecordFlush(view.Head)
		if view.Head.NeedsCompaction() {
			return m.compactHead(ctx, view)
		}
		return m.FlushHead(ctx, view, view.Head.PlanFlush(m.Settings))
	})
}

// startLoggedTask runs work that a later writer repeats if it fails.
func (m *Manager) startLoggedTask(name string, view *View, work func(context.Context) error) {
	m.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
		err := work(ctx)
		if err != nil {
			// A reclaimed node means that another instance has done the work.
			_, err = m.ReplaceStaleView(ctx, view, view.Keys.Start, err)
		}
		m.Telemetry.ReportFailure(ctx, name, err, slog.String("head", m.GetHeadName(view.Keys.Start)))
	})
}

func (m *Manager) newEditor(view *View, shape head.Shape) *tree.Editor {
	return tree.NewEditor(m.Objects, shape.Limits, func() tree.ObjectID { return m.Objects.NewID(view, view.Revision) })
}

// newReusingEditor returns an Editor whose nodes replace spares while there are any. It adds those to spares.
func (m *Manager) newReusingEditor(view *View, shape head.Shape, spares map[tree.Slot]spare) *tree.Editor {
	return tree.NewEditor(m.Objects, shape.Limits, func() tree.ObjectID {
		id := m.Objects.NewID(view, view.Revision)
		if s, found := m.Objects.spares.takeSpare(view); found {
			id.ReusedSlot = s.id.GetSlot()
			spares[id.ReusedSlot] = s
		}
		return id
	})
}

func newEdit(view *View) *head.Edit {
	return &head.Edit{Head: head.GetID(view.Keys.Start), TreeVersion: view.TreeVersion}
}

// FlushHead moves the entries of plan from view's buffers into its trees.
func (m *Manager) FlushHead(ctx context.Context, view *View, plan head.FlushPlan) error {
	shape, spares := view.GetShape(m.Settings), map[tree.Slot]spare{}
	flush := func(editor *tree.Editor) (*View, error) {
		edit := newEdit(view)
		if err := edit.FlushEntries(ctx, editor, shape, head.Piece{Start: view.Keys.Start, LiveRoot: view.LiveRoot, HistoryRoot: view.HistoryRoot}, plan); err != nil {
			return nil, err
		}
		return m.installReusingEdit(ctx, view, head.KindInstallFlush, edit, editor, spares)
	}
	installed, err := flush(m.newReusingEditor(view, shape, spares))
	if errors.Is(err, errSpareLost) {
		installed, err = flush(m.newEditor(view, shape))
	}
	if installed != nil {
		m.Telemetry.CountEvent(telemetry.MaintenanceFlush)
		m.startSweep(installed)
	}
	return err
}

// startSweep runs sweepHead in a task of its own, for which no call waits.
func (m *Manager) startSweep(view *View) {
	m.startLoggedTask("sweep", view, func(ctx context.Context) error { return m.sweepHead(ctx, view) })
}

// sweepHead reclaims the objects of view's head that were never installed, and records
// how far it came. It does nothing while this instance is already sweeping the head.
func (m *Manager) sweepHead(ctx context.Context, view *View) error {
	if _, isRunning := m.sweeps.LoadOrStore(view.Keys.Start, struct{}{}); isRunning {
		return nil
	}
	defer m.sweeps.Delete(view.Keys.Start)
	if m.SweepObjects == nil {
		return nil
	}
	sweptRevision, err := m.SweepObjects(ctx, view)
	if sweptRevision <= view.SweptRevision {
		return err
	}
	return errors.Join(err, m.CleanUpHead(ctx, view, head.Edit{SweptRevision: sweptRevision}))
}

// SplitHead divides view's partition at ascending separators inside its range.
func (m *Manager) SplitHead(ctx context.Context, view *View, separators []string) error {
	separators, err := m.avoidUsedStarts(ctx, view, separators)
	if err != nil || len(separators) == 0 {
		return err
	}
	editor, edit := m.newEditor(view, view.GetShape(m.Settings)), newEdit(view)
	historySeparators := make([]string, len(separators))
	for index, separator := range separators {
		historySeparators[index] = head.EscapeKey(separator)
	}
	var liveRoots, historyRoots []tree.Root
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			liveRoots, err = editor.CutTree(ctx, tree.SectionLive, view.LiveRoot, separators)
		} else {
			historyRoots, err = editor.CutTree(ctx, tree.SectionHistory, view.HistoryRoot, historySeparators)
		}
		return err
	})
	if err != nil {
		return err
	}
	for index, start := range slices.Concat([]string{view.Keys.Start}, separators) {
		edit.Pieces = append(edit.Pieces, head.Piece{Start: start, LiveRoot: liveRoots[index], HistoryRoot: historyRoots[index]})
	}
	installed, err := m.installEdit(ctx, view, head.KindSplit, edit, editor)
	if installed != nil {
		m.Telemetry.CountEvent(telemetry.MaintenanceSplit)
	}
	return err
}

// installEdit stores the editor's nodes and submits edit. It returns a nil view
// unless the edit is known to be installed. It also reclaims the garbage that
// earlier edits left, if their instances have not.
func (m *Manager) installEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, editor *tree.Editor) (*View, error) {
	return m.installReusingEdit(ctx, view, kind, edit, editor, nil)
}

// installReusingEdit is installEdit for the result of newReusingEditor. The error may be errSpareLost.
func (m *Manager) installReusingEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, editor *tree.Editor, spares map[tree.Slot]spare) (*View, error) {
	ids, err := m.storeNodes(ctx, view, edit, editor, spares)
	if err != nil {
		return nil, m.ignoreOutdatedEdit(err)
	}
	return m.submitEdit(ctx, view, kind, edit, ids)
}

// storeNodes stores the editor's nodes, returns their IDs and completes edit. copied has the other active heads whose entries they hold.
func (m *Manager) storeNodes(ctx context.Context, view *View, edit *head.Edit, editor *tree.Editor, spares map[tree.Slot]spare, copied ...*View) ([]tree.ObjectID, error) {
	nodes := editor.GetNewNodes()
	edit.Replaced = append(edit.Replaced, editor.GetReplacedNodes()...)
	err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			return m.putReservedNodes(ctx, append([]*View{view}, copied...), nodes, spares)
		}
		edit.Reclaimed, err = m.reclaimOldGarbage(ctx, view, spares)
		return err
	})
	ids := make([]tree.ObjectID, len(nodes))
	for index, node := range nodes {
		if ids[index] = node.ID; node.ID.IsReusing() {
			edit.Reclaimed = append(edit.Reclaimed, spares[node.ID.ReusedSlot].id)
		}
	}
	if err != nil {
		m.discardNodes(ctx, view, ids)
		return nil, err
	}
	if m.Peers != nil {
		m.Peers.AnnounceNodes(view, nodes)
	}
	return ids, nil
}

// discardNodes reclaims ids, the nodes of an edit of view's head that has not applied and never will.
func (m *Manager) discardNodes(ctx context.Context, view *View, ids []tree.ObjectID) {
	m.runReclamation(ctx, view, func(ctx context.Context) error { return m.Objects.ReclaimObjects(ctx, ids) })
}

// runReclamation calls reclaim for the nodes of a failed edit, and again in a task if that fails. After
// a pause, ctx may have expired, the nodes may hold erased values, and their epoch may have been swept.
func (m *Manager) runReclamation(ctx context.Context, view *View, reclaim func(context.Context) error) {
	if reclaim(ctx) != nil {
		m.startLoggedTask("reclaim", view, reclaim)
	}
}

// submitEdit is the last step of installEdit. ids are the edit's stored nodes.
func (m *Manager) submitEdit(ctx context.Context, view *View, kind head.RequestKind, edit *head.Edit, ids []tree.ObjectID) (*View, error) {
	result, err := m.SubmitRequest(ctx, view, &head.Request{Kind: kind, BaseRevision: view.Revision, RoutingKey: view.Keys.Start, Edit: edit})
	if err == nil && result.Code == head.CodeDone && result.Rejection.Reason == head.ReasonNone {
		m.Objects.rememberInstalled(ids)
		m.reclaimLater(view, edit.Replaced)
		return result.View, nil
	}
	if err == nil {
		m.Telemetry.CountEvent(telemetry.MaintenanceLost)
	}
	if err == nil && (result.Code == head.CodeDone || result.View.TreeVersion == view.TreeVersion) {
		m.discardNodes(ctx, view, ids)
	} else if m.SweepListedObjects != nil {
		// The edit may have applied.
		m.runReclamation(ctx, view, func(ctx context.Context) error { return m.SweepListedObjects(ctx, view.Keys.Start, ids) })
	}
	return nil, err
}

// FinishSplit creates the heads whose initial states view holds, lists them in
// the directory and drops those states.
func (m *Manager) FinishSplit(ctx context.Context, view *View) error {
	links := view.GetUncreatedLinks()
	starts := make([]string, len(links))
	err := background.RunParallel(ctx, len(links), func(ctx context.Context, index int) error {
		starts[index] = links[index].Start
		if m.delegateCreation(ctx, view, links[index]) {
			return nil
		}
		return m.createLinkedHead(ctx, links[index])
	})
	if err != nil {
		return err
	}
	m.Directory.PublishStarts(starts)
	return m.CleanUpHead(ctx, view, head.Edit{CreatedLinks: starts})
}

// CleanUpHead records in view's head the complete work that edit reports.
func (m *Manager) CleanUpHead(ctx context.Context, view *View, edit head.Edit) error {
	edit.Head = head.GetID(view.Keys.Start)
	_, err := m.SubmitRequest(ctx, view, &head.Request{Kind: head.KindCleanUp, RoutingKey: view.Keys.Start, Edit: &edit})
	return err
}
