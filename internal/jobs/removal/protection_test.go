package removal_test

import (
	"io"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/table"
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

// A restore must fail before its first write, not when the paused pass resumes. The pass may also be dead, and its policy a mistake.
func TestReadersFinishNoEarlierTrim(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		first, second := d.putMember(memberKey{"acme", 1}, member{Email: "first"}), uint64(d.putMember(memberKey{"acme", 1}, member{Email: "second"}).Timestamp)
		partitions := engine.UnwrapHandle(d.db).GetResolver().Partitions
		policies := registry.NewRegistry(partitions.Store, partitions.Directory.Names)
		trim := registry.Trim{Scope: registry.Scope{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g")}, MaxTimestamp: second, MaxEndTimestamp: second}
		_, err := policies.BeginTrim(t.Context(), trim)
		d.requireError(err, nil)
		time.Sleep(time.Minute)
		d.expectRefusal(ledger.ErrHistoryUnavailable, "unfinished retention pass")(d.restoreParent("acme", first, table.RestoreOptions{}))
		d.requireError(getError(admin.ExportRecords(t.Context(), d.db, io.Discard, admin.ExportOptions{AsOf: first.Timestamp})), nil)
		d.requireError(getError(policies.ExtendPolicies(t.Context(), registry.Policy{Scope: trim.Scope, Ages: registry.Ages{ValueAge: time.Hour, VersionAge: time.Hour, EndAge: time.Hour}})), nil)
		d.expectReport(1, 0, 0)(d.restoreParent("acme", first, table.RestoreOptions{}))
	})
}
