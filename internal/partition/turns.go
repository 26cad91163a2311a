package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Turns orders the closures that rewrite a contended key. See package turn.
type Turns struct{ manager *Manager }

// ExpectsRace reports whether a run with grant, which is zero without a turn, races with the closures of other instances.
func (t Turns) ExpectsRace(grant turn.Grant) bool {
	return t.manager.Peers == nil || grant.View != nil && !grant.IsFromOwner
}

// CanWinRace reports whether this instance writes view's head on equal terms. One that reaches it through a mailbox never wins against the owner's turns.
func (Turns) CanWinRace(view *View) bool { return view.IsPartial() || view.Load.SlotCount == 0 }

// GetSpeculativeFreshness accepts the last revisions that the owners of heads know. found is false if reading those saves no time.
func (t Turns) GetSpeculativeFreshness() (freshness Freshness, found bool) {
	return Freshness{MaxAge: t.manager.Store.GetDelay(policy.ContentionMemory), NeedsOwner: true}, t.manager.Peers != nil
}

// SelectKeyForOverwrites returns the key whose turn a run takes that overwrites the contended keys without reading them, or "". That is the
// lowest, if another is in a different head and so has to be an intent. Only the turns of an owner order such runs of all instances.
func (t Turns) SelectKeyForOverwrites(ctx context.Context, keys []string) string {
	if t.manager.Peers == nil || len(keys) < 2 {
		return ""
	}
	lowest := slices.Min(keys)
	if selected, err := t.manager.Planner.SelectKeysInHead(ctx, lowest, keys); err != nil || len(selected) == len(keys) {
		return ""
	}
	return lowest
}

// AcquireTurn waits for a turn among all members if the head has an owner, and otherwise among the closures of this instance.
func (t Turns) AcquireTurn(ctx context.Context, request turn.Request) (turn.Grant, error) {
	if start, err := t.manager.Directory.FindStart(ctx, directory.Position{Key: request.GetFirstKey()}); err == nil && t.manager.Peers != nil {
		if grant, err := t.manager.Peers.AcquireTurn(ctx, start, request); !errors.Is(err, peer.ErrNoOwner) {
			grant.IsFromOwner = grant.View != nil
			return grant, err
		}
	}
	request.TurnTimeout = t.manager.Store.GetDelay(policy.MaxExclusiveDuration) // A local closure cannot die alone.
	request.YieldDelay = t.manager.Store.GetDelay(policy.YieldDelay)
	return t.manager.turns.AcquireTurn(ctx, request, func() (*View, error) {
		return t.manager.LoadHead(ctx, request.GetFirstKey(), Freshness{MaxAge: t.manager.Store.GetDelay(policy.MaxRaceViewAge)})
	})
}

// AnnounceWrites is turn.Table.AnnounceWrites for the turn that came with view. An unreachable owner does not stop the attempt.
func (t Turns) AnnounceWrites(ctx context.Context, view *View, announcement turn.Announcement) bool {
	if !view.IsPartial() {
		return t.manager.turns.AnnounceWrites(announcement, view)
	}
	isAccepted, err := t.manager.Peers.AnnounceWrites(ctx, view.Keys.Start, announcement)
	return isAccepted || err != nil
}

// ReleaseTurn ends the turn that came with view.
func (t Turns) ReleaseTurn(view *View, request *turn.Request) {
	if !view.IsPartial() {
		t.manager.turns.ReleaseTurn(request.Transaction)
	} else {
		t.manager.Peers.ReleaseTurn(view.Keys.Start, request.Transaction)
	}
}

// SupportsRange reports whether closures can take turns on keys: by the directory they are in one head, and no owner predates format 4.
func (t Turns) SupportsRange(keys keyrange.Range) bool {
	m := t.manager
	return (m.Peers == nil || m.Directory.Format.HasFormat(codec.Format4)) && len(m.Directory.ListNextStarts(keys, false, 1)) == 0
}

// HasRangeTurns reports whether closures are taking turns on a range that starts at start. It calls the owner.
func (t Turns) HasRangeTurns(ctx context.Context, start string) bool {
	view := t.manager.Planner.PreviewAtOwner(ctx, start, 0)
	return view != nil && view.HasTurns || t.manager.turns.HasRecentConflict(start)
}

// HasLocalRivals reports whether a closure of this instance has recently waited for another one on key.
func (t Turns) HasLocalRivals(key string) bool { return t.manager.turns.HasRecentWait(key) }

// HasTurns reports whether closures are taking turns on key. view is the result of PreviewKey.
func (t Turns) HasTurns(view *View, key string) bool {
	return view.HasTurns || t.manager.turns.HasRecentConflict(key)
}
