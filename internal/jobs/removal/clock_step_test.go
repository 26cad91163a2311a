package removal_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func runWithoutStoreTime(t *testing.T, script func(t *testing.T, d *database)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t}
		d.db = d.openInstance().DB
		script(t, d)
	})
}

// The clock is ahead between two requests that follow the erasure's start.
func TestErasureSucceedsAfterBackwardClockStep(t *testing.T) {
	for stepRequestNumber, hasStepped := int64(1), true; hasStepped && !t.Failed(); stepRequestNumber++ {
		runWithoutStoreTime(t, func(t *testing.T, d *database) {
			d.putMember(stalledMember, member{Email: "secret@test"})
			var requestCount atomic.Int64
			db, connection := d.openScriptedInstance(func(settings *config.Config) {
				settings.GetWallTime = func() time.Time {
					if requestCount.Load() == stepRequestNumber {
						return time.Now().Add(4 * time.Second)
					}
					return time.Now()
				}
			})
			matchStart := d.matchStoredHead(keyrange.IdempotencyNamespace, func(h *head.Head) bool {
				_, found := h.FindBufferedVersion(keyrange.JobNamespace + "rstalled")
				return found
			})
			connection.SuspendRequests(scenario.MatchAfter(matchStart, func(scenario.Request) bool {
				requestCount.Add(1)
				return false
			}))
			d.requireError(members.EraseRecord(t.Context(), db, stalledMember, withStalledJobID), nil)
			d.requireSecretCount(0)
			if hasStepped = requestCount.Load() > stepRequestNumber; requestCount.Load() == 0 {
				t.Fatal("no PUT has stored the job's record")
			}
		})
	}
}

func TestOwnTimestampIsReadableAfterBackwardClockStep(t *testing.T) {
	runWithoutStoreTime(t, func(t *testing.T, d *database) {
		d.putValue("a", "earlier")
		instance := d.openInstance()
		instance.SetClockOffset(time.Hour)
		timestamp := instance.GetTimestamp()
		instance.SetClockOffset(0)
		for range 2 {
			if value, err := instance.GetValue(t.Context(), "a", ledger.AsOf(timestamp)); string(value) != "earlier" {
				t.Fatalf("value=%q err=%v, expected the value that precedes the timestamp", value, err)
			}
			d.putValue("a", "later")
		}
		_, err := instance.GetValue(t.Context(), "a", ledger.AsOf(timestamp+ledger.Timestamp(time.Minute.Microseconds())))
		d.requireError(err, ledger.ErrInvalidArgument)
	})
}
