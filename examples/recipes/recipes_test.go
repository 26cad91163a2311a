package recipes_test

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/recipes"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func commitWrites(t *testing.T, db *ledger.DB, write func(*ledger.Tx)) ledger.Commit {
	t.Helper()
	commit, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		write(tx)
		return nil
	})
	requireSuccess(t, err)
	return commit
}

func TestManualHasCodeOfRecipes(t *testing.T) {
	manual, err := os.ReadFile("../../docs/recipes.md")
	requireSuccess(t, err)
	paths, err := fs.Glob(os.DirFS("."), "*.go")
	requireSuccess(t, err)
	var sources []byte
	for _, path := range paths {
		source, err := os.ReadFile(path)
		requireSuccess(t, err)
		sources = append(sources, source...)
	}
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(manual, -1)
	if len(snippets) < 5 {
		t.Fatalf("snippetCount=%d, expected one for each recipe", len(snippets))
	}
	for _, snippet := range snippets {
		if !bytes.Contains(sources, snippet[1]) {
			t.Errorf("the package lacks this snippet:\n%s", snippet[1])
		}
	}
}

func TestOneOfConcurrentEditsWithOneETagSucceeds(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	first := recipes.FormatETag(commitWrites(t, db, func(tx *ledger.Tx) { recipes.Documents.PutRecord(tx, "a", "first") }).Timestamp)
	eTags := make(chan string, 10)
	var editors sync.WaitGroup
	for range cap(eTags) {
		editors.Go(func() {
			if eTag, err := recipes.EditDocument(t.Context(), db, "a", first, "second"); err == nil {
				eTags <- eTag
			} else if !errors.Is(err, recipes.ErrPreconditionFailed) {
				t.Error(err)
			}
		})
	}
	if editors.Wait(); len(eTags) != 1 {
		t.Fatalf("successCount=%d, expected 1", len(eTags))
	}
	_, err := recipes.EditDocument(t.Context(), db, "a", <-eTags, "third")
	requireSuccess(t, err)
}

var effects = table.NewCounter[string]("effects")

// runFleet starts three workers, and produces 60 items while it disconnects each worker in turn, and loses replies of its commits.
// It requires that each item has added 1 to effects.
func runFleet(t *testing.T, startWorker func(ctx context.Context, db *ledger.DB, holder string, start func(func())), produceItem func(tx *ledger.Tx, item string)) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 60
		database := ledgertest.NewDatabase(t)
		producer := database.OpenInstance().DB
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var workers []*ledgertest.Instance
		for index := range 3 {
			worker := database.OpenInstance(ledger.WithLogger(slog.Default()))
			worker.SetProfile(faultstore.GetStandardProfile())
			workers = append(workers, worker)
			startWorker(ctx, worker.DB, fmt.Sprint("worker-", index), running.Go)
		}
		for item := range itemCount {
			worker := workers[item/10%len(workers)]
			switch item % 10 {
			case 1:
				worker.FailNextCommit(ledgertest.CommitReplyLost)
			case 3:
				time.AfterFunc(time.Duration(item)*20*time.Millisecond, worker.DisconnectStore)
			case 9:
				worker.ReconnectStore()
			}
			commitWrites(t, producer, func(tx *ledger.Tx) { produceItem(tx, fmt.Sprint("item-", item)) })
			time.Sleep(7 * time.Second)
		}
		time.Sleep(time.Minute)
		records, err := effects.LoadRange(t.Context(), producer, table.Query{})
		if requireSuccess(t, err); len(records) != itemCount {
			t.Errorf("itemCount=%d, expected %d", len(records), itemCount)
		}
		for _, record := range records {
			if record.Value != 1 {
				t.Errorf("%s has had %d effects, expected 1", record.Key, record.Value)
			}
		}
	})
}

