package feed

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// maxScanCount bounds the heads whose trees a feed reads at once. They share readAheadSize bytes per tree.
	maxScanCount  = 32
	readAheadSize = 16 << 20
)

// segment is keys of the feed that one head has owned, and when to read them next.
type segment struct {
	keys keyrange.Range
	// start and revision identify the last revision read, whose changes the feed has up to timestamp.
	start               string
	revision, timestamp uint64
	// observed has the intents of that revision that need no further read.
	observed []tree.TransactionID
	// isBusy means that the read has found changes, or has left some for the next.
	isBusy bool
	// The next read is due interval after readAt, or once hints has a value.
	readAt      time.Time
	interval    time.Duration
	hints       chan bool
	unsubscribe func()
}

func (s *segment) cancelSubscription() {
	if s.unsubscribe != nil {
		s.unsubscribe()
	}
	s.hints, s.unsubscribe = nil, nil
}

func (f *follower) getIdleInterval(isSubscribed bool) time.Duration {
	return policy.GetIdlePollInterval(f.reader.Settings.PollInterval, len(f.segments), isSubscribed)
}

func (f *follower) isDue(s *segment, now time.Time) bool {
	select {
	case isNotified := <-s.hints:
		if s.cancelSubscription(); isNotified {
			return true
		}
	default:
	}
	interval := s.interval
	if s.hints != nil {
		interval = policy.FeedRefreshInterval
	}
	return now.Sub(s.readAt) >= interval || s.timestamp < min(f.required.GetValue(), f.ceiling.Load())
}

// scheduleRead plans the read that follows one of s at readAt. The interval before that was lastInterval.
func (f *follower) scheduleRead(s *segment, readAt time.Time, lastInterval time.Duration) {
	if s.readAt = readAt; s.isBusy {
		return
	}
	s.interval = min(max(2*lastInterval, f.reader.Settings.PollInterval), f.getIdleInterval(false))
	if peers := f.reader.Partitions.Peers; peers != nil {
		s.hints = make(chan bool, 1)
		s.unsubscribe = peers.AddSubscription(s.start, &peer.Subscription{
			Read: head.Read{Keys: s.keys, Revision: s.revision, Observed: s.observed}, MaxAge: f.getIdleInterval(true), Hints: s.hints,
		})
	}
}

// readSegments reads the segments that are due, and replaces them with those of the heads that it has found.
func (f *follower) readSegments(ctx context.Context) error {
	var workers []*worker
	now := time.Now()
	for _, s := range f.segments {
		if f.isDue(s, now) {
			s.cancelSubscription()
			workers = append(workers, &worker{feed: f, replaced: s, rest: f.scanned.selectRange(s.keys)})
		}
	}
	if len(workers) == 0 {
		return nil
	}
	if err := f.runWorkers(ctx, workers); err != nil {
		return err
	}
	segments := make([]*segment, 0, len(f.segments))
	for _, s := range f.segments {
		found := []*segment{s}
		if len(workers) > 0 && workers[0].replaced == s {
			found, workers = workers[0].found, workers[1:]
			for _, next := range found {
				f.scheduleRead(next, now, s.interval)
			}
		}
		for _, next := range found {
			segments = f.appendSegment(segments, next)
		}
	}
	f.segments = slices.Clip(segments)
	return nil
}

// appendSegment joins s with the last segment if their heads have merged. It makes s due if its changes were dropped.
func (f *follower) appendSegment(segments []*segment, s *segment) []*segment {
	keys := s.keys
	if last := len(segments) - 1; last >= 0 && segments[last].start == s.start && segments[last].keys.End == keys.Start {
		segments[last].cancelSubscription()
		keys.Start, segments = segments[last].keys.Start, segments[:last]
	}
	start, end := f.scanned.findOverlap(keys)
	timestamp := f.scanned[start:end].getMinTimestamp()
	if keys != s.keys || timestamp < s.timestamp {
		s.cancelSubscription()
		s = &segment{keys: keys, start: s.start}
	}
	s.timestamp = timestamp
	return append(segments, s)
}

// runWorkers accepts the chunks of workers on the goroutine of the consumer. They wait while that is busy.
func (f *follower) runWorkers(ctx context.Context, workers []*worker) error {
	ctx, cancel := context.WithCancel(ctx)
	chunks, scans := make(chan chunk), semaphore.NewWeighted(maxScanCount)
	var workerErr error
	go func() {
		defer close(chunks)
		workerErr = background.RunParallel(ctx, len(workers), func(ctx context.Context, index int) error {
			w := workers[index]
			w.chunks, w.scans, w.readAheadSize = chunks, scans, readAheadSize/uint64(min(len(workers), maxScanCount))
			return w.readChanges(ctx)
		})
	}()
	defer func() {
		cancel()
		for isOpen := true; isOpen; {
			_, isOpen = <-chunks
		}
	}()
	for c := range chunks {
		if err := f.acceptChunk(ctx, c); err != nil {
			return err
		}
	}
	return workerErr
}
