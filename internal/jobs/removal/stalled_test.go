package removal_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

const stalledKey = "user/ada/email"

var stalledMember = memberKey{"acme", 1}

type removalCall func(context.Context, *ledger.DB) error

// withStalledJobID makes a stalled call and its repetition one job.
var withStalledJobID = ledger.WithJobID("stalled")

// The calls of each entry are one job.
var (
	keyRemovals = map[string]removalCall{
		"EraseKey": func(ctx context.Context, db *ledger.DB) error {
			return db.EraseKey(ctx, stalledKey, ledger.WithJobID("key"))
		},
		"EraseHistory": func(ctx context.Context, db *ledger.DB) error {
			return db.EraseHistory(ctx, stalledKey, ledger.WithJobID("key-history"))
		},
		"EraseRange": func(ctx context.Context, db *ledger.DB) error {
			return db.EraseRange(ctx, ledger.KeyRange{Prefix: "user/"}, ledger.WithJobID("range"))
		},
	}
	recordRemovals = map[string]removalCall{
		"EraseRecord": func(ctx context.Context, db *ledger.DB) error {
			return members.EraseRecord(ctx, db, stalledMember, ledger.WithJobID("record"))
		},
		"Table.EraseHistory": func(ctx context.Context, db *ledger.DB) error {
			return members.EraseHistory(ctx, db, stalledMember, ledger.WithJobID("record-history"))
		},
		"DeleteParent": func(ctx context.Context, db *ledger.DB) error {
			return orgs.DeleteParent(ctx, db, "acme", ledger.WithJobID("DeleteParent"))
		},
		"EraseParent": func(ctx context.Context, db *ledger.DB) error {
			return orgs.EraseParent(ctx, db, "acme", ledger.WithJobID("EraseParent"))
		},
	}
)

// openScriptedInstance returns an instance whose requests the rules of its connection can suspend.
func (d *database) openScriptedInstance(options ...ledger.Option) (*ledger.DB, *scenario.Connection) {
	d.t.Helper()
	connection := scenario.NewConnection(d.GetStore())
	db, err := ledger.OpenDatabase(d.t.Context(), connection, slices.Concat(d.options, options, []ledger.Option{ledger.WithLogger(slog.New(slog.DiscardHandler))})...)
	d.requireError(err, nil)
	d.t.Cleanup(func() { _ = db.Close(d.t.Context()) }) // It reports that the context has ended.
	return db, connection
}

// startStalledCall starts call on a new instance that gets the replies to only replyCount requests. resume delivers the others.
// It is nil if call has succeeded without them.
func (d *database) startStalledCall(call removalCall, replyCount int) (resume func() error) {
	db, connection := d.openScriptedInstance()
	rule, result := connection.SuspendReplies(func(scenario.Request) bool {
		replyCount--
		return replyCount == -1
	}), make(chan error, 1)
	laterRequests := connection.SuspendRequests(func(scenario.Request) bool { return replyCount < 0 })
	go func() { result <- call(d.t.Context(), db) }()
	select {
	case err := <-result:
		d.requireError(err, nil)
		return nil
	case <-rule.GetMatched():
	}
	return func() error {
		laterRequests.ReleaseRequests()
		rule.ReleaseRequests()
		return <-result
	}
}

func (d *database) putKeyAndMember(value string) {
	d.t.Helper()
	d.putValue(stalledKey, value)
	d.putMember(stalledMember, member{Email: value})
}

// requireLastVersions checks the newest versions of stalledKey and stalledMember, newest first.
func (d *database) requireLastVersions(expected ...string) {
	d.t.Helper()
	var values, emails []string
	query := ledger.HistoryQuery{Reverse: true, Limit: len(expected)}
	for entry, err := range d.db.ScanHistory(d.t.Context(), stalledKey, query) {
		d.requireError(err, nil)
		values = append(values, string(entry.Value))
	}
	for record, err := range members.ScanHistory(d.t.Context(), d.db, stalledMember, query) {
		d.requireError(err, nil)
		emails = append(emails, record.Value.Email)
	}
	if !slices.Equal(values, expected) || !slices.Equal(emails, expected) {
		d.t.Fatalf("values=%q emails=%q, expected %q for both", values, emails, expected)
	}
}

// The call stalls at each of its requests. The longer stall exceeds the timeout of a step, so a commit's outcome is unknown.
func TestStalledRemovalKeepsCommitsAfterItsRepetition(t *testing.T) {
	for _, calls := range []map[string]removalCall{keyRemovals, recordRemovals} {
		for name, call := range calls {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				stallAtEachRequest(t, call, time.Second)
				stallAtEachRequest(t, call, 40*time.Second)
			})
		}
	}
}

