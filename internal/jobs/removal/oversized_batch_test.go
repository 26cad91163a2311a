// This test writes over 16 MiB of index entries, which is slow under the race detector.

//go:build !race

package removal_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/table"
)

// The deletion is paused in the scan for its first batch, or after that batch. The members that
// are added meanwhile have index entries that exceed txn.MaxSize, so no transaction can cover them.
func TestPausedDeletionCoversAllOrNoneOfOversizedAddition(t *testing.T) {
	const initialCount, addedCount, batchCount = 40, 8500, 10
	for _, isStarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isStarted=", isStarted), func(t *testing.T) {
			t.Parallel()
			runInDatabase(t, func(t *testing.T, d *database) {
				d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
				for id := range initialCount {
					d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint(id), Team: strings.Repeat(".", 900), Profile: strings.Repeat(".", 20<<10)})
				}
				resume, _ := d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error {
					return orgs.DeleteParent(t.Context(), db, "acme", withStalledJobID)
				}, nil, func() {
					if time.Sleep(300 * time.Millisecond); isStarted {
						d.waitForUnfinishedJob()
					}
				})
				if _, err := admin.GetJob(t.Context(), d.db, "stalled"); errors.Is(err, ledger.ErrNotFound) == isStarted || d.countMembers(d.db) == 0 {
					t.Fatalf("err=%v, expected remaining members and isStarted=%t at the pause", err, isStarted)
				}
				for batchIndex := range batchCount {
					d.commitWrites(func(tx *ledger.Tx) {
						for id := initialCount + batchIndex; id < initialCount+addedCount; id += batchCount {
							members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprintf("%01000d", id), Team: strings.Repeat(".", 1000)})
						}
					})
				}
				d.requireError(resume(), nil)
				d.requireIntact(map[bool]int{true: addedCount}[isStarted])
			}, withSmallBatches, func(settings *config.Config) { settings.MaxInlineValueSize = 512 })
		})
	}
}
