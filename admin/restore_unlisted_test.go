package admin_test

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// deleteManifests leaves the records of all groups as storage format 1 has them.
func deleteManifests(t *testing.T, db *ledger.DB) ledger.Commit {
	t.Helper()
	return commitWrites(t, db, func(tx *ledger.Tx) {
		transaction := engine.UnwrapHandle(tx).GetTransaction()
		entries, err := transaction.GetRange(t.Context(), read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g")})
		mustSucceed(t, err)
		for _, entry := range entries {
			if strings.HasSuffix(entry.Key, "#") {
				transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: entry.Key})
			}
		}
	})
}

func TestTenantRestoreInRestoredDatabaseOmitsNoIndexEntry(t *testing.T) {
	for name, declareIndex := range map[string]func(*table.Table[string, string]){
		"sparse": func(owners *table.Table[string, string]) {
			table.NewIndex(owners, "role", func(_, role string) string { return role }, table.WithoutZeroValue())
		},
		"multivalued": func(owners *table.Table[string, string]) {
			table.NewMultivaluedIndex(owners, "role", func(_, role string) []string { return []string{role, "member"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			owners := table.NewTable[string, string]("owners", table.InGroup(companies))
			declareIndex(owners)
			synctest.Test(t, func(t *testing.T) {
				db, chain := openDatabase(t, memstore.NewStore()), &exportChain{options: admin.ExportOptions{History: true}}
				commitWrites(t, db, func(tx *ledger.Tx) {
					owners.PutRecord(tx, "acme", "admin")
					owners.PutRecord(tx, "globex", "viewer")
				})
				timestamp := deleteManifests(t, db).Timestamp
				commitWrites(t, db, func(tx *ledger.Tx) { owners.PutRecord(tx, "acme", "editor") })
				chain.addExport(t, db)
				mustSucceed(t, owners.EraseRecord(t.Context(), db, "globex", jobtest.WithNewID()))
				chain.addExport(t, db)
				chain.addExport(t, db)
				requireExactRestore := func(db *ledger.DB, options table.RestoreOptions) {
					t.Helper()
					options.JobID = jobtest.NewID()
					mustSucceed(t, getError(companies.RestoreParent(t.Context(), db, "acme", timestamp, options)))
					if report, err := owners.VerifyIndexes(t.Context(), db); err != nil || report.FaultCount > 0 {
						t.Errorf("report=%+v err=%v, expected no fault", report, err)
					}
				}

				thirdReleaseFiles := []string{chain.files[0], chain.files[1], convertToThirdRelease(chain.files[2])}
				_, restored := importIntoNewStore(t, thirdReleaseFiles...)
				// Version 0.3's own restore drops the same entries, but adds no floor with a full fingerprint.
				hasFullFingerprint := func(line string) bool { return strings.Contains(line, `"offset":18446744073709551615`) }
				export := exportDatabase(t, restored, admin.ExportOptions{History: true})
				lines := slices.DeleteFunc(slices.Collect(strings.Lines(export)), hasFullFingerprint)
				if partialExport := strings.Join(lines, ""); partialExport == export || !strings.Contains(partialExport, `"offset":`) {
					t.Fatalf("expected floors with a full and a partial fingerprint in:\n%s", export)
				}
				for origin, files := range map[string][]string{"increment": thirdReleaseFiles, "restore": {strings.Join(lines, "")}, "current": chain.files} {
					_, restored = importIntoNewStore(t, files...)
					if _, err := companies.RestoreParent(t.Context(), restored, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
						t.Errorf("origin=%s err=%v, expected ErrHistoryUnavailable", origin, err)
					}
					requireExactRestore(restored, table.RestoreOptions{Tables: []table.Declaration{owners}})

					_, restored = importIntoNewStore(t, files...)
					corruptChecksum(t, restored, "origin")
					if _, err := companies.RestoreParent(t.Context(), restored, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
						t.Errorf("damaged origin=%s err=%v, expected ErrHistoryUnavailable", origin, err)
					}
				}
				requireExactRestore(db, table.RestoreOptions{})

				// An export of version 0.2 has no database ID, and earlier releases store no origin for it.
				exportWithoutID := regexp.MustCompile(`,"database_id":"\w+"`).ReplaceAllString(strings.Join(lines, ""), "")
				for _, storesOrigin := range []bool{true, false} {
					store, clockOffset := memstore.NewStore(), time.Duration(0)
					var destination objectstore.Store = originDiscardingStore{store}
					if storesOrigin {
						destination, clockOffset = store, -time.Hour // The load time precedes the restored one.
					}
					setClock := func(c *config.Config) { c.GetWallTime = func() time.Time { return time.Now().Add(clockOffset) } }
					mustSucceed(t, importFiles(t.Context(), destination, admin.ImportOptions{DatabaseOptions: []ledger.Option{setClock}}, exportWithoutID))
					restored = openDatabase(t, store)
					if _, err := companies.RestoreParent(t.Context(), restored, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
						t.Errorf("storesOrigin=%t err=%v, expected ErrHistoryUnavailable", storesOrigin, err)
					}
					requireExactRestore(restored, table.RestoreOptions{Tables: []table.Declaration{owners}})
				}
			})
		})
	}
}

// originDiscardingStore acknowledges the PUT of an origin, and does not apply it.
type originDiscardingStore struct{ objectstore.Store }

func (s originDiscardingStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.HasSuffix(name, "/origin") {
		return "discarded", nil
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}
