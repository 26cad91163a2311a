package scenario_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestConnectedOwnerOpensMailboxForIsolatedMemberOfLargeFleet(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := &cutFleet{fleet: c.openFleet(policy.MaxSlotCount + 1)}
		f.owner, f.caller = f.selectRoles("a")
		stopLoops := c.startClosedLoops([]*member{f.owner}, 2, incrementValues("a"))
		time.Sleep(2 * time.Second)
		f.caller.commitValues("a/warm=1")
		f.caller.ClearRequests()
		f.caller.SetCut(true, true)
		f.caller.commitValues("a/first=1")
		f.caller.requireEvent("owner:mailbox_call")
		f.requireNoDownloadByCaller()
		requireEqual(c.t, "IsFallingBack of the owner", f.owner.getMesh().Overload.IsFallingBack(), false)
		stopLoops()
	}, withCombining, withFixedLayout)
}

// The PUTs of a large head are slow, so it has few revisions per second.
func TestSenderDoesNotRaceOwnerWithSlowPuts(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f, writer := c.openFleet(3), c.openInstance(ledger.WithoutCombinerRole())
		owner, _ := f.selectRoles("a")
		writer.commitValues("a=0")
		stopLoops := c.startClosedLoops(f.members, 8, incrementValues("a"))
		time.Sleep(2 * time.Second)
		matchHeadPut := f.matchHead(scenario.MethodPut, "a")
		owner.DelayReplies(matchHeadPut, 250*time.Millisecond)
		owner.DelayReplies(f.matchHead(scenario.MethodGet, "a"), 250*time.Millisecond)
		time.Sleep(10 * time.Second)
		writer.ClearRequests()
		for range 3 {
			writer.commitTransaction(incrementValues("a"))
		}
		requireEqual(c.t, "PUTs of the head by the sender", len(writer.GetRequests(matchHeadPut)), 0)
		stopLoops()
	}, withCombining, withFixedLayout)
}

// Version 0.5 takes a reply object with further fields for a closed mailbox.
func TestMailboxHasEncodingOfItsHeadsFormat(t *testing.T) {
	for name, options := range map[string][]ledger.Option{"format3": {withFormat3}, "format4": nil} {
		t.Run(name, func(t *testing.T) {
			runCutScenario(t, func(f *cutFleet) {
				f.caller.commitValues("a/value=1")
				f.caller.requireEvent("owner:mailbox_call")
				puts := f.owner.GetRequests(func(r scenario.Request) bool { return matchPut(r) && strings.HasSuffix(r.Name, "/replies") })
				d, err := codec.OpenEnvelope(codec.KindMailboxReplies, puts[len(puts)-1].Body)
				requireNoError(f.t, err)
				_, _, _, _ = d.GetUint(), d.GetUint(), d.GetUint(), d.GetString()
				codec.GetList(d, func(d *codec.Decoder) string { _, _ = d.GetUint(), d.GetBool(); return d.GetString() })
				requireEqual(f.t, "has further fields", d.GetRemainingSize() > 0, name == "format4")
			}, options...)
		})
	}
}

// The fleet's budget alone would allow about 30 downloads.
func TestIsolatedMemberOfLargeFleetDownloadsBusyHeadAtItsShare(t *testing.T) {
	const headSize, duration = 200_000, 6 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		pairs, random := []string{"c=1"}, rand.NewChaCha8([32]byte{})
		for _, key := range formatKeys("a/%03d", headSize/2000) {
			value := make([]byte, 2000)
			_, _ = random.Read(value) // It never fails. Compression must not reduce the size of the head.
			pairs = append(pairs, key+"="+string(value))
		}
		paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues(pairs...))
		f := &cutFleet{fleet: c.openFleet(policy.MaxSlotCount + 1)}
		f.owner, f.caller = f.selectRoles("a")
		writer := f.members[slices.IndexFunc(f.members, func(m *member) bool { return m != f.owner && m != f.caller })]
		stopLoops := c.startClosedLoops([]*member{writer}, 2, incrementValues("a"))
		time.Sleep(2 * time.Second)
		f.caller.commitValues("a/warm=1")
		f.caller.SetCut(true, true)
		f.caller.commitValues("a/first=1")
		f.caller.ClearRequests()
		refusedCount := f.countRefusedReads(int(duration/(100*time.Millisecond)), 100*time.Millisecond, "a/first")
		getCount := len(f.caller.GetRequests(f.matchHead(scenario.MethodGet, "a")))
		c.t.Logf("getCount=%d refusedCount=%d", getCount, refusedCount)
		if maxCount := 2 + int(duration/policy.GetHeadHedgeInterval(headSize, len(f.members))); getCount == 0 || getCount > maxCount {
			c.t.Errorf("getCount=%d, expected 1 to %d", getCount, maxCount)
		}
		stopLoops()
		paused.resumeFlip().requireCommit()
	}, withCombining, withFixedLayout)
}
