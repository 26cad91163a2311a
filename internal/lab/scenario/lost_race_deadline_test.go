package scenario_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The replies to the slow writer's GETs are always out of date. Its deadline falls into each part of a round in turn.
func TestWriterThatLosesEveryRaceGetsRetryableError(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		fast, slow := c.openInstance(), c.openInstance()
		slow.DelayReplies(matchGet, 2*scenario.RoundTrip)
		for range 32 { // The instance measures its round trip.
			slow.loadView(makeInternalKey("b"))
		}
		go func() {
			for c.t.Context().Err() == nil {
				_, _ = fast.RunTransaction(c.t.Context(), putValues("a=1")) // It fails only once the test has ended.
			}
		}()
		for timeout := time.Second; timeout < 3*time.Second; timeout += 70 * time.Millisecond {
			ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
			_, err := slow.RunTransaction(ctx, putValues("b=2"))
			cancel()
			requireErrorIs(c.t, err, ledger.ErrRetryable)
			time.Sleep(time.Second)
		}
		c.requireValues("b=" + absent)
	})
}

// An application that repeats refused calls makes its last ones just before their deadline.
func TestCommitWithoutTimeForOneRoundTripIsRefusedBeforeItsDeadline(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		for range 32 { // The instance measures its round trip.
			_, err := writer.RunTransaction(c.t.Context(), putValues("a=1"))
			requireNoError(c.t, err)
			writer.loadView(makeInternalKey("a"))
		}
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(c.t.Context(), scenario.RoundTrip/2)
		defer cancel()
		if _, err := writer.RunTransaction(ctx, putValues("a=2")); !errors.Is(err, ledger.ErrRetryable) || errors.Is(err, context.DeadlineExceeded) {
			c.t.Errorf("err=%v, expected ErrRetryable without context.DeadlineExceeded", err)
		}
		c.requireValues("a=1")
	})
}
