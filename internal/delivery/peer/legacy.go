package peer

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// This file lets a fleet roll between the second release and this one. An owner of that release leaves the lower nodes of a
// large tree to the member that a hash of their first key selects. If each caller read those from the store, it would overload that.

// legacySubtree is a stored subtree that is read through that member, or else from the store.
type legacySubtree struct {
	service *Service
	pointer tree.Pointer
}

func (s *Service) linkLegacySubtrees(f *tree.Fragment) {
	for index := range f.Pointers {
		f.Pointers[index].Remote = &legacySubtree{s, f.Pointers[index]}
	}
}

func (t *legacySubtree) GetCachedFragment() *tree.Fragment { return nil }

func (t *legacySubtree) GetFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	var e codec.Encoder
	tree.PutRoot(&e, tree.Root{t.pointer})
	putScanOptions(&e, options)
	if d, err := t.service.CallOwner(ctx, ^xxhash.Sum64String(t.pointer.Keys.Start), methodReadSubtree, e.Bytes); err == nil {
		if f := tree.GetFragment(d); d.FinishDecoding() == nil {
			return f, nil
		}
	} else if !errors.Is(err, ErrNoOwner) {
		return nil, err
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
	f, err := s.readSubtree(markRead(ctx), root, options)
	if err != nil {
		return err
	}
	return s.putFragmentReply(ctx, e, f)
}

// serveHead answers a member that knows no slices.
func (s *Service) serveHead(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query := getHeadQuery(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := s.loadOwnedView(ctx, &query)
	if err != nil || isViewTooLarge(&view.Contents, &query.extent) {
		return err
	}
	return s.encodeOwnedView(markRead(ctx), e, view, &query.extent)
}
