package standby

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

const (
	// An erasure leaves its purges in the log for at least its ReclaimDelay, which is four times hintInterval.
	hintInterval = 500 * time.Millisecond
	// After maxLoggedDuration, a process removes an entry of an erasure from the log, in case its writer has crashed.
	maxLoggedDuration = 30 * time.Second
	// hintRetention is how long a process keeps an entry that the log has lost.
	hintRetention = 10 * time.Minute
)

// purgeHints has the entries that the primary's purge log has had. It is safe for concurrent use.
type purgeHints struct {
	mutex sync.Mutex
	byID  map[uint64]purgeHint
}

type purgeHint struct {
	head.Purge
	firstSeenAt, lastSeenAt time.Time
}

// findPurge reads the log if id is not known yet.
func (h *purgeHints) findPurge(ctx context.Context, primary *engine.Engine, id uint64) (_ head.Purge, isFound bool, err error) {
	getHint := func() head.Purge {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.byID[id].Purge
	}
	if id != 0 && getHint().ID == 0 {
		err = h.readLog(ctx, primary)
	}
	purge := getHint()
	return purge, purge.ID != 0, err
}

func (h *purgeHints) readLog(ctx context.Context, primary *engine.Engine) error {
	var expired []head.Purge
	h.mutex.Lock()
	maps.DeleteFunc(h.byID, func(_ uint64, hint purgeHint) bool { return time.Since(hint.lastSeenAt) > hintRetention })
	for _, hint := range h.byID {
		if hint.lastSeenAt.Sub(hint.firstSeenAt) > maxLoggedDuration {
			expired = append(expired, hint.Purge)
		}
	}
	h.mutex.Unlock()
	logged, err := removal.NewRemover(primary).ReadPurgeLog(ctx, expired)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, purge := range logged {
		hint, isKnown := h.byID[purge.ID]
		if !isKnown {
			hint = purgeHint{Purge: purge, firstSeenAt: time.Now()}
		}
		hint.lastSeenAt = time.Now()
		h.byID[purge.ID] = hint
	}
	return err
}

// watchLog runs in passive processes too, and beside a long pass.
func (h *purgeHints) watchLog(ctx context.Context, primary *engine.Engine) {
	for err := error(nil); err == nil; err = background.SleepFor(ctx, hintInterval) {
		_ = h.readLog(ctx, primary) // The passes report an unreachable primary.
	}
}
