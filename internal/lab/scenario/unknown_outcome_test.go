package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// requireUnknownOutcome returns the token of err, which must match cause and must not suggest that the commit can be repeated.
func (c *cluster) requireUnknownOutcome(err, cause error) string {
	c.t.Helper()
	unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err)
	if !isUnknown || !errors.Is(err, cause) || errors.Is(err, ledger.ErrRetryable) || strings.Contains(err.Error(), "not applied") {
		c.t.Fatalf("err=%v, expected an unknown outcome that matches %q, without the class or the text of ErrRetryable", err, cause)
	}
	return unknown.Token
}

// commitWithLostReply commits a=1, and ends the wait for the outcome with cause.
func (c *cluster) commitWithLostReply(cause error) error {
	writer := c.openInstance(func(settings *config.Config) {
		settings.AfterFlip = func(context.Context) error { return fmt.Errorf("%w: %w", config.ErrNoCommitReply, cause) }
	})
	return getError(writer.RunTransaction(c.t.Context(), putValues("a=1")))
}

func TestUnknownOutcomeHidesRetryableCause(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		err := c.commitWithLostReply(fmt.Errorf("%w: %w", ledger.ErrRetryable, context.DeadlineExceeded))
		c.requireUnknownOutcome(err, context.DeadlineExceeded)
		requireEqual(c.t, "hasDelayCause", ledger.GetDelayCause(err) != "", true)
		c.requireValues("a=1")
	})
}

func TestFailedResolutionKeepsOutcomeUnknown(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		token := c.requireUnknownOutcome(c.commitWithLostReply(context.Canceled), context.Canceled)
		resolver := c.openInstance()
		ctx, cancel := context.WithCancel(c.t.Context())
		cancel()
		_, _, err := resolver.ResolveToken(ctx, token)
		requireEqual(c.t, "token", c.requireUnknownOutcome(err, context.Canceled), token)
		requireNoError(c.t, resolver.Close(c.t.Context()))
		_, _, err = resolver.ResolveToken(c.t.Context(), token)
		requireEqual(c.t, "token", c.requireUnknownOutcome(err, ledger.ErrClosed), token)
	})
}
