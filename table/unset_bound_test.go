package table_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// checkRangeDeletion requires that query selects key, and that each kind of range deletion either deletes it or is refused.
func checkRangeDeletion[K any](t *testing.T, key K, query table.Query, isRefused bool) {
	t.Helper()
	db, records := ledgertest.OpenDatabase(t), table.NewTable[K, int]("records")
	for _, deleteRange := range []func() error{
		func() error {
			return getError(commitWrites(t, db, func(tx *ledger.Tx) { records.DeleteRange(tx, query) }))
		},
		func() error { return records.DeleteRangeInBatches(t.Context(), db, query) },
	} {
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { records.PutRecord(tx, key, 1) }))(t)
		if isRefused {
			requireError(t, deleteRange(), ledger.ErrInvalidArgument)
		} else {
			requireSuccess(t, deleteRange())
		}
		if count := requireResult(records.CountRange(t.Context(), db, query))(t); (count == 1) != isRefused {
			t.Errorf("query=%+v count=%d, expected a record only after a refusal", query, count)
		}
	}
}

func TestRangeDeletionRefusesUnsetBound(t *testing.T) {
	type pair struct{ Org, ID string }
	between := func(start, end any) table.Query { return table.Query{Start: tuple.Tuple{start}, End: tuple.Tuple{end}} }
	checkRangeDeletion(t, "a", between("", "b"), true)
	checkRangeDeletion(t, "a", between(tuple.TextPrefix(""), "b"), true)
	checkRangeDeletion(t, []byte("a"), between([]byte(nil), []byte("b")), true)
	checkRangeDeletion(t, [2]byte{1}, between([2]byte{}, [2]byte{2}), true)
	checkRangeDeletion(t, time.Unix(1, 0), between(time.Time{}, time.Unix(2, 0)), true)
	checkRangeDeletion(t, pair{"a", "a"}, between(pair{}, pair{"b", "b"}), true)
	checkRangeDeletion(t, pair{"a", "a"}, between(pair{Org: "a"}, pair{"a", "b"}), true)
	checkRangeDeletion(t, pair{"a", "a"}, table.Query{Prefix: tuple.Tuple{"a"}, Start: tuple.Tuple{"a", ""}}, true)
	checkRangeDeletion(t, pair{"a", "a"}, table.Query{Prefix: tuple.Tuple{"a", tuple.TextPrefix("")}}, true)
	checkRangeDeletion(t, "a", table.Query{Prefix: tuple.Tuple{struct{}{}}}, true)

	checkRangeDeletion(t, 1, between(0, 2), false)
	checkRangeDeletion(t, pair{"a", "a"}, between(pair{Org: "a"}, pair{Org: "b"}), false)
	checkRangeDeletion(t, pair{"", "a"}, between(pair{"", "a"}, pair{"", "b"}), false)
	checkRangeDeletion(t, pair{"a", "a"}, table.Query{Prefix: tuple.Tuple{"a"}, End: tuple.Tuple{"a", "b"}}, false)
}
