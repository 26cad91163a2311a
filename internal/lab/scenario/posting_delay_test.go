package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// requireCommitBesideSlowCall suspends the PUTs of key's head for 2 s of slowClosure. A write of a/next that
// starts then has 3 s, and the suspension ends one of them later. No combiner is late, so it must not be refused.
func (c *cluster) requireCommitBesideSlowCall(writer *instance, key string, slowClosure closure) {
	puts := writer.SuspendRequests(c.matchHead(scenario.MethodPut, key))
	slowCall := writer.startTransaction(slowClosure)
	time.Sleep(2 * time.Second)
	time.AfterFunc(time.Second, puts.ReleaseRequests)
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	_, err := writer.RunTransaction(ctx, putValues("a/next=1"))
	slowCall.requireCommit()
	requireNoError(c.t, err)
}

func TestSlowPrewriteDoesNotCountAsLateCombiner(t *testing.T) {
	runWithEarlyCommit(t, prepareNothing, func(c *cluster, writer *instance) {
		c.requireCommitBesideSlowCall(writer, "b", incrementValues("a", "b"))
	})
}

func TestAbsentCombinerDoesNotCountAsLate(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining, ledger.WithoutCombinerRole())
		c.markHot("a")
		c.requireCommitBesideSlowCall(writer, "a", putValues("a=1"))
		writer.requireEvent("combining:bypassed")
	})
}
