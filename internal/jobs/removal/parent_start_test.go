package removal_test

import (
	"io"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// splitGenerationFromRecords gives the records of "acme" another head than its generation key.
func (d *database) splitGenerationFromRecords() {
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
				d.splitGenerationFromRecords()
				latency /= 2
			}
			slow := d.openSlowInstanceWithClockBehind(latency)
			d.commitWrites(laterWrites["delete"])
			d.requireError(operation(slow.DB, nil), nil)
			d.requireParent("acme", export)
		})
	}
}

// Only the head of the generation key has a commit from a clock that is ahead. The operation stalls after one or both of its timely reads.
// The repetition finds nothing to change.
func TestStalledParentOperationKeepsLaterCommitBesideHeadThatIsAhead(t *testing.T) {
	const latency = slowRequestLatency / 2
	for _, delay := range []time.Duration{latency / 2, 3 * latency / 2, 5 * latency / 2} {
		runForEachParentOperation(t, func(d *database, operation parentOperation, _ string) {
			d.putProfiles("old")
			d.splitGenerationFromRecords()
			slow, result := d.openSlowInstanceWithClockBehind(latency), make(chan error, 1)
			_, err := d.openInstanceWithClockOffset(1900*time.Millisecond).RunTransaction(d.t.Context(), func(tx *ledger.Tx) error {
				events.AppendRecord(tx, "aaa", "ahead")
				return nil
			})
			d.requireError(err, nil)
			go func() { result <- operation(slow.DB, nil) }()
			time.Sleep(delay)
			slow.DisconnectStore()
			d.requireError(operation(d.db, nil), nil)
			d.commitWrites(laterWrites["delete"])
			expected := d.exportParent("acme", table.ExportOptions{})
			slow.ReconnectStore()
			d.requireError(<-result, nil)
			d.requireParent("acme", expected)
		})
	}
}

func TestParentOperationWithSlowFirstReadReplacesEarlierCommit(t *testing.T) {
	runForEachParentOperation(t, func(d *database, operation parentOperation, export string) {
		d.putProfiles("old")
		slow := d.openSlowInstanceWithClockBehind(2 * slowRequestLatency)
		d.commitWrites(laterWrites["delete"])
		d.requireError(operation(slow.DB, nil), nil)
		d.requireParent("acme", export)
	})
}
