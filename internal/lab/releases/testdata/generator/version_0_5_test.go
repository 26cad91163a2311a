package generator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

type file struct{ Size int64 }

const fileCount = 1500

var (
	files       = table.NewTable[memberKey, file]("files", table.InGroup(orgs), table.WithSchemaVersion(2))
	filesBySize = table.DeclareIndex[int64](files, "size", table.OnField("Size"))
	fileSizes   = table.DeclareSum[string](files, "sizes", "Size", table.OnKeyField("Org"))
	leaders     = table.NewLeaseTable[string]("leaders")
)

func init() {
	afterThirdSignup = append(afterThirdSignup, func(ctx context.Context, db *ledger.DB) {
		putFiles(ctx, db, "globex", 3, 7)
		putFiles(ctx, db, "erased", 3, 7)
		requireValue(0, orgs.EraseParent(ctx, db, "erased", ledger.WithJobID("completed-erasure")))
		fixture.LeaseToken = requireValue(leaders.AcquireLease(ctx, db, "billing", "holder", 1000*time.Hour)).Token

		standby := memstore.NewStore()
		replication, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if err := admin.ReplicateDatabase(replication, standby, db, admin.ReplicateOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			panic(err)
		}
		fixture.Standby = readObjects(ctx, standby)
	})
}

func putFiles(ctx context.Context, db *ledger.DB, org string, count int, size int64) (commit ledger.Commit) {
	for start := 0; start < count; start += 500 {
		commit = requireValue(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for index := start; index < min(count, start+500); index++ {
				files.PutRecord(tx, memberKey{org, fmt.Sprintf("%04d", index)}, file{size})
			}
			return nil
		}))
	}
	return commit
}

// recordingStore keeps the state that a kill after each PUT would leave.
type recordingStore struct {
	objectstore.Store
	mutex  sync.Mutex
	states []map[string][]byte
}

func (s *recordingStore) PutObject(ctx context.Context, name string, body []byte, eTag objectstore.ETag) (objectstore.ETag, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	eTag, err := s.Store.PutObject(ctx, name, body, eTag)
	if err == nil {
		state := maps.Clone(s.states[len(s.states)-1])
		state[name] = append([]byte{}, body...)
		s.states = append(s.states, state)
	}
	return eTag, err
}

func useObjects(ctx context.Context, objects map[string][]byte, use func(*ledger.DB, *recordingStore)) *recordingStore {
	store := &recordingStore{Store: memstore.NewStore(), states: []map[string][]byte{{}}}
	for name, body := range objects {
		requireValue(store.PutObject(ctx, name, body, objectstore.NoETag))
	}
	store.states = store.states[len(store.states)-1:]
	db := requireValue(ledger.OpenDatabase(ctx, store))
	use(db, store)
	requireValue(0, db.Close(ctx))
	return store
}

// interruptJob returns the first state of run in which the job id is unfinished and isPartial holds.
func interruptJob(ctx context.Context, objects map[string][]byte, id string, isPartial func(*ledger.DB) bool, run func(*ledger.DB, objectstore.Store) error) map[string][]byte {
	for _, state := range useObjects(ctx, objects, func(db *ledger.DB, store *recordingStore) { requireValue(0, run(db, store)) }).states {
		isSelected := false
		useObjects(ctx, state, func(db *ledger.DB, _ *recordingStore) {
			job, err := admin.GetJob(ctx, db, id)
			isSelected = err == nil && (job.State == admin.JobRunning || job.State == admin.JobCanceling) && isPartial(db)
		})
		if isSelected {
			return state
		}
	}
	panic("job " + id + " has no partial state")
}

