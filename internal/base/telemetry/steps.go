package telemetry

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// StepKind names what a call was waiting for.
type StepKind string

// Kinds of steps.
const (
	StepAdmission   StepKind = "admission"
	StepReadHead    StepKind = "read_head"
	StepReadNode    StepKind = "read_node"
	StepPeerCall    StepKind = "peer_call"
	StepPrewrite    StepKind = "prewrite"
	StepCommit      StepKind = "commit"
	StepHeadRequest StepKind = "head_request"
	StepConflict    StepKind = "conflict"
	// StepStoreRequest is a request outside the other steps, as for a large value.
	StepStoreRequest StepKind = "store_request"
	// StepOther is the time outside all steps: the closure, backoff and scheduling.
	StepOther StepKind = "other"
)

// maxStepCount bounds the steps that a StepLog keeps. A further one replaces the shortest.
const maxStepCount = 64

// Step is one wait of a call.
type Step struct {
	Kind StepKind
	// HeadStart is the start key of the partition, if HasHead. It may contain application data.
	HeadStart string
	// Member is the address of the last member that the step has called, or "".
	Member   string
	Duration time.Duration
	// IsQueued means that other writers of the head came first: the request lost a race, or went to a combiner.
	IsQueued bool
}

// HasHead reports whether HeadStart is set. The first partition starts at "".
func (s *Step) HasHead() bool {
	return s.Kind == StepReadHead || s.Kind == StepConflict || s.IsWrite()
}

// IsWrite reports whether the step is a request that changes a head.
func (s *Step) IsWrite() bool {
	return s.Kind == StepPrewrite || s.Kind == StepCommit || s.Kind == StepHeadRequest
}

// StepLog has the steps and the attempts of one call.
type StepLog struct {
	root      stepContext
	startedAt time.Time

	mutex sync.Mutex
	// steps has the ended steps. It starts in firstSteps, which saves most calls its allocations.
	steps      []*stepContext
	firstSteps [6]*stepContext
	attempts   Attempts
	keys       []string

	collectsKeys atomic.Bool
}

// stepContext is the state of a step and, in the same allocation, its context. The root of a log has no Kind.
type stepContext struct {
	context.Context
	log *StepLog
	Step
	// start is the offset from the start of the log.
	start time.Duration
}

type stepKey struct{}

func (c *stepContext) Value(key any) any {
	if key == (stepKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// OpenStep is a step that has not ended. The zero value records nothing.
type OpenStep struct {
	state *stepContext
	// isOutermost is false if an enclosing step accounts for the time.
	isOutermost bool
}

// WithStepLog returns the log of ctx, and adds one if there is none.
func WithStepLog(ctx context.Context) (context.Context, *StepLog) {
	if log := GetStepLog(ctx); log != nil {
		return ctx, log
	}
	log := &StepLog{startedAt: time.Now()}
	log.root, log.steps = stepContext{Context: ctx, log: log}, log.firstSteps[:0]
	return &log.root, log
}

// GetStepLog returns the log of ctx, or nil.
func GetStepLog(ctx context.Context) *StepLog {
	if state := GetOpenStep(ctx).state; state != nil {
		return state.log
	}
	return nil
}

// GetOpenStep returns the step that ctx belongs to.
func GetOpenStep(ctx context.Context) OpenStep {
	state, _ := ctx.Value(stepKey{}).(*stepContext)
	return OpenStep{state: state}
}

// WithOpenStep returns a context for work that another goroutine does for step.
func WithOpenStep(ctx context.Context, step OpenStep) context.Context {
	return context.WithValue(ctx, stepKey{}, step.state)
}

// BeginStep returns a step of ctx's call, and its context. The caller must call EndStep.
func BeginStep(ctx context.Context, kind StepKind, headStart string) (context.Context, OpenStep) {
	step := GetOpenStep(ctx).BeginStep(kind, headStart)
	if !step.isOutermost {
		return ctx, step
	}
	step.state.Context = ctx
	return step.state, step
}

// BeginStep returns a step in the log of s. Inside another step, it is a part of that one.
func (s OpenStep) BeginStep(kind StepKind, headStart string) OpenStep {
	if s.state == nil || s.state.Kind != "" {
		return OpenStep{state: s.state}
	}
	log := s.state.log
	return OpenStep{&stepContext{log: log, Step: Step{Kind: kind, HeadStart: headStart}, start: time.Since(log.startedAt)}, true}
}

// SetMember records the address of the member that the step waits for.
func (s OpenStep) SetMember(address string) { s.updateStep(func(step *Step) { step.Member = address }) }

// MarkQueued sets Step.IsQueued.
func (s OpenStep) MarkQueued() { s.updateStep(func(step *Step) { step.IsQueued = true }) }

func (s OpenStep) updateStep(update func(*Step)) {
	if s.state != nil {
		s.state.log.mutex.Lock()
		defer s.state.log.mutex.Unlock()
		update(&s.state.Step)
	}
}

// EndStep adds the step to its log.
func (s OpenStep) EndStep() {
	if !s.isOutermost {
		return
	}
	log := s.state.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	s.state.Duration = time.Since(log.startedAt) - s.state.start
	if len(log.steps) == maxStepCount {
		shortest := slices.MinFunc(log.steps, func(a, b *stepContext) int { return int(a.Duration - b.Duration) })
		log.steps = slices.DeleteFunc(log.steps, func(step *stepContext) bool { return step == shortest })
	}
	log.steps = append(log.steps, s.state)
}

// ListSteps returns the ended steps that began at or after since.
func (l *StepLog) ListSteps(since time.Time) (steps []Step) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, step := range l.steps {
		if step.start >= since.Sub(l.startedAt) {
			steps = append(steps, step.Step)
		}
	}
	return steps
}

// GetCriticalPath is GetCriticalPathSince for the start of the log.
func (l *StepLog) GetCriticalPath() []Step { return l.GetCriticalPathSince(l.startedAt) }

// GetCriticalPathSince divides the time after since among the ended steps, in order, followed
// by StepOther. Of parallel steps, the one that ended last gets their common time.
func (l *StepLog) GetCriticalPathSince(since time.Time) (path []Step) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	minStart, unassignedEnd := since.Sub(l.startedAt), time.Since(l.startedAt)
	other := Step{Kind: StepOther, Duration: unassignedEnd - minStart}
	for _, ended := range slices.Backward(l.steps) {
		step, start := ended.Step, max(ended.start, minStart)
		if step.Duration = min(ended.start+step.Duration, unassignedEnd) - start; step.Duration > 0 {
			path, unassignedEnd, other.Duration = append(path, step), start, other.Duration-step.Duration
		}
	}
	slices.Reverse(path)
	return append(path, other)
}
