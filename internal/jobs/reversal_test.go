package jobs

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// writeState applies state, which has the form "a/1=value a/2=". An empty value is a deletion.
func writeState(run *engine.Run, state string) {
	for pair := range strings.FieldsSeq(state) {
		key, value, _ := strings.Cut(pair, "=")
		write := head.Write{Operation: head.OperationPut, Key: keyrange.UserNamespace + key, Value: value}
		if value == "" {
			write.Operation = head.OperationDelete
		}
		run.Transaction.AddWrite(write)
	}
}

func newImporter(state string, err error) Runner {
	return func(ctx context.Context, job *Job) (json.RawMessage, error) {
		_, batchErr := job.RunBatch(ctx, func(batch *Batch) error {
			writeState(batch.Run, state)
			batch.LogVersions(false)
			return nil
		})
		if batchErr != nil {
			return nil, batchErr
		}
		return nil, err
	}
}

func revertImport(ctx context.Context, job *Job) (json.RawMessage, error) {
	return nil, (&ReversalScan{Job: job, Keys: job.Scope}).VisitReversals(ctx, func(reversal Reversal) error {
		_, err := newImporter(reversal.Current.Key[len(keyrange.UserNamespace):]+"="+reversal.Earlier.Value, nil)(ctx, job)
		return err
	})
}

func runWithReversals(t *testing.T, script func(fixture)) {
	runInDatabase(t, func(_ *testing.T, f fixture) {
		RegisterHandler(KindImport, Handler{Revert: revertImport})
		RegisterHandler(KindImportParent, Handler{Revert: revertImport})
		f.commitState("a/1=old a/2=old a/3=old")
		script(f)
		f.requireJobs(false)
		f.requireEntries(GetUnfinishedKeys(), "")
	})
}

func (f fixture) commitState(state string) {
	f.t.Helper()
	_, err := CommitTransaction(f.t.Context(), f.engine, func(run *engine.Run) error {
		writeState(run, state)
		return nil
	})
	requireError(f.t, err, nil)
}

func (f fixture) requireEntries(keys keyrange.Range, expected string) {
	f.t.Helper()
	var pairs []string
	err := f.engine.GetReader().ScanEntries(f.t.Context(), read.Scan{Keys: keys}, read.Options{}, func(entry tree.Entry) bool {
		pairs = append(pairs, entry.Key[len(keys.Start):]+"="+entry.Value)
		return true
	})
	if state := strings.Join(pairs, " "); err != nil || state != expected {
		f.t.Fatalf("state=%q err=%v, expected %q", state, err, expected)
	}
}

func (f fixture) cancelJob(id string, expectedErr error, expectedState string) {
	f.t.Helper()
	_, err := CancelJob(f.t.Context(), f.engine, id)
	requireError(f.t, err, expectedErr)
	f.requireEntries(keyrange.ForPrefix(keyrange.UserNamespace), expectedState)
}

func TestCancellationRevertsOnlyOwnVersions(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		f.runJob(newRequest("import", KindImport, "a"), newImporter("a/1=new a/2= a/3=new a/4=new a/5=new", errCrash), errCrash)
		f.commitState("a/3=later a/5=new")
		f.cancelJob("import", nil, "a/1=old a/2=old a/3=later a/5=new")
	})
}

func TestPartialRemovalLeavesImportListedAndCancelable(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		request := newRequest("import", KindImportParent, "a")
		f.runJob(request, newImporter("a/1=new a/2=new", errCrash), errCrash)
		RegisterHandler(KindEraseRecord, Handler{Resume: newWriter("2", nil)})
		f.runJob(newRequest("erase", KindEraseRecord, "a/1"), newWriter("1", errCrash), errCrash)
		f.runJob(request, newImporter("a/3=new", nil), ErrSuperseded)
		f.requireJobs(false, "erase running", "import interrupted")
		f.cancelJob("import", nil, "a/1=2 a/2=old a/3=old")
	})
}

func TestImportsAreCanceledInReverseOrder(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		f.runJob(newRequest("first", KindImportParent, "a"), newImporter("a/1=first a/2=first", errCrash), errCrash)
		f.runJob(newRequest("second", KindImportParent, "a"), newImporter("a/2=second a/3=second", errCrash), errCrash)
		f.cancelJob("first", failure.ErrInvalidArgument, "a/1=first a/2=second a/3=second")
		f.cancelJob("second", nil, "a/1=first a/2=first a/3=old")
		f.requireJobs(false, "first interrupted")
		f.cancelJob("first", nil, "a/1=old a/2=old a/3=old")
	})
}

func TestCancellationKeepsResultOfCompletedJob(t *testing.T) {
	for _, test := range []struct {
		request       Request
		expectedErr   error
		expectedState string
	}{
		{newRequest("second", KindImportParent, "a"), failure.ErrInvalidArgument, "a/1=first a/2=second a/21=first a/3=old"},
		{newRequest("second", KindImportParent, "a/2"), nil, "a/1=old a/2=second a/21=first a/3=old"},
		{newRequest("second", KindImport, "a"), nil, "a/1=old a/2=second a/3=old"},
	} {
		runWithReversals(t, func(f fixture) {
			f.runJob(newRequest("first", KindImportParent, "a"), newImporter("a/1=first a/2=first a/21=first", errCrash), errCrash)
			f.runJob(test.request, newImporter("a/2=second", nil), nil)
			f.cancelJob("first", test.expectedErr, test.expectedState)
		})
	}
}

func TestStalledCancellationCommitsNothingAfterInterruption(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		f.runJob(newRequest("import", KindImport, "a"), newImporter("a/1=new", errCrash), errCrash)
		RegisterHandler(KindImport, Handler{Revert: func(ctx context.Context, job *Job) (json.RawMessage, error) {
			f.runJob(newRequest("erase", KindEraseRecord, "a/1"), newWriter("1", nil), nil)
			RegisterHandler(KindImport, Handler{Revert: newImporter("", errCrash)})
			f.cancelJob("import", errCrash, "a/1=1 a/2=old a/3=old")
			RegisterHandler(KindImport, Handler{Revert: revertImport})
			return newImporter("a/1=old", nil)(ctx, job)
		}})
		f.cancelJob("import", nil, "a/1=1 a/2=old a/3=old")
	})
}

func TestRemovalSupersedesManyImports(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		for index := range 3 * maxPredecessorCount {
			f.runJob(newRequest(strconv.Itoa(index), KindImport, "b/"+strconv.Itoa(index)+"/"), newImporter("", errCrash), errCrash)
		}
		f.runJob(newRequest("import", KindImport, "b"), newImporter("", nil), failure.ErrTooLarge)
		f.runJob(newRequest("erase", KindEraseRange, "b"), newWriter("1", nil), nil)
	})
}

func TestInsertingImportsRunBesideEachOther(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		first, second := newRequest("first", KindImport, "a"), newRequest("second", KindImport, "a")
		second.KeepsRawImports = true
		f.runJob(first, newImporter("a/4=first", errCrash), errCrash)
		f.runJob(second, newImporter("a/5=second", errCrash), errCrash)
		f.requireJobs(false, "first running", "second running")
		f.cancelJob("first", nil, "a/1=old a/2=old a/3=old a/5=second")
		f.runJob(second, newImporter("", nil), nil)
	})
}
