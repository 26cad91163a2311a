package outbox

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func runWithService(t *testing.T, script func(t *testing.T, s *Service)) {
	synctest.Test(t, func(t *testing.T) {
		err := storeio.UseClient(t.Context(), memstore.NewStore(), []func(*config.Config){}, func(client *storeio.Client) error {
			script(t, NewService(client, storeio.Names{}, nil))
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}

// writeHead returns the group with which s stores a head of rate that is in, or enters, group.
func writeHead(s *Service, start string, group uint64, rate float64) uint64 {
	h := &head.Head{}
	h.Keys.Start, h.Load.Group, h.Load.MeanInterval = start, group, uint64(1e6/rate)
	s.AssignGroup(h)
	view := delivery.NewView(h, "", 0)
	view.RequestedAt = time.Now()
	s.NoticeHead(view)
	return h.Load.Group
}

func TestHeadsEnterGroupsWithRoomWithoutAnyCombiner(t *testing.T) {
	runWithService(t, func(t *testing.T, s *Service) {
		const headCount, headRate = 160, 10
		rates := map[uint64]float64{}
		for index := range headCount {
			group := writeHead(s, fmt.Sprint(index), 1, headRate)
			if rates[group] += headRate; rates[group] > s.Settings.GroupRate {
				t.Fatalf("rates=%v, expected at most %g each", rates, s.Settings.GroupRate)
			}
		}
		if maxCount := 1.5*headCount*headRate/s.Settings.GroupRate + 1; float64(len(rates)) > maxCount {
			t.Errorf("groupCount=%d, expected at most %g", len(rates), maxCount)
		}
	})
}

func TestFullGroupKeepsOnlyItsBusiestHead(t *testing.T) {
	runWithService(t, func(t *testing.T, s *Service) {
		g := s.getGroupLocked(3)
		g.role = newRole(g)
		s.combinedHeads.Add("busy", CombinedHead{})
		s.combinedHeads.Add("quiet", CombinedHead{})
		if busyGroup, quietGroup := writeHead(s, "busy", 3, 200), writeHead(s, "quiet", 3, 10); busyGroup != 3 || quietGroup != 4 {
			t.Errorf("busyGroup=%d quietGroup=%d, expected 3 and 4", busyGroup, quietGroup)
		}
	})
}

func TestLightGroupReturnsItsHeadAfterSettling(t *testing.T) {
	runWithService(t, func(t *testing.T, s *Service) {
		g := s.getGroupLocked(3)
		g.role = newRole(g)
		s.combinedHeads.Add("a", CombinedHead{})
		startedAt := time.Now()
		for time.Since(startedAt) <= policy.GroupSettlingTime {
			if group := writeHead(s, "a", 3, 20); group != 3 {
				t.Fatalf("group=%d after %v, expected 3", group, time.Since(startedAt))
			}
			time.Sleep(time.Second)
			g.role.receivedAt = time.Now()
		}
		if group := writeHead(s, "a", 3, 20); group != 1 {
			t.Errorf("group=%d, expected 1", group)
		}
	})
}
