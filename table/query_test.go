package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type rateKey struct {
	Org  string
	Rate float32
}

func TestQueryConvertsLiteralsToKeyType(t *testing.T) {
	db, rates := ledgertest.OpenDatabase(t), table.NewTable[rateKey, int]("rates", table.InGroup(Orgs))
	byRate := table.NewIndex(rates, "rate", func(key rateKey, _ int) rateKey { return key })
	commit := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for _, rate := range []float32{0.1, 0.7, 2} {
			rates.PutRecord(tx, rateKey{"acme", rate}, 1)
		}
	}))(t)
	// float32(0.1) is above the float64 0.1, and float32(0.7) is below 0.7.
	for _, test := range []struct {
		query    table.Query
		expected float32
	}{
		{table.Query{Prefix: tuple.Tuple{"acme", 0.1}}, 0.1},
		{table.Query{Prefix: tuple.Tuple{"acme", 2}}, 2},
		{table.Query{Prefix: tuple.Tuple{"acme"}, End: tuple.Tuple{"acme", 0.7}}, 0.1},
		{table.Query{Prefix: tuple.Tuple{tuple.TextPrefix("ac")}, Start: tuple.Tuple{"acme", 0.7}, End: tuple.Tuple{"acme", 1}}, 0.7},
	} {
		results := map[string][]table.Record[rateKey, int]{
			"table": requireResult(rates.LoadRange(t.Context(), db, test.query))(t),
			"index": requireResult(byRate.LoadRange(t.Context(), db, test.query))(t),
			"feed":  nil,
		}
		for batch, err := range rates.FollowChanges(t.Context(), db, test.query, ledger.FeedOptions{Until: commit.Timestamp}) {
			requireSuccess(t, err)
			results["feed"] = append(results["feed"], batch.Changes...)
		}
		for name, records := range results {
			if len(records) != 1 || records[0].Key.Rate != test.expected {
				t.Errorf("%s: query=%+v records=%v, expected only the rate %v", name, test.query, records, test.expected)
			}
		}
	}
}

func TestBoundOutsidePrefixIsRefused(t *testing.T) {
	ctx, db, rates := t.Context(), ledgertest.OpenDatabase(t), table.NewTable[rateKey, int]("rates", table.InGroup(Orgs))
	byRate := table.NewIndex(rates, "rate", func(key rateKey, _ int) rateKey { return key })
	for _, bound := range []string{"a", "acm", "s"} {
		for _, query := range []table.Query{{Start: tuple.Tuple{bound}}, {End: tuple.Tuple{bound}}} {
			query.Prefix = tuple.Tuple{"acme"}
			requireError(t, getError(rates.LoadRange(ctx, db, query)), ledger.ErrInvalidArgument)
			requireError(t, getError(byRate.ListPage(ctx, db, query, "")), ledger.ErrInvalidArgument)
			requireError(t, rates.WaitForChange(ctx, db, query), ledger.ErrInvalidArgument)
			requireError(t, getError(collectRecords(rates.FollowChanges(ctx, db, query, ledger.FeedOptions{}))), ledger.ErrInvalidArgument)
		}
		for _, query := range []ledger.Query{{Start: bound}, {End: bound}, {After: bound}} {
			query.Prefix = "acme/"
			requireError(t, getError(db.GetRange(ctx, query)), ledger.ErrInvalidArgument)
			requireError(t, db.WaitForChange(ctx, query), ledger.ErrInvalidArgument)
		}
		_, err := commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "acme/", Start: bound}) })
		requireError(t, err, ledger.ErrInvalidArgument)
	}
	requireResult(db.GetRange(ctx, ledger.Query{Prefix: "acme/", Start: "acme/", End: "acme0"}))(t)
}
