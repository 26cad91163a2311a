package scenario_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// largeIntent is a fleet, and a transaction that has rewritten keys and is paused before its flip. Its intent has 1 MB.
type largeIntent struct {
	*fleet
	caller *member
	writer *instance
	paused *call
	keys   []string
	values map[string]string
}

func runWithLargeIntent(t *testing.T, script func(l *largeIntent)) {
	t.Helper()
	runScenario(t, threePartitions, func(c *cluster) {
		l := &largeIntent{fleet: c.openFleet(4), keys: formatKeys("a/%03d", 500), values: map[string]string{}}
		_, l.caller = l.selectRoles("a")
		l.caller.commitValues("a/250=old")
		random, pairs := rand.NewChaCha8([32]byte{}), []string{"b=1"}
		for _, key := range l.keys {
			value := make([]byte, 2000)
			_, _ = random.Read(value) // It never fails. Compression must not hide the size of a reply.
			l.values[key], pairs = string(value), append(pairs, key+"="+string(value))
		}
		l.writer = c.openInstance(withDedicatedStatus, withLongExpiry)
		l.paused = l.writer.pauseBeforeFlip(putValues(pairs...))
		script(l)
	}, withFixedLayout)
}

// commitIntent flips the transaction, and leaves its intent unresolved.
func (l *largeIntent) commitIntent() {
	l.writer.suspendResolves()
	l.paused.resumeFlip().requireCommit()
}

// requireSmallReplies fails if the peer traffic during step reaches a tenth of the intent.
func (l *largeIntent) requireSmallReplies(name string, step func()) {
	l.t.Helper()
	_, initialSize := l.network.GetTraffic()
	step()
	_, size := l.network.GetTraffic()
	requireAtMost(l.t, "peer bytes of "+name, size-initialSize, 100_000)
}

func TestReadOfOneKeyDoesNotReceiveLargeIntent(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.requireSmallReplies("a read before the flip", func() { l.caller.requireValues("a/250=old") })
		l.commitIntent()
		l.requireSmallReplies("a read after the flip", func() { l.caller.requireValues("a/250=" + l.values["a/250"]) })
	})
}

func TestRangeReadsBesideLargeIntentShareGets(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.commitIntent()
		matchHeadGet := l.matchHead(scenario.MethodGet, "a")
		l.caller.ClearRequests()
		l.requireSmallReplies("range reads", func() {
			var reads []func() []ledger.Entry
			for range 10 {
				reads = append(reads, l.caller.startRangeRead(rangeReaders["GetRange"], ledger.Query{Start: "a/100", End: "b", Limit: 1}))
			}
			for _, waitForEntries := range reads {
				requireEqual(l.t, "entries", formatEntries(waitForEntries()), "a/100="+l.values["a/100"])
			}
		})
		requireAtMost(l.t, "GETs of the head", len(l.caller.GetRequests(matchHeadGet)), 4)
	})
}

func TestWritersDoNotReceiveLargeIntent(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.requireSmallReplies("a commit whose keys enclose the intent", func() { l.caller.commitValues("a=1", "az=1") })
		l.requireSmallReplies("a blocked commit", func() {
			blocked := l.caller.startTransaction(putValues("a/100=new", "a/400=new"))
			time.Sleep(time.Second)
			l.paused.resumeFlip().requireCommit()
			blocked.requireCommit()
		})
		l.requireHistory("a/400", l.values["a/400"], "new")
	})
}

// Each partial view lacks the intent's write of the next key.
func TestTransactionReadsAllKeysOfLargeIntent(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		l.commitIntent()
		roundTripCount := measureRoundTrips(func() {
			requireNoError(l.t, l.caller.RunReadTransaction(l.t.Context(), func(tx *ledger.ReadTx) error {
				for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(l.keys)) {
					if value, err := readValue(tx, l.keys[index]); err != nil {
						return err
					} else if value != l.values[l.keys[index]] {
						return fmt.Errorf("key=%q has value=%.20q, expected that of the intent", l.keys[index], value)
					}
				}
				return nil
			}))
		})
		requireAtMost(l.t, "roundTripCount", roundTripCount, 40)
	})
}

func TestFlipOfLargeIntentBetweenTwoReadsIsAtomic(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		commitOnce := runOnFirstRun(l.commitIntent)
		var first, second string
		requireNoError(l.t, l.caller.RunReadTransaction(l.t.Context(), func(tx *ledger.ReadTx) (err error) {
			if first, err = readValue(tx, "a/250"); err == nil {
				commitOnce()
				second, err = readValue(tx, "a/300")
			}
			return err
		}))
		requireEqual(l.t, "the first read precedes the flip", first == "old", second == absent)
	})
}
