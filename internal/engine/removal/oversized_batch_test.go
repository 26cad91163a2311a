// Each of these tests writes over 16 MiB of index entries, which is slow under the race detector.

//go:build !race

package removal_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// importAfterScanSnapshot pauses a deletion of several batches at delay, and adds members whose index
// entries exceed txn.MaxSize. It calls reportError if a part of the import remains.
func importAfterScanSnapshot(t *testing.T, delay time.Duration, reportError func(message string)) {
	const initialCount, importedCount, batchCount = 40, 8500, 10
	runInDatabase(t, func(t *testing.T, d *database) {
		d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
		for id := range initialCount {
			d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint(id), Team: strings.Repeat(".", 900), Profile: strings.Repeat(".", 20<<10)})
		}
		time.Sleep(time.Second)
		deleter, result := d.OpenInstance(d.options...), make(chan error, 1)
		_, err := seats.LoadRecord(t.Context(), deleter.DB, "initech") // The deletion's first read then takes one round trip.
		d.requireError(err, ledger.ErrNotFound)
		deleter.SetProfile(faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond})
		go func() { result <- orgs.DeleteParent(t.Context(), deleter.DB, "acme") }()
		time.Sleep(delay)
		deleter.DisconnectStore()
		time.Sleep(100 * time.Millisecond)
		if memberCount := d.countMembers(d.db); memberCount != initialCount {
			t.Errorf("memberCount=%d at the pause, expected %d", memberCount, initialCount)
		}
		for batchIndex := range batchCount {
			d.commitWrites(func(tx *ledger.Tx) {
				for id := initialCount + batchIndex; id < importedCount; id += batchCount {
					members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprintf("%01000d", id), Team: strings.Repeat(".", 1000)})
				}
			})
		}
		deleter.ReconnectStore()
		err = <-result
		if memberCount := d.countMembers(d.db); memberCount != importedCount {
			reportError(fmt.Sprintf("memberCount=%d err=%v, expected %d", memberCount, err, importedCount))
			return
		}
		d.requireError(err, ledger.ErrConcurrentWrite)
	}, withSmallBatches, func(settings *config.Config) { settings.MaxInlineValueSize = 512 })
}

// The scan is loading the values of the first batch at the pause.
func TestDeletionPausedInScanKeepsAllOfLargeImport(t *testing.T) {
	t.Parallel()
	importAfterScanSnapshot(t, 625*time.Millisecond, func(message string) { t.Error(message) })
}

func TestDeletionPausedInFirstBatchKeepsAllOfLargeImport(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "removal-skips-imported-batches")
	importAfterScanSnapshot(t, 825*time.Millisecond, func(message string) { bug.Errorf("%s", message) })
}
