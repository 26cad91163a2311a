package partition

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxProposalCount bounds the merges that one instance runs in the background.
const maxProposalCount = 32

// merges is the merges that an instance works on, by the start key of the upper head.
type merges struct {
	mutex     sync.Mutex
	proposed  map[string]bool
	absorbing map[string]*absorption
	failedAt  time.Time
	// prepared has the preparedMerge of each head that this instance is freezing.
	prepared map[string]*preparedMerge
	// absorbed has the latest merges that this instance has installed.
	absorbed *lru.Cache[string, struct{}]
}

func newMerges() *merges {
	absorbed, _ := lru.New[string, struct{}](maxProposalCount) // New fails only for a size below 1.
	return &merges{proposed: map[string]bool{}, absorbing: map[string]*absorption{}, prepared: map[string]*preparedMerge{}, absorbed: absorbed}
}

// preparedMerge is an Absorb whose nodes are stored. It is valid while the trees of both views are current.
type preparedMerge struct {
	lower, upper *View
	edit         *head.Edit
	nodeIDs      []tree.ObjectID
}

func (m *merges) takePrepared(start string) *preparedMerge {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	prepared := m.prepared[start]
	delete(m.prepared, start)
	return prepared
}

// absorption is the task that finishes one merge. err is set before done is closed.
type absorption struct {
	done chan struct{}
	err  error
	// isOwn means that this instance has frozen the head. Another of its requests may notice the Freeze first, and start the task.
	isOwn atomic.Bool
}

// ProposeMerge merges view's head into its lower neighbor in the background, if it has no
// commit for about MergeDelay. The caller has found that neither of them has a value.
func (m *Manager) ProposeMerge(view *View) {
	if m.Settings.MergeDelay == 0 || view.IsCongested || view.IsActive() && (!view.CanFreeze() || len(view.Intents) > 0) {
		return
	}
	start := strings.Clone(view.Keys.Start)
	m.merges.mutex.Lock()
	defer m.merges.mutex.Unlock()
	if m.merges.proposed[start] || len(m.merges.proposed) >= maxProposalCount || time.Since(m.merges.failedAt) < policy.MaintenanceTimeout {
		return // A merge may have failed because the credentials are read-only.
	}
	m.merges.proposed[start] = true
	m.startLoggedTask("merge", view, func(ctx context.Context) (err error) {
		defer func() {
			m.merges.mutex.Lock()
			defer m.merges.mutex.Unlock()
			if delete(m.merges.proposed, start); err != nil {
				m.merges.failedAt = time.Now()
			}
		}()
		if err := background.SleepUnless(ctx, m.Settings.AddJitter(m.Settings.MergeDelay), m.Tasks.GetDraining()); err != nil || m.Tasks.IsDraining() {
			return err
		}
		current, err := m.LoadHeadByStart(ctx, start)
		if err != nil || view.IsActive() && !current.IsActive() {
			return err // Another instance is merging it. If that dies, the next scan finds the frozen head.
		}
		return m.MergeHead(ctx, view)
	})
}

// MergeHead merges view's head into its lower neighbor, unless it refuses to freeze.
// A request to a frozen head finishes its merge, and so does the Freeze itself.
func (m *Manager) MergeHead(ctx context.Context, view *View) error {
	_, err := m.SubmitRequest(ctx, view, view.NewFreeze(m.Settings.GetWallMicros()))
	return err
}

// MergeBusyHead merges upper into lower, whatever it holds. It stores all nodes before the Freeze, so writes wait only for the
// Absorb, unless either head is flushed meanwhile. If the nodes are stale once stored, or deadline has passed, it changes no range.
func (m *Manager) MergeBusyHead(ctx context.Context, lower, upper *View, deadline time.Time) error {
	start := upper.Keys.Start
	if err := m.CleanUpHead(ctx, upper, head.Edit{IsCopied: true}); err != nil {
		return err
	}
	prepared, err := m.prepareMerge(ctx, lower, upper)
	if err != nil {
		return m.ignoreOutdatedEdit(err)
	}
	isCurrent, err := m.hasCurrentTrees(ctx, lower, upper)
	if isCurrent && time.Now().Before(deadline) {
		m.merges.mutex.Lock()
		m.merges.prepared[start] = prepared
		m.merges.mutex.Unlock()
		err = m.freezeBusyHead(ctx, upper)
		if prepared = m.merges.takePrepared(start); prepared == nil {
			return err
		}
	}
	m.discardNodes(ctx, lower, prepared.nodeIDs)
	return err
}

// freezeBusyHead is MergeHead for a head that may have intents and later commits.
func (m *Manager) freezeBusyHead(ctx context.Context, view *View) error {
	freeze := view.NewFreeze(m.Settings.GetWallMicros())
	freeze.MaxTimestamp = head.MaxTimestamp
	_, err := m.SubmitRequest(ctx, view, freeze)
	return err
}

