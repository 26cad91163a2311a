package removal_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// backupWithoutLayouts lists no layout, as a backup by version 0.5 has none. Its restore has the partitions of the plan.
type backupWithoutLayouts struct{ objectstore.Store }

func (s backupWithoutLayouts) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	page, err := s.Store.ListObjects(ctx, prefix, token)
	page.Objects = slices.DeleteFunc(page.Objects, func(info objectstore.ObjectInfo) bool { return strings.HasPrefix(info.Name, "layouts/") })
	return page, err
}

// checkRestoreAfterErasure takes a backup before and after erase, with and without history and layouts. It requires a sound restore without a secret.
func checkRestoreAfterErasure(t *testing.T, prepare func(*database), erase func(*database) error, expectedKeyCount int) {
	for _, variant := range []struct{ hasHistory, hasLayouts bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("history=%t,layouts=%t", variant.hasHistory, variant.hasLayouts), func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				backup, restored, options := objectstore.Store(memstore.NewStore()), memstore.NewStore(), admin.BackupOptions{History: variant.hasHistory}
				prepare(d)
				d.requireError(getError(admin.BackUpDatabase(t.Context(), d.db, backup, options)), nil)
				d.requireError(erase(d), nil)
				d.requireSecretCount(0)
				d.requireError(getError(admin.BackUpDatabase(t.Context(), d.db, backup, options)), nil)
				if !variant.hasLayouts {
					backup = backupWithoutLayouts{backup}
				}
				d.requireError(getError(admin.RestoreDatabase(t.Context(), restored, backup, admin.RestoreOptions{JobID: "restore"})), nil)
				if found, err := remnants.SearchStore(t.Context(), restored, secretPattern); err != nil || len(found.ObjectNames) > 0 {
					t.Errorf("secrets=%v err=%v, expected none", found.ObjectNames, err)
				}
				if report, err := admin.VerifyDatabase(t.Context(), restored, admin.VerifyOptions{}); err != nil || len(report.Faults) > 0 {
					t.Errorf("faults=%v err=%v, expected none", report.Faults, err)
				}
				db, err := ledger.OpenDatabase(t.Context(), restored)
				d.requireError(err, nil)
				if entries, err := db.GetRange(t.Context(), ledger.Query{}); err != nil || len(entries) != expectedKeyCount {
					t.Errorf("keyCount=%d err=%v, expected %d", len(entries), err, expectedKeyCount)
				}
				d.requireError(db.Close(t.Context()), nil)
			}, withSmallNodes)
		})
	}
}

func TestRestoreReturnsNoErasedStartKey(t *testing.T) {
	checkRestoreAfterErasure(t, func(d *database) {
		for _, prefix := range []string{"team/1", "user/secret1@test", "user/secret2@test", "zone/1"} {
			d.putDividedUser(prefix)
		}
	}, func(d *database) error { return eraseUsers(d.t.Context(), d.db) }, 4)
}

func (d *database) splitAtSecretEntry() {
	var entryKey string
	scan := read.Scan{Keys: keyrange.ForPrefix(head.IndexEntryPrefix)}
	d.requireError(engine.UnwrapHandle(d.db).GetReader().ScanEntries(d.t.Context(), scan, read.Options{}, func(entry tree.Entry) bool {
		entryKey = entry.Key
		return !secretPattern.MatchString(entryKey)
	}), nil)
	d.splitWithSalt(d.db, entryKey)
}

func TestRestoreReturnsNoErasedStartKeyOfIndex(t *testing.T) {
	checkRestoreAfterErasure(t, func(d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test.example"})
		d.putMember(memberKey{"acme", 2}, member{Email: "zoe"})
		d.splitAtSecretEntry()
	}, func(d *database) error {
		return members.EraseRecord(d.t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID())
	}, 0)
}

