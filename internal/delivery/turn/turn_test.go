package turn

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const announcedDelay = 100 * time.Millisecond

type fixture struct {
	*Table
	t    *testing.T
	view *delivery.View
}

func runWithTable(t *testing.T, run func(fixture)) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(func() uint64 { return uint64(time.Now().UnixMicro()) },
			func(delay policy.Delay) time.Duration { return delay.GetDuration(policy.ReferenceRoundTrip) })
		run(fixture{table, t, delivery.NewView(&head.Head{Contents: head.Contents{Live: []tree.Entry{{Key: "key", Value: "stored", Timestamp: 1}}}}, "", 0)})
	})
}

// announceValue takes a turn and announces a put of value. It returns the version that came with the turn, and the Commit.
func (f fixture) announceValue(value string) (Version, *delivery.Pending) {
	commit := &head.Request{Kind: head.KindCommit, Writes: []head.Write{{Key: "key", Value: value}}, MaxTimestamp: head.MaxTimestamp}
	copy(commit.Owner.ID[:], value)
	request := Request{Transaction: commit.Owner.ID, RewrittenKeys: []string{"key"}, WaitTimeout: time.Hour, TurnTimeout: time.Hour, NeedsTimestamps: true}
	grant, err := f.AcquireTurn(f.t.Context(), request, func() (*delivery.View, error) { return f.view, nil })
	if err != nil || !f.AnnounceWrites(Announcement{commit, announcedDelay}, f.view) {
		f.t.Fatalf("value %q: the announcement failed, err=%v", value, err)
	}
	return grant.Versions[0], delivery.NewPending(commit)
}

func TestCommitsApplyInTurnOrderAtPredictedTimestamps(t *testing.T) {
	runWithTable(t, func(f fixture) {
		_, first := f.announceValue("first")
		predicted, second := f.announceValue("second")
		if f.NoticeRequest(second, f.view); len(f.OrderRequests(time.Now(), f.view, []*delivery.Pending{second})) > 0 {
			t.Error("the second Commit has overtaken the first")
		}
		if f.NoticeRequest(first, f.view); len(f.OrderRequests(time.Now(), f.view, []*delivery.Pending{second, first})) > 0 {
			t.Error("a Commit is due before its timestamp")
		}
		time.Sleep(announcedDelay)
		other := delivery.NewPending(&head.Request{Kind: head.KindCommit})
		due := f.OrderRequests(time.Now(), f.view, []*delivery.Pending{other, second, first})
		if !slices.Equal(due, []*delivery.Pending{first, second, other}) || predicted.Value != "first" || first.Request.MinTimestamp != predicted.Timestamp {
			t.Errorf("due=%v predicted=%+v MinTimestamp=%d", due, predicted, first.Request.MinTimestamp)
		}
	})
}

func TestTurnReadsStoredVersionAfterPredecessorFails(t *testing.T) {
	for name, fail := range map[string]func(fixture, *delivery.Pending){
		"release": func(f fixture, p *delivery.Pending) { f.ReleaseTurn(p.Request.Owner.ID) },
		"timeout": func(fixture, *delivery.Pending) { time.Sleep(3 * announcedDelay) },
		"rejection": func(f fixture, p *delivery.Pending) {
			f.NoticeRequest(p, f.view)
			p.SetOutcome(head.Outcome{Code: head.CodeDone, Status: head.Status{State: head.StateAborted}}, f.view)
		},
	} {
		runWithTable(t, func(f fixture) {
			_, first := f.announceValue("first")
			_, second := f.announceValue("second")
			f.NoticeRequest(second, f.view)
			fail(f, first)
			if version, _ := f.announceValue("third"); version.Value != "stored" {
				t.Errorf("%s: value=%q, expected the stored one", name, version.Value)
			}
		})
	}
}

