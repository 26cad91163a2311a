package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// sharedEdit is a change of the catalog that any call of the instance may commit for the call that waits for it.
type sharedEdit struct {
	isNeeded func(*Catalog) bool
	apply    func(*Catalog)
}

// pendingEdits has the edits whose calls have not returned.
type pendingEdits struct {
	mutex sync.Mutex
	edits []*sharedEdit
}

func (p *pendingEdits) addEdit(edit *sharedEdit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.edits = append(p.edits, edit)
}

func (p *pendingEdits) removeEdit(edit *sharedEdit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.edits = slices.DeleteFunc(p.edits, func(other *sharedEdit) bool { return other == edit })
}

func (p *pendingEdits) listEdits() []*sharedEdit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.edits)
}

// commitEdit returns a catalog that does not need edit. One call of the instance commits at a time, with the edits of all waiting calls.
func (edit *sharedEdit) commitEdit(ctx context.Context, e *engine.Engine) (*Catalog, error) {
	cache := GetCatalogCache(e)
	cache.pending.addEdit(edit)
	defer cache.pending.removeEdit(edit)
	if err := cache.registrationLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.registrationLock.Release(1)
	if c := cache.Newest.Load(); c != nil && !edit.isNeeded(c) {
		return c, nil
	}
	var hasOtherEdit bool
	c, err := UpdateCatalog(ctx, e, func(c *Catalog) (bool, error) {
		isChanged := edit.applyIfNeeded(c)
		for _, other := range cache.pending.listEdits() {
			if other != edit && isChanged && other.applyIfNeeded(c) {
				hasOtherEdit = true
			}
		}
		return isChanged, nil
	})
	if hasOtherEdit && errors.Is(err, ledger.ErrTooLarge) {
		c, err = UpdateCatalog(ctx, e, func(c *Catalog) (bool, error) { return edit.applyIfNeeded(c), nil })
	}
	return c, engine.HideUnknownOutcome(err) // The caller has not sent its own writes.
}

// commitEdits is commitEdit for each of edits. The first commit has them all, unless they exceed the size limit together.
func commitEdits(ctx context.Context, e *engine.Engine, edits []*sharedEdit) error {
	pending := &GetCatalogCache(e).pending
	for _, edit := range edits {
		pending.addEdit(edit)
		defer pending.removeEdit(edit)
	}
	for _, edit := range edits {
		if _, err := edit.commitEdit(ctx, e); err != nil {
			return err
		}
	}
	return nil
}

func (edit *sharedEdit) applyIfNeeded(c *Catalog) (isChanged bool) {
	if isChanged = edit.isNeeded(c); isChanged {
		edit.apply(c)
	}
	return isChanged
}
