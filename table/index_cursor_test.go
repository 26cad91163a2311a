package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func (s schema) rebuildTagIndex(t *testing.T, db *ledger.DB) {
	requireSuccess(t, s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()))
	requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{RebuildDropped: true}))
}

func TestCursorOfDroppedIndexHasNoHistory(t *testing.T) {
	s := newSchema("tag")
	dropTable := func(t *testing.T, db *ledger.DB) {
		requireSuccess(t, s.agents.DropTable(t.Context(), db, jobtest.WithNewID()))
	}
	for name, replaceIndex := range map[string]func(*testing.T, *ledger.DB){
		"index rebuilt": s.rebuildTagIndex,
		"table dropped": dropTable,
		"table created again": func(t *testing.T, db *ledger.DB) {
			dropTable(t, db)
			s.insertAgents(t, db, 3, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				reader, operator, query := d.openDatabase(), d.openDatabase(), table.Query{Prefix: tuple.Tuple{"linux"}, Limit: 1}
				s.insertAgents(t, operator, 3, 1)
				cursor := requireResult(s.byTag.ListPage(t.Context(), reader, query, ""))(t).Cursor
				replaceIndex(t, operator)
				for _, db := range []*ledger.DB{reader, operator} {
					requireError(t, getError(s.byTag.ListPage(t.Context(), db, query, cursor)), ledger.ErrHistoryUnavailable)
					requireError(t, getError(s.byTag.ListPage(t.Context(), db, table.Query{}, cursor)), ledger.ErrInvalidArgument)
				}
			})
		})
	}
}

func TestCursorOfRebuiltIndexContinuesOnInstanceWithEarlierCatalog(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, reader, operator, query := newSchema("tag"), d.openDatabase(), d.openDatabase(), table.Query{Prefix: tuple.Tuple{"linux"}, Limit: 2}
		s.insertAgents(t, operator, 3, 1)
		requireResult(s.byTag.ListPage(t.Context(), reader, query, ""))(t)
		s.rebuildTagIndex(t, operator)
		cursor := requireResult(s.byTag.ListPage(t.Context(), operator, query, ""))(t).Cursor
		if page := requireResult(s.byTag.ListPage(t.Context(), reader, query, cursor))(t); len(page.Records) != 1 || page.Records[0].Key.Number != 2 {
			t.Fatalf("records=%v, expected only agent 2", page.Records)
		}
	})
}
