package table_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func withLongExpiry(c *config.Config) { c.IntentExpiry = time.Hour }

// markIndexShared makes transactions read the first index without locks.
func markIndexShared(h *head.Head) {
	if h.Keys.Start == table.GetEntryPrefix(1) {
		h.Load.SharedScore = 48
	}
}

// retireTag writes the key "retired" if the index lists no agent with the tag "gpu".
func (s schema) retireTag(t *testing.T, db *ledger.DB, afterRead func()) (ledger.Commit, error) {
	return db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		records, err := s.byTag.GetRange(tx, table.Query{Prefix: tuple.Tuple{"gpu"}})
		if afterRead(); len(records) == 0 {
			tx.PutValue("retired", nil)
		}
		return err
	})
}

// dropTagIndex drops the index, so that operator no longer maintains it. Unless isReclaimed,
// DropIndex crashes before it deletes the entries, and only the fence affects their readers.
func (s schema) dropTagIndex(t *testing.T, d deployment, operator *ledger.DB, isReclaimed bool) {
	if isReclaimed {
		requireSuccess(t, s.agents.DropIndex(t.Context(), operator, "tag", jobtest.WithNewID()))
		return
	}
	errCrashed := errors.New("simulated crash")
	db := d.openDatabase(func(c *config.Config) {
		c.AfterFlip = func(context.Context) error {
			indexes, err := s.agents.ListIndexes(t.Context(), operator)
			if err != nil || slices.ContainsFunc(indexes, func(index table.IndexInfo) bool { return index.Name == "tag" }) {
				return err
			}
			return errCrashed
		}
	})
	requireError(t, s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()), errCrashed)
}

func (s schema) putTaggedAgent(t *testing.T, db *ledger.DB) ledger.Commit {
	return requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		s.agents.PutRecord(tx, agentKey{getOrg(0), 7}, agent{Tags: []string{"gpu"}})
	}))(t)
}

// The reader of the index has missed the tagged agent, so it precedes that commit. A
// later read finds no "retired", so the reader can no longer commit in any serial order.
func TestReaderOfDroppedIndexDoesNotCommit(t *testing.T) {
	for name, test := range map[string]struct {
		headEdits                []func(*head.Head)
		isValidated, isReclaimed bool
	}{
		"before its lock":                       {nil, false, true},
		"with a lock":                           {nil, true, true},
		"before its validation":                 {[]func(*head.Head){markIndexShared}, false, true},
		"after its validation":                  {[]func(*head.Head){markIndexShared}, true, true},
		"before its lock, entries remain":       {nil, false, false},
		"with a lock, entries remain":           {nil, true, false},
		"before its validation, entries remain": {[]func(*head.Head){markIndexShared}, false, false},
		"after its validation, entries remain":  {[]func(*head.Head){markIndexShared}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				s, operator := newSchema("tag"), d.openDatabase()
				s.insertAgents(t, operator, 1, 1)
				isDropped := false
				beforeFlip, afterRead := func() {}, func() {
					if isDropped { // sync.OnceFunc would turn t.Fatal into a panic.
						return
					}
					isDropped = true
					s.dropTagIndex(t, d, operator, test.isReclaimed)
					s.putTaggedAgent(t, operator)
					requireError(t, getError(operator.GetValue(t.Context(), "retired")), ledger.ErrNotFound)
				}
				if test.isValidated {
					beforeFlip, afterRead = afterRead, beforeFlip
				}
				requireError(t, getError(s.retireTag(t, d.openDatabase(withLongExpiry, withBeforeFlip(beforeFlip)), afterRead)), table.ErrIndexNotReady)
			}, test.headEdits...)
		})
	}
}

// The reader has committed and its lock is unresolved, so the index's clock is below its timestamp.
func TestWriteAfterDropFollowsCommittedReaderOfIndex(t *testing.T) {
	for name, isReclaimed := range map[string]bool{"entries are deleted": true, "entries remain": false} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				s, operator := newSchema("tag"), d.openDatabase()
				s.insertAgents(t, operator, 1, 1)
				var reader *ledgertest.Instance
				reader = d.openInstance(fixedLatency, withLongExpiry, withClockOffset(time.Minute), func(c *config.Config) {
					c.AfterFlip = func(context.Context) error {
						reader.DisconnectStore()
						return nil
					}
				})
				retirement := requireResult(s.retireTag(t, reader.DB, func() {}))(t)
				s.dropTagIndex(t, d, operator, isReclaimed)
				if use := s.putTaggedAgent(t, operator); use.Timestamp <= retirement.Timestamp {
					t.Fatalf("the tagged agent has timestamp %d, expected above %d of the commit that found none", use.Timestamp, retirement.Timestamp)
				}
			})
		})
	}
}
