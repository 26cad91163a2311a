package removal_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// matchStoredHead selects the PUTs of the head at start whose content satisfies isSelected.
func (d *database) matchStoredHead(start string, isSelected func(*head.Head) bool) scenario.Matcher {
	matchPut := d.matchHeadPut(start)
	return func(request scenario.Request) bool {
		if !matchPut(request) {
			return false
		}
		h, err := head.DecodeAnyHead(request.Body)
		return err == nil && isSelected(h)
	}
}

// A second instance compacts the whole index, in turns with the purge of the erasure, and is cut off once that purge has ended.
// Its cursor is the first key of a leaf, which in these layouts is an erased entry.
func TestErasureLeavesNoEntryInCursorOfOtherCompaction(t *testing.T) {
	accounts, entries := table.NewTable[memberKey, string]("accounts", table.InGroup(orgs)), keyrange.ForPrefix(head.IndexEntryPrefix)
	table.NewUniqueIndex(accounts, "email", func(_ memberKey, email string) string { return email })
	hasErasurePurge := func(h *head.Head) bool {
		return slices.ContainsFunc(h.Purges, func(purge head.Purge) bool { return purge.Removal == head.RemovalErased })
	}
	trimIndex := func(ctx context.Context, db *ledger.DB) error {
		purge := head.Purge{Ranges: keyrange.Set{entries}, Scope: entries, Removal: head.RemovalTrimmed, MaxEndTimestamp: uint64(db.GetTimestamp())}
		return removal.NewRemover(engine.UnwrapHandle(db)).TrimVersions(ctx, purge)
	}
	deleteOtherParent := func(ctx context.Context, db *ledger.DB) error {
		return orgs.DeleteParent(ctx, db, "initech", jobtest.WithNewID())
	}
	// DeleteParent adds no range deletion to the head of this index.
	deleteIndexRange := func(ctx context.Context, db *ledger.DB) error {
		return removal.NewRemover(engine.UnwrapHandle(db)).DeleteRange(ctx, entries, nil)
	}
	for _, test := range []struct {
		name         string
		compactIndex removalCall
		// The erased tenant has most IDs in [startID, endID).
		startID, endID int
		// trailingIDCount is the number of IDs at or above endID.
		trailingIDCount int
	}{
		{"trim", trimIndex, 0, 40, 60},
		{"trim", trimIndex, 0, 60, 60},
		{"trim", trimIndex, 0, 80, 60},
		{"deletion", deleteOtherParent, 101, 230, 60},
		{"deletion", deleteOtherParent, 102, 230, 60},
		{"deletion", deleteOtherParent, 103, 230, 60},
		{"range_deletion", deleteIndexRange, 118, 158, 400},
		{"range_deletion", deleteIndexRange, 120, 165, 400},
		{"range_deletion", deleteIndexRange, 122, 162, 400},
	} {
		t.Run(fmt.Sprintf("%s/%d-%d", test.name, test.startID, test.endID), func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				for _, domain := range []string{"h", "i"} { // The entries of both tenants are in the history tree.
					d.commitWrites(func(tx *ledger.Tx) {
						for id := range test.endID + test.trailingIDCount {
							if id >= test.startID && id < test.endID && id%5 != 0 {
								accounts.PutRecord(tx, memberKey{"acme", id}, fmt.Sprintf("%03d@a", id))
							} else {
								accounts.PutRecord(tx, memberKey{"initech", id}, fmt.Sprintf("%03d@%s", id, domain))
							}
						}
					})
				}
				d.splitHead(entries.Start)
				time.Sleep(time.Minute)

				db, connection := d.openScriptedInstance()
				replies, result := connection.SuspendReplies(scenario.MatchAfter(d.matchStoredHead(entries.Start, hasErasurePurge), scenario.MatchAll)), make(chan error, 1)
				go func() { result <- orgs.EraseParent(t.Context(), db, "acme", jobtest.WithNewID()) }()
				<-replies.GetMatched()
				time.Sleep(head.MinClaimTimeout)

				other, otherConnection := d.openScriptedInstance()
				endsPurge := d.matchStoredHead(entries.Start, func(h *head.Head) bool { return !hasErasurePurge(h) })
				otherReplies, otherResult := otherConnection.SuspendReplies(scenario.MatchAfter(endsPurge, scenario.MatchAll)), make(chan error, 1)
				go func() { otherResult <- test.compactIndex(t.Context(), other) }()
				<-otherReplies.GetMatched()
				replies.ReleaseRequests()
				d.requireError(<-result, nil)
				report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile(`\d{3}@a`))
				if d.requireError(err, nil); len(report.ObjectNames) > 0 {
					t.Errorf("objects=%v, expected none with an erased email", report.ObjectNames)
				}
				otherReplies.ReleaseRequests()
				d.requireError(<-otherResult, nil)
			}, withSmallNodes, func(settings *config.Config) { settings.CompactionLeafCount = 1 })
		})
	}
}
