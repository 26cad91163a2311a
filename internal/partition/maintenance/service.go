// Package maintenance flushes, compacts, splits and merges heads. It stores the new nodes itself, and installs
// them with an ordinary request. Any step may be repeated or abandoned: a later writer of the head continues it.
package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/partition/cache"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/partition/objects"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// View is a stored revision of a head.
type View = delivery.View

// Host routes the reads and the requests of a Service.
type Host interface {
	// LoadHeadAt returns a view of the head that owns position. That may be frozen.
	LoadHeadAt(ctx context.Context, position directory.Position, freshness delivery.Freshness) (*View, error)
	// LoadHeadByStart returns a fresh view of the head that starts at start, in any phase.
	LoadHeadByStart(ctx context.Context, start string) (*View, error)
	// LoadSuccessor returns a fresh view of the owner of the first key of a head that is not active.
	LoadSuccessor(ctx context.Context, view *View) (*View, error)
	// ReplaceStaleView returns the current owner of key if err means that a node of view was reclaimed.
	ReplaceStaleView(ctx context.Context, view *View, key string, err error) (*View, error)
	// SubmitRequest sends a request without writes, and waits for its outcome.
	SubmitRequest(ctx context.Context, view *View, request *head.Request) (delivery.Result, error)
}

// Service is the maintenance work of one instance.
type Service struct {
	instance.Services
	Layout *Layout
	// SweepObjects, if set, runs after a flush or a merge. It reclaims objects that were
	// written for view's head and never installed, and returns the new SweptRevision.
	SweepObjects func(ctx context.Context, view *View) (uint64, error)
	// SweepListedObjects, if set, reclaims those of ids, which were written for the head at start, that are not installed.
	SweepListedObjects func(ctx context.Context, start string, ids []tree.ObjectID) error

	host      Host
	store     *storeio.Client
	directory *directory.Directory
	heads     *cache.Heads
	objects   *objects.Store
	// peers is nil in store-only mode.
	peers *peer.Service

	// edits and sweeps have the tasks that are writing and reclaiming the objects of a head, by its start key.
	edits  runningTasks
	sweeps sync.Map
	// deletionStepCount counts the running compaction steps of range deletions.
	deletionStepCount atomic.Int64
	merges            *merges

	delegations background.SharedCalls[head.Link, struct{}]
	// created has the start keys of the latest delegations that succeeded, and unwritten those of the heads that this instance has only created.
	created, unwritten *lru.Cache[string, struct{}]
}

// NewService returns a Service in store-only mode.
func NewService(store *storeio.Client, dir *directory.Directory, heads *cache.Heads, objectStore *objects.Store, host Host) *Service {
	s := &Service{Services: store.Services, host: host, store: store, directory: dir, heads: heads, objects: objectStore, merges: newMerges()}
	s.Layout = newLayout(s)
	// New fails only for a size below 1.
	s.created, _ = lru.New[string, struct{}](layout.MaxPieceCount)
	s.unwritten, _ = lru.New[string, struct{}](layout.MaxPieceCount)
	return s
}

// ServePeers switches s to peer mode. It must precede peers.Start, and no other method of s may be running.
func (s *Service) ServePeers(peers *peer.Service) {
	s.peers = peers
	peers.HandleMethod(peer.MethodReserveMerge, "reserve_merge", s.Layout.serveReservation)
	peers.HandleMethod(peer.MethodFinishMerge, "finish_merge", s.serveMerge)
	peers.HandleMethod(peer.MethodCreateHead, "create_head", s.serveCreation)
}

// StartMaintenance does the work that view claims for this instance.
func (s *Service) StartMaintenance(view *View) {
	endTask := s.edits.beginTask(view.Keys.Start)
	s.StartLoggedTask("maintenance", view, func(ctx context.Context) error {
		defer endTask()
		if view.Load.Group != 0 { // Until it ends, each of the head's many readers downloads more.
			ctx = storeio.WithSharedRequests(ctx)
		} else if view.Load.IsCoarse && view.Load.OwnerScore > 0 { // Until it ends, the head grows.
			ctx = storeio.WithUrgentGets(ctx)
		}
		if len(view.GetUncreatedLinks()) > 0 {
			return s.FinishSplit(ctx, view)
		}
		if view.HasFrozenNeighbor {
			return s.absorbFrozenNeighbor(ctx, view)
		}
		if separators := view.GetDueSeparators(); len(separators) > 0 {
			if view.Load.OwnerScore > 0 {
				s.Telemetry.CountEvent(telemetry.OwnerSplit)
			}
			return s.SplitWithSalt(ctx, view, separators)
		}
		s.Layout.getConditions().RecordFlush(view.Head)
		if view.Head.NeedsCompaction() {
			return s.compactHead(ctx, view)
		}
		view := s.waitForLargerFlush(ctx, view)
		return s.FlushHead(ctx, view, view.Head.PlanFlush(s.Settings))
	})
}

// StartLoggedTask runs work that a later writer repeats if it fails.
func (s *Service) StartLoggedTask(name string, view *View, work func(context.Context) error) {
	s.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
		err := work(ctx)
		if err != nil {
			// A reclaimed node means that another instance has done the work.
			_, err = s.host.ReplaceStaleView(ctx, view, view.Keys.Start, err)
		}
		s.Telemetry.ReportFailure(ctx, name, err, slog.String("head", s.heads.GetName(view.Keys.Start)))
	})
}

// IsRunning reports whether this instance is doing the work of a claim on the head at start.
func (s *Service) IsRunning(start string) bool { return s.edits.findTask(start) != nil }

// WaitForMaintenance waits until this instance has finished its current work on the head at start.
func (s *Service) WaitForMaintenance(ctx context.Context, start string) error {
	if done := s.edits.findTask(start); done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// runningTasks has a channel for the latest maintenance of each head, which is closed at its end.
type runningTasks struct {
	mutex sync.Mutex
	done  map[string]chan struct{}
}

func (r *runningTasks) beginTask(start string) (endTask func()) {
	done := make(chan struct{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.done == nil {
		r.done = map[string]chan struct{}{}
	}
	r.done[start] = done
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if close(done); r.done[start] == done {
			delete(r.done, start)
		}
	}
}

func (r *runningTasks) findTask(start string) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.done[start]
}
