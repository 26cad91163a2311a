package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxQueuedCount bounds the requests that wait in one instance.
const maxQueuedCount = 16384

// maxWriteBaseAge is the age of a view up to which a PUT is tried on it.
const maxWriteBaseAge = 200 * time.Millisecond

// Result is the outcome of a request, and a stored revision that shows it.
type Result struct {
	head.Outcome
	View *View
	// WasNeeded is false if the request was done before this instance sent it.
	WasNeeded bool
}

// Submission is a request on its way to a head. Its owner calls SendRequest and WaitForOutcome in
// turn, again after CodeBlocked. It is not safe for concurrent use.
type Submission struct {
	manager *Manager
	request *head.Request
	// freshness applies to a revision on which a failed condition is reported without a PUT.
	freshness Freshness
	ticket    *ticket
	mayApply  bool
	posting   *outbox.Posting
	isUrgent  bool
}

// ticket is one stay of a request in one queue. The queue's goroutine owns the
// fields until it closes done.
type ticket struct {
	request   *head.Request
	freshness Freshness
	// isRemote marks another instance's request. Nobody waits for it.
	isRemote bool
	// mayApply means that a copy exists outside this process, in an outbox or in a
	// PUT without a known fate, so only a stored result settles the request.
	mayApply      bool
	wasSent       bool
	isUrgent      bool
	enqueuedAt    time.Time
	conflictCount int
	// nodes keeps what the request has needed, whatever the cache evicts.
	nodes     map[tree.ObjectID]*tree.Node
	nodeFetch *nodeFetch
	posting   *outbox.Posting
	// hasOtherCopy is the value of mayApply before posting was made.
	hasOtherCopy bool

	isFinished bool
	result     Result
	err        error
	done       chan struct{}
	cancelled  chan struct{} // Closed by the owner.
}

func newTicket(request *head.Request) *ticket {
	return &ticket{request: request, enqueuedAt: time.Now(), done: make(chan struct{}), cancelled: make(chan struct{})}
}

func (t *ticket) finishTicket(result Result, err error) {
	result.WasNeeded = t.wasSent
	t.isFinished, t.result, t.err = true, result, err
	close(t.done)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// NewRequestID returns a random ID other than 0.
func (m *Manager) NewRequestID() uint64 { return m.Settings.GetRandom() | 1 }

// NewSubmission assigns request an ID, unless it has one.
func (m *Manager) NewSubmission(request *head.Request, freshness Freshness) *Submission {
	if request.ID == 0 {
		request.ID = m.NewRequestID()
	}
	return &Submission{manager: m, request: request, freshness: freshness}
}

// MarkUrgent spends a GET on each PUT, so that a lost race costs one round trip instead of two.
func (s *Submission) MarkUrgent() { s.isUrgent = true }

// SendRequest queues the request for view's head. Requests to one head apply in the
// order of their SendRequest calls, unless one is blocked.
func (s *Submission) SendRequest(view *View) {
	s.ticket = newTicket(s.request)
	s.ticket.freshness, s.ticket.mayApply, s.ticket.isUrgent = s.freshness, s.mayApply, s.isUrgent
	if s.posting != nil {
		s.ticket.posting, s.ticket.wasSent, s.posting = s.posting, true, nil
		s.ticket.enqueuedAt = s.ticket.enqueuedAt.Add(-earlyLead)
	}
	s.manager.enqueueTicket(view, s.ticket)
}

// WaitForOutcome returns the outcome from the head that owns the routing key. The code is
// never CodeNotApplied or CodeNeedsNodes. After an error, see MayApply.
func (s *Submission) WaitForOutcome(ctx context.Context) (Result, error) {
	for {
		t := s.ticket
		select {
		case <-t.done:
		case <-ctx.Done():
			close(t.cancelled)
			s.mayApply = true
			return Result{}, ctx.Err()
		}
		if s.mayApply = t.mayApply || t.err != nil && t.wasSent; t.err != nil {
			return Result{}, t.err
		}
		last := t.result.View
		if last.Keys.ContainsKey(s.request.RoutingKey) && (last.IsActive() || t.result.Code == head.CodeDone) {
			return t.result, nil
		}
		// The head was split or frozen, possibly after it applied the request.
		s.mayApply = s.mayApply || t.wasSent
		if last.Phase == head.PhaseFrozen {
			if err := s.manager.finishMerge(ctx, last, s.request.Kind == head.KindFreeze && t.wasSent); err != nil {
				return Result{}, err
			}
		}
		view, err := s.manager.LoadHead(ctx, s.request.RoutingKey, s.manager.RequireFresh())
		if err != nil {
			return Result{}, err
		}
		s.SendRequest(view)
	}
}

// MayApply reports whether a request without a final outcome may have been
// applied, or may be applied later.
func (s *Submission) MayApply() bool { return s.mayApply }

// SubmitRequest sends a request without writes, which cannot be blocked or refused, and waits for its outcome.
func (m *Manager) SubmitRequest(ctx context.Context, view *View, request *head.Request) (Result, error) {
	submission := m.NewSubmission(request, Freshness{})
	submission.SendRequest(view)
	return submission.WaitForOutcome(ctx)
}

var errNodeNotCached = errors.New("node is not cached")

// offlineSource is the tree.Source of ApplyRequest. It lists the nodes that it lacks.
type offlineSource struct {
	objects *Objects
	ticket  *ticket
	missing []tree.ObjectID
}

func (s *offlineSource) GetCachedNode(id tree.ObjectID) *tree.Node {
	if node := s.ticket.nodes[id]; node != nil {
		return node
	}
	return s.objects.GetCachedNode(id)
}

func (s *offlineSource) GetNode(_ context.Context, id tree.ObjectID) (*tree.Node, error) {
	node := s.GetCachedNode(id)
	if node == nil {
		if !slices.Contains(s.missing, id) {
			s.missing = append(s.missing, id)
		}
		return nil, errNodeNotCached
	}
	s.ticket.keepNode(node)
	return node, nil
}

func (t *ticket) keepNode(node *tree.Node) {
	if t.nodes == nil {
		t.nodes = map[tree.ObjectID]*tree.Node{}
	}
	t.nodes[node.ID] = node
}
