package removal_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// The index has its own partition and most writes of each transaction, so the commit records have the keys of its entries.
func TestErasureKeepsTokenOfOtherParent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		tagged := table.NewTable[memberKey, []string]("tagged", table.InGroup(orgs))
		table.NewUniqueMultivaluedIndex(tagged, "tag", func(_ memberKey, tags []string) []string { return tags })
		d.commitWrites(func(tx *ledger.Tx) { tagged.PutRecord(tx, stalledMember, nil) })
		partitions, indexStart := engine.UnwrapHandle(d.db).GetResolver().Partitions, keyrange.TableNamespace+"x"
		view, err := partitions.LoadHead(t.Context(), indexStart, partitions.RequireFresh())
		d.requireError(err, nil)
		d.requireError(partitions.Maintenance.SplitHead(t.Context(), view, []string{indexStart}), nil)
		time.Sleep(time.Minute)

		writer, connection := d.openScriptedInstance()
		connection.SuspendRequests(func(request scenario.Request) bool {
			return request.Method == scenario.MethodPut && request.Name == partitions.GetHeadName(indexStart)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err = writer.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tagged.PutRecord(tx, memberKey{"globex", 1}, []string{"a", "b", "c"})
			return nil
		})
		unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err)
		if !isUnknown {
			t.Fatalf("err=%v, expected an unknown outcome", err)
		}
		d.commitWrites(func(tx *ledger.Tx) { tagged.PutRecord(tx, stalledMember, []string{"d", "e", "f"}) })
		d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		if _, isCommitted, err := d.openInstance().ResolveToken(t.Context(), unknown.Token); err != nil || isCommitted {
			t.Errorf("isCommitted=%t err=%v, expected an aborted transaction", isCommitted, err)
		}
	})
}
