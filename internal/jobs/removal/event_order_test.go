package removal_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// appendEventBatches gives acme a stream that takes several transactions of an import under withSmallBatches. It returns the unpadded values.
func (d *database) appendEventBatches() (values []string, commit ledger.Commit) {
	for index := range 60 {
		values = append(values, fmt.Sprint(index))
	}
	return values, d.commitWrites(func(tx *ledger.Tx) {
		for _, value := range values {
			events.AppendRecord(tx, "acme", fmt.Sprintf("%1000s", value))
		}
	})
}

// requireEventCommitOrder requires that an ordered feed delivers exactly the events in expected after start.
func (d *database) requireEventCommitOrder(start ledger.Commit, expected []string) {
	d.t.Helper()
	end := d.putMember(memberKey{"initech", 1}, member{Email: "end"})
	var actual []string
	for batch, err := range events.FollowChanges(d.t.Context(), d.db, table.Query{Prefix: tuple.Tuple{"acme"}}, ledger.FeedOptions{After: start.Timestamp, Until: end.Timestamp, IsOrdered: true}) {
		d.requireError(err, nil)
		for _, event := range batch.Changes {
			if event.Exists {
				actual = append(actual, strings.TrimSpace(event.Value))
			}
		}
	}
	if !slices.Equal(actual, expected) {
		d.t.Errorf("events=%v, expected %v", actual, expected)
	}
}

func TestRestoreCommitsStreamInOrder(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		expected, target := d.appendEventBatches()
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.expectReport(int64(len(expected)), 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		d.requireEventCommitOrder(target, expected)
	}, withSmallBatches)
}

// The import deletes the events, and is refused at its last record.
func TestCancellationCommitsStreamInOrder(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.putProfiles("old")
		export := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("new")
		expected, start := d.appendEventBatches()
		_, err := d.importParent("acme", export, table.ImportOptions{JobID: "stalled", Overwrite: true, Tables: declareInterruptedMembers(lastOldEmail, d.takeLastEmail)})
		d.requireError(err, ledger.ErrKeyExists)
		d.cancelStalledJob(0)
		d.requireEventCommitOrder(start, expected)
	}, withSmallBatches)
}

// The last iteration is an import without an interruption.
func TestInterruptedAndRepeatedImportCommitsStreamInOrder(t *testing.T) {
	for delay, isInterrupted := 500*time.Millisecond, true; isInterrupted && !t.Failed(); delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			expected, _ := d.appendEventBatches()
			// The counter sorts before the events, so the first batch starts with it.
			start := d.commitWrites(func(tx *ledger.Tx) { seats.AddValue(tx, "acme", 1) })
			export, target := d.exportParent("acme", table.ExportOptions{}), d.createOtherDatabase()
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(delay, cancel).Stop()
			_, err := orgs.ImportParent(ctx, target.db, "acme", strings.NewReader(export), table.ImportOptions{JobID: "stalled"})
			if isInterrupted = ctx.Err() != nil; isInterrupted {
				_, err = target.importParent("acme", export, table.ImportOptions{JobID: "stalled"})
			}
			d.requireError(err, nil)
			target.requireEventCommitOrder(start, expected)
		}, withSmallBatches)
	}
}
