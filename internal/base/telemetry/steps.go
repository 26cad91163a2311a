package telemetry

import (
	"context"
	"slices"
	"sync"
	"time"
)

// StepKind names what a call was waiting for.
type StepKind string

// Kinds of steps.
const (
	StepReadHead    StepKind = "read_head"
	StepReadNode    StepKind = "read_node"
	StepPeerCall    StepKind = "peer_call"
	StepPrewrite    StepKind = "prewrite"
	StepCommit      StepKind = "commit"
	StepHeadRequest StepKind = "head_request"
	StepConflict    StepKind = "conflict"
	// StepOther is the time outside all steps: the closure, admission, backoff and scheduling.
	StepOther StepKind = "other"
)

// maxStepCount bounds the steps that a StepLog keeps. A further one replaces the shortest.
const maxStepCount = 64

// Step is one wait of a call.
type Step struct {
	Kind StepKind
	// HeadStart is the start key of the partition, or "". It may contain application data.
	HeadStart string
	// Member is the address of the last member that the step has called, or "".
	Member   string
	Duration time.Duration
}

type endedStep struct {
	Step
	// end is the offset from the start of the log.
	end time.Duration
}

// StepLog has the steps of one call.
type StepLog struct {
	startedAt time.Time
	mutex     sync.Mutex
	steps     []endedStep
}

// OpenStep is a step that has not ended. The zero value records nothing.
type OpenStep struct {
	log   *StepLog
	state *stepState
	// isNested means that an enclosing step accounts for the time.
	isNested bool
}

type stepState struct {
	Step
	startedAt time.Time
}

type stepKey struct{}

// WithStepLog returns the log of ctx, and adds one if there is none.
func WithStepLog(ctx context.Context) (context.Context, *StepLog) {
	if log := GetOpenStep(ctx).log; log != nil {
		return ctx, log
	}
	log := &StepLog{startedAt: time.Now()}
	return WithOpenStep(ctx, OpenStep{log: log}), log
}

// GetOpenStep returns the step that ctx belongs to.
func GetOpenStep(ctx context.Context) OpenStep {
	step, _ := ctx.Value(stepKey{}).(OpenStep)
	return step
}

// WithOpenStep returns a context for work that another goroutine does for step.
func WithOpenStep(ctx context.Context, step OpenStep) context.Context {
	return context.WithValue(ctx, stepKey{}, step)
}

// BeginStep returns a step of ctx's call, and its context. The caller must call EndStep.
func BeginStep(ctx context.Context, kind StepKind, headStart string) (context.Context, OpenStep) {
	step := GetOpenStep(ctx).BeginStep(kind, headStart)
	if step.state == nil || step.isNested {
		return ctx, step
	}
	return WithOpenStep(ctx, step), step
}

// BeginStep returns a step in the log of s. Inside another step, it is a part of that one.
func (s OpenStep) BeginStep(kind StepKind, headStart string) OpenStep {
	if s.isNested = s.state != nil; s.log != nil && !s.isNested {
		s.state = &stepState{Step{Kind: kind, HeadStart: headStart}, time.Now()}
	}
	return s
}

// SetMember records the address of the member that the step waits for.
func (s OpenStep) SetMember(address string) {
	if s.state != nil {
		s.log.mutex.Lock()
		defer s.log.mutex.Unlock()
		s.state.Member = address
	}
}

// EndStep adds the step to its log.
func (s OpenStep) EndStep() {
	if s.state == nil || s.isNested {
		return
	}
	log, now := s.log, time.Now()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	s.state.Duration = now.Sub(s.state.startedAt)
	if len(log.steps) == maxStepCount {
		shortest := slices.MinFunc(log.steps, func(a, b endedStep) int { return int(a.Duration - b.Duration) })
		log.steps = slices.DeleteFunc(log.steps, func(step endedStep) bool { return step == shortest })
	}
	log.steps = append(log.steps, endedStep{s.state.Step, now.Sub(log.startedAt)})
}

// GetCriticalPath divides the time since the start of the log among the ended steps, in
// order, followed by StepOther. Of parallel steps, the one that ended last gets their common time.
func (l *StepLog) GetCriticalPath() (path []Step) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	other := Step{Kind: StepOther, Duration: time.Since(l.startedAt)}
	unassignedEnd := other.Duration
	for _, step := range slices.Backward(l.steps) {
		start := step.end - step.Duration
		if step.Duration = min(step.end, unassignedEnd) - start; step.Duration > 0 {
			path, unassignedEnd, other.Duration = append(path, step.Step), start, other.Duration-step.Duration
		}
	}
	slices.Reverse(path)
	return append(path, other)
}
