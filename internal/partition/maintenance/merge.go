package maintenance

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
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
func (s *Service) ProposeMerge(view *View) {
	if s.Settings.MergeDelay == 0 || view.IsCongested || view.IsActive() && (!view.CanFreeze() || len(view.Intents) > 0) {
		return
	}
	start := strings.Clone(view.Keys.Start)
	s.merges.mutex.Lock()
	defer s.merges.mutex.Unlock()
	if s.merges.proposed[start] || len(s.merges.proposed) >= maxProposalCount || time.Since(s.merges.failedAt) < policy.MaintenanceTimeout {
		return // A merge may have failed because the credentials are read-only.
	}
	s.merges.proposed[start] = true
	s.StartLoggedTask("merge", view, func(ctx context.Context) (err error) {
		defer func() {
			s.merges.mutex.Lock()
			defer s.merges.mutex.Unlock()
			if delete(s.merges.proposed, start); err != nil {
				s.merges.failedAt = time.Now()
			}
		}()
		if err := background.SleepUnless(ctx, s.Settings.AddJitter(s.Settings.MergeDelay), s.Tasks.GetDraining()); err != nil || s.Tasks.IsDraining() {
			return err
		}
		current, err := s.host.LoadHeadByStart(ctx, start)
		if err != nil || view.IsActive() && !current.IsActive() {
			return err // Another instance is merging it. If that dies, the next scan finds the frozen head.
		}
		return s.MergeHead(ctx, view)
	})
}

// MergeHead merges view's head into its lower neighbor, unless it refuses to freeze.
// A request to a frozen head finishes its merge, and so does the Freeze itself.
func (s *Service) MergeHead(ctx context.Context, view *View) error {
	_, err := s.host.SubmitRequest(ctx, view, view.NewFreeze(s.Settings.GetWallMicros()))
	return err
}

// MergeBusyHead merges upper into lower, whatever it holds. It stores all nodes before the Freeze, so writes wait only for the
// Absorb, unless either head is flushed meanwhile. If the nodes are stale once stored, or deadline has passed, it changes no range.
func (s *Service) MergeBusyHead(ctx context.Context, lower, upper *View, deadline time.Time) error {
	start := upper.Keys.Start
	if err := s.CleanUpHead(ctx, upper, head.Edit{IsCopied: true}); err != nil {
		return err
	}
	prepared, err := s.prepareMerge(ctx, lower, upper)
	if err != nil {
		return s.ignoreOutdatedEdit(err)
	}
	isCurrent, err := s.hasCurrentTrees(ctx, lower, upper)
	if isCurrent && time.Now().Before(deadline) {
		s.merges.mutex.Lock()
		s.merges.prepared[start] = prepared
		s.merges.mutex.Unlock()
		err = s.freezeBusyHead(ctx, upper)
		if prepared = s.merges.takePrepared(start); prepared == nil {
			return err
		}
	}
	s.discardNodes(ctx, lower, prepared.nodeIDs)
	return err
}

// freezeBusyHead is MergeHead for a head that may have intents and later commits.
func (s *Service) freezeBusyHead(ctx context.Context, view *View) error {
	freeze := view.NewFreeze(s.Settings.GetWallMicros())
	freeze.MaxTimestamp = head.MaxTimestamp
	_, err := s.host.SubmitRequest(ctx, view, freeze)
	return err
}

// FinishMerge waits for a task that has frozen absorbed. The task outlives ctx, so that
// callers with short deadlines make progress too. If it times out, the caller tries again.
func (s *Service) FinishMerge(ctx context.Context, frozen *View, isOwn bool) error {
	if !isOwn && s.delegateMerge(ctx, frozen.Keys.Start) {
		return nil
	}
	return s.waitForAbsorption(ctx, frozen, isOwn)
}

