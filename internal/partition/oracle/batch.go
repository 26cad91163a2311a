package oracle

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// editQueue batches the edits of one instance, so that they share a conditional PUT instead of contending for the object.
type editQueue struct {
	// leaderLock has one element while a caller stores the pending edits.
	leaderLock chan struct{}

	mutex   sync.Mutex
	pending []*queuedEdit
}

type queuedEdit struct {
	editState func(*state)
	// result is the state directly after editState. Only the leader accesses it until done is closed.
	result state
	done   chan struct{}
}

func (q *editQueue) addEdit(edit *queuedEdit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, edit)
}

func (q *editQueue) listEdits() []*queuedEdit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.pending)
}

func (q *editQueue) removeEdit(edit *queuedEdit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.pending, edit); index >= 0 {
		q.pending = slices.Delete(q.pending, index, index+1)
	}
}

// submitEdit stores editState, which must be idempotent, and returns the state directly after it. A batch equals
// consecutive PUTs of its edits, and its GET follows the start of all their calls. If the leader fails, another caller replaces it.
func (o *Oracle) submitEdit(ctx context.Context, editState func(*state)) (state, error) {
	queue, own := &o.roundEdits, &queuedEdit{editState: editState, done: make(chan struct{})}
	queue.addEdit(own)
	wait := telemetry.GetOpenStep(ctx).BeginStep(telemetry.StepStoreRequest, "") // For the leader's requests.
	select {
	case <-own.done:
		wait.EndStep()
		return own.result, nil
	case <-ctx.Done():
		wait.EndStep()
		queue.removeEdit(own)
		return state{}, ctx.Err()
	case queue.leaderLock <- struct{}{}:
		wait.EndStep()
		defer func() { <-queue.leaderLock }()
	}
	if !background.IsClosed(own.done) {
		if err := o.storePendingEdits(ctx); err != nil {
			queue.removeEdit(own)
			return state{}, err
		}
	}
	return own.result, nil
}

// storePendingEdits requires leaderLock. Each attempt includes the edits that have arrived since the previous one.
func (o *Oracle) storePendingEdits(ctx context.Context) error {
	var batch []*queuedEdit
	applyBatch := func(s *state) {
		for _, edit := range batch {
			edit.editState(s)
			edit.result = *s
			edit.result.rounds = slices.Clone(s.rounds)
		}
	}
	if _, err := o.updateState(ctx, func() func(*state) {
		batch = o.roundEdits.listEdits()
		return applyBatch
	}); err != nil {
		return err
	}
	for _, edit := range batch {
		o.roundEdits.removeEdit(edit)
		close(edit.done)
	}
	return nil
}
