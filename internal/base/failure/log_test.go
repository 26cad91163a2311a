package failure

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"testing"
)

func TestFormatForLogOmitsKeysValuesAndCredentials(t *testing.T) {
	delay := &DelayError{Err: ErrRetryable, Cause: CauseContention, Detail: `conflicts over "secret"`}
	request := &url.Error{Op: "Get", URL: "https://store.test/name?sig=secret", Err: errors.New("EOF")}
	_, numberError := strconv.Atoi("secret")
	for expected, err := range map[string]error{
		"not applied, safe to retry: cause contention":          errors.Join(fmt.Errorf("key secret: %w", delay), delay),
		"size limit exceeded":                                   fmt.Errorf("%w: the value of key %q", ErrTooLarge, "secret"),
		"invalid argument: base64.CorruptInputError":            fmt.Errorf("%w: %w: %w", ErrInvalidArgument, numberError, base64.CorruptInputError(7)),
		"not applied, safe to retry: the database is read-only": fmt.Errorf("secret: %w", ErrReadOnly),
		"context deadline exceeded":                             HideRetryable(fmt.Errorf("%w: secret: %w", ErrRetryable, context.DeadlineExceeded)),
		`object "name": Get "https://store.test/name": EOF`:     fmt.Errorf("secret: %w", &ObjectError{Name: "name", Err: request}),
		"an error whose text may contain application data":      errors.New("secret"),
	} {
		if text := FormatForLog(err); text != expected {
			t.Errorf("text=%q, expected %q", text, expected)
		}
	}
}
