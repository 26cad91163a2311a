package delivery

import (
	"cmp"
	"context"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// Result is the outcome of a request, and a stored revision that shows it.
type Result struct {
	head.Outcome
	View *View
	// WasNeeded is false if the request was done before this instance sent it.
	WasNeeded bool
}

// Pending is a request in the queue of a head. The head's writer owns the fields until Done is closed.
type Pending struct {
	// Request may be replaced by the writer, so the submitter keeps its own pointer.
	Request *head.Request
	// Freshness applies to a revision on which a failed condition is reported without a PUT.
	Freshness Freshness
	// IsUnattended marks a request from an outbox. Nobody in this instance waits for it.
	IsUnattended bool
	// IsForwarded marks a request that this instance has accepted as the head's owner.
	IsForwarded bool
	// IsDirect marks a request that only a PUT of this instance may carry.
	IsDirect bool
	// MinRevision is a revision that the submitter has seen. No earlier one settles the request.
	MinRevision uint64
	// Extent, if set, accepts a partial view as Result.View.
	Extent *head.Extent
	// IsDeferrable marks a Resolve that counts as done once an owner has it.
	IsDeferrable bool
	// Span is that of the operation that waits for the request, or nil.
	Span trace.Span
	// Step is the wait of that operation.
	Step telemetry.OpenStep
	// Deadline and Priority are those of the same operation, or zero.
	Deadline time.Time
	Priority overload.Priority
	// copyCount counts the calls of AddCopy without a RetractCopy.
	copyCount int
	WasSent   bool
	// LostRaceCount counts the PUTs with the request that another writer has preceded.
	LostRaceCount int
	// IsContended marks a request of a transaction that has met others on its keys. Those probably wait for it.
	IsContended bool
	// HasTurn marks a Commit that may have read the writes of the Commits with turns before it.
	HasTurn bool
	// IsPostponed marks a Commit without a turn that waits for the closures of a key to which it adds.
	IsPostponed bool
	// HasWaitedForKeys marks a request that an intent, a barrier or a turn has kept in the queue.
	HasWaitedForKeys bool
	// IsLatencyCritical justifies store requests that only save time.
	IsLatencyCritical bool
	// PostingLead is how long before EnqueuedAt a copy of the request was posted.
	PostingLead time.Duration
	// EnqueuedAt never changes.
	EnqueuedAt time.Time

	IsFinished bool
	Result     Result
	Err        error
	Done       chan struct{}
	// Cancelled is closed by the submitter.
	Cancelled chan struct{}
}

// NewPending returns a Pending that is enqueued now.
func NewPending(request *head.Request) *Pending {
	return &Pending{Request: request, EnqueuedAt: time.Now(), Done: make(chan struct{}), Cancelled: make(chan struct{})}
}

// NewContext returns the context of the work for p alone, with its span, priority and deadline.
func (p *Pending) NewContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx = overload.WithPriority(telemetry.WithOpenStep(trace.ContextWithSpan(ctx, p.Span), p.Step), p.GetPriority())
	if p.Deadline.IsZero() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, p.Deadline)
}

// GetPriority ranks a request that ends a transaction above the other work of its operation.
func (p *Pending) GetPriority() overload.Priority {
	switch kind := p.Request.Kind; {
	case kind == head.KindCommit && p.MayApply():
		return overload.PriorityInDoubt
	case kind == head.KindCommit || kind == head.KindAbort || kind == head.KindHold || kind == head.KindResolve:
		return max(p.Priority, overload.PriorityRunningCommit)
	}
	return cmp.Or(p.Priority, overload.PriorityMaintenance)
}

// MayApply reports whether a copy may exist outside this process: in a message, an outbox or a
// PUT with an unknown outcome. Only a stored result then settles the request.
func (p *Pending) MayApply() bool { return p.copyCount > 0 }

// HasLeftInstance reports whether a copy may exist besides the message of a forwarded request.
func (p *Pending) HasLeftInstance() bool {
	return p.WasSent || p.copyCount > 1 || p.MayApply() && !p.IsForwarded
}

// AddCopy records one more copy of the request outside this process.
func (p *Pending) AddCopy() { p.copyCount++ }

// RetractCopy reverts the caller's own AddCopy, whose copy has not applied and never will. The copies of other routes still count.
func (p *Pending) RetractCopy() { p.copyCount-- }

// SetOutcome finishes p with the outcome that view shows.
func (p *Pending) SetOutcome(outcome head.Outcome, view *View) {
	p.IsFinished, p.Result = true, Result{Outcome: outcome, View: view, WasNeeded: p.WasSent}
	close(p.Done)
}

// SetError finishes p without an outcome.
func (p *Pending) SetError(err error) {
	p.IsFinished, p.Err = true, err
	close(p.Done)
}
