package scenario_test

import (
	"context"
	"encoding/base64"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// slowUploads is a store whose PUTs transfer 50 MB per second.
type slowUploads struct{ objectstore.Store }

func (s slowUploads) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := background.SleepFor(ctx, time.Duration(len(body))*20*time.Nanosecond); err != nil {
		return objectstore.NoETag, err
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

type orgKey struct{ Org, ID int }

// noisyOrg shares its head with 99 others.
const noisyOrg = 50

// tenantSchema has two tables of one group. Only noisyOrg has agents.
type tenantSchema struct {
	events, agents *table.Table[orgKey, string]
	usage          *table.Counter[int]
}

func newTenantSchema() tenantSchema {
	inOrg := table.InGroup(table.NewGroup[int]("orgs"))
	return tenantSchema{table.NewTable[orgKey, string]("events", inOrg), table.NewTable[orgKey, string]("agents", inOrg), table.NewCounter[int]("usage", inOrg)}
}

// putAgents returns a closure that writes count random values of about size bytes.
func (s tenantSchema) putAgents(firstID, count, size int) closure {
	return func(tx *ledger.Tx) error {
		random, value := rand.NewChaCha8([32]byte{byte(firstID)}), make([]byte, size*3/4)
		for index := range count {
			_, _ = random.Read(value) // It never fails.
			s.agents.PutRecord(tx, orgKey{noisyOrg, firstID + index}, base64.StdEncoding.EncodeToString(value))
		}
		return nil
	}
}

// disturbance is the work of noisyOrg on its own instance.
type disturbance func(m *member, s tenantSchema)

func commitLargeTransactions(m *member, s tenantSchema) {
	runOpenLoop([]*member{m}, time.Microsecond, 12*time.Microsecond, func(index int) closure { return s.putAgents(index*100, 100, 4000) })
}

// measureNeighbors returns the p99 latency of 100 commits per second to the other orgs, in the 5 s from the start of disturb.
// Those commits begin warmUp earlier.
func measureNeighbors(t *testing.T, warmUp time.Duration, disturb disturbance) (p99 time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // Uploads outlast the instances.
		f, s := newCluster(t, slowUploads{memstore.NewStore()}).openFleet(4), newTenantSchema()
		putEvent := func(index int) closure {
			return func(tx *ledger.Tx) error {
				s.events.PutRecord(tx, orgKey{(noisyOrg + 1 + index*37%99) % 100, index}, mediumValue)
				return nil
			}
		}
		owner, _ := f.members[0].getMesh().FindOwner(peer.HashHead(keyrange.TableNamespace))
		noisyIndex := slices.IndexFunc(f.members, func(m *member) bool { return m.getMesh().GetSelf() != owner })
		noisy, others := f.members[noisyIndex], slices.Delete(slices.Clone(f.members), noisyIndex, noisyIndex+1)
		noisy.commitTransaction(joinClosures(putEvent(0), s.putAgents(0, 3000, 40)))
		runOpenLoop(others, 10*time.Millisecond, warmUp, putEvent)
		var group sync.WaitGroup
		group.Go(func() { disturb(noisy, s) })
		latencies := runOpenLoop(others, 10*time.Millisecond, 5*time.Second, putEvent)
		group.Wait()
		p99 = latencies[len(latencies)*99/100]
	})
	return p99
}

func TestOneOrgRaisesP99OfItsNeighborsByHalfAtMost(t *testing.T) {
	const warmUp = 2 * time.Second
	baseline := measureNeighbors(t, warmUp, func(*member, tenantSchema) {})
	for name, disturb := range map[string]disturbance{
		"largest transaction": func(m *member, s tenantSchema) { m.commitTransaction(s.putAgents(0, 4000, 4000)) },
		"large transactions":  commitLargeTransactions,
		"hot key": func(m *member, s tenantSchema) {
			runOpenLoop([]*member{m}, time.Millisecond, 4*time.Second, func(int) closure {
				return func(tx *ledger.Tx) error {
					s.usage.AddValue(tx, noisyOrg, 1)
					return nil
				}
			})
		},
		"index build": func(m *member, _ tenantSchema) {
			index := table.NewIndex(newTenantSchema().agents, "name", func(_ orgKey, name string) string { return name })
			requireNoError(m.t, index.BuildIndex(m.t.Context(), m.DB, table.BuildOptions{}))
		},
		"dead writer": func(m *member, s tenantSchema) {
			m.pauseBeforeFlip(joinClosures(s.putAgents(0, 200, 4000), putValues(formatKeys("status/%d=1", 300)...)))
			m.killMember()
		},
	} {
		t.Run(name, func(t *testing.T) {
			if p99 := measureNeighbors(t, warmUp, disturb); p99 > baseline*3/2 {
				t.Errorf("p99=%v, expected at most 1.5 times %v", p99, baseline)
			}
		})
	}
}

func TestLargeTransactionsRaiseP99OfNeighborsByHalfAtMostAtAnyStartTime(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "split-during-burst-delays-neighbors")
	baseline := measureNeighbors(t, 2*time.Second, func(*member, tenantSchema) {})
	for _, warmUp := range []time.Duration{1850 * time.Millisecond, 1950 * time.Millisecond} {
		if p99 := measureNeighbors(t, warmUp, commitLargeTransactions); p99 > baseline*3/2 {
			expectation.Errorf("warmUp=%v: p99=%v, expected at most 1.5 times %v", warmUp, p99, baseline)
		}
	}
}
