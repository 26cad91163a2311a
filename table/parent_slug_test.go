package table_test

import (
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRestoreWithSchemaOfManualKeepsSlugsUnique(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db := t.Context(), ledgertest.OpenDatabase(t)
		published := requireResult(publishConfig(ctx, db, "production", ConfigKey{ChannelKey{"acme", "stable"}, 1}, ""))(t)
		requireSuccess(t, Orgs.DeleteParent(ctx, db, "acme", jobtest.WithNewID()))
		requireResult(publishConfig(ctx, db, "production", ConfigKey{ChannelKey{"globex", "stable"}, 1}, ""))(t)
		requireError(t, getError(Orgs.RestoreParent(ctx, db, "acme", published.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()})), ledger.ErrKeyExists)
		requireError(t, getError(Active.LoadRecord(ctx, db, ChannelKey{"acme", "stable"})), ledger.ErrNotFound)

		requireSuccess(t, Orgs.DeleteParent(ctx, db, "globex", jobtest.WithNewID()))
		requireResult(Orgs.RestoreParent(ctx, db, "acme", published.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()}))(t)
		if slug := requireResult(SlugsByName.LoadRecord(ctx, db, "production"))(t); slug.Key.Org != "acme" {
			t.Errorf("the slug belongs to %q, expected \"acme\"", slug.Key.Org)
		}
	})
}
