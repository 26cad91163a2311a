package removal_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestErasureKeepsEarlierStatesOfOtherIndexValues(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx := t.Context()
		d.putMember(memberKey{"acme", 1}, member{Email: "ada", Team: "sales"})
		earlier := ledger.AsOf(d.putMember(memberKey{"globex", 1}, member{Email: "bob", Team: "support"}).Timestamp)
		d.requireError(members.EraseRecord(ctx, d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		for email, expected := range map[string]error{"ada": ledger.ErrHistoryUnavailable, "bob": nil} {
			_, err := membersByEmail.LoadRecord(ctx, d.db, email, earlier)
			d.requireError(err, expected)
		}
		for _, prefix := range []tuple.Tuple{nil, {"sales"}} {
			_, err := membersByTeam.LoadRange(ctx, d.db, table.Query{Prefix: prefix}, earlier)
			d.requireError(err, ledger.ErrHistoryUnavailable)
		}
		if listed, err := membersByTeam.LoadRange(ctx, d.db, table.Query{Prefix: tuple.Tuple{"support"}}, earlier); err != nil || len(listed) != 1 {
			t.Fatalf("records=%v err=%v, expected the member of the other team", listed, err)
		}
	})
}

func TestReaderThatAcceptsErasuresGetsStubsAndContinues(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx := t.Context()
		d.putValue("a", "secret")
		d.putValue("b/1", "secret")
		snapshot := read.NewSnapshot(uint64(d.putValue("c", "kept")))
		d.requireError(errors.Join(d.db.EraseKey(ctx, "a", jobtest.WithNewID()), d.db.EraseRange(ctx, ledger.KeyRange{Prefix: "b/"}, jobtest.WithNewID())), nil)
		reader := engine.UnwrapHandle(d.db).GetReader()
		reader.AcceptsErasures = true
		var entries []string
		err := reader.ScanEntries(ctx, read.Scan{Keys: keyrange.ForPrefix(keyrange.UserNamespace)}, read.Options{AsOf: snapshot}, func(entry tree.Entry) bool {
			entries = append(entries, fmt.Sprint(entry.Key[1:], "=", entry.Value, read.DescribeRemoval(&entry)))
			return true
		})
		if expected := []string{"a=erased", "c=kept"}; err != nil || !slices.Equal(entries, expected) {
			t.Fatalf("entries=%q err=%v, expected %q", entries, err, expected)
		}
	})
}
