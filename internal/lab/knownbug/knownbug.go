// Package knownbug marks a test of an open bug as an expected failure.
//
// The test runs, and asserts the right result through the value that [ExpectFailure] returns:
//
//	expectation := knownbug.ExpectFailure(t, "slow-closure") // journal/bug-slow-closure.md
//	if _, err := db.RunTransaction(ctx, closure); errors.Is(err, ledger.ErrRetryable) {
//		expectation.Errorf("RunTransaction: %v, expected a commit", err)
//	} else if err != nil {
//		t.Fatal(err) // Another fault, which fails the test.
//	}
//
// A failure of t fails the test as usual, so the mark hides only the assertions that name the bug. The test also
// fails if none of those has failed: the bug is then fixed, or the test does not show it in every run.
//
// With LEDGER_FAIL_KNOWN_BUGS=1 in the environment, expected failures fail their tests.
package knownbug

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

const strictVariable = "LEDGER_FAIL_KNOWN_BUGS"

// Expectation records the assertions that one open bug fails. It is safe for concurrent use.
type Expectation struct {
	t         testing.TB
	name      string
	hasFailed atomic.Bool
}

// ExpectFailure requires a call of [Expectation.Errorf] before t ends. The name is a string literal: the bug has
// the file journal/bug-NAME.md, to which docs/known-issues.md links.
func ExpectFailure(t testing.TB, name string) *Expectation {
	t.Helper()
	expectation := &Expectation{t: t, name: name}
	t.Cleanup(func() {
		if !expectation.hasFailed.Load() && !t.Failed() {
			t.Errorf("known bug %q did not show: if it is fixed, assert on t and remove it from docs/known-issues.md", name)
		}
	})
	return expectation
}

// Errorf reports a wrong result that the bug causes.
func (e *Expectation) Errorf(format string, arguments ...any) {
	e.t.Helper()
	e.hasFailed.Store(true)
	message := fmt.Sprintf("known bug %q: %s", e.name, fmt.Sprintf(format, arguments...))
	if os.Getenv(strictVariable) == "1" {
		e.t.Error(message)
		return
	}
	e.t.Log(message)
}
