package removal_test

import (
	"errors"
	"fmt"
	"regexp"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestErasureLeavesNoHashOfDuplicateValue(t *testing.T) {
	hashValue := func(value string) uint64 {
		encoded, _ := tuple.EncodeTuple(tuple.Tuple{value}) // A string is supported.
		return indexing.HashValue(encoded)
	}
	const duplicate = "ada@test"
	var colliding string
	for number := 0; colliding == "" || indexing.ShortenHash(hashValue(colliding)) != indexing.ShortenHash(hashValue(duplicate)); number++ {
		colliding = fmt.Sprint(number)
	}
	for _, dropsIndex := range []bool{false, true} {
		runInDatabase(t, func(t *testing.T, d *database) {
			ctx, older, users := t.Context(), table.NewTable[int, string]("users"), table.NewTable[int, string]("users")
			byEmail := table.NewUniqueIndex(users, "email", func(_ int, email string) string { return email })
			putUser := func(users *table.Table[int, string], id int, email string) error {
				return getError(d.db.RunTransaction(ctx, func(tx *ledger.Tx) error { users.PutRecord(tx, id, email); return nil }))
			}
			d.requireError(errors.Join(putUser(older, 1, duplicate), putUser(older, 2, duplicate)), nil)
			if err := byEmail.BuildIndex(ctx, d.db, table.BuildOptions{RefuseOlderWriters: true}); !errors.As(err, new(*table.DuplicatesError)) {
				t.Fatalf("err=%v, expected duplicates", err)
			}
			d.requireError(putUser(users, 3, duplicate), table.ErrIndexNotReady)
			d.requireError(putUser(users, 3, colliding), nil)
			if dropsIndex {
				d.requireError(users.DropIndex(ctx, d.db, "email", jobtest.WithNewID()), nil)
			} else {
				d.requireError(users.EraseRecord(ctx, d.db, 1, jobtest.WithNewID()), nil)
				d.requireError(putUser(users, 4, duplicate), table.ErrIndexNotReady)
				d.requireError(users.EraseRecord(ctx, d.db, 2, jobtest.WithNewID()), nil)
			}
			if report, err := remnants.SearchStore(ctx, d.GetStore(), regexp.MustCompile(fmt.Sprint(hashValue(duplicate)))); err != nil || len(report.ObjectNames) > 0 {
				t.Errorf("objects=%v err=%v, expected none with the hash", report.ObjectNames, err)
			}
		})
	}
}
