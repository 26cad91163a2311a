package jobs

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// deleteRange commits a deletion of "a/2" and "a/3". It calls beforeCommit once, between the first run and its commit.
func (f fixture) deleteRange(beforeCommit func()) {
	f.t.Helper()
	_, err := CommitTransaction(f.t.Context(), f.engine, func(run *engine.Run) error {
		err := DeleteRange(run, keyrange.Range{Start: keyrange.UserNamespace + "a/2", End: keyrange.UserNamespace + "a/4"})
		beforeCommit()
		beforeCommit = func() {}
		return err
	})
	requireError(f.t, err, nil)
}

func TestCancellationKeepsRangeDeletionAtAnyTime(t *testing.T) {
	request := newRequest("import", KindImport, "a")
	for name, script := range map[string]func(f fixture, importState func(string)){
		"after the batch": func(f fixture, importState func(string)) {
			importState("a/1= a/2= a/3=")
			f.deleteRange(func() {})
		},
		"during the start": func(f fixture, importState func(string)) {
			f.deleteRange(func() { importState("a/1= a/2= a/3=") })
		},
		"during a later batch": func(f fixture, importState func(string)) {
			importState("a/1=")
			f.deleteRange(func() { importState("a/2= a/3=") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithReversals(t, func(f fixture) {
				script(f, func(state string) { f.runJob(request, newImporter(state, errCrash), errCrash) })
				f.cancelJob("import", nil, "a/1=old")
			})
		})
	}
}
