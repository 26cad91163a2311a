package head

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// writer stores one revision per request, 200 ms apart. Its heads have no tree nodes.
type writer struct {
	*Head
	tb          testing.TB
	environment Environment
}

func newWriter(tb testing.TB) *writer {
	return &writer{NewHead(keyrange.Range{}), tb, Environment{Settings: config.NewConfig(), WallTime: 1}}
}

func (w *writer) storeRequest(r *Request) Outcome {
	w.environment.WallTime += uint64((200 * time.Millisecond).Microseconds())
	next := w.MakeNextRevision()
	outcome, _ := next.ApplyRequest(w.tb.Context(), r, &w.environment)
	next.AdvanceWatermark(w.environment.Settings, w.environment.WallTime)
	var err error
	if w.Head, _, err = DecodeHead(next.Keys.Start, EncodeHead(next)); err != nil {
		w.tb.Fatal(err)
	}
	return outcome
}

// makeRequest returns a request of a new attempt that adds 1 to key.
func (w *writer) makeRequest(kind RequestKind, key string) *Request {
	attempt := Attempt{ID: tree.TransactionID{byte(w.Revision)}, PrimaryKey: key, BaseRevision: w.Revision}
	return &Request{
		Kind: kind, ID: w.Revision, BaseRevision: w.Revision, RoutingKey: key, Span: keyrange.ForKey(key), Owner: Owner{Attempt: attempt},
		Writes: []Write{{Operation: OperationAdd, Key: key, Delta: 1, Maximum: 100}}, MaxTimestamp: MaxTimestamp,
	}
}

func changeKind(r *Request, kind RequestKind) *Request {
	changed := *r
	changed.Kind = kind
	return &changed
}

// replayPastWatermark stores r in every revision until the watermark is well above
// its base revision. check runs after each.
func (w *writer) replayPastWatermark(r *Request, check func()) {
	for w.LowWatermark < r.BaseRevision+10 {
		w.storeRequest(r)
		check()
	}
}

func (w *writer) requireState(attempt Attempt, expected State) {
	w.tb.Helper()
	if status, err := w.GetStatus(w.tb.Context(), nil, attempt); err != nil || status.State != expected {
		w.tb.Fatalf("revision=%d watermark=%d: state=%d err=%v, expected %d", w.Revision, w.LowWatermark, status.State, err, expected)
	}
}

func (w *writer) requireValue(key, expected string) {
	w.tb.Helper()
	if entry, _ := w.FindBufferedVersion(key); entry.Value != expected {
		w.tb.Fatalf("revision=%d watermark=%d: value=%q, expected %q", w.Revision, w.LowWatermark, entry.Value, expected)
	}
}

func TestReplayedCommitAppliesOnce(t *testing.T) {
	w := newWriter(t)
	commit := w.makeRequest(KindCommit, "key")
	w.replayPastWatermark(commit, func() {
		w.requireValue("key", "1")
		w.requireState(commit.Owner.Attempt, StateCommitted)
	})
}

func TestReplayedPrewritePlacesNoSecondIntent(t *testing.T) {
	w := newWriter(t)
	prewrite := w.makeRequest(KindPrewrite, "key")
	timestamp := w.storeRequest(prewrite).MinTimestamp
	w.storeRequest(&Request{Kind: KindResolve, Status: Status{Attempt: prewrite.Owner.Attempt, State: StateCommitted, Timestamp: timestamp}})
	w.replayPastWatermark(prewrite, func() {
		if w.requireValue("key", "1"); len(w.Intents) > 0 {
			t.Fatalf("revision=%d watermark=%d: intents=%v, expected none", w.Revision, w.LowWatermark, w.Intents)
		}
	})
}

func TestAbortedAttemptNeverCommits(t *testing.T) {
	w := newWriter(t)
	w.replayPastWatermark(w.makeRequest(KindCommit, "other"), func() {})
	commit := w.makeRequest(KindCommit, "key")
	w.storeRequest(changeKind(commit, KindAbort))
	w.replayPastWatermark(commit, func() {
		w.requireValue("key", "")
		w.requireState(commit.Owner.Attempt, StateAborted)
	})
}

// A late Abort must not drop the attempt's intent, or report it as aborted.
func TestCommittedAttemptIsNeverAborted(t *testing.T) {
	w := newWriter(t)
	commit := w.makeRequest(KindCommit, "key")
	w.storeRequest(commit)
	abort := changeKind(commit, KindAbort)
	w.replayPastWatermark(abort, func() {
		if outcome := w.storeRequest(abort); outcome.Status.State == StateAborted {
			t.Fatalf("revision=%d watermark=%d: outcome=%+v, expected no abort", w.Revision, w.LowWatermark, outcome)
		}
		w.requireState(commit.Owner.Attempt, StateCommitted)
	})
}

func TestLateHoldDoesNotReviveAbortedAttempt(t *testing.T) {
	w := newWriter(t)
	hold := w.makeRequest(KindHold, "key")
	w.storeRequest(changeKind(hold, KindAbort))
	w.replayPastWatermark(hold, func() { w.requireState(hold.Owner.Attempt, StateAborted) })
}

func TestEditForAnotherHeadIsRejected(t *testing.T) {
	w := newWriter(t)
	edit := &Edit{Head: GetID("another"), TreeVersion: w.TreeVersion, Pieces: []Piece{{}}}
	if outcome := w.storeRequest(&Request{Kind: KindInstallFlush, BaseRevision: w.Revision, Edit: edit}); outcome.Rejection.Reason != ReasonTreeChanged {
		t.Fatalf("outcome=%+v, expected ReasonTreeChanged", outcome)
	}
}

func TestRequestBelowFenceIsRejected(t *testing.T) {
	w := newWriter(t)
	w.storeRequest(&Request{Kind: KindRaiseFence, Fences: []Fence{{"k", 2, ""}}})
	for version, expected := range []Reason{ReasonFenced, ReasonFenced, ReasonNone} {
		commit := w.makeRequest(KindCommit, "key")
		commit.Fences = []Fence{{"k", uint64(version), ""}}
		if reason := w.storeRequest(commit).Rejection.Reason; reason != expected {
			t.Errorf("version=%d: reason=%d, expected %d", version, reason, expected)
		}
	}
}
