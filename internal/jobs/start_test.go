package jobs

import (
	"context"
	"errors"
	"testing"
)

// The transaction has read that the job is absent, and its first batch then notices the start of a repetition.
func TestRefusedStartReturnsResultOfRepetition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, f fixture) {
		errRefused := errors.New("another job has started")
		repetition := newRequest("job", KindRestoreParent, "a")
		first := repetition
		first.PrepareStart = func(context.Context) (func(*Batch) error, error) {
			return func(*Batch) error {
				f.runJob(repetition, newWriter("1", nil), nil)
				return errRefused
			}, nil
		}
		if record := f.runJob(first, newWriter("2", nil), nil); string(record.Result) != "1" {
			t.Errorf("result=%s, expected 1", record.Result)
		}
		f.requireValue("1")

		first.ID = "other"
		f.runJob(first, newWriter("2", nil), errRefused)
	})
}
