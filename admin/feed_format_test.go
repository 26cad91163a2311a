package admin_test

import (
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestFeedOfFormat1EqualsItsHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := os.ReadFile(getFixturePath(1))
		mustSucceed(t, err)
		fixture, store := formatFixture{}, memstore.NewStore()
		mustSucceed(t, json.Unmarshal(content, &fixture))
		for name, body := range fixture.Objects {
			_, err := store.PutObject(t.Context(), name, body, objectstore.NoETag)
			mustSucceed(t, err)
		}
		time.Sleep(24 * time.Hour)
		db, until := openDatabase(t, store), ledger.Timestamp(time.Now().UnixMicro())
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), db)) // It converts no head.
		readFeed := func(after ledger.Timestamp) map[string][]ledger.Entry {
			changes := map[string][]ledger.Entry{}
			for batch, err := range db.FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{After: after, Until: until}) {
				mustSucceed(t, err)
				for _, change := range batch.Changes {
					changes[change.Key] = append(changes[change.Key], change)
				}
			}
			return changes
		}
		histories := readFeed(0)
		for entry, err := range db.ScanEntries(t.Context(), ledger.Query{}) {
			mustSucceed(t, err)
			histories[entry.Key] = nil
		}
		timestamps := []ledger.Timestamp{0}
		for key := range histories {
			histories[key] = nil
			for version, err := range db.ScanHistory(t.Context(), key, ledger.HistoryQuery{}) {
				mustSucceed(t, err)
				histories[key], timestamps = append(histories[key], version), append(timestamps, version.Timestamp)
			}
		}
		slices.Sort(timestamps)
		for _, after := range slices.Compact(timestamps) {
			changes := readFeed(after)
			for key, history := range histories {
				expected := slices.DeleteFunc(slices.Clone(history), func(version ledger.Entry) bool { return version.Timestamp <= after })
				if len(expected)+len(changes[key]) > 0 && !reflect.DeepEqual(changes[key], expected) {
					t.Fatalf("after=%d: key %q has the changes %v, expected %v", after, key, changes[key], expected)
				}
			}
		}
	})
}
