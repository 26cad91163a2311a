package scenario_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// presentReads has the calls that select a timestamp for the present of many partitions.
var presentReads = map[string]func(ctx context.Context, db *ledger.DB) (ledger.Timestamp, error){
	"OpenSnapshot": func(ctx context.Context, db *ledger.DB) (ledger.Timestamp, error) {
		snapshot, err := db.OpenSnapshot(ctx)
		if err != nil {
			return 0, err
		}
		return snapshot.GetTimestamp(), nil
	},
	"ExportRecords": func(ctx context.Context, db *ledger.DB) (ledger.Timestamp, error) {
		report, err := admin.ExportRecords(ctx, db, io.Discard, admin.ExportOptions{})
		return report.Timestamp, err
	},
	"BackUpDatabase": func(ctx context.Context, db *ledger.DB) (ledger.Timestamp, error) {
		report, err := admin.BackUpDatabase(ctx, db, memstore.NewStore(), admin.BackupOptions{})
		return report.Timestamp, err
	},
}

// startPassingClaim makes writers hold a claim in turn, each in its own partition. A
// writer inserts its claim only after the deletion of the previous one was acknowledged.
func startPassingClaim(writers ...*instance) (stopPassing func()) {
	return startPassingClaimWithHandler(func(err error) { writers[0].t.Error(err) }, writers...)
}

// startPassingClaimWithHandler is startPassingClaim that passes the first failed commit to handleError.
func startPassingClaimWithHandler(handleError func(error), writers ...*instance) (stopPassing func()) {
	t := writers[0].t
	isRunning, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for step := 0; isRunning.Err() == nil; step++ {
			index := step / 2 % len(writers)
			pair := fmt.Sprintf("%c=%s", 'a'+index, []string{"claim", absent}[step%2])
			if _, err := writers[index].RunTransaction(t.Context(), putValues(pair)); err != nil {
				handleError(fmt.Errorf("RunTransaction(%s): %w", pair, err))
				return
			}
		}
	})
	return func() {
		stop()
		group.Wait()
	}
}

func (i *instance) listClaimsAt(timestamp ledger.Timestamp) []ledger.Entry {
	i.t.Helper()
	claims, err := i.GetRange(i.t.Context(), ledger.Query{End: "c"}, ledger.AsOf(timestamp))
	requireNoError(i.t, err)
	return claims
}

// requireOneClaim calls listClaims at several phases of startPassingClaim, for each offset of the first writer's clock.
func requireOneClaim(t *testing.T, separators []string, listClaims func(reader *instance) []ledger.Entry) {
	for _, offset := range []time.Duration{300 * time.Millisecond, 1800 * time.Millisecond, -time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runInBothPlacements(t, separators, func(c *cluster) {
				// Combining, which is on by default, lets the slow reader's PUTs through a busy head.
				reader := c.openInstance(withCombining)
				reader.DelayReplies(c.matchHead(scenario.MethodGet, "b"), 4*scenario.RoundTrip)
				defer startPassingClaim(c.openInstance(withClockOffset(offset), withCombining), c.openInstance(withCombining))()
				for phase := range 8 {
					time.Sleep(2*time.Second + time.Duration(phase)*scenario.RoundTrip)
					if claims := listClaims(reader); len(claims) > 1 {
						c.t.Fatalf("read %d has %s, expected at most one claim", phase, formatEntries(claims))
					}
				}
			})
		})
	}
}

func TestPresentHasOneClaimAtAnyClockOffset(t *testing.T) {
	for name, selectTimestamp := range presentReads {
		t.Run(name, func(t *testing.T) {
			requireOneClaim(t, threePartitions, func(reader *instance) []ledger.Entry {
				timestamp, err := selectTimestamp(reader.t.Context(), reader.DB)
				requireNoError(reader.t, err)
				return reader.listClaimsAt(timestamp)
			})
		})
	}
}

func TestWideListingHasOneClaimAtAnyClockOffset(t *testing.T) {
	separators := []string{"b"}
	for index := range read.MaxStrictPartitionCount {
		separators = append(separators, fmt.Sprintf("c%02d", index))
	}
	requireOneClaim(t, separators, func(reader *instance) []ledger.Entry {
		page, err := reader.ListPage(reader.t.Context(), ledger.Query{}, "")
		requireNoError(reader.t, err)
		return page.Entries
	})
}

