package removal_test

import (
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type memberKey struct {
	Org string
	ID  int
}

type member struct{ Email, Team, Profile string }

var (
	orgs           = table.NewGroup[string]("orgs")
	members        = table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	membersByEmail = table.NewUniqueIndex(members, "email", func(_ memberKey, m member) string { return m.Email })
	membersByTeam  = table.NewIndex(members, "team", func(_ memberKey, m member) string { return m.Team })
	events         = table.NewLog[string, string]("events", table.InGroup(orgs))
	seats          = table.NewCounter[string]("seats", table.InGroup(orgs))

	secretPattern = regexp.MustCompile(`secret[0-9a-z]*@test`)
)

// database reports its store's time, and has the standard latency without faults.
type database struct {
	*ledgertest.Database
	t         *testing.T
	options   []ledger.Option
	db        *ledger.DB
	usesPeers bool
}

func withSmallNodes(settings *config.Config) {
	settings.FlushSize, settings.ResidentSize, settings.LeafSize, settings.NodeBufferSize = 1024, 256, 1024, 1024
	settings.MaxFanout, settings.MaxRootFanout, settings.CompactionLeafCount = 6, 4, 8
}

func runInDatabase(t *testing.T, script func(t *testing.T, d *database), options ...ledger.Option) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		d := &database{Database: ledgertest.NewDatabase(t), t: t, options: options}
		d.EnableStoreTime()
		d.db = d.openInstance().DB
		script(t, d)
	})
}

func runInPeerMode(t *testing.T, script func(t *testing.T, d *database), options ...ledger.Option) {
	t.Helper()
	runInDatabase(t, func(t *testing.T, d *database) {
		d.usesPeers = true
		d.db = d.openInstance().DB
		d.openInstance()
		script(t, d)
	}, options...)
}

func (d *database) openInstance() (instance *ledgertest.Instance) {
	if d.usesPeers {
		instance = d.OpenPeers(1, d.options...)[0].Instance
	} else {
		instance = d.OpenInstance(d.options...)
	}
	standard := faultstore.GetStandardProfile()
	instance.SetProfile(faultstore.Profile{MinLatency: standard.MinLatency, MaxLatency: standard.MaxLatency})
	return instance
}

