package feed

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// lagGauge is the source of telemetry.FeedLag. The age of the checkpoint would not do, because it also grows while nothing changes.
type lagGauge struct {
	// originMicros is the wall time from which the lag is counted, or 0 while the feed has nothing to do.
	originMicros atomic.Uint64
	// roundOriginMicros is the originMicros of the last batch of the current round, or 0.
	roundOriginMicros uint64
}

func (f *follower) getLagSeconds() float64 {
	origin := f.lag.originMicros.Load()
	if origin == 0 {
		return 0
	}
	return f.reader.Settings.GetWallTime().Sub(time.UnixMicro(int64(origin))).Seconds()
}

// recordBatchLag counts the lag from the oldest of changes, which are sorted, while the consumer has them.
func (f *follower) recordBatchLag(changes []tree.Entry) {
	if f.lag.roundOriginMicros = f.reader.Settings.GetWallMicros(); len(changes) > 0 {
		f.lag.roundOriginMicros = changes[0].Timestamp
	}
	f.lag.originMicros.Store(f.lag.roundOriginMicros)
}

// recordRoundLag follows a round. It counts the lag from the oldest of that round's last batch, the buffered changes and the running reads.
func (f *follower) recordRoundLag() {
	origin, now := f.lag.roundOriginMicros, f.reader.Settings.GetWallTime()
	lowerOrigin := func(micros uint64) {
		if origin == 0 || micros < origin {
			origin = micros
		}
	}
	for index := range f.buffered {
		lowerOrigin(f.buffered[index].Timestamp)
	}
	for _, s := range f.segments {
		if s.worker != nil {
			lowerOrigin(uint64(now.Add(-time.Since(s.readAt)).UnixMicro()))
		}
	}
	f.lag.roundOriginMicros = 0
	f.lag.originMicros.Store(origin)
}