// TestWriteJobFixture stores databases with unfinished jobs. Before those, the files of acme had size 1, and then size 2.
func TestWriteJobFixture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		var jobs struct {
			// Base has the objects that the databases share. A database has those in which it differs.
			Base                       map[string][]byte
			Databases                  map[string]map[string][]byte
			Timestamp                  ledger.Timestamp
			TenantExport, RecordExport string
		}
		states := useObjects(ctx, nil, func(db *ledger.DB, _ *recordingStore) {
			jobs.Timestamp = putFiles(ctx, db, "acme", fileCount, 1).Timestamp
			var export strings.Builder
			requireValue(orgs.ExportParent(ctx, db, "acme", &export, table.ExportOptions{}))
			jobs.TenantExport = export.String()
			putFiles(ctx, db, "acme", fileCount, 2)
			time.Sleep(time.Minute)
		}).states
		jobs.Base = states[len(states)-1]
		for index := range 3 * fileCount {
			jobs.RecordExport += fmt.Sprintf(`{"key":"raw/%04d","value":"imported"}`+"\n", index)
		}

		getTotal := func(db *ledger.DB) int64 { return requireValue(fileSizes.LoadTotal(ctx, db, "acme")) }
		isPartlyReplaced := func(db *ledger.DB) bool { return getTotal(db) > fileCount && getTotal(db) < 2*fileCount }
		isStarted := func(*ledger.DB) bool { return true }
		restoreParent := func(db *ledger.DB, _ objectstore.Store) error {
			_, err := orgs.RestoreParent(ctx, db, "acme", jobs.Timestamp, table.RestoreOptions{JobID: "restore-parent", Tables: []table.Declaration{files}})
			return err
		}
		jobs.Databases = map[string]map[string][]byte{}
		addDatabase := func(id string, isPartial func(*ledger.DB) bool, run func(*ledger.DB, objectstore.Store) error) {
			jobs.Databases[id] = interruptJob(ctx, jobs.Base, id, isPartial, run)
		}
		addDatabase("restore-parent", isPartlyReplaced, restoreParent)
		addDatabase("import-parent", isPartlyReplaced, func(db *ledger.DB, _ objectstore.Store) error {
			_, err := orgs.ImportParent(ctx, db, "acme", strings.NewReader(jobs.TenantExport), table.ImportOptions{JobID: "import-parent", Overwrite: true, Tables: []table.Declaration{files}})
			return err
		})
		addDatabase("import", func(db *ledger.DB) bool {
			_, firstErr := db.GetValue(ctx, "raw/0000")
			_, lastErr := db.GetValue(ctx, fmt.Sprintf("raw/%04d", 3*fileCount-1))
			return firstErr == nil && lastErr != nil
		}, func(_ *ledger.DB, store objectstore.Store) error {
			_, err := admin.ImportRecords(ctx, store, strings.NewReader(jobs.RecordExport), admin.ImportOptions{JobID: "import"})
			return err
		})
		addDatabase("delete-parent", isStarted, func(db *ledger.DB, _ objectstore.Store) error {
			return orgs.DeleteParent(ctx, db, "acme", ledger.WithJobID("delete-parent"))
		})
		addDatabase("erase-parent", isStarted, func(db *ledger.DB, _ objectstore.Store) error {
			return orgs.EraseParent(ctx, db, "acme", ledger.WithJobID("erase-parent"))
		})
		addDatabase("drop-index", isStarted, func(db *ledger.DB, _ objectstore.Store) error {
			return files.DropIndex(ctx, db, "size", ledger.WithJobID("drop-index"))
		})
		addDatabase("drop-table", isStarted, func(db *ledger.DB, _ objectstore.Store) error {
			return files.DropTable(ctx, db, ledger.WithJobID("drop-table"))
		})

		jobs.Databases["overlap"] = interruptJob(ctx, jobs.Databases["import-parent"], "restore-parent", isStarted, restoreParent)
		jobs.Databases["canceling"] = interruptJob(ctx, jobs.Databases["import-parent"], "import-parent", func(db *ledger.DB) bool {
			return requireValue(admin.GetJob(ctx, db, "import-parent")).State == admin.JobCanceling
		}, func(db *ledger.DB, _ objectstore.Store) error {
			_, err := admin.CancelJob(ctx, db, "import-parent")
			return err
		})

		for _, objects := range jobs.Databases {
			maps.DeleteFunc(objects, func(name string, body []byte) bool {
				base, isShared := jobs.Base[name]
				return isShared && string(base) == string(body)
			})
		}
		path := strings.TrimSuffix(os.Getenv("FIXTURE_PATH"), ".json") + "-jobs.json"
		requireValue(0, os.WriteFile(path, append(requireValue(json.MarshalIndent(jobs, "", " ")), '\n'), 0o644))
	})
}