func stallAtEachRequest(t *testing.T, call removalCall, duration time.Duration, options ...ledger.Option) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putKeyAndMember("earlier")
			resume := d.startStalledCall(call, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			d.requireError(call(t.Context(), d.db), nil)
			d.putKeyAndMember("later")
			d.putKeyAndMember("latest")
			time.Sleep(duration)
			if err := resume(); err != nil {
				t.Fatalf("replyCount=%d: err=%v, expected nil", replyCount, err)
			}
			d.requireLastVersions("latest", "later")
			d.requireIntact(1)
		}, options...)
	}
}

// openInterruptedInstance returns an instance that calls interrupt before its first Commit, and then retries that attempt.
func (d *database) openInterruptedInstance(interrupt func()) *ledger.DB {
	var isInterrupted atomic.Bool
	return d.OpenInstance(func(settings *config.Config) {
		settings.BeforeFlip = func(context.Context) error {
			if isInterrupted.Swap(true) {
				return nil
			}
			interrupt()
			return ledger.ErrRetryable
		}
	}).DB
}

// A write that precedes the deletion is not a later commit, and may have copied the value.
func TestErasureCoversValueThatIsOverwrittenDuringIt(t *testing.T) {
	for _, name := range []string{"EraseKey", "EraseRange"} {
		for _, isDeleted := range []bool{false, true} {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.putValue(stalledKey, "secret1@test")
				d.requireError(keyRemovals[name](t.Context(), d.openInterruptedInstance(func() {
					if d.putValue(stalledKey, "secret2@test"); isDeleted {
						d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue(stalledKey) })
					}
					d.putValue("user/a", "new")
				})), nil)
				d.requireSecretCount(0)
			})
		}
	}
}

func TestErasureCoversRangeWhoseValuesHaveMoved(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue(stalledKey, "secret@test")
		eraser := d.openInterruptedInstance(func() {
			d.commitWrites(func(tx *ledger.Tx) {
				tx.DeleteValue(stalledKey)
				tx.PutValue("user/ada/contact", []byte("secret@test"))
			})
		})
		d.requireError(keyRemovals["EraseRange"](t.Context(), eraser), nil)
		d.requireSecretCount(0)
	})
}

func TestErasureCoversKeyWhoseHistoryIsTrimmedDuringIt(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue(stalledKey, "secret@test")
		d.requireError(d.openInterruptedInstance(func() {
			d.putValue(stalledKey, "secret@test")
			time.Sleep(5 * time.Second)
			d.applyRetention("user/", ledger.Retention{HistoryAge: time.Second})
		}).EraseKey(t.Context(), stalledKey, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}

func TestStepWithUnknownOutcomeCommitsOnce(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		instance := d.openInstance()
		for index, fault := range []ledgertest.CommitFault{ledgertest.CommitReplyLost, ledgertest.CommitRequestLost} {
			instance.FailNextCommit(fault)
			d.requireError(removal.NewRemover(engine.UnwrapHandle(instance.DB)).RunTransaction(t.Context(), func(run *engine.Run) error {
				run.Transaction.AddWrite(head.Write{Operation: head.OperationAdd, Key: keyrange.UserNamespace + "count", Delta: 1, Maximum: 100})
				return nil
			}), nil)
			if count, err := d.db.GetValue(t.Context(), "count"); string(count) != strconv.Itoa(index+1) {
				t.Fatalf("count=%s err=%v, expected %d", count, err, index+1)
			}
		}
	})
}

func TestRemovalReportsUnresolvedOutcome(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue(stalledKey, "earlier")
		var isCommitting atomic.Bool
		db, connection := d.openScriptedInstance(func(settings *config.Config) {
			settings.BeforeFlip = func(context.Context) error {
				isCommitting.Store(true)
				return nil
			}
		})
		connection.SuspendReplies(scenario.MatchAfter(func(request scenario.Request) bool {
			return request.Method == scenario.MethodPut && isCommitting.Load()
		}, scenario.MatchAll))
		err := db.EraseKey(t.Context(), stalledKey, jobtest.WithNewID())
		if d.requireError(d.getReadError(stalledKey), ledger.ErrNotFound); !errors.Is(err, ledger.ErrUnknownOutcome) || errors.Is(err, ledger.ErrRetryable) {
			t.Fatalf("err=%v, expected ErrUnknownOutcome and not ErrRetryable", err)
		}
	})
}

// deleteGroupedKeys deletes the values of all parents, without their index entries.
func (d *database) deleteGroupedKeys() {
	d.t.Helper()
	d.commitWrites(func(tx *ledger.Tx) {
		engine.UnwrapHandle(tx).GetTransaction().DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g")})
	})
}

func TestDeletedParentReplaysItsCalls(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		first := d.inviteMember("acme", 1, "ada@test")
		export := d.exportParent("acme", table.ExportOptions{})
		d.inviteMember("acme", 2, "bob@test")
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		if second := d.inviteMember("acme", 1, "ada@test"); !second.IsReplay || second.Timestamp != first.Timestamp {
			t.Fatalf("commit=%+v, expected a replay of %+v", second, first)
		}
		d.requireIntact(0)
		d.expectReport(3, 0, 0)(d.importParent("acme", export, table.ImportOptions{}))
	})
}
