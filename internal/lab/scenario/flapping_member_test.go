package scenario_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"
)

// Two heads of 900 kB exceed the budget for downloads, so the store can answer less than half of the reads.
func TestFlappingMemberAnswersReadsBeyondFallbackBudget(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		owner, caller := f.selectRoles("a", "b")
		random := rand.NewChaCha8([32]byte{})
		for _, prefix := range []string{"a", "b"} {
			pairs := []string{"c" + prefix + "=1"}
			for _, key := range formatKeys(prefix+"/%03d", 450) {
				value := make([]byte, 2000)
				_, _ = random.Read(value) // It never fails. Compression must not reduce the size of the head.
				pairs = append(pairs, key+"="+string(value))
			}
			paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues(pairs...))
			defer func() { paused.resumeFlip().requireCommit() }()
		}
		owner.commitValues("a=0", "b=0")
		defer c.startClosedLoops([]*member{owner}, 1, incrementValues("a"))()
		defer c.startClosedLoops([]*member{f.findOwner(caller, "b")}, 1, incrementValues("b"))()
		for second := range 10 {
			time.AfterFunc(time.Duration(second)*time.Second, func() { caller.SetCut(second%2 == 0, second%2 == 0) })
		}
		countRefusedReads := func(duration time.Duration) int {
			const interval = 10 * time.Millisecond
			return c.countRefusedCalls([]*member{caller}, int(duration/interval), interval, func(ctx context.Context, m *member, index int) error {
				_, err := m.GetValue(ctx, []string{"a", "b"}[index%2])
				return err
			})
		}
		countRefusedReads(3500 * time.Millisecond) // The first cut is no flap yet.
		requireEqual(c.t, "refusedCount", countRefusedReads(7*time.Second), 0)
	}, withCombining, withFixedLayout)
}
