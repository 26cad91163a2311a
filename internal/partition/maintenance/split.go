package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// SplitHead divides view's partition at ascending separators inside its range.
func (s *Service) SplitHead(ctx context.Context, view *View, separators []string) error {
	separators, err := s.avoidUsedStarts(ctx, view, separators)
	if err != nil || len(separators) == 0 {
		return err
	}
	editor, edit := s.newEditor(view, view.GetShape(s.Settings)), newEdit(view)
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
	installed, err := s.installEdit(ctx, view, head.KindSplit, edit, editor)
	if installed != nil {
		s.Telemetry.CountEvent(telemetry.MaintenanceSplit)
	}
	return err
}

// FinishSplit creates the heads whose initial states view holds, lists them in
// the directory and drops those states.
func (s *Service) FinishSplit(ctx context.Context, view *View) error {
	links := view.GetUncreatedLinks()
	starts := make([]string, len(links))
	err := background.RunParallel(ctx, len(links), func(ctx context.Context, index int) error {
		starts[index] = links[index].Start
		if s.DelegateCreation(ctx, view, links[index]) {
			return nil
		}
		return s.CreateLinkedHead(ctx, links[index])
	})
	if err != nil {
		return err
	}
	s.directory.PublishStarts(starts)
	return s.CleanUpHead(ctx, view, head.Edit{CreatedLinks: starts})
}

// avoidUsedStarts returns separators for view at which no head has ever started, because
// a frozen head stays frozen. One that was used gets a random suffix.
func (s *Service) avoidUsedStarts(ctx context.Context, view *View, separators []string) ([]string, error) {
	if !view.HasAbsorbed {
		return separators, nil
	}
	unused := slices.Clone(separators)
	err := background.RunParallel(ctx, len(unused), func(ctx context.Context, index int) error {
		_, err := s.store.GetObject(ctx, s.heads.GetName(unused[index]), objectstore.NoETag)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		var nonce [8]byte
		s.Settings.FillRandom(nonce[:])
		unused[index] = keyrange.ForKey(unused[index]).End + string(nonce[:])
		s.Telemetry.CountEvent(telemetry.MaintenanceRenamed)
		return err
	})
	slices.Sort(unused)
	return slices.DeleteFunc(unused, func(start string) bool { return !view.Keys.ContainsKey(start) || !head.IsValidSeparator(start) }), err
}

// CreateLinkedHead creates the head of a split from the state that its parent holds.
func (s *Service) CreateLinkedHead(ctx context.Context, link head.Link) error {
	if link.InitialState == head.OmittedState {
		return failure.ErrNotInPartialView
	}
	return s.store.CreateObject(ctx, s.heads.GetName(link.Start), []byte(link.InitialState))
}

// DelegateCreation reports whether the head of an uncreated link of parent exists now. Its owner creates it, and so needs no GET
// for its first PUT. If each caller did, every split would cost a GET of the parent and a PUT of the new head per instance.
func (s *Service) DelegateCreation(ctx context.Context, parent *View, link head.Link) bool {
	if s.peers == nil || link.InitialState == "" {
		return false
	}
	_, err := s.delegations.ShareCall(ctx, link, func() (_ struct{}, err error) {
		if s.created.Contains(link.Start) {
			return struct{}{}, nil
		}
		holder := link.Start
		if link.InitialState == head.OmittedState {
			holder = parent.Keys.Start
		}
		var e codec.Encoder
		e.PutString(parent.Keys.Start)
		e.PutString(link.Start)
		e.PutString(link.InitialState)
		if _, err = s.peers.CallOwner(ctx, peer.HashHead(holder), peer.MethodCreateHead, e.Bytes); err == nil {
			s.created.Add(strings.Clone(link.Start), struct{}{})
		}
		return struct{}{}, err
	})
	return err == nil
}

func (s *Service) serveCreation(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	parentStart, link := d.GetString(), head.Link{Start: d.GetString(), InitialState: d.GetString()}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	if e.PutBool(true); link.InitialState != head.OmittedState {
		return s.createOwnedHead(ctx, link)
	}
	parent, err := s.heads.LoadView(ctx, parentStart, delivery.Freshness{})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(parent.Links, func(other head.Link) bool { return other.Start == link.Start })
	if index < 0 || parent.Links[index].InitialState != "" && !s.DelegateCreation(ctx, parent, parent.Links[index]) {
		return peer.ErrNoOwner
	}
	return nil
}

// createOwnedHead is CreateLinkedHead that also caches the head.
func (s *Service) createOwnedHead(ctx context.Context, link head.Link) error {
	object := objectstore.Object{Body: []byte(link.InitialState)}
	view, err := s.heads.DecodeView(link.Start, object, nil)
	if err != nil || s.heads.GetView(link.Start) != nil {
		return err
	}
	s.Tasks.StartGoroutine(func(ctx context.Context) { // The requests that wait for the head search these nodes for their inserts.
		ctx, cancel := context.WithTimeout(ctx, policy.PrefetchTimeout)
		defer cancel()
		_ = s.objects.FetchInnerNodes(ctx, view.LiveRoot) // The request that needs a node reports its error.
	})
	// A hedge often has the first reply, which is a refusal. A swap also waits for the other copy, and otherwise returns the current state.
	sequence, sentAt := s.heads.GetSequence(), time.Now()
	current, isOwn, err := s.store.SwapObject(ctx, storeio.Swap{Name: s.heads.GetName(link.Start), Body: object.Body, ExpectedETag: objectstore.NoETag})
	if err == nil && isOwn {
		view.ETag, view.Sequence, view.RequestedAt = current.ETag, sequence, sentAt
		s.unwritten.Add(strings.Clone(link.Start), struct{}{})
		s.heads.StoreView(view)
	}
	return err
}

// TakeCreationMark reports whether this instance has created the head at start, and has had no request for it since.
func (s *Service) TakeCreationMark(start string) bool { return s.unwritten.Remove(start) }
