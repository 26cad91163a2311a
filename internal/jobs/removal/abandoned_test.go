package removal_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/tuple"
)

// limitedStore rejects the PUTs of heads after remainingCount of them.
type limitedStore struct {
	objectstore.Store
	remainingCount atomic.Int64
}

func (s *limitedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.Contains(name, "/heads/") && s.remainingCount.Add(-1) < 0 {
		return objectstore.NoETag, objectstore.ErrRejected
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

// openLimitedInstance returns an instance that writes headPutCount revisions, as if it died then.
func (d *database) openLimitedInstance(headPutCount int64) *ledger.DB {
	d.t.Helper()
	store := &limitedStore{Store: d.GetStore()}
	store.remainingCount.Store(headPutCount)
	db, err := ledger.OpenDatabase(d.t.Context(), store, append(slices.Clip(d.options), ledger.WithLogger(slog.New(slog.DiscardHandler)))...)
	d.requireError(err, nil)
	d.t.Cleanup(func() { d.requireError(db.Close(context.Background()), nil) })
	return db
}

// abandonPurge adds a purge of keys to their head, on which no instance works.
func (d *database) abandonPurge(timestamp ledger.Timestamp, keys ...keyrange.Range) {
	d.t.Helper()
	manager := engine.UnwrapHandle(d.openLimitedInstance(1)).GetResolver().Partitions
	view, err := manager.LoadHead(d.t.Context(), keys[0].Start, manager.RequireFresh())
	d.requireError(err, nil)
	edit := &head.Edit{Purge: removal.NewKeyPurge(uint64(timestamp), keyrange.ForPrefix(head.IndexEntryPrefix), keys...)}
	_, err = manager.SubmitRequest(d.t.Context(), view, &head.Request{Kind: head.KindPurge, BaseRevision: view.Revision, RoutingKey: keys[0].Start, Edit: edit})
	d.requireError(err, nil)
}

func makeEmailEntryRange(email string) keyrange.Range {
	encoded, _ := tuple.EncodeTuple(tuple.Tuple{1, email})
	return keyrange.ForKey(head.IndexEntryPrefix + encoded)
}

// The abandoned purge needs many steps before it reaches the entry, and the erasure needs one.
func TestErasureWaitsForPurgeOfInterruptedErasure(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.insertMembers("acme", 3000)
		commit := d.putMember(memberKey{"globex", 1}, member{Email: "secret@test"})
		d.abandonPurge(commit.Timestamp, keyrange.Range{Start: head.IndexEntryPrefix, End: makeEmailEntryRange("g").Start}, makeEmailEntryRange("secret@test"))
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"globex", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	}, withSmallNodes, func(settings *config.Config) { settings.CompactionLeafCount = 1 })
}

func TestGarbageCollectionFinishesPurgeOfDeadInstance(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.abandonPurge(d.putMember(memberKey{"acme", 1}, member{}).Timestamp, makeEmailEntryRange("secret@test"))
		time.Sleep(time.Minute)
		d.requireSecretCount(1)
		_, err := admin.CollectGarbage(t.Context(), d.db, admin.GCOptions{})
		d.requireError(err, nil)
		d.requireSecretCount(0)
	})
}

func TestPassExpiresValueThatIsStillAnIntent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		writer, keys := d.openLimitedInstance(2), keyrange.ForKey(keyrange.UserNamespace+"a")
		_, err := writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.InsertValue("a", nil)
			return nil
		})
		time.Sleep(2 * time.Hour)
		manager := engine.UnwrapHandle(d.db).GetResolver().Partitions
		view, loadErr := manager.LoadHead(t.Context(), keys.Start, manager.RequireFresh())
		if d.requireError(errors.Join(err, loadErr), nil); len(view.Intents) != 1 {
			t.Fatalf("intentCount=%d, expected 1", len(view.Intents))
		}
		d.requireError(removal.NewRemover(engine.UnwrapHandle(d.db)).ApplyPolicy(t.Context(), &removal.Policy{Keys: keys, MaxAge: time.Hour}), nil)
		_, err = d.db.GetValue(t.Context(), "a")
		d.requireError(err, ledger.ErrNotFound)
	}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
}

// An intent on a plain key names its other participant, an idempotency record. A merge or split of its head then stops halfway.
func TestErasureRemovesIntentsThatOtherHeadsHaveCopied(t *testing.T) {
	const start = keyrange.UserNamespace + "m"
	for headPutCount, changeLayout := range map[int64]func(context.Context, *partition.Manager, *partition.View) error{
		1: func(ctx context.Context, manager *partition.Manager, view *partition.View) error {
			return manager.Maintenance.SplitHead(ctx, view, []string{start + "0"})
		},
		3: func(ctx context.Context, manager *partition.Manager, view *partition.View) error {
			lower, err := manager.LoadHead(ctx, keyrange.UserNamespace, manager.RequireFresh())
			if err != nil {
				return err
			}
			return manager.Maintenance.MergeBusyHead(ctx, lower, view, time.Now().Add(time.Minute))
		},
	} {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putMember(memberKey{"acme", 2}, member{})
			d.splitHead(head.IndexEntryPrefix)
			d.splitHead(start)
			time.Sleep(time.Minute)
			_, err := d.openLimitedInstance(4).RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				members.InsertRecord(tx, memberKey{"acme", 1}, member{Email: "secret@test"})
				tx.PutValue("plain", nil)
				return nil
			}, ledger.WithIdempotencyKey("secret@test"), orgs.WithIdempotencyParent("acme"))
			manager := engine.UnwrapHandle(d.openLimitedInstance(headPutCount)).GetResolver().Partitions
			view, loadErr := manager.LoadHead(t.Context(), start, manager.RequireFresh())
			if d.requireError(errors.Join(err, loadErr), nil); len(view.Intents) != 1 {
				t.Fatalf("intentCount=%d, expected 1", len(view.Intents))
			}
			d.requireError(changeLayout(t.Context(), manager, view), nil)
			time.Sleep(time.Minute)
			d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.requireSecretCount(0)
		}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
	}
}

func TestAbortedWriteLeavesNoIndexValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "taken@test"})
		d.splitHead(keyrange.ForPrefix(makeEmailEntryRange("z").Start).End)
		_, err := d.db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			members.InsertRecord(tx, memberKey{"acme", 2}, member{Email: "taken@test", Team: "secret@test"})
			return nil
		})
		d.requireError(err, ledger.ErrKeyExists)
		time.Sleep(time.Minute)
		d.requireSecretCount(0)
	}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
}

func TestErasureReachesEntriesThatRetentionHasTrimmed(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		for _, email := range []string{"t", "m"} {
			d.splitHead(makeEmailEntryRange(email).Start)
			time.Sleep(time.Minute)
		}
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test"})
		d.requireError(members.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
		time.Sleep(2 * time.Hour)
		d.requireIntact(0)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}

// The pass has replaced the node with the entry, and no version of the record names that entry any more.
func TestErasureReachesTrimmedEntryInReplacedNode(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		for _, email := range []string{"t", "m"} {
			d.splitHead(makeEmailEntryRange(email).Start)
			time.Sleep(time.Minute)
		}
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test"})
		d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, memberKey{"acme", 1}) })
		time.Sleep(time.Hour)
		trimmer := d.OpenInstance(func(settings *config.Config) { settings.ReclaimDelay, settings.MergeDelay = time.Hour, 0 }).DB
		manager := engine.UnwrapHandle(trimmer).GetResolver().Partitions
		view, err := manager.LoadHead(t.Context(), makeEmailEntryRange("secret@test").Start, manager.RequireFresh())
		d.requireError(err, nil)
		d.requireError(manager.Maintenance.FlushHead(t.Context(), view, head.FlushPlan{Live: view.Live, History: view.History}), nil)
		d.requireError(errors.Join(members.DeclareRetention(trimmer, shortHistory), trimmer.ApplyRetention(t.Context())), nil)
		d.requireSecretCount(1)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
		d.requireIntact(0)
	})
}

// The attempt has died after the prewrite of its entry, and before that of its record.
func TestErasureRemovesEntriesOfDeadAttempt(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 2}, member{})
		d.splitHead(makeEmailEntryRange("t").Start)
		time.Sleep(time.Minute)
		d.splitHead(makeEmailEntryRange("m").Start)
		manager, keys := engine.UnwrapHandle(d.db).GetResolver().Partitions, makeEmailEntryRange("secret@test")
		recordKey, keyErr := tuple.EncodeTuple(tuple.Tuple{"acme", 1})
		view, err := manager.LoadHead(t.Context(), keys.Start, manager.RequireFresh())
		d.requireError(errors.Join(keyErr, err), nil)
		_, err = manager.SubmitRequest(t.Context(), view, &head.Request{
			Kind: head.KindPrewrite, BaseRevision: view.Revision, RoutingKey: keys.Start, Span: keys,
			Owner: head.Owner{
				Attempt: head.Attempt{ID: tree.TransactionID{1}, PrimaryKey: keys.Start, BaseRevision: view.Revision},
				// Any reader of the head would abort an expired attempt in the background.
				CreatedAt: uint64(time.Now().UnixMicro()), Expiry: uint64(5 * time.Second.Microseconds()),
			},
			Writes: []head.Write{{Operation: head.OperationInsert, Key: keys.Start, Value: recordKey}},
		})
		d.requireError(err, nil)
		d.requireSecretCount(1)
		d.requireError(members.EraseRecord(t.Context(), d.openInstance().DB, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}

func TestFullGarbageCollectionRemovesLateAbortOfEntry(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		attempt := head.Attempt{ID: tree.TransactionID{1}, PrimaryKey: makeEmailEntryRange("secret@test").Start, BaseRevision: 1}
		_, _, err := engine.UnwrapHandle(d.db).GetResolver().AbortAttempt(t.Context(), attempt)
		d.requireError(err, nil)
		d.requireSecretCount(1)
		_, err = admin.CollectGarbage(t.Context(), d.db, admin.GCOptions{Full: true})
		d.requireError(err, nil)
		d.requireSecretCount(0)
	})
}

// An earlier call has erased the manifest, and a later one was interrupted.
func TestRepeatedErasureFinishesPurgeOfUnlistedEntry(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		commit := d.putMember(memberKey{"acme", 2}, member{})
		for _, email := range []string{"t", "m"} {
			d.splitHead(makeEmailEntryRange(email).Start)
			time.Sleep(time.Minute)
		}
		d.abandonPurge(commit.Timestamp, makeEmailEntryRange("secret@test"))
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}
