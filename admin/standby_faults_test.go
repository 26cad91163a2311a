package admin_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// newPausingStore stops all PUTs of one replicator until resumeTime.
func newPausingStore(store objectstore.Store, resumeTime *atomic.Int64) objectstore.Store {
	return &interceptedStore{Store: store, beforePut: func(string, []byte) error {
		time.Sleep(time.Until(time.Unix(0, resumeTime.Load())))
		return nil
	}}
}

// claimClients claim unique addresses, count each claim in the same transaction, and erase some of their records.
type claimClients struct {
	mutex  sync.Mutex
	claims map[accountKey]ledger.Commit
	// erasures has the job of each completed erasure.
	erasures map[accountKey]string
}

func claimAddress(ctx context.Context, db *ledger.DB, key accountKey, email string) (ledger.Commit, error) {
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		employees.InsertRecord(tx, key, employee{email, fmt.Sprintf("secret-%s-%0100d", key.Name, 0)})
		tx.AddValue("claims", 1)
		tx.AppendValue("log/", nil)
		return nil
	}, ledger.WithIdempotencyKey(key.Name), ledger.WithReusableKey())
}

func (c *claimClients) runClient(t *testing.T, db *ledger.DB, clientIndex int, random *rand.Rand, deadline time.Time) {
	for index := 0; time.Now().Before(deadline); index++ {
		key := accountKey{companyNames[clientIndex%2], fmt.Sprintf("%d.%04d", clientIndex, index)}
		commit, err := claimAddress(t.Context(), db, key, fmt.Sprint(random.IntN(300), "@test"))
		if err != nil {
			continue
		}
		id := ""
		if clientIndex == 0 && index%3 == 0 {
			for id = jobtest.NewID(); employees.EraseRecord(t.Context(), db, key, ledger.WithJobID(id)) != nil && t.Context().Err() == nil; {
				time.Sleep(time.Second)
			}
		}
		c.mutex.Lock()
		if c.claims[key] = commit; id != "" {
			c.erasures[key] = id
		}
		c.mutex.Unlock()
	}
}

// requireConsistentState reads the records, their index, the counter and the log in one transaction.
func requireConsistentState(t *testing.T, db *ledger.DB) error {
	return db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
		records, recordErr := employees.GetRange(tx, table.Query{})
		indexed, indexErr := employeesByEmail.GetRange(tx, table.Query{})
		events, eventErr := tx.GetRange(ledger.Query{Prefix: "log/"})
		count, countErr := tx.GetValue("claims")
		if err := errors.Join(recordErr, indexErr, eventErr, countErr); err != nil {
			return err
		}
		if len(records) != len(indexed) || string(count) != fmt.Sprint(len(events)) || len(records) > len(events) {
			t.Errorf("recordCount=%d entryCount=%d eventCount=%d claims=%s, expected whole transactions", len(records), len(indexed), len(events), count)
		}
		return nil
	})
}

func TestForcedPromotionBesideErasuresAndPausedReplicators(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		objects := memstore.NewStore()
		ctx, primaryStore, store, random := t.Context(), newSlowStore(t, seed), newSlowConnection(t, objects, seed+1), rand.New(rand.NewPCG(seed, 0))
		primary, clients := openDatabase(t, primaryStore, useSmallThresholds), &claimClients{claims: map[accountKey]ledger.Commit{}, erasures: map[accountKey]string{}}
		mustSucceed(t, getError(claimAddress(ctx, primary, accountKey{"acme", "first"}, "first@test")))
		var resumeTimes [2]atomic.Int64
		var replicators []*replicator
		for index := range resumeTimes {
			replicators = append(replicators, startReplicator(t, newPausingStore(store, &resumeTimes[index]), openDatabase(t, primaryStore, useSmallThresholds)))
		}
		standby, deadline := waitUntilCurrent(t, store), time.Now().Add(time.Minute)
		var running sync.WaitGroup
		defer running.Wait()
		for index := range 3 {
			running.Go(func() {
				clients.runClient(t, primary, index, rand.New(rand.NewPCG(seed, uint64(index+1))), deadline.Add(5*time.Second))
			})
		}
		readCount := 0
		for ; time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
			if index := random.IntN(30); index < len(resumeTimes) {
				resumeTimes[index].Store(time.Now().Add(time.Duration(random.Int64N(int64(15 * time.Second)))).UnixNano())
			}
			if err := requireConsistentState(t, standby); !errors.Is(err, ledger.ErrRetryable) {
				mustSucceed(t, err)
				readCount++
			}
		}
		resumeTimes[0].Store(time.Now().Add(time.Minute).UnixNano())
		served, err := admin.GetStandbyStatus(ctx, standby)
		mustSucceed(t, err)
		status, promoted := promoteStandby(t, store, admin.PromoteOptions{Force: true})
		running.Wait()
		for _, r := range replicators {
			<-r.done
		}
		if mustSucceed(t, requireConsistentState(t, promoted)); status.Checkpoint < served.Checkpoint || readCount < 10 {
			t.Errorf("checkpoint=%d readCount=%d, expected at least the served checkpoint %d, and 10 reads", status.Checkpoint, readCount, served.Checkpoint)
		}
		var erasedValues []string
		keptCount := 0
		for key, commit := range clients.claims {
			if id, isErased := clients.erasures[key]; isErased {
				if job, _ := admin.GetJob(ctx, promoted, id); job.State == admin.JobCompleted {
					erasedValues = append(erasedValues, "secret-"+key.Name)
				}
				continue
			}
			replay, err := claimAddress(ctx, promoted, key, key.Name+"@repeated")
			if mustSucceed(t, err); replay.IsReplay != (commit.Timestamp <= status.Checkpoint) || replay.IsReplay && replay.Timestamp != commit.Timestamp {
				t.Fatalf("the repetition of %+v gives %+v, and the checkpoint is %d", commit, replay, status.Checkpoint)
			}
			if replay.IsReplay {
				keptCount++
			}
		}
		if report, err := employees.VerifyIndexes(ctx, promoted); err != nil || report.FaultCount > 0 || keptCount == 0 || len(erasedValues) == 0 {
			t.Fatalf("report=%+v err=%v keptCount=%d erasedCount=%d, expected no fault, and some of each", report, err, keptCount, len(erasedValues))
		}
		collectGarbage(t, promoted, true) // The paused replicator may have uploaded values.
		requireNoRemnant(t, objects, strings.Join(erasedValues, "|"))
		verifyDatabase(t, store)
	})
}
