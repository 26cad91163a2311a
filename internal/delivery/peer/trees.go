package peer

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// The node caches of all members act as one. The owner of a large tree reads only its upper levels. Each subtree
// below them has its own holder, by a hash of its first key, which stays the same when the subtree is rewritten.

// ownedFanout bounds the nodes of one height that the owner of a large tree reads.
const ownedFanout = 24

func putScanOptions(e *codec.Encoder, options tree.ScanOptions) {
	e.PutRange(options.Keys)
	e.PutBool(options.Reverse)
	e.PutUint(uint64(options.ExpectedCount))
	e.PutUint(options.Window.MinTimestamp)
	e.PutUint(options.Window.EndTimestamp)
	e.PutUint(options.Window.MinRevision)
}

func getScanOptions(d *codec.Decoder) tree.ScanOptions {
	return tree.ScanOptions{
		Keys: getKeys(d), Reverse: d.GetBool(), ExpectedCount: int(min(d.GetUint(), maxEntryCount)),
		Window: tree.Window{MinTimestamp: d.GetUint(), EndTimestamp: d.GetUint(), MinRevision: d.GetUint()},
	}
}

// getFragment reads a Fragment, whose subtrees are then read through their holders.
func (s *Service) getFragment(d *codec.Decoder) *tree.Fragment {
	f := tree.GetFragment(d)
	for index := range f.Pointers {
		f.Pointers[index].Remote = &pooledSubtree{s, f.Pointers[index]}
	}
	return f
}

// readUpperLevels returns a Fragment of one tree of view, without the subtrees that have holders.
func (s *Service) readUpperLevels(ctx context.Context, view *delivery.View, section tree.Section, options tree.ScanOptions) (*tree.Fragment, error) {
	buffer, root := view.Live, view.LiveRoot
	if section == tree.SectionHistory {
		buffer, root = view.History, view.HistoryRoot
	}
	treeSize := root.GetSummary().ByteCount
	return tree.ReadFragment(ctx, s.nodes, buffer, root, options, func(pointer *tree.Pointer) bool {
		return treeSize >= s.Settings.MinPooledTreeSize && (pointer.Height == 0 || pointer.ByteCount < treeSize/ownedFanout)
	})
}

// remoteTree is one tree, with its buffer, of a revision that the head's owner retains.
type remoteTree struct {
	service *Service
	key     revisionKey
	section tree.Section
	// cached has the fragment of the excerpt's Keys, and then those of its BatchKeys.
	cached []*tree.Fragment
}

func (t *remoteTree) GetCachedFragment() *tree.Fragment {
	if len(t.cached) == 0 {
		return nil
	}
	return t.cached[0]
}

func (t *remoteTree) GetFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	if index := slices.IndexFunc(t.cached, func(f *tree.Fragment) bool { return f.Keys == options.Keys }); index >= 0 {
		return t.cached[index], nil
	}
	var e codec.Encoder
	e.PutString(t.key.start)
	e.PutUint(t.key.revision)
	e.PutByte(byte(t.section))
	putScanOptions(&e, options)
	if d, err := t.service.CallOwner(ctx, HashHead(t.key.start), methodReadRevision, e.Bytes); err == nil {
		if f := t.service.getFragment(d); d.FinishDecoding() == nil {
			return f, nil
		}
	}
	t.service.Telemetry.CountEvent(telemetry.OwnerExcerptExpired)
	return nil, cmp.Or(ctx.Err(), failure.ErrNotInExcerpt)
}

func (s *Service) serveRevision(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	key, section, options := revisionKey{d.GetString(), d.GetUint()}, tree.Section(d.GetByte()), getScanOptions(d)
	served := s.revisions.findRevision(key)
	if err := d.FinishDecoding(); err != nil || served == nil {
		return cmp.Or(err, failure.ErrNotInExcerpt)
	}
	s.Telemetry.CountEvent(telemetry.OwnerRevisionRead)
	f, err := s.readUpperLevels(markRead(ctx), served.view, section, options)
	tree.PutFragment(e, f)
	return err
}

// pooledSubtree is a stored subtree that is read through its holder, or else from the store.
type pooledSubtree struct {
	service *Service
	pointer tree.Pointer
}

func (t *pooledSubtree) GetCachedFragment() *tree.Fragment { return nil }

func (t *pooledSubtree) GetFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	e := codec.Encoder{Bytes: make([]byte, 0, 256)}
	tree.PutRoot(&e, tree.Root{t.pointer})
	putScanOptions(&e, options)
	if d, err := t.service.CallOwner(ctx, ^xxhash.Sum64String(t.pointer.Keys.Start), methodReadSubtree, e.Bytes); err == nil {
		if f := t.service.getFragment(d); d.FinishDecoding() == nil {
			return f, nil
		}
	}
	return t.service.readSubtree(ctx, tree.Root{t.pointer}, options)
}

func (s *Service) readSubtree(ctx context.Context, root tree.Root, options tree.ScanOptions) (*tree.Fragment, error) {
	return tree.ReadFragment(ctx, s.nodes, nil, root, options, func(*tree.Pointer) bool { return false })
}

func (s *Service) serveSubtree(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	root, options := tree.GetRoot(d), getScanOptions(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	s.Telemetry.CountEvent(telemetry.OwnerSubtreeRead)
	f, err := s.readSubtree(markRead(ctx), root, options)
	tree.PutFragment(e, f)
	return err
}
