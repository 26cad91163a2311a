package removal_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// The erasure finds no version, because a pass has trimmed them all. Only the full export still has them.
func TestIncrementCarriesErasureOfTrimmedVersions(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, key := t.Context(), memberKey{"acme", 1}
		d.putMember(key, member{Email: "secret@test"})
		d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, key) })
		var full, increment bytes.Buffer
		report, err := admin.ExportRecords(ctx, d.db, &full, admin.ExportOptions{History: true})
		time.Sleep(time.Hour)
		d.requireError(errors.Join(err, members.DeclareRetention(d.db, shortHistory), d.db.ApplyRetention(ctx), orgs.EraseParent(ctx, d.db, "acme")), nil)
		_, err = admin.ExportRecords(ctx, d.db, &increment, admin.ExportOptions{History: true, Since: report.Timestamp})
		d.requireError(err, nil)
		restored := &database{Database: ledgertest.NewDatabase(t), t: t}
		_, err = admin.ImportRecords(ctx, restored.GetStore(), bytes.NewReader(full.Bytes()), admin.ImportOptions{Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}})
		d.requireError(err, nil)
		restored.requireSecretCount(0)
	})
}
