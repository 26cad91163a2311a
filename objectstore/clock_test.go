package objectstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// recordReplies records replyCount requests of 46 ms to a server whose clock has
// offset. It returns the resulting bounds, relative to the local time.
func recordReplies(estimator *objectstore.ClockEstimator, replyCount int, offset time.Duration) (earliest, latest time.Duration) {
	for range replyCount {
		sentAt := time.Now()
		time.Sleep(46 * time.Millisecond)
		estimator.RecordReply(sentAt, sentAt.Add(offset+23*time.Millisecond).Truncate(time.Second), time.Second)
	}
	bounds, _ := estimator.GetTimeBounds()
	return time.Until(bounds.Earliest), time.Until(bounds.Latest)
}

func TestClockEstimatorBoundsContainEveryRecentServerClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var estimator objectstore.ClockEstimator
		if _, isKnown := estimator.GetTimeBounds(); isKnown {
			t.Fatal("isKnown=true before the first reply")
		}
		for _, step := range []struct {
			name                                    string
			replyCount                              int
			offset, minOffset, maxOffset, maxExcess time.Duration
		}{
			{"first reply", 1, time.Minute, time.Minute, time.Minute, 1046 * time.Millisecond},
			{"converged", 200, time.Minute, time.Minute, time.Minute, 35 * time.Millisecond},
			{"one wrong server", 5, time.Hour, time.Minute, time.Hour, 1046 * time.Millisecond},
			{"clock stepped", 200, -time.Hour, -time.Hour, -time.Hour, 35 * time.Millisecond},
		} {
			earliest, latest := recordReplies(&estimator, step.replyCount, step.offset)
			if below, above := step.minOffset-earliest, latest-step.maxOffset; min(below, above) < 0 || max(below, above) > step.maxExcess {
				t.Errorf("%s: bounds=[%v, %v], expected at most %v around [%v, %v]", step.name, earliest, latest, step.maxExcess, step.minOffset, step.maxOffset)
			}
		}
	})
}
