package table_test

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type feedUserKey struct{ Org, Name string }

// feedFixture has one commit for each of two orgs, with every kind of internal key.
type feedFixture struct {
	t       *testing.T
	db      *ledger.DB
	orgs    *table.Group[string]
	users   *table.Table[feedUserKey, string]
	events  *table.Log[string, string]
	visits  *table.Counter[int]
	options ledger.FeedOptions
}

func runFeedTest(t *testing.T, run func(t *testing.T, f *feedFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &feedFixture{t: t, db: ledgertest.OpenDatabase(t), orgs: table.NewGroup[string]("orgs"), visits: table.NewCounter[int]("visits")}
		f.users, f.events = table.NewTable[feedUserKey, string]("users", table.InGroup(f.orgs)), table.NewLog[string, string]("events", table.InGroup(f.orgs))
		table.NewUniqueIndex(f.users, "email", func(_ feedUserKey, email string) string { return email })
		for _, org := range []string{"acme", "globex"} {
			f.commitWrites(func(tx *ledger.Tx) {
				f.users.PutRecord(tx, feedUserKey{org, "ann#"}, "ann@"+org)
				f.events.AppendRecord(tx, org, "joined")
				f.visits.AddValue(tx, '#', 1)
				tx.PutValue("plain", []byte(org))
			}, ledger.WithIdempotencyKey("request"), f.orgs.WithIdempotencyParent(org))
		}
		run(t, f)
	})
}

func (f *feedFixture) commitWrites(write func(*ledger.Tx), options ...ledger.TransactionOption) {
	commit, err := f.db.RunTransaction(f.t.Context(), func(tx *ledger.Tx) error { write(tx); return nil }, options...)
	if err != nil {
		f.t.Fatal(err)
	}
	f.options.Until = commit.Timestamp
}

func formatFeedRecord[K, V any](record table.Record[K, V]) string {
	return fmt.Sprintf("%v=%v %t", record.Key, record.Value, record.Exists)
}

func formatFeedChange(change table.Change) string {
	return fmt.Sprintf("%s %s %v=%s", change.Kind, change.Collection, []any(change.Record.Key), change.Record.Value)
}

func requireFeed[T any](t *testing.T, batches iter.Seq2[ledger.FeedBatch[T], error], format func(T) string, expectedErr error, expected ...string) {
	t.Helper()
	var lines []string
	var lastErr error
	for batch, err := range batches {
		for _, gap := range batch.Gaps {
			lines = append(lines, fmt.Sprintf("gap %s %v", gap.Collection, []any(gap.Prefix)))
		}
		for _, change := range batch.Changes {
			lines = append(lines, format(change))
		}
		lastErr = err
	}
	if !errors.Is(lastErr, expectedErr) || !slices.Equal(lines, expected) {
		t.Fatalf("the feed has %q and error %v, expected %q and %v", lines, lastErr, expected, expectedErr)
	}
}

func TestCollectionFeedsHaveOnlyTheirRecords(t *testing.T) {
	runFeedTest(t, func(t *testing.T, f *feedFixture) {
		f.commitWrites(func(tx *ledger.Tx) { f.users.DeleteRecord(tx, feedUserKey{"acme", "ann#"}) })
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{}, f.options), formatFeedRecord, nil,
			"{acme ann#}=ann@acme true", "{globex ann#}=ann@globex true", "{acme ann#}= false")
		requireFeed(t, f.events.FollowChanges(t.Context(), f.db, table.Query{Prefix: tuple.Tuple{"globex"}}, f.options), formatFeedRecord, nil, "globex=joined true")
		requireFeed(t, f.visits.FollowChanges(t.Context(), f.db, table.Query{}, f.options), formatFeedRecord, nil, "35=1 true", "35=2 true")
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{Limit: 1}, f.options), formatFeedRecord, ledger.ErrInvalidArgument)
	})
}

func TestParentAndDatabaseFeedsHaveNoInternalKeys(t *testing.T) {
	runFeedTest(t, func(t *testing.T, f *feedFixture) {
		f.commitWrites(func(*ledger.Tx) {}, ledger.WithIdempotencyKey("request"), ledger.WithIdempotencyPrefix("plain"))
		requireFeed(t, f.orgs.FollowParent(t.Context(), f.db, "acme", f.options), func(change table.Change) string {
			user, isUser, userErr := f.users.DecodeChange(change)
			event, isEvent, eventErr := f.events.DecodeChange(change)
			return fmt.Sprintf("%t %t %s%s %v", isUser, isEvent, user.Value, event.Value, errors.Join(userErr, eventErr))
		}, nil, "false true joined <nil>", "true false ann@acme <nil>")
		requireFeed(t, table.FollowDatabase(t.Context(), f.db, f.options), formatFeedChange, nil,
			"  [plain]=acme", "counter visits [35]=1", `log orgs/events [acme]="joined"`, `table orgs/users [acme ann#]="ann@acme"`,
			"  [plain]=globex", "counter visits [35]=2", `log orgs/events [globex]="joined"`, `table orgs/users [globex ann#]="ann@globex"`)
	})
}

func TestFeedRefusesCursorOfAnotherCollection(t *testing.T) {
	runFeedTest(t, func(t *testing.T, f *feedFixture) {
		for batch, err := range f.events.FollowChanges(t.Context(), f.db, table.Query{}, f.options) {
			if err != nil {
				t.Fatal(err)
			}
			f.options.Cursor = batch.Cursor
		}
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{}, f.options), formatFeedRecord, ledger.ErrInvalidArgument)
	})
}

func TestFeedNamesErasedParent(t *testing.T) {
	runFeedTest(t, func(t *testing.T, f *feedFixture) {
		if err := errors.Join(f.orgs.EraseParent(t.Context(), f.db, "acme", jobtest.WithNewID()), f.events.EraseStream(t.Context(), f.db, "globex", jobtest.WithNewID())); err != nil {
			t.Fatal(err)
		}
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{}, f.options), formatFeedRecord, ledger.ErrHistoryUnavailable)
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{Start: tuple.Tuple{"b"}}, f.options), formatFeedRecord, nil, "{globex ann#}=ann@globex true")
		f.options.AcceptsRemovals = true
		requireFeed(t, f.users.FollowChanges(t.Context(), f.db, table.Query{}, f.options), formatFeedRecord, nil, "gap orgs [acme]", "{globex ann#}=ann@globex true")
		requireFeed(t, f.orgs.FollowParent(t.Context(), f.db, "globex", f.options), formatFeedChange, nil, "gap orgs/events [globex]", `table orgs/users [globex ann#]="ann@globex"`)
	})
}
