package read

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// waitForChange returns when one of the session's reads is stale. It releases the session's revisions first.
//
// Without an owner it polls. All waiters then wake at multiples of the interval
// and accept each other's GETs, so a process polls each head once per interval.
func (s *Session) waitForChange(ctx context.Context) error {
	reads := s.GetReads()
	for index, read := range reads {
		reads[index].Keys = keyrange.Range{Start: strings.Clone(read.Keys.Start), End: strings.Clone(read.Keys.End)} // A bound can be a part of a head's payload.
	}
	s.mutex.Lock()
	s.isWaiting, s.pins, s.cut, s.prefetched = true, nil, nil, nil
	s.mutex.Unlock()
	interval := s.reader.Settings.PollInterval
	freshness := s.reader.Partitions.RequireFresh()
	freshness.MaxAge = interval * 3 / 4
	// A pending intent causes a notification for each subscription, so the pauses between those grow.
	for pause := time.Duration(0); ; pause = min(max(2*pause, policy.NotificationInterval), interval) {
		subscribedAt := time.Now()
		isNotified := s.waitForNotification(ctx, reads)
		delay := interval - s.reader.Store.GetUptime()%interval
		if isNotified {
			if delay = pause - time.Since(subscribedAt); delay < -interval {
				pause = 0
			}
		}
		if err := background.SleepFor(ctx, delay); err != nil {
			return err
		}
		if isNotified {
			freshness.Sequence = s.reader.Partitions.GetSequence()
		}
		if isCurrent, err := classifyCheck(s.checkReads(ctx, reads, freshness)); err != nil || !isCurrent {
			return err
		}
	}
}

// waitForNotification returns true if an owner reports a possible change in reads, and false if one of them has no owner.
func (s *Session) waitForNotification(ctx context.Context, reads []head.Read) bool {
	partitions := s.reader.Partitions
	if partitions.Peers == nil {
		return false
	}
	hints := make(chan bool, 1)
	for _, read := range reads {
		start, err := partitions.Directory.FindStart(ctx, directory.Position{Key: read.Keys.Start})
		if err != nil {
			return false
		}
		defer partitions.Peers.AddSubscription(start, &peer.Subscription{Read: read, Fences: s.Fences, Hints: hints})()
	}
	select {
	case isNotified := <-hints:
		return isNotified
	case <-ctx.Done():
		return false
	}
}