// hasCurrentTrees reports whether the heads of views are active and still have the same trees. The sweep of any erasure then
// starts later, and lists the nodes that were copied from views. Otherwise those may hold values whose sweep has passed.
func (m *Manager) hasCurrentTrees(ctx context.Context, views ...*View) (bool, error) {
	isCurrent := make([]bool, len(views))
	err := background.RunParallel(ctx, len(views), func(ctx context.Context, index int) error {
		current, err := m.LoadHeadByStart(ctx, views[index].Keys.Start)
		isCurrent[index] = err == nil && current.IsActive() && current.TreeVersion == views[index].TreeVersion
		return err
	})
	return !slices.Contains(isCurrent, false), err
}

// finishMerge waits for a task that has frozen absorbed. The task outlives ctx, so that
// callers with short deadlines make progress too. If it times out, the caller tries again.
func (m *Manager) finishMerge(ctx context.Context, frozen *View, isOwn bool) error {
	if !isOwn && m.delegateMerge(ctx, frozen.Keys.Start) {
		return nil
	}
	return m.waitForAbsorption(ctx, frozen, isOwn)
}

// waitForAbsorption is finishMerge within this instance.
func (m *Manager) waitForAbsorption(ctx context.Context, frozen *View, isOwn bool) error {
	start := frozen.Keys.Start
	m.merges.mutex.Lock()
	task := m.merges.absorbing[start]
	if task == nil {
		task = &absorption{done: make(chan struct{})}
		m.merges.absorbing[start] = task
		m.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
			if err := m.runAbsorption(ctx, frozen, &task.isOwn); m.Tasks.GetContext().Err() != nil {
				task.err = failure.ErrClosed
			} else if ctx.Err() == nil {
				task.err = err
			}
			m.merges.mutex.Lock()
			defer m.merges.mutex.Unlock()
			delete(m.merges.absorbing, start)
			close(task.done)
		})
	}
	m.merges.mutex.Unlock()
	if isOwn {
		task.isOwn.Store(true)
	}
	select {
	case <-task.done:
		return task.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runAbsorption returns once the lower neighbor has absorbed frozen. Unless this
// instance has frozen the head, it first gives the one that has the time to finish.
func (m *Manager) runAbsorption(ctx context.Context, frozen *View, isOwn *atomic.Bool) error {
	start := frozen.Keys.Start
	position := directory.Position{Key: start, IsBefore: true}
	if prepared := m.merges.takePrepared(start); prepared != nil {
		if isOwn.Store(true); frozen.IsPartial() || frozen.TreeVersion != prepared.upper.TreeVersion {
			m.startLoggedTask("merge", frozen, func(ctx context.Context) error { return m.Objects.ReclaimObjects(ctx, prepared.nodeIDs) })
		} else if err := m.installMerge(ctx, prepared, frozen); err != nil {
			return err
		}
	}
	takeoverAt := time.Now().Add(m.Settings.AddJitter(m.Store.GetDelay(policy.OverloadTimeout)))
	for hasLost := false; !m.merges.absorbed.Contains(start); {
		lower, err := m.LoadHeadAt(ctx, position, m.RequireFresh())
		switch {
		case err != nil || lower.Keys.End != start:
			return err
		case !isOwn.Load() && time.Now().Before(takeoverAt):
			err = background.SleepFor(ctx, m.Store.GetDelay(policy.HeadRecheckInterval))
		case frozen.IsPartial():
			if frozen, err = m.LoadHeadByStart(ctx, start); err == nil && frozen.Phase != head.PhaseFrozen {
				return nil
			}
		case !lower.IsActive():
			err = m.finishMerge(ctx, lower, false)
		case hasLost && !lower.HasFrozenNeighbor:
			hasLost, err = false, m.CleanUpHead(ctx, lower, head.Edit{FrozenStart: start})
		default:
			hasLost = true
			if err = m.absorbHead(ctx, lower, frozen); err != nil {
				_, err = m.ReplaceStaleView(ctx, lower, lower.Keys.Start, err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// absorbFrozenNeighbor is the maintenance of a head that has HasFrozenNeighbor.
func (m *Manager) absorbFrozenNeighbor(ctx context.Context, view *View) error {
	upper, err := m.LoadHeadByStart(ctx, view.Keys.End)
	if err != nil || upper.Phase != head.PhaseFrozen {
		return err
	}
	return m.absorbHead(ctx, view, upper)
}

// absorbHead tries once to extend lower over frozen.
func (m *Manager) absorbHead(ctx context.Context, lower, frozen *View) error {
	prepared, err := m.prepareMerge(ctx, lower, frozen)
	if err != nil {
		return m.ignoreOutdatedEdit(err)
	}
	return m.installMerge(ctx, prepared, frozen)
}

// prepareMerge joins the trees of two neighbors, and stores the new nodes. It flushes all buffers of
// both, so that their tombstones leave the live tree together with the values that they delete.
func (m *Manager) prepareMerge(ctx context.Context, lower, upper *View) (*preparedMerge, error) {
	shape := head.GetShape(m.Settings, lower.Load.IsCoarse || upper.Load.IsCoarse)
	editor, edit := m.newEditor(lower, shape), newEdit(lower)
	joined, displaced, err := joinTrees(ctx, editor, lower, upper)
	if err != nil {
		return nil, err
	}
	edit.Displaced = displaced
	plan := head.FlushPlan{Live: slices.Concat(lower.Live, upper.Live), History: slices.Concat(lower.History, upper.History)}
	if err := edit.FlushEntries(ctx, editor, shape, joined, plan); err != nil {
		return nil, err
	}
	var copied []*View
	if upper.IsActive() { // An erasure in a frozen head first has lower absorb it.
		copied = append(copied, upper)
	}
	nodeIDs, err := m.storeNodes(ctx, lower, edit, editor, nil, copied...)
	return &preparedMerge{lower, upper, edit, nodeIDs}, err
}

// installMerge submits the Absorb of frozen, which has the trees of prepared.upper.
func (m *Manager) installMerge(ctx context.Context, prepared *preparedMerge, frozen *View) error {
	lower := prepared.lower
	prepared.edit.SetAbsorbed(frozen.Head)
	installed, err := m.submitEdit(ctx, lower, head.KindAbsorb, prepared.edit, prepared.nodeIDs)
	if installed == nil {
		return err
	}
	m.merges.absorbed.Add(strings.Clone(frozen.Keys.Start), struct{}{})
	m.learnStarts(installed)
	m.Telemetry.CountEvent(telemetry.MaintenanceMerge)
	m.startLoggedTask("merge", lower, func(ctx context.Context) error {
		if err := m.forwardHead(ctx, frozen, lower.Keys.Start); err != nil || m.SweepObjects == nil {
			return err
		}
		if _, err := m.SweepObjects(ctx, frozen); err != nil {
			return err
		}
		return m.sweepHead(ctx, installed)
	})
	return nil
}

func joinTrees(ctx context.Context, editor *tree.Editor, lower, upper *View) (joined head.Piece, displaced []tree.Entry, err error) {
	joined.Start = lower.Keys.Start
	separator := upper.Keys.Start
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			joined.LiveRoot, displaced, err = editor.JoinTrees(ctx, tree.SectionLive, lower.LiveRoot, upper.LiveRoot, separator)
		} else {
			joined.HistoryRoot, _, err = editor.JoinTrees(ctx, tree.SectionHistory, lower.HistoryRoot, upper.HistoryRoot, head.EscapeKey(separator))
		}
		return err
	})
	return joined, displaced, err
}

// RetireHead completes the merge of the head at start, which is not active, and returns its last revision.
func (m *Manager) RetireHead(ctx context.Context, start string) (*View, error) {
	for {
		view, err := m.LoadHeadByStart(ctx, start)
		if err != nil || view.Phase != head.PhaseFrozen {
			return view, err
		}
		owner, err := m.findSuccessor(ctx, view, demand{Freshness: m.RequireFresh()})
		if err == nil && owner.Keys.Start == start {
			err = m.finishMerge(ctx, view, false)
		} else if err == nil {
			err = m.forwardHead(ctx, view, owner.Keys.Start)
		}
		if err != nil {
			return nil, err
		}
	}
}

// forwardHead drops the state of a frozen head that the head at absorber has absorbed.
// That saves bytes and hops, and no result depends on it.
func (m *Manager) forwardHead(ctx context.Context, frozen *View, absorber string) error {
	sent, sentAt := m.RequireFresh(), time.Now()
	object, _, err := m.Store.SwapObject(ctx, storeio.Swap{
		Name: m.GetHeadName(frozen.Keys.Start), Body: head.EncodeHead(frozen.MakeForwardingRecord(absorber)), ExpectedETag: frozen.ETag,
	})
	if err == nil {
		_, err = routeHost{m}.RecordRevision(object, frozen, sent, sentAt)
	}
	return err
}

// avoidUsedStarts returns separators for view at which no head has ever started, because
// a frozen head stays frozen. One that was used gets a random suffix.
func (m *Manager) avoidUsedStarts(ctx context.Context, view *View, separators []string) ([]string, error) {
	if !view.HasAbsorbed {
		return separators, nil
	}
	unused := slices.Clone(separators)
	err := background.RunParallel(ctx, len(unused), func(ctx context.Context, index int) error {
		_, err := m.Store.GetObject(ctx, m.GetHeadName(unused[index]), objectstore.NoETag)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		var nonce [8]byte
		m.Settings.FillRandom(nonce[:])
		unused[index] = keyrange.ForKey(unused[index]).End + string(nonce[:])
		m.Telemetry.CountEvent(telemetry.MaintenanceRenamed)
		return err
	})
	slices.Sort(unused)
	return slices.DeleteFunc(unused, func(start string) bool { return !view.Keys.ContainsKey(start) || !head.IsValidSeparator(start) }), err
}
