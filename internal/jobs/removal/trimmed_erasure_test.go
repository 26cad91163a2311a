package removal_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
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
		d.requireError(errors.Join(err, members.DeclareRetention(d.db, shortHistory), d.db.ApplyRetention(ctx), orgs.EraseParent(ctx, d.db, "acme", jobtest.WithNewID())), nil)
		_, err = admin.ExportRecords(ctx, d.db, &increment, admin.ExportOptions{History: true, Since: report.Timestamp})
		d.requireError(err, nil)
		restored := &database{Database: ledgertest.NewDatabase(t), t: t}
		_, err = admin.ImportRecords(ctx, restored.GetStore(), bytes.NewReader(full.Bytes()), admin.ImportOptions{JobID: jobtest.NewID(), Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}})
		d.requireError(err, nil)
		restored.requireSecretCount(0)
		// A continuation has no trimmed floors, and version 0.3's import ignores them. Both need the erasure's floor.
		if !hasErasureFloor(t, increment.Bytes()) {
			t.Errorf("the increment has no floor of an erasure with a timestamp:\n%s", &increment)
		}
	})
}

func hasErasureFloor(t *testing.T, export []byte) bool {
	t.Helper()
	for text := range bytes.Lines(export) {
		var line struct {
			Floor struct {
				Removal   head.StoredRemoval `json:"removal"`
				Start     []byte             `json:"start_base64"`
				Timestamp uint64             `json:"timestamp"`
			} `json:"ledger_history_floor"`
		}
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatal(err)
		}
		if erased, _ := head.EncodeRemoval(head.RemovalErased, keyrange.Pattern{}); line.Floor.Removal == erased && line.Floor.Timestamp != 0 && bytes.Contains(line.Floor.Start, []byte("acme")) {
			return true
		}
	}
	return false
}
