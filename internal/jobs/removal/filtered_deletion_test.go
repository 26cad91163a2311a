package removal_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Version 0.4 deleted a large parent with one filtered range deletion for each index, which a head may still hold.
// The parent "acme" is a prefix of "acme2" as text, and both index values of "acme2" equal its name.
func TestFilteredRangeDeletionDeletesOnlyEntriesOfItsParent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const recordCount = 300
		d.putMember(memberKey{"acme2", 1}, member{Email: "acme", Team: "acme"})
		before := d.insertMembers("acme", recordCount)
		export := d.exportParent("acme", table.ExportOptions{})
		parentKey, keyErr := tuple.EncodeTuple(tuple.Tuple{"acme"})
		prefix, prefixErr := orgs.GetKeyPrefix("acme")
		d.requireError(errors.Join(keyErr, prefixErr), nil)
		d.commitWrites(func(tx *ledger.Tx) {
			transaction := engine.UnwrapHandle(tx).GetTransaction()
			// The record key is the value of an entry of "email", and follows two elements in the key of one of "team".
			transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(catalog.GetEntryPrefix(1)), Filter: head.EntryFilter("\x00" + parentKey)})
			transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(catalog.GetEntryPrefix(2)), Filter: head.EntryFilter("\x02" + parentKey)})
			transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(keyrange.TableNamespace + prefix)})
		})
		d.requireIntact(1)
		d.requireError(admin.FinalizeUpgrade(t.Context(), d.db), nil)
		time.Sleep(time.Minute) // Compaction stores the tombstones.
		d.requireIntact(1)
		d.expectReport(recordCount, 0, 0)(d.restoreParent("acme", before, table.RestoreOptions{}))
		d.requireParent("acme", export)
		d.requireIntact(recordCount + 1)
	}, withSmallNodes, func(settings *config.Config) { settings.CreationFormatVersion = 2 })
}
