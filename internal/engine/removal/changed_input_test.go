package removal_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// profileSet has count profiles. Those from the ID firstChangedID on have the email prefix "changed", and the others "old".
type profileSet struct{ count, firstChangedID int }

// writeProfileSet writes only what differs and takes no claim, as an import of an earlier release does. It returns the export of the result.
func (d *database) writeProfileSet(set profileSet) string {
	d.commitWrites(func(tx *ledger.Tx) {
		for id := range 2 * profileCount {
			key, target := memberKey{"acme", id}, member{Email: fmt.Sprint("old", id), Profile: strings.Repeat(".", 1000)}
			if id >= set.firstChangedID {
				target.Email = fmt.Sprint("changed", id)
			}
			switch record, _ := members.GetRecord(tx, key); {
			case id < set.count && record.Value.Email != target.Email:
				members.PutRecord(tx, key, target)
			case id >= set.count && record.Value.Email != "":
				members.DeleteRecord(tx, key)
			}
		}
	})
	return d.exportParent("acme", table.ExportOptions{})
}

// runForEachReplacement calls script with an input whose replacement has the same first 50 profiles, so that an import commits some of them.
func runForEachReplacement(t *testing.T, script func(d *database, input replacedInput, checked, replacement profileSet)) {
	checked := profileSet{profileCount, profileCount}
	for name, replacement := range map[string]profileSet{
		"longer": {2 * profileCount, 2 * profileCount}, "longer and changed": {2 * profileCount, 50}, "changed": {profileCount, 50}, "shorter": {50, 50},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(_ *testing.T, d *database) {
				source := d.createOtherDatabase()
				export := source.writeProfileSet(checked)
				header, _, _ := strings.Cut(export, "\n")
				_, lines, _ := strings.Cut(source.writeProfileSet(replacement), "\n")
				d.putMember(memberKey{"acme", 0}, member{Email: "earlier"})
				script(d, replacedInput{strings.NewReader(export), header + "\n" + lines}, checked, replacement)
			}, withSmallBatches)
		})
	}
}

func TestImportOfPartlyReplacedInputIsUndoneBesideWriter(t *testing.T) {
	runForEachReplacement(t, func(d *database, input replacedInput, _, _ profileSet) {
		_, err := orgs.ImportParent(d.t.Context(), d.db, "acme", input, table.ImportOptions{Overwrite: true, Tables: declareInterruptedMembers("old10", func() {
			d.putMember(memberKey{"acme", -1}, member{Email: "concurrent"})
		})})
		if d.requireError(err, ledger.ErrInvalidArgument); !strings.HasSuffix(err.Error(), "the input has changed during the import") {
			d.t.Errorf("err=%v, expected a changed input and a complete undo", err)
		}
		for _, email := range []string{"earlier", "concurrent"} {
			_, err = membersByEmail.LoadRecord(d.t.Context(), d.db, email)
			d.requireError(err, nil)
		}
		d.requireIntact(2)
	})
}

// The pause is at each point from one of the import's transactions to the end of its undo.
func TestUndoKeepsUnclaimedRepetitionWithEitherInput(t *testing.T) {
	for _, repeatsReplacement := range []bool{false, true} {
		for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 200 * time.Millisecond {
			isInterrupted = false
			runForEachReplacement(t, func(d *database, input replacedInput, repeated, replacement profileSet) {
				reached := make(chan struct{})
				resume, isFinished := d.startAndDisconnect(func(db *ledger.DB, tables []table.Declaration) error {
					_, err := orgs.ImportParent(d.t.Context(), db, "acme", input, table.ImportOptions{Overwrite: true, Tables: tables})
					return err
				}, declareInterruptedMembers("old10", func() { close(reached) }), func() {
					<-reached
					time.Sleep(delay)
				})
				if isInterrupted = isInterrupted || !isFinished; repeatsReplacement {
					repeated = replacement
				}
				d.db = d.OpenInstance().DB // Its requests take no time, so no step of the import times out.
				expected := d.writeProfileSet(repeated)
				if resume() == nil {
					d.t.Error("the import of a changed input succeeded")
				}
				d.requireParent("acme", expected)
			})
		}
	}
}

