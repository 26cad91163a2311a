package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// ErrIntentOutdated means that an intent of a view has been resolved since, and that a purge may have removed its commit record.
var ErrIntentOutdated = errors.New("the read is older than a removal of the history that it needs")

// ReplaceStaleView handles err from reading view's trees or intents. If an intent is outdated or a node was
// reclaimed, it returns a view of the head that owns key now. If that head still
// has the same trees, the marker is corruption.
func (m *Manager) ReplaceStaleView(ctx context.Context, view *View, key string, err error) (*View, error) {
	if errors.Is(err, failure.ErrNotInPartialView) || errors.Is(err, ErrIntentOutdated) {
		return m.LoadHead(ctx, key, m.RequireFresh())
	}
	var objectError *failure.ObjectError
	if !errors.Is(err, failure.ErrReclaimed) || !errors.As(err, &objectError) {
		return nil, err
	}
	current, err := m.LoadHead(ctx, key, m.RequireFresh())
	if err == nil && current.TreeVersion == view.TreeVersion {
		return nil, failure.NewCorruptionError(objectError.Name, "a head references the node, but it is marked as reclaimed")
	}
	return current, err
}

// ReadTrees calls read with view or, after each reclaimed node, with a later
// view of the head that owns key.
func (m *Manager) ReadTrees(ctx context.Context, view *View, key string, read func(*View) error) error {
	for retryCount := 0; ; retryCount++ {
		err := read(view)
		if err == nil {
			return nil
		}
		if MayReloadExtent(view, err, retryCount) {
			view, err = m.loadPosition(ctx, directory.Position{Key: key}, demand{m.RequireFresh(), getWideExtent(view)})
		} else {
			view, err = m.ReplaceStaleView(ctx, view, key, err)
		}
		if err != nil {
			return err
		}
	}
}
