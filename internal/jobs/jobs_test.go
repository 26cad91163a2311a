package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const testKey = keyrange.UserNamespace + "a/1"

var errCrash = errors.New("simulated crash")

type fixture struct {
	t      *testing.T
	engine *engine.Engine
}

func runInDatabase(t *testing.T, script func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		settings, err := config.BuildConfig([]func(*config.Config){})
		requireError(t, err, nil)
		e, err := engine.OpenEngine(t.Context(), memstore.NewStore(), settings)
		requireError(t, err, nil)
		defer e.Close(t.Context())
		defer clear(handlers)
		script(t, fixture{t, e})
	})
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func newRequest(id string, kind Kind, prefix string) Request {
	return Request{ID: id, Kind: kind, Scope: keyrange.Set{keyrange.ForPrefix(keyrange.UserNamespace + prefix)}}
}

// newWriter returns a Runner that stores value at testKey and as its progress, and then returns value and err.
func newWriter(value string, err error) Runner {
	return func(ctx context.Context, job *Job) (json.RawMessage, error) {
		_, batchErr := job.RunBatch(ctx, func(batch *Batch) error {
			batch.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: testKey, Value: value})
			batch.SetProgress(json.RawMessage(value))
			return nil
		})
		return json.RawMessage(value), errors.Join(batchErr, err)
	}
}

func (f fixture) runJob(request Request, run Runner, expectedErr error) Record {
	f.t.Helper()
	record, err := RunJob(f.t.Context(), f.engine, request, run)
	requireError(f.t, err, expectedErr)
	return record
}

func (f fixture) requireValue(expected string) {
	f.t.Helper()
	if entry, err := f.engine.GetReader().GetEntry(f.t.Context(), testKey, read.Options{}); err != nil || entry.Value != expected {
		f.t.Fatalf("value=%q err=%v, expected %q", entry.Value, err, expected)
	}
}

func (f fixture) requireJobs(includesFinished bool, expected ...string) {
	f.t.Helper()
	var listed []string
	requireError(f.t, ListJobs(f.t.Context(), f.engine, includesFinished, func(job *Job) bool {
		listed = append(listed, job.ID+" "+string(job.State))
		return true
	}), nil)
	if !slices.Equal(listed, expected) {
		f.t.Fatalf("jobs=%q, expected %q", listed, expected)
	}
}

func TestJobRefusesInvalidID(t *testing.T) {
	runInDatabase(t, func(t *testing.T, f fixture) {
		for _, id := range []string{"", "two words", "line\n", "é", strings.Repeat("a", MaxIDSize+1)} {
			f.runJob(newRequest(id, KindImport, "a"), newWriter("1", nil), failure.ErrInvalidArgument)
		}
		f.requireJobs(true)
		if err := CheckID(""); !strings.Contains(err.Error(), `WithJobID("`) || !strings.Contains(err.Error(), "--job ") {
			t.Errorf("err=%v, expected an example", err)
		}
	})
}

func TestRepetitionResumesJobAndThenReplaysIt(t *testing.T) {
	runInDatabase(t, func(t *testing.T, f fixture) {
		request := newRequest("first", KindImport, "a")
		started := f.runJob(request, newWriter("1", errCrash), errCrash)
		f.requireJobs(false, "first running")
		completed := f.runJob(request, func(ctx context.Context, job *Job) (json.RawMessage, error) {
			progress, err := job.LoadProgress(ctx)
			return progress.Value, err
		}, nil)
		for _, record := range []Record{completed, f.runJob(request, newWriter("2", nil), nil)} {
			if string(record.Result) != "1" || record.Cutoff != started.Cutoff || record.Cutoff == 0 {
				t.Errorf("record=%+v, expected the result 1 and the cutoff %d", record, started.Cutoff)
			}
		}
		f.requireValue("1")
		f.requireJobs(false)
		f.requireJobs(true, "first completed")
	})
}

func TestJobRefusesReusedID(t *testing.T) {
	for _, firstErr := range []error{errCrash, nil} {
		runInDatabase(t, func(_ *testing.T, f fixture) {
			request := newRequest("first", KindImport, "a")
			f.runJob(request, newWriter("1", firstErr), firstErr)
			otherParameters, otherInput := request, request
			otherParameters.Parameters, otherInput.InputDigest = json.RawMessage("1"), "1"
			for _, other := range []Request{newRequest("first", KindEraseRange, "a"), newRequest("first", KindImport, "b"), otherParameters, otherInput} {
				f.runJob(other, newWriter("2", nil), ErrIDReused)
			}
			f.requireValue("1")
		})
	}
}

