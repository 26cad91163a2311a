package failure

import (
	"errors"
	"fmt"
	"strings"
)

// FormatUnknownOutcome returns the text of an unknown outcome. It omits the text of ErrRetryable, which describes only the request that cause has ended.
func FormatUnknownOutcome(cause error) string {
	return strings.ReplaceAll(fmt.Sprintf("%v: %v", ErrUnknownOutcome, cause), ErrRetryable.Error(), "temporary failure")
}

// HideRetryable returns an error that matches whatever cause does, except ErrRetryable and the errors that imply it.
func HideRetryable(cause error) error {
	if !errors.Is(cause, ErrRetryable) {
		return cause
	}
	return unretryableError{cause}
}

type unretryableError struct{ error }

func (e unretryableError) Is(target error) bool {
	return !errors.Is(target, ErrRetryable) && errors.Is(e.error, target)
}

func (e unretryableError) As(target any) bool { return errors.As(e.error, target) }
