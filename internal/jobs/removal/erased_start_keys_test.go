package removal_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func withSmallPages(settings *config.Config) { settings.DirectoryPageSize = 2 }

// splitWithSalt splits as the layout rule does.
func (d *database) splitWithSalt(db *ledger.DB, separator string) {
	d.t.Helper()
	manager := engine.UnwrapHandle(db).GetResolver().Partitions
	for {
		view, err := manager.LoadHead(d.t.Context(), separator, manager.RequireFresh())
		if d.requireError(err, nil); head.RemoveSalt(view.Keys.Start) == separator {
			return
		}
		if err := manager.Maintenance.SplitWithSalt(d.t.Context(), view, []string{separator}); !errors.Is(err, failure.ErrReclaimed) {
			d.requireError(err, nil)
		}
		time.Sleep(time.Second)
	}
}

// putDividedUser writes two keys under prefix, and splits their partition between them.
func (d *database) putDividedUser(prefix string) {
	d.putValue(prefix+"/email", strings.Repeat("e", 600))
	d.putValue(prefix+"/phone", strings.Repeat("p", 600))
	d.splitWithSalt(d.db, keyrange.UserNamespace+prefix+"/p")
}

func (d *database) requireNoFault() {
	d.t.Helper()
	if report, err := admin.VerifyDatabase(d.t.Context(), d.GetStore(), admin.VerifyOptions{}); err != nil || len(report.Faults) > 0 {
		d.t.Fatalf("faults=%v err=%v, expected none", report.Faults, err)
	}
}

func eraseUsers(ctx context.Context, db *ledger.DB) error {
	return db.EraseRange(ctx, ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID())
}

func TestErasureLeavesNoIdentifierInStartKeyOrObjectName(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putDividedUser("user/secret@test")
		d.requireError(eraseUsers(t.Context(), d.db), nil)
		d.requireSecretCount(0)
		names := engine.UnwrapHandle(d.db).GetResolver().Partitions.Directory.Names
		guessedName := names.GetHeadName(head.GetID(keyrange.UserNamespace + "user/secret@test/p"))
		d.requireError(getError(d.GetStore().GetObject(t.Context(), guessedName, objectstore.NoETag)), objectstore.ErrNotFound)
		d.requireNoFault()
	})
}

func TestErasureOfRecordLeavesNoStartKeyInsideItsIndexEntry(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test.example"})
		d.putMember(memberKey{"acme", 2}, member{Email: "zoe"})
		reader := engine.UnwrapHandle(d.db).GetReader()
		var entryKey string
		d.requireError(reader.ScanEntries(t.Context(), read.Scan{Keys: keyrange.ForPrefix(head.IndexEntryPrefix)}, read.Options{}, func(entry tree.Entry) bool {
			entryKey = entry.Key
			return !secretPattern.MatchString(entryKey)
		}), nil)
		d.splitWithSalt(d.db, entryKey)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
		d.requireIntact(1)
	})
}

// The other instance knows all erased start keys, writes beside the erasure, and publishes the directory afterwards.
func TestErasureRemovesStartKeysOfRandomLayouts(t *testing.T) {
	const userCount = 12
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := []func(*testing.T, func(*testing.T, *database), ...ledger.Option){runInDatabase, runInPeerMode}[seed%2]
			run(t, func(t *testing.T, d *database) {
				random, other := rand.New(rand.NewPCG(seed, 0)), d.openInstance().DB
				for _, index := range random.Perm(userCount) {
					d.putDividedUser(fmt.Sprintf([]string{"user/secret%d@test", "user/secret%d@test", "team/%d", "zone/%d"}[index%4], index))
				}
				manager := engine.UnwrapHandle(d.db).GetResolver().Partitions
				merged, err := manager.LoadHead(t.Context(), keyrange.UserNamespace+"user/secret5@test/phone", manager.RequireFresh())
				d.requireError(err, nil)
				d.requireError(manager.Maintenance.RemoveBoundary(t.Context(), merged.Keys.Start), nil)
				d.requireError(getError(other.GetRange(t.Context(), ledger.Query{})), nil)

				var eraser sync.WaitGroup
				erasureErr, addCount := make(chan error, 1), 0
				eraser.Go(func() { erasureErr <- eraseUsers(t.Context(), d.db) })
				for ; len(erasureErr) == 0; addCount++ {
					d.requireError(getError(other.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
						tx.AddValue("total", 1)
						tx.AddValue("visits", 1)
						return nil
					})), nil)
				}
				d.requireError(<-erasureErr, nil)
				d.requireSecretCount(0)
				d.splitWithSalt(other, keyrange.UserNamespace+"user/new")
				time.Sleep(time.Minute)
				d.requireSecretCount(0)
				d.requireError(getError(admin.CollectGarbage(t.Context(), d.db, admin.GCOptions{Full: true})), nil)
				d.requireNoFault()
				for _, db := range []*ledger.DB{d.db, other, d.openInstance().DB} {
					entries, err := db.GetRange(t.Context(), ledger.Query{})
					if err != nil || len(entries) != userCount+2 || string(entries[userCount/2].Value) != fmt.Sprint(addCount) || string(entries[userCount/2+1].Value) != fmt.Sprint(addCount) {
						t.Fatalf("entryCount=%d err=%v, expected %d, with two counters of %d", len(entries), err, userCount+2, addCount)
					}
				}
			}, withSmallNodes, withSmallPages)
		})
	}
}

func TestRepeatedErasureRemovesStartKeysAfterAnyStall(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount += 3 {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putDividedUser("user/secret1@test")
			d.putDividedUser("user/secret2@test")
			d.putDividedUser("zone/1")
			resume := d.startStalledCall(eraseUsers, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			t.Log("replyCount:", replyCount)
			d.requireError(eraseUsers(t.Context(), d.db), nil)
			d.requireSecretCount(0)
			d.requireError(resume(), nil)
			time.Sleep(35 * time.Minute)
			d.requireSecretCount(0)
			d.requireNoFault()
		}, withSmallNodes, withSmallPages)
	}
}

func TestErasureLeavesNoStartKeyAsBoundOfTrimmedFloor(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putDividedUser("jobs/secret@test")
		d.putKey("jobs/secret@test/phone")
		d.trimJobs()
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "jobs/s"}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}

// The other instance reads no merged head, so only the directory page can tell it of the erasure.
func TestSplitElsewherePublishesNoErasedStartKey(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putDividedUser("user/secret@test")
		d.putDividedUser("zone/1")
		time.Sleep(time.Minute)
		other := d.openInstance().DB
		d.requireError(getError(other.GetRange(t.Context(), ledger.Query{})), nil)
		d.requireError(eraseUsers(t.Context(), d.db), nil)
		d.splitWithSalt(other, keyrange.UserNamespace+"zone/2")
		time.Sleep(time.Minute)
		d.requireSecretCount(0)
	})
}