func (d *database) requireError(err, expected error) {
	d.t.Helper()
	if !errors.Is(err, expected) {
		d.t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func (d *database) commitWrites(write func(*ledger.Tx), options ...ledger.TransactionOption) ledger.Commit {
	d.t.Helper()
	commit, err := d.db.RunTransaction(d.t.Context(), func(tx *ledger.Tx) error {
		write(tx)
		return nil
	}, options...)
	d.requireError(err, nil)
	return commit
}

func (d *database) putMember(key memberKey, value member) ledger.Commit {
	d.t.Helper()
	return d.commitWrites(func(tx *ledger.Tx) { members.PutRecord(tx, key, value) })
}

func (d *database) searchStore() remnants.Report {
	d.t.Helper()
	report, err := remnants.SearchStore(d.t.Context(), d.GetStore(), secretPattern)
	d.requireError(err, nil)
	return report
}

func (d *database) requireSecretCount(expectedCount int) {
	d.t.Helper()
	if found := d.searchStore().ObjectNames; len(found) != expectedCount {
		d.t.Fatalf("secrets=%v, expected %d", found, expectedCount)
	}
}

func (d *database) requireIntact(expectedRecordCount int) {
	d.t.Helper()
	indexes, indexErr := members.VerifyIndexes(d.t.Context(), d.db)
	objects, err := admin.VerifyDatabase(d.t.Context(), d.GetStore(), admin.VerifyOptions{})
	if d.requireError(errors.Join(indexErr, err), nil); indexes.FaultCount > 0 || len(objects.Faults) > 0 || int(indexes.RecordCount) != expectedRecordCount {
		d.t.Fatalf("indexes=%+v faults=%v, expected %d records and no fault", indexes, objects.Faults, expectedRecordCount)
	}
}

// startWriters makes instanceCount instances rewrite one member of org each. stop returns their longest commit.
func (d *database) startWriters(org string, instanceCount int) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var writers sync.WaitGroup
	latencies := make([]time.Duration, instanceCount)
	for index := range instanceCount {
		db := d.openInstance().DB
		writers.Go(func() {
			for version := 0; ctx.Err() == nil; version++ {
				startedAt := time.Now()
				_, err := db.RunTransaction(context.WithoutCancel(ctx), func(tx *ledger.Tx) error {
					members.PutRecord(tx, memberKey{org, 1000 + index}, member{fmt.Sprintf("seat%d-%d@test", index, version), "staff", strings.Repeat(".", 1000)})
					events.AppendRecord(tx, org, "update")
					return nil
				})
				if latencies[index] = max(latencies[index], time.Since(startedAt)); err != nil {
					d.t.Errorf("writer %d: %v", index, err)
				}
			}
		})
	}
	stop = func() time.Duration {
		cancel()
		writers.Wait()
		return slices.Max(latencies)
	}
	d.t.Cleanup(func() { stop() })
	return stop
}

func TestErasureUnderLoadLeavesNothingInAnyObject(t *testing.T) {
	t.Run("store-only", func(t *testing.T) { runInDatabase(t, eraseUnderLoad, withSmallNodes) })
	t.Run("peers", func(t *testing.T) { runInPeerMode(t, eraseUnderLoad, withSmallNodes) })
}

func eraseUnderLoad(t *testing.T, d *database) {
	const writerCount = 6
	ctx, ada, stop := t.Context(), memberKey{"acme", 1}, d.startWriters("acme", writerCount)
	time.Sleep(3 * time.Second)
	first := d.putMember(ada, member{"secret1@test", "secret2@test", "secret3@test" + strings.Repeat(".", 5000)})
	for index := range 8 {
		d.commitWrites(func(tx *ledger.Tx) {
			members.PutRecord(tx, memberKey{"acme2", index % 4}, member{Email: fmt.Sprintf("secret%dtenant@test", index)})
			events.AppendRecord(tx, "acme2", "secretevent@test")
			seats.AddValue(tx, "acme2", 1)
			tx.SetResult([]byte("secretresult@test"))
		}, ledger.WithIdempotencyKey(fmt.Sprint(index, "secretkey@test")), orgs.WithIdempotencyParent("acme2"))
	}
	d.putMember(ada, member{"secret4@test", "secret5@test", ""})
	if !d.usesPeers && d.db.GetStats().Counters["ledger.combining:posted"] == 0 {
		t.Fatal("no request went through an outbox")
	}
	d.requireSecretCount(16)
	eraser := d.openInstance().DB
	d.requireError(orgs.EraseParent(ctx, eraser, "acme2", jobtest.WithNewID()), nil)
	d.requireSecretCount(5)
	d.requireError(members.EraseHistory(ctx, eraser, ada, jobtest.WithNewID()), nil)
	d.requireSecretCount(2)
	_, err := membersByEmail.LoadRecord(ctx, d.db, "secret4@test")
	d.requireError(err, nil)
	d.requireError(members.EraseRecord(ctx, eraser, ada, jobtest.WithNewID()), nil)
	d.requireSecretCount(0)

	_, err = membersByEmail.LoadRecord(ctx, d.db, "secret1@test", ledger.AsOf(first.Timestamp))
	d.requireError(err, ledger.ErrHistoryUnavailable)
	d.putMember(memberKey{"globex", 1}, member{Email: "secret4@test"})
	stop()
	d.requireIntact(writerCount + 1)
}

func TestInterruptedErasureCanBeRepeated(t *testing.T) {
	for timeout, isInterrupted := 100*time.Millisecond, true; isInterrupted; timeout += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			ada := memberKey{"acme", 1}
			for version := range 8 {
				d.putMember(ada, member{Email: fmt.Sprintf("secret%d@test", version)})
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			killed := d.openInstance()
			isInterrupted = members.EraseRecord(ctx, killed.DB, ada, jobtest.WithNewID()) != nil
			killed.DisconnectStore()
			d.requireError(members.EraseRecord(t.Context(), d.db, ada, jobtest.WithNewID()), nil)
			d.requireSecretCount(0)
		}, withSmallNodes)
	}
}

func TestErasureKeepsValueThatAnotherRecordHasTaken(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "shared@test"})
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test"})
		d.putMember(memberKey{"globex", 1}, member{Email: "shared@test"})
		d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
		d.requireIntact(1)
	})
}

// The records are older than the index, so each erasure scans it, and their partitions have different clocks.
func TestErasureScansIndexBelowWhoseFloorItsRecordEnded(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, unindexed, manager := t.Context(), table.NewTable[memberKey, member]("members", table.InGroup(orgs)), engine.UnwrapHandle(d.db).GetResolver().Partitions
		for _, org := range []string{"acme", "globex"} {
			d.commitWrites(func(tx *ledger.Tx) {
				unindexed.PutRecord(tx, memberKey{org, 1}, member{Email: "secret" + org + "@test"})
			})
		}
		view, err := manager.LoadHead(ctx, keyrange.TableNamespace, manager.RequireFresh())
		d.requireError(err, nil)
		d.requireError(manager.Maintenance.SplitHead(ctx, view, []string{view.Live[len(view.Live)-1].Key}), nil)
		d.requireError(errors.Join(membersByEmail.BuildIndex(ctx, d.db, table.BuildOptions{}), orgs.DeleteParent(ctx, d.db, "acme", jobtest.WithNewID())), nil)
		d.requireError(errors.Join(orgs.EraseParent(ctx, d.db, "globex", jobtest.WithNewID()), orgs.EraseParent(ctx, d.db, "acme", jobtest.WithNewID())), nil)
		d.requireSecretCount(0)
	})
}

