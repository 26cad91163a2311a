package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Reads leave no trace in a head, so the instance whose GETs the store refuses decides
// about a split by its own reads. It needs layout.ReadSampleCount of them within layout.ReadSampleWindow,
// which also ends the splitting if the store refuses requests for another reason.

// readSample is the keys that an instance has lately read from one congested head.
type readSample struct {
	mutex     sync.Mutex
	start     string
	startedAt time.Time
	keys      []string
}

// addKey returns the keys once the sample is complete.
func (s *readSample) addKey(start, key string) (keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.keys) == 0 || time.Since(s.startedAt) > layout.ReadSampleWindow {
		s.start, s.startedAt, s.keys = start, time.Now(), nil
	}
	if s.start == start {
		s.keys = append(s.keys, key)
	}
	if len(s.keys) == layout.ReadSampleCount {
		keys, s.keys = s.keys, nil
	}
	return keys
}

// SampleCongestedRead records a read of key from view, and may start a split of its head.
func (l *Layout) SampleCongestedRead(view *View, key string) {
	if key == view.Keys.Start {
		return // A reload of the head, which says nothing about keys.
	}
	keys := l.reads.addKey(view.Keys.Start, key)
	if keys == nil || l.Settings.GetRandomFraction() >= policy.ReadSplitProbability {
		return
	}
	if separators := l.getConditions().PlanReadSplit(view.Head, keys); len(separators) > 0 {
		l.service.StartLoggedTask("split", view, func(ctx context.Context) error { return l.service.SplitWithSalt(ctx, view, separators) })
	}
}
