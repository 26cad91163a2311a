package clock

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// measureTransition returns for how long commits wait after the median of three references has stepped by step, the longest time between two samples
// of one reference, and the time from the step to the last wait. Their clocks are 100 ms apart, so the step of any could change the median.
func measureTransition(t *testing.T, membership Membership, step time.Duration) (waitTime, sampleInterval, recoveryTime time.Duration) {
	return measureTransitionWithCorrection(t, membership, step, noCorrection)
}

// measureTransitionWithCorrection is measureTransition in which the first reference reports firstCorrection, in microseconds.
func measureTransitionWithCorrection(t *testing.T, membership Membership, step time.Duration, firstCorrection int64) (waitTime, sampleInterval, recoveryTime time.Duration) {
	synctest.Test(t, func(*testing.T) {
		settings, startedAt := config.NewConfig(), time.Now()
		settings.Logger = slog.New(slog.DiscardHandler)
		fleet := NewClock(Environment{Services: instance.Services{Settings: settings}, GetUptime: func() time.Duration { return time.Since(startedAt) }}).GetFleetClock()
		membership.SelfID, membership.ReferenceIDs = 9, []uint64{1, 2, 3}
		const tick, stepTime = 100 * time.Millisecond, 10 * time.Second
		for sampledAt := startedAt; time.Since(startedAt) < 4*stepTime; time.Sleep(tick) {
			dueIDs, _ := fleet.UpdateEstimate(membership)
			for _, id := range dueIDs {
				offset := time.Duration(id) * 100 * time.Millisecond
				if time.Since(startedAt) > stepTime {
					offset += step
				}
				reading := Reading{MachineID: id, WallTime: time.Now().Add(offset).UnixMicro(), Correction: noCorrection}
				if id == 1 {
					reading.Correction, sampleInterval, sampledAt = firstCorrection, max(sampleInterval, time.Since(sampledAt)), time.Now()
				}
				fleet.RecordReading(id, time.Now(), &reading)
			}
			if lead, lag := fleet.getMargins(); max(lead, lag) > tick {
				waitTime, recoveryTime = waitTime+tick, time.Since(startedAt)-stepTime
			}
		}
	})
	return waitTime, sampleInterval, recoveryTime
}

func TestCommitsOfLargeFleetWaitUnderFiveSecondsAfterClockStep(t *testing.T) {
	waitTime, sampleInterval, _ := measureTransition(t, Membership{MemberCount: 600, HasOnlyCurrentMembers: true}, time.Second)
	if waitTime >= 5*time.Second || waitTime < 2*sampleInterval {
		t.Errorf("waitTime=%v, expected under 5 s and at least twice sampleInterval=%v", waitTime, sampleInterval)
	}
}

func TestCommitsRecoverWithinFiveSecondsAfterClocksStepBack(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "clock-step-delays-commits")
	_, _, recoveryTime := measureTransition(t, Membership{MemberCount: 600, HasOnlyCurrentMembers: true}, -1900*time.Millisecond)
	if recoveryTime > 8*time.Second {
		t.Errorf("recoveryTime=%v, expected at most one sample interval, the transition of 3 s and twice the step", recoveryTime)
	} else if recoveryTime > 5*time.Second {
		bug.Errorf("recoveryTime=%v, expected at most 5 s", recoveryTime)
	}
}

// The first reference is 100 ms behind the median. With a correction of 110 ms, it uses a time that is 10 ms off, as after a slow sample.
func TestSmallErrorOfReferenceDoesNotProlongWaitForClockStep(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "clock-step-delays-commits")
	membership := Membership{MemberCount: 600, HasOnlyCurrentMembers: true}
	if _, _, recoveryTime := measureTransitionWithCorrection(t, membership, -time.Second, 100_000); recoveryTime > 8*time.Second {
		t.Errorf("recoveryTime=%v without an error, expected at most 8 s", recoveryTime)
	}
	if _, _, recoveryTime := measureTransitionWithCorrection(t, membership, -time.Second, 110_000); recoveryTime > 8*time.Second {
		bug.Errorf("recoveryTime=%v, expected at most 8 s", recoveryTime)
	}
}

// A member of version 0.5 samples a reference every 6 s in this fleet.
func TestTransitionOutlastsSamplesOfEarlierVersion(t *testing.T) {
	if waitTime, _, _ := measureTransition(t, Membership{MemberCount: 600}, time.Second); waitTime < 12*time.Second {
		t.Errorf("waitTime=%v, expected at least 12 s", waitTime)
	}
}
