package service_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestWebhookEventsOfOneTransactionHaveDistinctIDs(t *testing.T) {
	auditLog := table.NewLog[string, map[string]string]("audit", table.InGroup(table.NewGroup[string]("org")))
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		r, slugs := newReceiver(), []string{"first", "second", "third"}
		defer f.startWebhook(0, r)()
		r.requireSlugs(t)
		commit, err := f.instances[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			for _, slug := range slugs {
				auditLog.AppendRecord(tx, "acme", map[string]string{"slug": slug})
			}
			return nil
		})
		requireNoError(t, err)
		r.requireSlugs(t, slugs...)
		id := commit.TransactionID.String() // Receivers have seen this ID of a transaction's first event.
		if ids, expected := slices.Sorted(maps.Values(r.idsBySlug)), []string{id, id + "-1", id + "-2"}; !slices.Equal(ids, expected) {
			t.Errorf("ids=%q, expected %q", ids, expected)
		}
	})
}
