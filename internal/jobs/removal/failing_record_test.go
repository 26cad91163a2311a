package removal_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

var largeSecret = "secret@test" + strings.Repeat(".", 5000)

// damageLargeSecret overwrites the object of largeSecret, and replaces d.db with an instance that has not cached it.
func (d *database) damageLargeSecret() {
	d.t.Helper()
	name := d.searchStore().ObjectNames["secret@test"]
	object, err := d.GetStore().GetObject(d.t.Context(), name, objectstore.NoETag)
	d.requireError(err, nil)
	_, err = d.GetStore().PutObject(d.t.Context(), name, object.Body[:len(object.Body)-1], object.ETag)
	d.requireError(err, nil)
	d.db = d.openInstance().DB
}

func TestDamagedValueExpires(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.putValue("a/1", largeSecret)
		d.putValue("a/2", "intact")
		d.damageLargeSecret()
		time.Sleep(2 * time.Hour)
		d.applyRetention("a/", ledger.Retention{MaxAge: time.Hour})
		d.requireError(d.getReadError("a/1"), ledger.ErrNotFound)
		d.requireError(d.getReadError("a/2"), ledger.ErrNotFound)
	})
}

func TestRecordThatCannotExpireStopsNoOtherRemoval(t *testing.T) {
	changed := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	table.NewUniqueIndex(changed, "email", func(_ memberKey, m member) string { return strings.ToLower(m.Email) })
	table.NewIndex(changed, "team", func(_ memberKey, m member) string { return m.Team })
	for expected, declaration := range map[error]*table.Table[memberKey, member]{ledger.ErrCorrupt: members, table.ErrSchemaMismatch: changed} {
		runInDatabase(t, func(t *testing.T, d *database) {
			first := d.insertMembers("acme", 20)
			d.putMember(memberKey{"acme", 7}, member{Email: "Ann@test", Profile: largeSecret})
			if d.putValue("a/1", "value"); declaration == members {
				d.damageLargeSecret()
			}
			time.Sleep(2 * time.Hour)
			db, retention := d.openInstance().DB, ledger.Retention{MaxAge: time.Hour}
			d.requireError(errors.Join(declaration.DeclareRetention(db, retention), db.DeclareRetention("a/", retention)), nil)
			d.requireError(db.ApplyRetention(t.Context()), expected)
			for _, id := range []int{0, 19} {
				_, err := members.LoadRecord(t.Context(), d.db, memberKey{"acme", id})
				d.requireError(err, ledger.ErrNotFound)
			}
			_, err := members.LoadRecord(t.Context(), d.db, memberKey{"acme", 7}, ledger.AsOf(first.Timestamp))
			d.requireError(err, ledger.ErrHistoryUnavailable)
			d.requireError(d.getReadError("a/1"), ledger.ErrNotFound)
		})
	}
}

func TestFailingPolicySkipsNoScheduledSweep(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue("a/1", "value")
		d.runInstance(func(db *ledger.DB) error { return db.EraseKey(t.Context(), "b", jobtest.WithNewID()) })
		attempt := head.Attempt{ID: tree.TransactionID{1}, PrimaryKey: makeEmailEntryRange("secret@test").Start, BaseRevision: 1}
		_, _, err := engine.UnwrapHandle(d.db).GetResolver().AbortAttempt(t.Context(), attempt)
		d.requireError(errors.Join(err, admin.SetReadOnly(t.Context(), d.db, true)), nil)
		time.Sleep(2 * time.Hour)
		d.requireSecretCount(1)
		db := d.openInstance().DB
		d.requireError(errors.Join(db.DeclareRetention("a/", ledger.Retention{MaxAge: time.Hour}), db.ApplyRetention(t.Context())), ledger.ErrReadOnly)
		d.requireSecretCount(0)
	})
}