// An erasure finds the start keys in an index through the stored versions of its record.
func TestErasureLeavesNoStartKeyOfVersionThatDatabaseLacks(t *testing.T) {
	for _, cause := range []string{"until", "as of", "no history"} {
		t.Run(cause, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				ctx, key, backup, store := t.Context(), memberKey{"acme", 1}, memstore.NewStore(), memstore.NewStore()
				backUp := func() ledger.Timestamp {
					report, err := admin.BackUpDatabase(ctx, d.db, backup, admin.BackupOptions{History: cause != "no history"})
					d.requireError(err, nil)
					return report.Timestamp
				}
				d.putMember(key, member{Email: "zoe"})
				options := admin.RestoreOptions{JobID: "restore", Until: backUp()}
				d.putMember(key, member{Email: "secret@test.example"})
				d.splitAtSecretEntry()
				d.putMember(key, member{Email: "zoe"})
				switch last := backUp(); cause {
				case "as of":
					options.Until, options.AsOf = 0, options.Until+1
				case "no history":
					options.Until = last
				}
				d.requireError(getError(admin.RestoreDatabase(ctx, store, backup, options)), nil)
				db, err := ledger.OpenDatabase(ctx, store)
				d.requireError(err, nil)
				d.requireError(errors.Join(members.EraseRecord(ctx, db, key, jobtest.WithNewID()), db.Close(ctx)), nil)
				found, err := remnants.SearchStore(ctx, store, secretPattern)
				if d.requireError(err, nil); len(found.ObjectNames) > 0 {
					t.Errorf("secrets=%v, expected none", found.ObjectNames)
				}
			})
		})
	}
}

// Each email starts a partition, and every other one is replaced before the backup. The rest follow an empty partition whose start key has their prefix.
func TestRestoreKeepsOnlyStartKeysOfIndexEntriesThatItLoads(t *testing.T) {
	for _, variant := range []struct{ hasIncrement, hasLayouts bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				const memberCount = 6
				ctx, backup, store := t.Context(), objectstore.Store(memstore.NewStore()), memstore.NewStore()
				if variant.hasIncrement {
					d.requireError(getError(admin.BackUpDatabase(ctx, d.db, backup, admin.BackupOptions{})), nil)
				}
				for index := range memberCount {
					d.putMember(memberKey{"acme", index}, member{Email: fmt.Sprintf("secret%d@test.example", index)})
				}
				var entryKeys, expectedKeys []string
				d.requireError(engine.UnwrapHandle(d.db).GetReader().ScanEntries(ctx, read.Scan{Keys: keyrange.ForPrefix(head.IndexEntryPrefix)}, read.Options{}, func(entry tree.Entry) bool {
					if secretPattern.MatchString(entry.Key) {
						entryKeys = append(entryKeys, entry.Key)
					}
					return true
				}), nil)
				for index, key := range entryKeys {
					if d.splitWithSalt(d.db, key); index%2 == 0 {
						expectedKeys = append(expectedKeys, key)
						d.splitWithSalt(d.db, key[:len(key)-len("e\x00\x01")])
					} else {
						d.putMember(memberKey{"acme", index}, member{Email: fmt.Sprint("ada", index)})
					}
				}
				d.requireError(getError(admin.BackUpDatabase(ctx, d.db, backup, admin.BackupOptions{})), nil)
				if !variant.hasLayouts {
					backup = backupWithoutLayouts{backup}
				}
				d.requireError(getError(admin.RestoreDatabase(ctx, store, backup, admin.RestoreOptions{JobID: "restore"})), nil)
				if report, err := admin.VerifyDatabase(ctx, store, admin.VerifyOptions{}); err != nil || len(report.Faults) > 0 {
					t.Errorf("faults=%v err=%v, expected none", report.Faults, err)
				}

				db, err := ledger.OpenDatabase(ctx, store)
				d.requireError(err, nil)
				partitions := engine.UnwrapHandle(db).GetReader().Partitions
				segments, err := partitions.LoadRange(ctx, keyrange.ForPrefix(head.IndexEntryPrefix), partitions.RequireFresh())
				d.requireError(err, nil)
				var startKeys []string
				for _, segment := range segments {
					if key := head.RemoveSalt(segment.Keys.Start); secretPattern.MatchString(key) {
						startKeys = append(startKeys, key)
					}
				}
				if len(startKeys) != memberCount/2 || !slices.Equal(startKeys, expectedKeys) {
					t.Errorf("startKeys=%q, expected %q", startKeys, expectedKeys)
				}
				for index := range memberCount {
					d.requireError(members.EraseRecord(ctx, db, memberKey{"acme", index}, jobtest.WithNewID()), nil)
				}
				d.requireError(db.Close(ctx), nil)
				if found, err := remnants.SearchStore(ctx, store, secretPattern); err != nil || len(found.ObjectNames) > 0 {
					t.Errorf("secrets=%v err=%v, expected none", found.ObjectNames, err)
				}
			}, withSmallNodes)
		})
	}
}