// The intents of its attempt may be what delays the announced Commit.
func TestStaleCommitWaitsForNoAnnouncement(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.announceValue("first")
		stale := delivery.NewPending(&head.Request{Kind: head.KindCommit, Reads: []head.Read{{}}, Writes: []head.Write{{Key: "key"}}})
		if f.NoticeRequest(stale, f.view); len(f.OrderRequests(time.Now(), f.view, []*delivery.Pending{stale})) == 0 {
			t.Error("the Commit waits")
		}
	})
}

func TestBackoffOnSeveralKeysDelaysNoOtherTurn(t *testing.T) {
	runWithTable(t, func(f fixture) {
		startedAt, granted := time.Now(), make(chan time.Duration)
		go func() {
			request := Request{RewrittenKeys: []string{"key", "other"}, Backoff: time.Minute, WaitTimeout: time.Hour}
			if grant, err := f.AcquireTurn(f.t.Context(), request, func() (*delivery.View, error) { return f.view, nil }); err != nil || grant.View == nil {
				t.Errorf("grant=%+v err=%v, expected a turn", grant, err)
			}
			granted <- time.Since(startedAt)
		}()
		synctest.Wait()
		f.announceValue("first")
		if delay, backoff := time.Since(startedAt), <-granted; delay != 0 || backoff != time.Minute {
			t.Errorf("delay=%v backoff=%v, expected 0s and 1m", delay, backoff)
		}
	})
}

func TestLocalCommitWaitsBrieflyForRunningSuccessor(t *testing.T) {
	runWithTable(t, func(f fixture) {
		acquireTurn := func(id byte) *delivery.Pending {
			commit := &head.Request{Kind: head.KindCommit, Writes: []head.Write{{Key: "key"}}, MaxTimestamp: head.MaxTimestamp}
			commit.Owner.ID[0] = id
			request := Request{Transaction: commit.Owner.ID, RewrittenKeys: []string{"key"}, WaitTimeout: time.Hour, TurnTimeout: time.Hour}
			if _, err := f.AcquireTurn(f.t.Context(), request, func() (*delivery.View, error) { return f.view, nil }); err != nil {
				t.Fatal(err)
			}
			return delivery.NewPending(commit)
		}
		requireDueCount := func(name string, age time.Duration, expected int, requests ...*delivery.Pending) {
			if count := len(f.OrderRequests(time.Now().Add(age), f.view, requests)); count != expected {
				t.Errorf("%s: dueCount=%d, expected %d", name, count, expected)
			}
		}
		first := acquireTurn(1)
		f.NoticeRequest(first, f.view)
		requireDueCount("without a successor", 0, 1, first)
		second := acquireTurn(2)
		requireDueCount("while the successor runs", 0, 0, first)
		requireDueCount("after the interval", time.Duration(policy.TurnRecheckInterval), 1, first)
		requireDueCount("beside another request", 0, 2, first, delivery.NewPending(&head.Request{Kind: head.KindCommit}))
		f.NoticeRequest(second, f.view)
		requireDueCount("with the successor's Commit", 0, 2, first, second)
	})
}

func TestStoppedTableRunsNoTimer(t *testing.T) {
	runWithTable(t, func(f fixture) {
		_, commit := f.announceValue("first")
		f.StopTimers()
		f.getDelay = func(policy.Delay) time.Duration {
			t.Error("the removal of the queue has run after StopTimers")
			return time.Hour
		}
		if time.Sleep(time.Minute); f.members[commit.Request.Owner.ID].hasFailed {
			t.Error("the timeout of the announcement has run after StopTimers")
		}
	})
}

func TestTurnWaitsWhileQueueHoldsTooManyValueBytes(t *testing.T) {
	runWithTable(t, func(f fixture) {
		startedAt, padding := time.Now(), strings.Repeat("x", head.MaxPredictionSize)
		for index := range policy.MaxPendingValueSize/len(padding) + 2 {
			if time.Since(startedAt) > 0 {
				t.Fatalf("turn %d has waited, expected no wait within MaxPendingValueSize", index-1)
			}
			f.announceValue((strconv.Itoa(index) + padding)[:len(padding)])
		}
		if time.Since(startedAt) == 0 {
			t.Error("the last turn has not waited for the first Commit")
		}
	})
}

