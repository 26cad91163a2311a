package removal_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// splitClaimFromRecords gives the records of "acme" another head than its claim.
func (d *database) splitClaimFromRecords() {
	parent, _ := tuple.EncodeTuple(tuple.Tuple{"orgs", 1, "acme"})
	d.splitHead(keyrange.TableNamespace + "g" + parent + "r")
	time.Sleep(time.Minute)
}

// openSlowInstanceWithClockBehind returns an instance whose reads of the heads of "acme" take one round trip of latency.
func (d *database) openSlowInstanceWithClockBehind(latency time.Duration) *ledgertest.Instance {
	slow := d.openInstance()
	_, err := orgs.ExportParent(d.t.Context(), slow.DB, "acme", io.Discard, table.ExportOptions{})
	d.requireError(err, nil)
	slow.SetClockOffset(-time.Second)
	slow.SetProfile(faultstore.Profile{MinLatency: latency, MaxLatency: latency})
	time.Sleep(time.Minute)
	return slow
}

// The reads of the heads are timely, and the following ones are not. The instance's clock is behind the only commit to replace.
func TestSlowParentOperationReplacesEarlierCommitWithClockBehind(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
			latency := slowRequestLatency
			if d.putProfiles("old"); isSplit {
				d.splitClaimFromRecords()
				latency /= 2
			}
			slow := d.openSlowInstanceWithClockBehind(latency)
			d.commitWrites(laterWrites["delete"])
			d.requireError(operation(slow.DB, nil), nil)
			d.requireParent("acme", export)
		})
	}
}

// Only the head of the claim has a commit from a clock that is ahead. The operation stalls after one or both of its timely reads.
// The export stands for the reads of a repetition by an earlier release, which finds nothing to change.
func TestStalledParentOperationKeepsLaterCommitBesideHeadThatIsAhead(t *testing.T) {
	const latency = slowRequestLatency / 2
	for _, delay := range []time.Duration{latency / 2, 3 * latency / 2, 5 * latency / 2} {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			d.putProfiles("old")
			d.splitClaimFromRecords()
			slow, result := d.openSlowInstanceWithClockBehind(latency), make(chan error, 1)
			_, err := d.openInstanceWithClockOffset(1900*time.Millisecond).RunTransaction(d.t.Context(), func(tx *ledger.Tx) error {
				events.AppendRecord(tx, "aaa", "ahead")
				return nil
			})
			d.requireError(err, nil)
			go func() { result <- operation(slow.DB, nil) }()
			time.Sleep(delay)
			slow.DisconnectStore()
			d.exportParent("acme", table.ExportOptions{})
			d.commitWrites(laterWrites["delete"])
			expected := d.exportParent("acme", table.ExportOptions{})
			slow.ReconnectStore()
			d.requireError(<-result, table.ErrParentChanged)
			d.requireParent("acme", expected)
		})
	}
}

func TestParentOperationWithSlowFirstReadReplacesEarlierCommit(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
		bug := knownbug.ExpectFailure(d.t, "slow-store-clock-refuses-removal")
		d.putProfiles("old")
		slow := d.openSlowInstanceWithClockBehind(2 * slowRequestLatency)
		d.commitWrites(laterWrites["delete"])
		if err := operation(slow.DB, nil); errors.Is(err, table.ErrParentChanged) {
			bug.Errorf("err=%v, expected the replacement of a commit that precedes the call", err)
		} else {
			d.requireError(err, nil)
		}
	})
}
