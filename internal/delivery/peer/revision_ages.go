package peer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// A call with an idempotency key must know whether a refusal was stored before it began. Few calls find one.
// The owner remembers since when it has known its revisions, so that only those calls need to ask.

// maxLoggedRevisionCount covers the last 25 s of a busy head completely, and earlier times with growing gaps.
const maxLoggedRevisionCount = 1024

// loggedRevision is a revision of the head that owned keys. It was stored before seenAt.
type loggedRevision struct {
	keys     keyrange.Range
	revision uint64
	seenAt   time.Time
}

// revisionLog is ordered by time.
type revisionLog struct {
	mutex     sync.Mutex
	revisions []loggedRevision
}

func (l *revisionLog) recordRevision(view *delivery.View) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.revisions) - 1; !view.IsActive() || last >= 0 && l.revisions[last].revision == view.Revision && l.revisions[last].keys == view.Keys {
		return
	}
	if len(l.revisions) == maxLoggedRevisionCount {
		const keptCount = maxLoggedRevisionCount / 4
		for index := range keptCount {
			l.revisions[index] = l.revisions[2*index]
		}
		l.revisions = slices.Delete(l.revisions, keptCount, 2*keptCount)
	}
	l.revisions = append(l.revisions, loggedRevision{view.Keys.CloneBounds(), view.Revision, time.Now()})
}

// getMinAge returns a lower bound of the time since the head of key reached revision.
func (l *revisionLog) getMinAge(key string, revision uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, logged := range l.revisions {
		if logged.revision >= revision && logged.keys.ContainsKey(key) {
			return time.Since(logged.seenAt)
		}
	}
	return 0
}

// LoadRevisionAge returns a lower bound of the time since the head of key, which probably starts at start, reached revision.
func (c *Client) LoadRevisionAge(ctx context.Context, start, key string, revision uint64) (time.Duration, error) {
	var e codec.Encoder
	e.PutString(start)
	e.PutString(key)
	e.PutUint(revision)
	d, err := c.CallOwner(ctx, HashHead(start), methodReadRevisionAge, e.Bytes)
	if err != nil {
		return 0, err
	}
	return time.Duration(d.GetInt()), d.FinishDecoding()
}

func (o *Owner) serveRevisionAge(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	_, key, revision := d.GetString(), d.GetString(), d.GetUint()
	e.PutInt(int64(o.revisions.log.getMinAge(key, revision)))
	return d.FinishDecoding()
}
