package failure

import (
	"errors"
	"fmt"
	"testing"
)

func TestFormatWithoutDetailsRemovesKeysOfWrappedErrors(t *testing.T) {
	delay := &DelayError{Err: ErrRetryable, Cause: CauseContention, Detail: `conflicts over "secret"`}
	const expected = "pass 1: not applied, safe to retry; cause contention\nnot applied, safe to retry; cause contention"
	if text := FormatWithoutDetails(errors.Join(fmt.Errorf("pass 1: %w", delay), delay)); text != expected {
		t.Errorf("text=%q, expected %q", text, expected)
	}
}
