package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestHeadHasSpaceForOneLargeIntentBesideSmallOnes(t *testing.T) {
	w := newWriter(t)
	for _, test := range []struct {
		key          string
		size         int
		expectedCode Code
	}{{"large", 2 * maxIntentSize, CodeDone}, {"small", maxIntentSize / 2, CodeDone}, {"excess", maxIntentSize / 2, CodeBlocked}} {
		prewrite := w.makeRequest(KindPrewrite, test.key)
		prewrite.Writes = []Write{{Key: test.key, Value: string(make([]byte, test.size))}}
		if code := w.storeRequest(prewrite).Code; code != test.expectedCode {
			t.Errorf("key=%q: code=%d, expected %d", test.key, code, test.expectedCode)
		}
	}
}

func (w *writer) makeAdvisoryLock(key string, priority uint64) *Request {
	lock := w.makeRequest(KindPrewrite, key)
	lock.Owner.Priority, lock.Writes, lock.Locks = priority, nil, []Lock{{Keys: keyrange.ForKey(key), IsExclusive: true, IsAdvisory: true}}
	return lock
}

func TestAdvisoryLockBlocksOnlyYoungerWriters(t *testing.T) {
	for priority, expectedCode := range map[uint64]Code{4: CodeDone, 6: CodeBlocked} {
		w := newWriter(t)
		w.storeRequest(w.makeAdvisoryLock("key", 5))
		commit := w.makeRequest(KindCommit, "key")
		commit.Owner.Priority = priority
		if code := w.storeRequest(commit).Code; code != expectedCode {
			t.Errorf("priority=%d: code=%d, expected %d", priority, code, expectedCode)
		}
	}
}

// A snapshot below MinTimestamp ignores an intent, whose attempt may already have committed there.
func TestLateAdvisoryLockKeepsMinTimestampOfIntent(t *testing.T) {
	w := newWriter(t)
	prewrite := w.makeRequest(KindPrewrite, "key")
	expected := w.storeRequest(prewrite).MinTimestamp
	w.storeRequest(&Request{Kind: KindAdvanceClock, MinTimestamp: expected + 10})
	lock := w.makeAdvisoryLock("key", 0)
	lock.Owner = prewrite.Owner
	w.storeRequest(lock)
	if in := w.FindIntent(lock.Owner.ID); in.MinTimestamp != expected || len(in.Locks) == 0 {
		t.Errorf("intent=%+v, expected MinTimestamp=%d and a lock", in, expected)
	}
}