func matchOracle(request scenario.Request) bool {
	return strings.HasSuffix(request.Name, "/timestamp-oracle")
}

// startOracleRound returns once an OpenSnapshot of reader has fenced all heads. The PUT that ends its round waits for finishRound.
func (c *cluster) startOracleRound(reader *instance) (finishRound func() ledger.Timestamp) {
	putCount := 0
	advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
	end := reader.SuspendRequests(func(request scenario.Request) bool {
		isMatch := matchPut(request) && matchOracle(request)
		if isMatch {
			putCount++
		}
		return isMatch && putCount > 1
	})
	c.operator.commitValues("c=1")
	var snapshot *ledger.Snapshot
	errs := make(chan error, 1)
	go func() {
		var err error
		snapshot, err = reader.OpenSnapshot(c.t.Context())
		errs <- err
	}()
	<-advance.GetMatched()
	c.operator.commitValues("c=2")
	advance.ReleaseRequests()
	<-end.GetMatched()
	return func() ledger.Timestamp {
		end.ReleaseRequests()
		requireNoError(c.t, <-errs)
		return snapshot.GetTimestamp()
	}
}

func TestAttemptThatPrecedesOracleFenceIsInSnapshot(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=claim")
		var finishRound func() ledger.Timestamp
		fast := c.openInstance(withDedicatedStatus, withLongExpiry, withFastClock)
		fast.beforeFlip <- func() { finishRound = c.startOracleRound(c.openInstance()) }
		fast.commitValues("a=" + absent)
		requireEqual(c.t, "requests of the fast writer to the oracle", len(fast.GetRequests(matchOracle)), 0)
		c.operator.commitValues("b=claim")
		c.operator.requireSnapshotAt(finishRound(), "b=claim c=2")
	})
}

func TestCommitsDuringOracleRoundAreInSnapshot(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=claim")
		finishRound := c.startOracleRound(c.openInstance())
		c.openInstance(withClockOffset(3 * time.Second)).commitValues("a=" + absent)
		c.openInstance(withSlowClock).commitValues("b=claim")
		c.operator.requireSnapshotAt(finishRound(), "b=claim c=2")
	})
}

// The commits follow the end of the round, and precede the PUTs that advance the clocks of their heads.
func TestCommitsAfterOracleRoundAreAboveSnapshot(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		finishRound := c.startOracleRound(reader)
		c.operator.commitValues("a=claim")
		advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		timestamps := make(chan ledger.Timestamp, 1)
		go func() { timestamps <- finishRound() }()
		<-advance.GetMatched()
		c.operator.commitValues("a=" + absent)
		c.openInstance(withSlowClock).commitValues("b=claim")
		advance.ReleaseRequests()
		c.operator.requireSnapshotAt(<-timestamps, "a=claim c=2")
	})
}

func TestPausedSnapshotBlocksNoWriterAndRepeatsItsRound(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer, finishRound := c.openInstance(), c.startOracleRound(c.openInstance())
		for _, usesOracle := range []bool{true, true, false} {
			writer.ClearRequests()
			writer.commitValues("a=claim")
			requireEqual(c.t, "usesOracle", len(writer.GetRequests(matchOracle)) > 0, usesOracle)
			if usesOracle {
				time.Sleep(12 * time.Second)
			}
		}
		c.openInstance(withFastClock).commitValues("a=" + absent)
		writer.commitValues("b=claim")
		c.operator.requireSnapshotAt(finishRound(), "b=claim c=2")
	})
}

func TestCommitsAfterSnapshotAreAboveItWithoutOracleRequests(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		timestamp, slow := c.startOracleRound(c.openInstance())(), c.openInstance(withSlowClock)
		slow.commitValues("a=1")
		slow.commitValues("a=2", "b=2")
		requireEqual(c.t, "requests to the oracle", len(slow.GetRequests(matchOracle)), 1)
		c.operator.requireSnapshotAt(timestamp, "c=2")
	})
}

// The Commit of each attempt meets the fence of a later snapshot.
func TestFrequentSnapshotsStarveNoWriter(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, runCount := c.openInstance(withLongExpiry), 0
		writer.commitTransaction(func(tx *ledger.Tx) error {
			runCount++
			writer.beforeFlip <- func() { c.startOracleRound(c.openInstance()) }
			return putValues("a=1")(tx)
		})
		requireEqual(c.t, "runs of the closure", runCount, 2)
	})
}