// waitForAbsorption is FinishMerge within this instance.
func (s *Service) waitForAbsorption(ctx context.Context, frozen *View, isOwn bool) error {
	start := frozen.Keys.Start
	s.merges.mutex.Lock()
	task := s.merges.absorbing[start]
	if task == nil {
		task = &absorption{done: make(chan struct{})}
		s.merges.absorbing[start] = task
		s.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
			if err := s.runAbsorption(ctx, frozen, &task.isOwn); s.Tasks.GetContext().Err() != nil {
				task.err = failure.ErrClosed
			} else if ctx.Err() == nil {
				task.err = err
			}
			s.merges.mutex.Lock()
			defer s.merges.mutex.Unlock()
			delete(s.merges.absorbing, start)
			close(task.done)
		})
	}
	s.merges.mutex.Unlock()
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
func (s *Service) runAbsorption(ctx context.Context, frozen *View, isOwn *atomic.Bool) error {
	start := frozen.Keys.Start
	position := directory.Position{Key: start, IsBefore: true}
	if prepared := s.merges.takePrepared(start); prepared != nil {
		if isOwn.Store(true); frozen.IsPartial() || frozen.TreeVersion != prepared.upper.TreeVersion {
			s.StartLoggedTask("merge", frozen, func(ctx context.Context) error { return s.objects.ReclaimObjects(ctx, prepared.nodeIDs) })
		} else if err := s.installMerge(ctx, prepared, frozen); err != nil {
			return err
		}
	}
	takeoverAt := time.Now().Add(s.Settings.AddJitter(s.store.GetDelay(policy.OverloadTimeout)))
	for hasLost := false; !s.merges.absorbed.Contains(start); {
		lower, err := s.host.LoadHeadAt(ctx, position, s.heads.RequireFresh())
		switch {
		case err != nil || lower.Keys.End != start:
			return err
		case !isOwn.Load() && time.Now().Before(takeoverAt):
			err = background.SleepFor(ctx, s.store.GetDelay(policy.HeadRecheckInterval))
		case frozen.IsPartial():
			if frozen, err = s.host.LoadHeadByStart(ctx, start); err == nil && frozen.Phase != head.PhaseFrozen {
				return nil
			}
		case !lower.IsActive():
			err = s.FinishMerge(ctx, lower, false)
		case hasLost && !lower.HasFrozenNeighbor:
			hasLost, err = false, s.CleanUpHead(ctx, lower, head.Edit{FrozenStart: start})
		default:
			hasLost = true
			if err = s.absorbHead(ctx, lower, frozen); err != nil {
				_, err = s.host.ReplaceStaleView(ctx, lower, lower.Keys.Start, err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// absorbFrozenNeighbor is the maintenance of a head that has HasFrozenNeighbor.
func (s *Service) absorbFrozenNeighbor(ctx context.Context, view *View) error {
	upper, err := s.host.LoadHeadByStart(ctx, view.Keys.End)
	if err != nil || upper.Phase != head.PhaseFrozen {
		return err
	}
	return s.absorbHead(ctx, view, upper)
}

// absorbHead tries once to extend lower over frozen.
func (s *Service) absorbHead(ctx context.Context, lower, frozen *View) error {
	prepared, err := s.prepareMerge(ctx, lower, frozen)
	if err != nil {
		return s.ignoreOutdatedEdit(err)
	}
	return s.installMerge(ctx, prepared, frozen)
}

// prepareMerge joins the trees of two neighbors, and stores the new nodes. It flushes all buffers of
// both, so that their tombstones leave the live tree together with the values that they delete.
func (s *Service) prepareMerge(ctx context.Context, lower, upper *View) (*preparedMerge, error) {
	shape := head.GetShape(s.Settings, lower.Load.IsCoarse || upper.Load.IsCoarse)
	editor, edit := s.newEditor(lower, shape), newEdit(lower)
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
	nodeIDs, err := s.storeNodes(ctx, lower, edit, editor, nil, copied...)
	return &preparedMerge{lower, upper, edit, nodeIDs}, err
}

// installMerge submits the Absorb of frozen, which has the trees of prepared.upper.
func (s *Service) installMerge(ctx context.Context, prepared *preparedMerge, frozen *View) error {
	lower := prepared.lower
	prepared.edit.SetAbsorbed(frozen.Head)
	installed, err := s.submitEdit(ctx, lower, head.KindAbsorb, prepared.edit, prepared.nodeIDs)
	if installed == nil {
		return err
	}
	s.merges.absorbed.Add(strings.Clone(frozen.Keys.Start), struct{}{})
	s.directory.LearnStarts(installed.Contents)
	s.Telemetry.CountEvent(telemetry.MaintenanceMerge)
	s.StartLoggedTask("merge", lower, func(ctx context.Context) error {
		if err := s.forwardHead(ctx, frozen, lower.Keys.Start); err != nil || s.SweepObjects == nil {
			return err
		}
		if _, err := s.SweepObjects(ctx, frozen); err != nil {
			return err
		}
		return s.sweepHead(ctx, installed)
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
func (s *Service) RetireHead(ctx context.Context, start string) (*View, error) {
	for {
		view, err := s.host.LoadHeadByStart(ctx, start)
		if err != nil || view.Phase != head.PhaseFrozen {
			return view, err
		}
		owner, err := s.host.LoadSuccessor(ctx, view)
		if err == nil && owner.Keys.Start == start {
			err = s.FinishMerge(ctx, view, false)
		} else if err == nil {
			err = s.forwardHead(ctx, view, owner.Keys.Start)
		}
		if err != nil {
			return nil, err
		}
	}
}

// forwardHead drops the state of a frozen head that the head at absorber has absorbed.
// That saves bytes and hops, and no result depends on it.
func (s *Service) forwardHead(ctx context.Context, frozen *View, absorber string) error {
	sent, sentAt := s.heads.RequireFresh(), time.Now()
	object, _, err := s.store.SwapObject(ctx, storeio.Swap{
		Name: s.heads.GetName(frozen.Keys.Start), Body: head.EncodeHead(frozen.MakeForwardingRecord(absorber)), ExpectedETag: frozen.ETag,
	})
	if err == nil {
		_, err = s.heads.RecordRevision(object, frozen, sent, sentAt)
	}
	return err
}

// delegateMerge reports whether the owner of the frozen head at start has finished its merge.
// If every waiting instance took over a slow merge, their copies of it would overload the store.
func (s *Service) delegateMerge(ctx context.Context, start string) bool {
	if s.peers == nil {
		return false
	}
	var e codec.Encoder
	e.PutString(start)
	_, err := s.peers.CallOwner(ctx, peer.HashHead(start), peer.MethodFinishMerge, e.Bytes)
	return err == nil
}

func (s *Service) serveMerge(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	e.PutBool(true)
	view, err := s.heads.LoadView(ctx, start, delivery.Freshness{})
	if err == nil && view.IsActive() {
		view, err = s.host.LoadHeadByStart(ctx, start)
	}
	if err != nil || view.Phase != head.PhaseFrozen {
		return err
	}
	return s.waitForAbsorption(ctx, view, !view.Head.IsCopied) // A former owner may have prepared the merge, and be about to install it.
}
