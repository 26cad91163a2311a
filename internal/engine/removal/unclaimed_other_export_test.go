package removal_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// importOtherExportDuringPause pauses an import of all profiles, writes other without a claim, and resumes the import.
func (d *database) importOtherExportDuringPause(other profileSet) (otherExport string, err error) {
	d.putMember(memberKey{"acme", 0}, member{Email: "earlier"})
	err = d.importWithInterruption(func(*strings.Reader) { otherExport = d.writeProfileSet(other) })
	return otherExport, err
}

// The import of the other export leaves the same versions as a client that writes those profiles.
func TestUndoKeepsUnclaimedImportOfNewerExport(t *testing.T) {
	for _, count := range []int{35, profileCount - 5, profileCount, profileCount + 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			bug := knownbug.ExpectFailure(t, "undo-deletes-import-of-other-export")
			runInDatabase(t, func(_ *testing.T, d *database) {
				expected, err := d.importOtherExportDuringPause(profileSet{count, 10})
				d.requireError(err, table.ErrParentChanged)
				if memberCount := d.countMembers(d.db); memberCount != count {
					bug.Errorf("memberCount=%d err=%v, expected %d", memberCount, err, count)
				} else {
					d.requireParent("acme", expected)
				}
			}, withSmallBatches)
		})
	}
}

// The other export ends before the remaining profiles, so the resumed import has no conflict.
func TestResumedImportAddsNothingToUnclaimedImportOfPrefix(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "undo-deletes-import-of-other-export")
	runInDatabase(t, func(_ *testing.T, d *database) {
		const count = 10
		_, err := d.importOtherExportDuringPause(profileSet{count, count})
		if memberCount := d.countMembers(d.db); memberCount != count && memberCount != profileCount {
			bug.Errorf("memberCount=%d err=%v, expected %d or %d", memberCount, err, count, profileCount)
		}
	}, withSmallBatches)
}

// A client has written the key of the only change, so there is nothing to undo.
func TestRefusedImportOfOneChangeReportsNoPartialChange(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		export, key := d.writeProfileSet(profileSet{1, 1}), memberKey{"acme", 0}
		d.putMember(key, member{Email: "earlier"})
		_, err := d.importParent("acme", export, table.ImportOptions{Overwrite: true, Tables: declareInterruptedMembers("old0", func() {
			d.putMember(key, member{Email: "concurrent"})
		})})
		if d.requireError(err, table.ErrParentChanged); strings.Contains(fmt.Sprint(err), "partly changed") {
			t.Errorf("err=%v, expected no partial change", err)
		}
	})
}

// A client's edits of all remaining profiles leave the same versions as the import of a newer export.
func TestImportIsUndoneAfterClientHasWrittenRemainingKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 0}, member{Email: "earlier"})
		err := d.importWithInterruption(func(*strings.Reader) {
			for id := d.countMembers(d.db); id < profileCount; id++ {
				d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint("client", id)})
			}
		})
		d.requireError(err, table.ErrParentChanged)
		if _, loadErr := membersByEmail.LoadRecord(d.t.Context(), d.db, "earlier"); loadErr != nil {
			t.Errorf("loadErr=%v err=%v, expected a complete undo", loadErr, err)
		}
	}, withSmallBatches)
}
