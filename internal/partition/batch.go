package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// SubmitResolves queues Resolves for one PUT of view's head, and waits for them. It drops those whose keys have left that head.
// It leaves those of a partial view to the owner, which has deferred them.
func (m *Manager) SubmitResolves(ctx context.Context, view *View, requests []*head.Request) error {
	if view.IsPartial() {
		return nil
	}
	batch := make([]*delivery.Pending, len(requests))
	for index, request := range requests {
		batch[index] = delivery.NewPending(request)
		batch[index].MinRevision = view.Revision
		defer close(batch[index].Cancelled)
	}
	m.Writers.EnqueueRequests(view, batch...)
	for _, p := range batch {
		select {
		case <-p.Done:
			if p.Err != nil {
				return p.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
