package table_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// secondCount reads 30, its former notation, and writes "30s".
type secondCount int

func (s secondCount) MarshalJSON() ([]byte, error) {
	return []byte(`"` + strconv.Itoa(int(s)) + `s"`), nil
}

func (s *secondCount) UnmarshalJSON(data []byte) error {
	count, err := strconv.Atoi(strings.Trim(string(data), `"s`))
	*s = secondCount(count)
	return err
}

func TestRecordInFormerNotationStaysWritableAfterUntypedPut(t *testing.T) {
	type probe struct {
		Owner    string
		Interval secondCount
	}
	bug, db := knownbug.ExpectFailure(t, "untyped-put-raises-schema-version"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, table.NewTable[string, struct{ Interval int }]("probes"), struct{ Interval int }{30}))
	probes := table.NewTable[string, probe]("probes", table.WithSchemaVersion(1, "Interval"))
	requireSuccess(t, insertZeroValue(t, db, probes, "other"))
	untyped := requireResult(table.OpenCollection(t.Context(), db, "probes", table.KindTable))(t)
	requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		return untyped.ReplaceRecord(tx, tuple.Tuple{"key"}, []byte(`{"Owner":"bob","Interval":30}`))
	}))(t)
	if err := putValue(t, db, probes, probe{"carol", 30}); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
		bug.Errorf("PutRecord: %v, expected a commit", err)
	}
}