// The contents differ only at their end. For some values of changeCount, the last change fills a transaction, which commits before the import reads that far.
func TestImportOfInputChangedAfterLastChangeIsUndone(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "import-skips-undo-of-changed-input")
	for changeCount := 1; changeCount <= 20; changeCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putProfiles("old")
			checked := d.exportParent("acme", table.ExportOptions{})
			for id := range changeCount {
				d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint("new", id)})
			}
			expected := d.exportParent("acme", table.ExportOptions{})
			_, err := orgs.ImportParent(t.Context(), d.db, "acme", replacedInput{strings.NewReader(checked), checked + "\n"}, table.ImportOptions{Overwrite: true})
			if d.requireError(err, ledger.ErrInvalidArgument); strings.Contains(err.Error(), "partly changed") {
				bug.Errorf("changeCount=%d err=%v, expected a complete undo", changeCount, err)
				expected = checked
			}
			d.requireParent("acme", expected)
		}, withSmallBatches)
	}
}

// interruptedInput calls beforeRead before each read.
type interruptedInput struct {
	io.ReadSeeker
	beforeRead func()
}

func (i interruptedInput) Read(buffer []byte) (int, error) {
	i.beforeRead()
	return i.ReadSeeker.Read(buffer)
}

// importWithInterruption imports all profiles. It calls interrupt between two reads of the input, once the import has committed a part of them.
func (d *database) importWithInterruption(interrupt func(input *strings.Reader)) error {
	input, initialCount, isInterrupted := strings.NewReader(d.createOtherDatabase().writeProfileSet(profileSet{profileCount, profileCount})), d.countMembers(d.db), false
	_, err := orgs.ImportParent(d.t.Context(), d.db, "acme", interruptedInput{input, func() {
		time.Sleep(5 * time.Second) // The started batches finish.
		if !isInterrupted && d.countMembers(d.db) != initialCount {
			isInterrupted = true
			interrupt(input)
		}
	}}, table.ImportOptions{Overwrite: true})
	if !isInterrupted {
		d.t.Errorf("err=%v, expected a read after the first commit", err)
	}
	return err
}

// importWithLateReplacement overwrites the input with replacement. The input keeps its offset, as an open file does.
func (d *database) importWithLateReplacement(replacement string) error {
	err := d.importWithInterruption(func(input *strings.Reader) {
		offset := input.Size() - int64(input.Len())
		input.Reset(replacement)
		_, err := input.Seek(offset, io.SeekStart)
		d.requireError(err, nil)
	})
	if d.requireError(err, ledger.ErrInvalidArgument); strings.Contains(fmt.Sprint(err), "another call") {
		d.t.Errorf("err=%v, expected no report of another call", err)
	}
	return err
}

func TestImportOfInputReplacedWithEarlierStateIsUndone(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		earlier := d.writeProfileSet(profileSet{3, 0})
		if err := d.importWithLateReplacement(earlier); strings.Contains(fmt.Sprint(err), "partly changed") {
			t.Errorf("err=%v, expected a complete undo", err)
		}
		d.requireParent("acme", earlier)
	}, withSmallBatches)
}

func TestImportOfInputReplacedWithCommittedPrefixIsUndone(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "import-skips-undo-of-changed-input")
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.writeProfileSet(profileSet{3, 0})
		err := d.importWithLateReplacement(d.createOtherDatabase().writeProfileSet(profileSet{10, 10}))
		if memberCount := d.countMembers(d.db); memberCount != 3 {
			bug.Errorf("memberCount=%d err=%v, expected 3", memberCount, err)
		}
	}, withSmallBatches)
}