// An instance that sleeps for YieldDelay before each race misses the winner's pauses, which last as long.
// A call that has not lost has a backoff if it defers to older calls, and some of those may be its waiters.
func TestEachBackoffIsDividedAsSoonAsOtherCallsWait(t *testing.T) {
	const backoff, yieldDelay, requeueDelay = 400 * time.Millisecond, time.Duration(policy.YieldDelay), time.Millisecond
	for waiterCount, expected := range map[int]time.Duration{0: backoff, 2 * policy.WaitersPerBackoff: backoff / 2, 25 * policy.WaitersPerBackoff: backoff / 25} {
		for _, hasLost := range []bool{false, true} {
			runWithTable(t, func(f fixture) {
				request := Request{RewrittenKeys: []string{"key"}, HasLost: hasLost, Backoff: backoff, YieldDelay: yieldDelay, WaitTimeout: time.Hour, TurnTimeout: time.Hour}
				time.AfterFunc(requeueDelay, func() {
					for range waiterCount {
						f.addWaiter(Request{RewrittenKeys: []string{"key"}})
					}
				})
				startedAt := time.Now()
				if _, err := f.AcquireTurn(f.t.Context(), request, func() (*delivery.View, error) { return f.view, nil }); err != nil || time.Since(startedAt) != expected {
					t.Errorf("waiterCount=%d hasLost=%v: delay=%v err=%v, expected %v", waiterCount, hasLost, time.Since(startedAt), err, expected)
				}
			})
		}
	}
}

// In each round, a call reads the predicted version of one that has none to read. Both then fail, or are withdrawn without a loss.
func TestInstanceThatKeepsLosingHasNoStreak(t *testing.T) {
	const yieldDelay = time.Duration(policy.YieldDelay)
	for _, hasLost := range []bool{false, true} {
		runWithTable(t, func(f fixture) {
			hasPaused := false
			for range 2 * minStreakFactor {
				startedAt, ids := time.Now(), []tree.TransactionID{{1}, {2}}
				for _, id := range ids {
					request := Request{Transaction: id, RewrittenKeys: []string{"key"}, HasLost: hasLost, YieldDelay: yieldDelay, WaitTimeout: time.Hour, TurnTimeout: time.Hour}
					if _, err := f.AcquireTurn(f.t.Context(), request, func() (*delivery.View, error) { return f.view, nil }); err != nil {
						t.Fatal(err)
					}
					commit := &head.Request{Kind: head.KindCommit, Writes: []head.Write{{Key: "key"}}}
					commit.Owner.ID = id
					f.AnnounceWrites(Announcement{commit, announcedDelay}, f.view)
				}
				hasPaused = hasPaused || time.Since(startedAt) > 0
				for _, id := range ids {
					f.ReleaseTurn(id)
				}
				time.Sleep(yieldDelay)
			}
			if hasPaused == hasLost {
				t.Errorf("hasLost=%v: hasPaused=%v, expected %v", hasLost, hasPaused, !hasLost)
			}
		})
	}
}

func TestPauseAfterStreakOnRangeIsTwiceAsLong(t *testing.T) {
	runWithTable(t, func(f fixture) {
		for rangeCount, expected := range []time.Duration{time.Second, 2 * time.Second} {
			m, startedAt := newMember(Request{Ranges: make([]head.Extent, rangeCount), YieldDelay: time.Second}), time.Now()
			m.isYielding = true
			if err := f.waitForBackoff(f.t.Context(), m, startedAt); err != nil || time.Since(startedAt) != expected {
				t.Errorf("rangeCount=%d: pause=%v err=%v, expected %v", rangeCount, time.Since(startedAt), err, expected)
			}
		}
	})
}
