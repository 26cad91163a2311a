package removal_test

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
)

func TestDroppedIndexLeavesNoKey(t *testing.T) {
	accounts := table.NewTable[int, int]("accounts")
	table.NewUniqueIndex(accounts, "alias", func(_, number int) string { return fmt.Sprintf("secret%d@test", number) })
	runInDatabase(t, func(t *testing.T, d *database) {
		listObjectNames := func() []string {
			report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile(regexp.QuoteMeta(head.IndexEntryPrefix)+`(?s).{1,4}secret`))
			d.requireError(err, nil)
			return slices.Collect(maps.Values(report.ObjectNames))
		}
		for number := range 30 {
			d.commitWrites(func(tx *ledger.Tx) { accounts.PutRecord(tx, number, number) })
		}
		d.requireError(accounts.DropIndex(t.Context(), d.db, "alias", jobtest.WithNewID()), nil)
		if found := listObjectNames(); len(found) > 0 {
			t.Errorf("objects=%v, expected none with an entry key", found)
		}
	}, withSmallNodes)
}

func TestWaitForUnversionedIndexOutlastsReadOnlyState(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		result := make(chan error, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		d.putMember(stalledMember, member{Profile: "earlier"})
		d.requireError(admin.SetReadOnly(ctx, d.db, true), nil)
		go func() { result <- membersByTeam.WaitForChange(ctx, d.db, table.Query{}) }()
		time.Sleep(time.Minute)
		d.requireError(admin.SetReadOnly(ctx, d.db, false), nil)
		hasEndedEarly := len(result) > 0
		d.putMember(stalledMember, member{Profile: "later"})
		if err := <-result; err != nil || hasEndedEarly {
			t.Errorf("err=%v hasEndedEarly=%v, expected a wait until the write", err, hasEndedEarly)
		}
	})
}
