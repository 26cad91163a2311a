package machine

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// script drives one Machine on the test's goroutine. It is the Machine's clock, its host and its store.
type script struct {
	*Machine
	t   *testing.T
	now time.Time
	// action is the running one.
	action Action
	// stored is the current revision in the store.
	stored       *delivery.View
	requestCount uint16
}

func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Unix(1_800_000_000, 0), stored: delivery.NewView(head.NewHead(keyrange.Range{}), "initial", 0)}
	settings := config.NewConfig()
	recorder, err := telemetry.NewRecorder(settings)
	if err != nil {
		t.Fatal(err)
	}
	s.Machine = NewMachine(&Environment{Settings: settings, Telemetry: recorder, Timing: s, Host: s, Turns: s, GetLag: func() time.Duration { return 0 }}, "")
	s.action = s.Resume(s.now)
	return s
}

func (s *script) GetRoundTrip() time.Duration                     { return 50 * time.Millisecond }
func (s *script) GetSlowRoundTrip() time.Duration                 { return policy.ReferenceRoundTrip }
func (s *script) GetConvergentMicros() uint64                     { return uint64(s.now.UnixMicro()) }
func (s *script) IsLongLived() bool                               { return true }
func (s *script) GetCachedView(string) *delivery.View             { return nil }
func (s *script) GetCachedNode(tree.ObjectID) *tree.Node          { return nil }
func (s *script) TakeCreationMark(string) bool                    { return false }
func (s *script) GetCombineRate(*head.Head) float64               { return 0 }
func (s *script) PrepareRevision(*head.Head)                      {}
func (s *script) NoticeRequest(*delivery.Pending, *delivery.View) {}

func (s *script) OrderRequests(_ time.Time, _ *delivery.View, requests []*delivery.Pending) []*delivery.Pending {
	return requests
}

// makeRequest returns a request of a new attempt that applies operation to key.
func (s *script) makeRequest(kind head.RequestKind, operation head.Operation, key string) *delivery.Pending {
	s.requestCount++
	attempt := head.Attempt{ID: tree.TransactionID{byte(s.requestCount), byte(s.requestCount >> 8)}, PrimaryKey: key, BaseRevision: s.stored.Revision}
	p := delivery.NewPending(&head.Request{
		Kind: kind, ID: uint64(s.requestCount), BaseRevision: s.stored.Revision, RoutingKey: key, Span: keyrange.ForKey(key), Owner: head.Owner{Attempt: attempt},
		Writes: []head.Write{{Operation: operation, Key: key, Delta: 1, Maximum: 100}}, MaxTimestamp: head.MaxTimestamp,
	})
	p.EnqueuedAt = s.now
	return p
}

func (s *script) enqueueRequest(p *delivery.Pending) *delivery.Pending {
	s.EnqueueRequests(s.now, s.stored, p)
	return p
}

// enqueueAdd queues a Commit that adds 1 to key.
func (s *script) enqueueAdd(key string) *delivery.Pending {
	return s.enqueueRequest(s.makeRequest(head.KindCommit, head.OperationAdd, key))
}

// runUntilBlocked performs actions until one needs the store, a peer, or time to pass.
func (s *script) runUntilBlocked() {
	for {
		switch action := s.action.(type) {
		case Build:
			action.Batch.BuildRevision(s.now)
			s.action = s.EndBuild(s.now)
		case StartMaintenance:
			s.action = s.Resume(s.now)
		case Sleep:
			if !s.HasNewInput() {
				return
			}
			s.action = s.Resume(s.now)
		default:
			return
		}
	}
}

// requireAction runs s until it is blocked, and returns that action.
func requireAction[A Action](s *script) A {
	s.t.Helper()
	s.runUntilBlocked()
	action, isExpected := s.action.(A)
	if !isExpected {
		s.t.Fatalf("action=%T, expected %T", s.action, action)
	}
	return action
}

// requirePut returns the batch of the running Put, which must carry exactly expected.
func (s *script) requirePut(expected ...*delivery.Pending) *Batch {
	s.t.Helper()
	batch := requireAction[Put](s).Batch
	if len(batch.Plan.Requests) != len(expected) {
		s.t.Fatalf("the PUT has %d requests, expected %d", len(batch.Plan.Requests), len(expected))
	}
	for index, p := range batch.Plan.Requests {
		if p.Request != expected[index].Request {
			s.t.Fatalf("request %d of the PUT is %+v, expected %+v", index, p.Request, expected[index].Request)
		}
	}
	return batch
}

// expireSleep lets the timeout of the running Sleep pass, and returns it.
func (s *script) expireSleep() time.Duration {
	s.t.Helper()
	timeout := requireAction[Sleep](s).Timeout
	s.now = s.now.Add(timeout)
	s.action = s.Resume(s.now)
	return timeout
}

func (s *script) storeBody(body []byte) {
	decoded, size, err := head.DecodeHead("", body)
	if err != nil {
		s.t.Fatal(err)
	}
	s.stored = delivery.NewView(decoded, objectstore.ComputeETag(body), size)
}

// applyPut evaluates the conditional PUT of batch in the store, and reports whether it has applied.
func (s *script) applyPut(batch *Batch) bool {
	isCurrent := batch.Base.ETag == s.stored.ETag
	if isCurrent {
		s.storeBody(batch.Plan.Body)
	}
	return isCurrent
}

// storeForeignRequest stores a revision of another writer.
func (s *script) storeForeignRequest(p *delivery.Pending) {
	next := s.stored.Head.MakeNextRevision()
	next.ApplyRequest(s.t.Context(), p.Request, &head.Environment{Settings: s.env.Settings, WallTime: s.GetConvergentMicros()})
	s.storeBody(head.EncodeHead(next))
}

// endPut ends the running Put. Without result.Err, the writer has received the stored revision.
func (s *script) endPut(result PutResult) {
	if result.Err == nil {
		result.Current = s.stored
		s.NoticeView(s.stored)
	}
	s.action = s.EndPut(s.now, result)
	s.runUntilBlocked()
}

// completePut evaluates the running Put, which must carry exactly expected, and delivers its reply.
func (s *script) completePut(expected ...*delivery.Pending) {
	s.t.Helper()
	isOwn := s.applyPut(s.requirePut(expected...))
	s.endPut(PutResult{IsOwn: isOwn, IsAccepted: isOwn})
}

func (s *script) requireCommitted(requests ...*delivery.Pending) {
	s.t.Helper()
	for _, p := range requests {
		if !p.IsFinished || p.Err != nil || p.Result.Status.State != head.StateCommitted {
			s.t.Fatalf("request %d: isFinished=%t err=%v outcome=%+v, expected a commit", p.Request.ID, p.IsFinished, p.Err, p.Result.Outcome)
		}
	}
}

func (s *script) requireOpen(p *delivery.Pending, expectedMayApply bool) {
	s.t.Helper()
	if p.IsFinished || p.MayApply() != expectedMayApply {
		s.t.Fatalf("request %d: isFinished=%t mayApply=%t, expected false and %t", p.Request.ID, p.IsFinished, p.MayApply(), expectedMayApply)
	}
}

func (s *script) requireStoredValue(key, expected string) {
	s.t.Helper()
	if entry, _ := s.stored.FindBufferedVersion(key); entry.Value != expected {
		s.t.Fatalf("key=%q: value=%q, expected %q", key, entry.Value, expected)
	}
}