func TestStalledCallCommitsNothingAfterItsJobHasFinished(t *testing.T) {
	for id, expectedErr := range map[string]error{"first": nil, "second": ErrSuperseded} {
		runInDatabase(t, func(_ *testing.T, f fixture) {
			f.runJob(newRequest("first", KindImport, "a"), func(ctx context.Context, job *Job) (json.RawMessage, error) {
				f.runJob(newRequest(id, KindImport, "a"), newWriter("2", nil), nil)
				return newWriter("1", nil)(ctx, job)
			}, expectedErr)
			f.runJob(newRequest("first", KindImport, "a"), newWriter("3", nil), expectedErr)
			f.requireValue("2")
		})
	}
}

func TestStartFinishesOverlappingRemovalAndKeepsDisjointJobs(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, f fixture) {
		f.runJob(newRequest("erase-a", KindEraseRange, "a"), newWriter("1", errCrash), errCrash)
		f.runJob(newRequest("erase-b", KindEraseRange, "b"), newWriter("1", errCrash), errCrash)
		f.runJob(newRequest("import-c", KindImport, "c"), newWriter("1", errCrash), errCrash)
		RegisterHandler(KindEraseRange, Handler{Resume: newWriter("2", errCrash)})
		f.runJob(newRequest("import-a", KindImport, "a/"), newWriter("3", nil), errCrash)
		f.requireValue("2")
		RegisterHandler(KindEraseRange, Handler{Resume: newWriter("2", nil)})
		f.runJob(newRequest("import-a", KindImport, "a/"), newWriter("3", nil), nil)
		f.requireValue("3")
		f.requireJobs(true, "erase-a completed", "erase-b running", "import-a completed", "import-c running")
	})
}

func TestImportFinishesRemovalThatStartsDuringItsCheck(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, f fixture) {
		RegisterHandler(KindEraseRange, Handler{Resume: newWriter("2", nil)})
		request, expectedErr := newRequest("import", KindImport, "a"), errCrash
		request.PrepareStart = func(context.Context) (func(*Batch) error, error) {
			f.runJob(newRequest("erase", KindEraseRange, "a"), newWriter("1", errCrash), expectedErr)
			expectedErr = nil
			return nil, nil
		}
		f.runJob(request, newWriter("3", nil), nil)
		f.requireJobs(false)
	})
}

func TestRefusedStartStoresNoJob(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, f fixture) {
		request := newRequest("import", KindImport, "a")
		request.PrepareStart = func(context.Context) (func(*Batch) error, error) { return nil, errCrash }
		f.runJob(request, newWriter("1", nil), errCrash)
		f.requireJobs(true)
	})
}

func TestCancellationFencesBatchesAndResumesAfterCrash(t *testing.T) {
	runInDatabase(t, func(t *testing.T, f fixture) {
		RegisterHandler(KindImport, Handler{Revert: func(context.Context, *Job) (json.RawMessage, error) { return nil, errCrash }})
		f.runJob(newRequest("import", KindImport, "a"), func(ctx context.Context, job *Job) (json.RawMessage, error) {
			_, err := CancelJob(ctx, f.engine, job.ID)
			requireError(t, err, errCrash)
			return newWriter("1", nil)(ctx, job)
		}, ErrCanceled)
		f.requireValue("")
		f.requireJobs(false, "import canceling")
		RegisterHandler(KindImport, Handler{Revert: newWriter("2", nil)})
		_, err := ResumeJob(t.Context(), f.engine, "import")
		requireError(t, err, nil)
		f.requireValue("2")
		f.requireJobs(true, "import canceled")
	})
}

func TestCancellationRefusesErasureAndCompletedJob(t *testing.T) {
	runInDatabase(t, func(t *testing.T, f fixture) {
		f.runJob(newRequest("erase", KindEraseRange, "a"), newWriter("1", errCrash), errCrash)
		f.runJob(newRequest("import", KindImport, "b"), newWriter("1", nil), nil)
		for id, expectedErr := range map[string]error{"erase": failure.ErrInvalidArgument, "import": failure.ErrInvalidArgument, "absent": failure.ErrNotFound} {
			_, err := CancelJob(t.Context(), f.engine, id)
			requireError(t, err, expectedErr)
		}
		f.requireJobs(true, "erase running", "import completed")
	})
}
