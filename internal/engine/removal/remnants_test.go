package removal_test

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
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
		d.requireError(d.db.EraseKey(t.Context(), "a"), nil)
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
		d.requireError(accounts.DropTable(t.Context(), d.db), nil)
		d.requireSecretCount(0)
	}, withSmallNodes)
}

func TestErasureLeavesNoIdentifierInStartKey(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const lower, upper = "user/adalovelace/email", "user/adalovelace/phone"
		bug := knownbug.ExpectFailure(t, "start-key-keeps-identifier")
		d.putValue(lower, "1")
		d.putValue(upper, "1")
		if start, isAllowed := head.FindStartKey(keyrange.UserNamespace+lower, keyrange.UserNamespace+upper); isAllowed {
			d.splitHead(start)
		}
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "user/"}), nil)
		report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile("adalovelace"))
		if d.requireError(err, nil); len(report.ObjectNames) > 0 {
			bug.Errorf("objects=%v, expected none with the user name", report.ObjectNames)
		}
	})
}

func TestErasureKeepsEarlierLookupOfOtherValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug := knownbug.ExpectFailure(t, "erasure-hides-other-reads")
		earlier := ledger.AsOf(d.putMember(memberKey{"acme", 1}, member{Email: "ada"}).Timestamp)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}), nil)
		if _, err := membersByEmail.LoadRecord(t.Context(), d.db, "unused", earlier); errors.Is(err, ledger.ErrHistoryUnavailable) {
			bug.Errorf("err=%v, expected ErrNotFound", err)
		} else {
			d.requireError(err, ledger.ErrNotFound)
		}
	})
}
