package read

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxCutHeadCount is the most heads for which a read transaction searches for a cut, whose CPU time grows much faster than
// that count. A wider one runs again at SelectPresent. See journal/bug-wide-busy-read-times-out.md.
const maxCutHeadCount = 384

// presentKeys is the keys in which the snapshot of a session stands for an instant.
type presentKeys struct {
	keys keyrange.Set
	// missing has the other keys that the session has tried to read. Session.mutex guards it.
	missing []keyrange.Range
}

func (s *Session) checkPresentKeys(keys keyrange.Range) {
	if covered := s.present.keys.IntersectRange(keys); len(covered) != 1 || covered[0] != keys {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.present.missing = append(s.present.missing, keys)
	}
}

// runAtPresent calls run at a snapshot of the present, until that covers all its reads. first has the reads of an earlier call.
// It reports false if the store rejects the PUTs that this takes.
func (r Reader) runAtPresent(ctx context.Context, first *Session, options Options, run func(*Session) error) (hasRun bool, err error) {
	var keys keyrange.Set
	for _, p := range first.pins {
		keys = append(append(keys, p.reads...), p.scans...)
	}
	for tryCount := 1; ; tryCount++ {
		if keys = keyrange.NewSet(keys...); tryCount > policy.CutTryCount {
			keys = keyrange.Set{{}} // The keys that run reads depend on values that keep changing.
		}
		timestamp, err := r.SelectPresent(ctx, keys, 0)
		if err != nil {
			return !errors.Is(err, objectstore.ErrRejected), err
		}
		s := r.NewSnapshotSession(NewSnapshot(timestamp), options.Fences)
		s.present = &presentKeys{keys: keys}
		if err = s.runOnce(run); len(s.present.missing) == 0 {
			return true, err
		}
		keys = append(keys, s.present.missing...)
	}
}
