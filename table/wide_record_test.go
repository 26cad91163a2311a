package table_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRecordAboveEntryLimitIsImportedAndRestored(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, s, db := t.Context(), newSchema("tag"), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, newTaggedAgent(2100)))
		second := table.NewMultivaluedIndex(s.agents, "copy", func(_ agentKey, a agent) []string { return a.Tags })
		requireSuccess(t, second.BuildIndex(ctx, db, table.BuildOptions{}))
		built := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, agentKey{firstKey.Org, 99}, agent{}) }))(t)
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, db, firstKey.Org, &export, table.ExportOptions{}))(t)
		for _, writeParent := range []func() (table.ChangeReport, error){
			func() (table.ChangeReport, error) {
				return Orgs.RestoreParent(ctx, db, firstKey.Org, built.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()})
			},
			func() (table.ChangeReport, error) {
				return Orgs.ImportParent(ctx, db, firstKey.Org, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()})
			},
		} {
			requireSuccess(t, Orgs.DeleteParent(ctx, db, firstKey.Org, jobtest.WithNewID()))
			requireResult(writeParent())(t)
			if record := requireResult(s.agents.LoadRecord(ctx, db, firstKey))(t); len(record.Value.Tags) != 2100 {
				t.Fatalf("the record has %d tags, expected 2100", len(record.Value.Tags))
			}
			s.requireConsistentIndexes(t, db, 2)
		}
	})
}

func TestRecordThatFailsBuildIsNamedAndReplaceable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("tag"), d.openDatabase()
		requireSuccess(t, newSchema().putAgent(t, db, firstKey, newTaggedAgent(ledger.MaxTransactionReads+1)))
		err := s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{})
		if requireError(t, err, ledger.ErrTooLarge); !strings.Contains(err.Error(), firstKey.Org) {
			t.Errorf("err=%v, expected the record's key", err)
		}
		requireSuccess(t, s.putAgent(t, db, firstKey, newTaggedAgent(3)))
		requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{}))
		s.requireConsistentIndexes(t, db, 1)
	})
}
