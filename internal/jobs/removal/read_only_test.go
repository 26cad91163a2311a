package removal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
)

func (d *database) countVersions(key string) (count int) {
	for entry, err := range d.db.ScanHistory(d.t.Context(), key, ledger.HistoryQuery{}) {
		if d.requireError(err, nil); entry.Exists {
			count++
		}
	}
	return count
}

// The instance of the pass loses the store at each of its steps, while the database becomes read-only.
func TestReadOnlyDatabaseKeepsItsHistory(t *testing.T) {
	for delay, expectedCount := time.Duration(0), 2; expectedCount > 1 && !t.Failed(); delay += 20 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putValue("config", "correct")
			d.putValue("config", "wrong")
			time.Sleep(time.Hour)
			trimmer := d.openInstance()
			d.requireError(trimmer.DeclareRetention("config", ledger.Retention{HistoryAge: time.Minute}), nil)
			time.Sleep(delay)
			trimmer.DisconnectStore()
			d.requireError(admin.SetReadOnly(t.Context(), d.db, true), nil)
			expectedCount = d.countVersions("config")
			trimmer.ReconnectStore()
			time.Sleep(time.Minute)
			d.requireError(trimmer.ApplyRetention(t.Context()), ledger.ErrReadOnly)
			if count := d.countVersions("config"); count != expectedCount {
				t.Errorf("delay=%v: versionCount=%d, expected %d", delay, count, expectedCount)
			}
			d.requireError(errors.Join(admin.SetReadOnly(t.Context(), d.db, false), trimmer.ApplyRetention(t.Context())), nil)
			if count := d.countVersions("config"); count != 1 {
				t.Errorf("delay=%v: versionCount=%d in the writable database, expected 1", delay, count)
			}
		})
	}
}
