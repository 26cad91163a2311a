package jobmodel

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// call is one process, which runs in segments.
type call struct {
	*process
	name string
	// checkSegment compares the changes of the last segment with the model.
	checkSegment func(*call)
	segmentCount int

	done     chan struct{}
	hasEnded bool
	err      error
}

// isTransientError reports whether the pause of c explains its error.
func (c *call) isTransientError() bool {
	return c.segmentCount > 1 && (errors.Is(c.err, ledger.ErrRetryable) || errors.Is(c.err, ledger.ErrUnknownOutcome))
}

// drawStopPointCount returns -1 for a segment that runs until its call ends.
func (m *model) drawStopPointCount() int {
	return workload.DrawElement(m.random, -1, m.random.DrawInt(1, 50), m.random.DrawInt(30, 70), m.random.DrawInt(40, 90), m.random.DrawInt(50, 110), m.random.DrawInt(70, 160))
}

func (m *model) startCall(name, description string, run func(context.Context, objectstore.Store) error, checkSegment func(*call)) {
	m.continueCall(m.newCall(name, description, run, checkSegment), m.drawStopPointCount())
}

func (m *model) newCall(name, description string, run func(context.Context, objectstore.Store) error, checkSegment func(*call)) *call {
	c := &call{process: newProcess(m.store, m.random.Uint64()), name: fmt.Sprint(name, " ", description), checkSegment: checkSegment, done: make(chan struct{})}
	m.logStep(name, "%s", description)
	m.pausedCalls = append(m.pausedCalls, c)
	var err error
	go func() {
		defer close(c.done)
		err = run(c.ctx, c.process)
	}()
	c.checkSegment = func(c *call) {
		if c.hasEnded = background.IsClosed(c.done); c.hasEnded {
			c.err = err
		}
		m.logStep("segment", "of %s: hasEnded=%t err=%v", c.name, c.hasEnded, c.err)
		checkSegment(c)
	}
	return c
}

// continueCall runs one segment of c. It may then kill c.
func (m *model) continueCall(c *call, stopPointCount int) {
	c.segmentCount++
	c.runUntil(stopPointCount, c.done)
	if c.checkSegment(c); c.hasEnded || m.random.DrawBool(0.3) {
		m.killCall(c)
	}
}

func (m *model) killCall(c *call) {
	c.kill()
	<-c.done
	m.pausedCalls = slices.DeleteFunc(m.pausedCalls, func(other *call) bool { return other == c })
}

func (m *model) resumeCall() {
	if len(m.pausedCalls) > 0 {
		m.Counters["resumed_call"]++
		m.continueCall(workload.DrawElement(m.random, m.pausedCalls...), m.drawStopPointCount())
	}
}