// The leader keeps its position in memory, which only a single writer may do.
func TestOnlyCurrentLeaderCommits(t *testing.T) {
	var producedCount atomic.Int64
	runFleet(t, func(ctx context.Context, db *ledger.DB, holder string, start func(func())) {
		start(func() {
			recipes.RunRole(ctx, db, "leader", holder, func(ctx context.Context, commit recipes.Commit) error {
				records, err := effects.LoadRange(ctx, db, table.Query{})
				for next := int64(len(records)); err == nil; time.Sleep(time.Second) {
					if err = ctx.Err(); err == nil && next < producedCount.Load() {
						err = commit(func(tx *ledger.Tx) error {
							effects.AddValue(tx, fmt.Sprint(next), 1)
							return nil
						})
						next++
					}
				}
				return err
			})
		})
	}, func(*ledger.Tx, string) { producedCount.Add(1) })
}

func TestQueueHandlesEachJobOnce(t *testing.T) {
	runFleet(t, func(ctx context.Context, db *ledger.DB, holder string, start func(func())) {
		for shard := range recipes.QueueShardCount {
			start(func() {
				recipes.RunQueueShard(ctx, db, shard, holder, func(tx *ledger.Tx, payload string) error {
					effects.AddValue(tx, payload, 1)
					return nil
				})
			})
		}
	}, recipes.EnqueueJob)
}

func TestConsumerGroupAppliesEachEventOnce(t *testing.T) {
	runFleet(t, func(ctx context.Context, db *ledger.DB, holder string, start func(func())) {
		partCount, err := recipes.CreateGroup(ctx, db, 4)
		if err != nil {
			t.Error(err)
		}
		for part := range partCount {
			start(func() {
				recipes.RunConsumer(ctx, db, part, holder, func(tx *ledger.Tx, event table.Record[string, string]) { effects.AddValue(tx, event.Value, 1) })
			})
		}
	}, func(tx *ledger.Tx, item string) { recipes.Events.AppendRecord(tx, item[len(item)-1:], item) })
}

func TestEncryptedValuesSurviveRotationAndReachNoObject(t *testing.T) {
	type credential struct{ Password string }
	keys := map[byte]cipher.AEAD{}
	for _, version := range []byte{1, 2} {
		block, err := aes.NewCipher(bytes.Repeat([]byte{version}, 32))
		requireSuccess(t, err)
		keys[version], err = cipher.NewGCMWithRandomNonce(block)
		requireSuccess(t, err)
	}
	declareTable := func(keys map[byte]cipher.AEAD, version byte) *table.Table[string, credential] {
		return table.NewTableWithCodec[string]("credentials", recipes.EncryptingCodec[credential]{Keys: keys, CurrentVersion: version})
	}
	database := ledgertest.NewDatabase(t)
	db, older, newer := database.OpenInstance().DB, declareTable(map[byte]cipher.AEAD{1: keys[1]}, 1), declareTable(keys, 2)
	commitWrites(t, db, func(tx *ledger.Tx) { older.PutRecord(tx, "secret-key", credential{"secret-value"}) })
	record, err := newer.LoadRecord(t.Context(), db, "secret-key")
	if requireSuccess(t, err); record.Value.Password != "secret-value" {
		t.Errorf("value=%+v, expected the password", record.Value)
	}
	commitWrites(t, db, func(tx *ledger.Tx) { newer.PutRecord(tx, "secret-key", record.Value) })
	if _, err := older.LoadRecord(t.Context(), db, "secret-key"); !errors.Is(err, table.ErrSchemaMismatch) || !strings.Contains(err.Error(), "known key") {
		t.Errorf("err=%v, expected a refusal of the new key version", err)
	}
	found, err := remnants.SearchStore(t.Context(), database.GetStore(), regexp.MustCompile("secret-(key|value)"))
	if requireSuccess(t, err); len(found.ObjectNames) != 1 || found.ObjectNames["secret-key"] == "" {
		t.Errorf("found=%v, expected only the key", found.ObjectNames)
	}
}
