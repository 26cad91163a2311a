package failure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// loggableError has no key, value or credential in its text.
type loggableError struct{ error }

func (e *loggableError) Unwrap() error { return e.error }

// MarkLoggable lets FormatForLog return the whole text of err, which must not depend on keys, values or credentials.
func MarkLoggable(err error) error { return &loggableError{err} }

// NewLoggableError returns a new class of errors, with MarkLoggable. IsExecutionError reports it.
func NewLoggableError(text string) error { return MarkLoggable(&executionError{text}) }

// FormatForLog returns the parts of err that are known to have no keys, values or credentials: those of MarkLoggable,
// the failures of objects and connections, and the cause of a delay. An error of any other type contributes only that type.
func FormatForLog(err error) string {
	return cmp.Or(strings.Join(appendLoggableParts(nil, err), ": "), "an error whose text may contain application data")
}

// urlQueryPattern finds the query of a URL, which may be a signature or a token.
var urlQueryPattern = regexp.MustCompile(`(https?://[^\s"?]*)\?[^\s"]*`)

func appendLoggableParts(parts []string, err error) []string {
	var part string
	switch e := err.(type) { //nolint:errorlint // The function visits each error of the tree.
	case nil:
	case *loggableError, *ObjectError, *net.OpError:
		part = urlQueryPattern.ReplaceAllString(e.Error(), "$1")
	case *DelayError:
		parts, part = appendLoggableParts(parts, e.Err), "cause "+string(e.Cause)
	case unretryableError:
		parts = slices.DeleteFunc(appendLoggableParts(parts, e.error), func(text string) bool { return text == ErrRetryable.Error() })
	case interface{ Unwrap() error }:
		parts = appendLoggableParts(parts, e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, wrapped := range e.Unwrap() {
			parts = appendLoggableParts(parts, wrapped)
		}
	default:
		if errors.Is(err, context.DeadlineExceeded) {
			part = context.DeadlineExceeded.Error()
		} else if reflect.TypeOf(err) != reflect.TypeOf(context.Canceled) { // The type of errors.New says nothing.
			part = fmt.Sprintf("%T", err)
		}
	}
	if part == "" || slices.Contains(parts, part) {
		return parts
	}
	return append(parts, part)
}
