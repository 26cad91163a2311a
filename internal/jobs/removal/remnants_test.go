package removal_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func TestStaleReadReturnsNoErasedValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		reader, staleness := d.openInstance(), ledger.WithMaxStaleness(time.Hour)
		for _, value := range []string{"secret1@test", "secret2@test"} {
			d.putValue("a", value)
			if cached, err := reader.GetValue(t.Context(), "a", staleness); string(cached) != "secret1@test" {
				t.Fatalf("value=%q err=%v, expected the first one", cached, err)
			}
		}
		d.requireError(d.db.EraseKey(t.Context(), "a", jobtest.WithNewID()), nil)
		_, err := reader.GetValue(t.Context(), "a", staleness)
		d.requireError(err, ledger.ErrNotFound)
	})
}

func TestDroppedTableLeavesNoKey(t *testing.T) {
	accounts := table.NewTable[string, string]("accounts")
	table.NewUniqueIndex(accounts, "alias", func(_, alias string) string { return alias })
	runInDatabase(t, func(t *testing.T, d *database) {
		d.splitHead(head.IndexEntryPrefix)
		for index := range 30 {
			d.commitWrites(func(tx *ledger.Tx) {
				accounts.PutRecord(tx, fmt.Sprintf("secret%d@test", index/2), fmt.Sprintf("secret%dalias@test", index))
			})
		}
		d.requireError(accounts.DropTable(t.Context(), d.db, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	}, withSmallNodes)
}

func TestErasureKeepsEarlierLookupOfOtherValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		earlier := ledger.AsOf(d.putMember(memberKey{"acme", 1}, member{Email: "ada"}).Timestamp)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "ada", earlier)), ledger.ErrHistoryUnavailable)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "unused", earlier)), ledger.ErrNotFound)
		d.requireError(getError(membersByEmail.LoadRecord(t.Context(), d.db, "anna")), ledger.ErrNotFound)
		expectation := knownbug.ExpectFailure(t, "erasure-hides-other-reads")
		if _, err := membersByEmail.LoadRecord(t.Context(), d.db, "anna", earlier); errors.Is(err, ledger.ErrHistoryUnavailable) {
			expectation.Errorf("err=%v, expected ErrNotFound for a value with the first byte of the erased one", err)
		} else {
			d.requireError(err, ledger.ErrNotFound)
		}
	})
}
