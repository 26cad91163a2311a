package removal_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// The last record holds the email that the first one needs. Its history is erased at each point of the restore.
func TestErasureOfHistoryDuringRestoreKeepsHolder(t *testing.T) {
	for delay, isFinished := 100*time.Millisecond, false; !isFinished; delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			target := d.putProfiles("old")
			d.putProfiles("new")
			d.putMember(lastProfileKey, member{Email: "old0"})
			var report table.ChangeReport
			var resume func() error
			resume, isFinished = d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) (err error) {
				report, err = orgs.RestoreParent(t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{JobID: "stalled"})
				return err
			}, nil, func() { time.Sleep(delay) })
			d.requireError(members.EraseHistory(t.Context(), d.db, lastProfileKey, jobtest.WithNewID()), nil)
			err := resume()
			if errors.Is(err, ledger.ErrJobSuperseded) {
				d.requireJobs("stalled")
				// A new job writes the rest, unless the holder must keep the email.
				if _, err = d.restoreParent("acme", target, table.RestoreOptions{}); err == nil {
					for id := range profileCount - 1 {
						d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, fmt.Sprint("old", id))), nil)
					}
				} else {
					d.requireError(err, ledger.ErrKeyExists)
				}
			} else if !errors.Is(err, ledger.ErrKeyExists) && !errors.Is(err, ledger.ErrHistoryUnavailable) {
				d.expectReport(profileCount, 0, 0)(report, err)
			}
			d.requireIntact(profileCount)
		}, withSmallBatches)
	}
}

// Each record takes the email of its successor. A chain of any length needs no deletion, and a cycle needs one transaction.
func TestRestoreOrdersChainOfUniqueValuesAndRefusesOversizedCycle(t *testing.T) {
	const recordCount, batchSize = 2500, 500
	runInDatabase(t, func(t *testing.T, d *database) {
		putEmails := func(offset int) (commit ledger.Commit) {
			for start := 0; start < recordCount; start += batchSize {
				commit = d.commitWrites(func(tx *ledger.Tx) {
					for id := start; id < start+batchSize; id++ {
						members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint(id + offset)})
					}
				})
			}
			return commit
		}
		target := putEmails(0)
		expected := d.exportParent("acme", table.ExportOptions{})
		putEmails(-1)
		d.putMember(memberKey{"acme", 0}, member{Email: fmt.Sprint(recordCount - 1)})
		cycle := d.exportParent("acme", table.ExportOptions{})
		_, err := d.restoreParent("acme", target, table.RestoreOptions{})
		if d.requireError(err, ledger.ErrTooLarge); !strings.Contains(err.Error(), "delete one of them") {
			t.Errorf("err=%v, expected the remedy", err)
		}
		d.requireParent("acme", cycle)
		d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, memberKey{"acme", 0}) })
		d.expectReport(recordCount, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		d.requireParent("acme", expected)
	})
}