func TestErasureOfEventsAndIdempotencyRecord(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, key := t.Context(), ledger.WithIdempotencyKey("invite")
		d.commitWrites(func(tx *ledger.Tx) {
			events.AppendRecord(tx, "acme", "secret1@test")
			events.AppendRecord(tx, "acme", "kept")
			events.AppendRecord(tx, "globex", "secret2@test")
			tx.SetResult([]byte("secret3@test"))
		}, key)
		listed, err := events.LoadRange(ctx, d.db, table.Query{})
		d.requireError(err, nil)
		d.requireError(events.EraseEvents(ctx, d.db, []table.Position{"p"}, jobtest.WithNewID()), ledger.ErrInvalidArgument)
		d.requireError(d.db.EraseIdempotencyRecord(ctx, jobtest.WithNewID()), ledger.ErrInvalidArgument)
		d.requireError(errors.Join(events.EraseEvents(ctx, d.db, []table.Position{listed[0].Position}, jobtest.WithNewID()), events.EraseStream(ctx, d.db, "globex", jobtest.WithNewID()), d.db.EraseIdempotencyRecord(ctx, key, jobtest.WithNewID())), nil)
		d.requireSecretCount(0)
		_, err = events.LoadRange(ctx, d.db, table.Query{Prefix: tuple.Tuple{"globex"}, After: listed[2].Position})
		d.requireError(err, ledger.ErrHistoryUnavailable)
		if listed, err = events.LoadRange(ctx, d.db, table.Query{}); err != nil || len(listed) != 1 {
			t.Fatalf("events=%v err=%v, expected the kept one", listed, err)
		}
	})
}

func TestDeletedParentKeepsItsHistory(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		commit := d.insertMembers("acme", 300)
		d.insertMembers("globex", 3)
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireIntact(3)
		if earlier, err := membersByTeam.LoadRange(t.Context(), d.db, table.Query{}, ledger.AsOf(commit.Timestamp)); err != nil || len(earlier) != 300 {
			t.Fatalf("recordCount=%d err=%v, expected 300", len(earlier), err)
		}
	}, func(settings *config.Config) { settings.MaxHeadSize = 64 << 10 })
}

// insertMembers inserts records of about 250 bytes whose emails are spread over the whole index.
func (d *database) insertMembers(org string, recordCount int) (last ledger.Commit) {
	const batchSize = 1000
	for start := 0; start < recordCount; start += batchSize {
		last = d.commitWrites(func(tx *ledger.Tx) {
			for id := start; id < min(start+batchSize, recordCount); id++ {
				digest := sha512.Sum512(fmt.Append(nil, org, id))
				members.InsertRecord(tx, memberKey{org, id}, member{fmt.Sprintf("%x@%s.test", digest[:8], org), fmt.Sprint("team", id%100), fmt.Sprintf("%x", digest)})
			}
		})
	}
	return last
}

func TestDropReclaimsStorage(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx := t.Context()
		commit := d.commitWrites(func(tx *ledger.Tx) { seats.AddValue(tx, "acme", 7) })
		d.insertMembers("acme", 1000)
		d.insertMembers("globex", 1000)
		measureSize := func() int {
			time.Sleep(time.Minute)
			return d.searchStore().StoredSize
		}
		const minIndexSize = 2000 * 8
		fullSize := measureSize()
		d.requireError(members.DropIndex(ctx, d.db, "email", jobtest.WithNewID()), nil)
		if size := measureSize(); size > fullSize-minIndexSize {
			t.Fatalf("storedSize=%d after DropIndex and %d before, expected at least %d less", size, fullSize, minIndexSize)
		}
		outdated := d.db
		d.requireError(members.DropTable(ctx, d.openInstance().DB, jobtest.WithNewID()), nil)
		if size := measureSize(); size > fullSize/20 {
			t.Fatalf("storedSize=%d after DropTable, expected a twentieth of %d at most", size, fullSize)
		}
		if counter, err := seats.LoadRecord(ctx, outdated, "acme", ledger.AsOf(commit.Timestamp)); err != nil || counter.Value != 7 {
			t.Fatalf("counter=%v err=%v, expected 7", counter, err)
		}
		d.putMember(memberKey{"acme", 1}, member{Email: "new@test"})
		_, err := membersByEmail.LoadRecord(ctx, outdated, "new@test")
		d.requireError(err, nil)
		d.requireIntact(1)
	})
}

func TestPausedDropKeepsRecreatedTable(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 2*time.Second; delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.insertMembers("acme", 3)
			paused, result := d.openInstance(), make(chan error, 1)
			go func() { result <- members.DropTable(t.Context(), paused.DB, withStalledJobID) }()
			time.Sleep(delay + 200*time.Millisecond)
			paused.DisconnectStore()
			d.requireError(members.DropTable(t.Context(), d.db, withStalledJobID), nil)
			d.insertMembers("acme", 2)
			paused.ReconnectStore()
			d.requireError(<-result, nil)
			d.requireIntact(2)
		})
	}
}
