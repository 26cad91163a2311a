package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

var shortHistory = ledger.Retention{HistoryAge: time.Minute}

func (d *database) protectTimestamp(db *ledger.DB, prefix string, timestamp ledger.Timestamp) *removal.Protection {
	d.t.Helper()
	protection, err := removal.NewRemover(engine.UnwrapHandle(db)).ProtectTimestamp(d.t.Context(), keyrange.Set{keyrange.ForPrefix(prefix)}, uint64(timestamp))
	d.requireError(err, nil)
	return protection
}

func TestProtectionKeepsOnlyItsKeysUntilRelease(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue("b/1", "first")
		first := d.putValue("a/1", "first")
		protection := d.protectTimestamp(d.db, keyrange.UserNamespace+"a/", first)
		d.putValue("a/1", "second")
		d.putValue("b/1", "second")
		time.Sleep(4 * policy.ProtectionDuration)
		d.applyRetention("a/", ledger.Retention{MaxAge: time.Minute})
		d.applyRetention("b/", shortHistory)
		d.requireError(d.getReadError("a/1"), ledger.ErrNotFound)
		d.requireError(d.getReadError("a/1", ledger.AsOf(first)), nil)
		d.requireError(d.getReadError("b/1", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
		protection.Release(t.Context())
		d.applyRetention("a/", ledger.Retention{MaxAge: time.Minute})
		d.requireError(d.getReadError("a/1", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
	})
}

func TestProtectionOfUnreachableInstanceExpiresAtAnyClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{0, -1000 * time.Hour, 1000 * time.Hour} {
		runInDatabase(t, func(_ *testing.T, d *database) {
			first, holder := d.putValue("a/1", "first"), d.openInstance()
			d.putValue("a/1", "second")
			holder.SetClockOffset(offset)
			d.protectTimestamp(holder.DB, "", first)
			holder.DisconnectStore()
			for _, expected := range []error{nil, nil, ledger.ErrHistoryUnavailable} {
				d.applyRetention("a/", shortHistory)
				d.requireError(d.getReadError("a/1", ledger.AsOf(first)), expected)
				time.Sleep(policy.ProtectionDuration * 3 / 5)
			}
		})
	}
}

// A restore must fail before its first write, not when the paused pass resumes.
func TestProtectionFinishesEarlierTrim(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		first, second := d.putValue("a/1", "first"), uint64(d.putValue("a/1", "second"))
		partitions := engine.UnwrapHandle(d.db).GetResolver().Partitions
		trim := registry.Trim{Scope: registry.Scope{Keys: keyrange.ForPrefix(keyrange.UserNamespace)}, MaxTimestamp: second, MaxEndTimestamp: second}
		_, err := registry.NewRegistry(partitions.Store, partitions.Directory.Names).BeginTrim(t.Context(), trim)
		d.requireError(err, nil)
		d.protectTimestamp(d.db, "", first)
		d.requireError(d.getReadError("a/1", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
	})
}
