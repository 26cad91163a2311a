package table_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// readBesideLookup looks up the agent "first", calls between, and reads the agent after it.
func (s schema) readBesideLookup(t *testing.T, db *ledger.DB, between func()) (first, neighbor agent) {
	requireSuccess(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
		record, err := s.byName.GetRecord(tx, "first")
		if err != nil {
			return err
		}
		between()
		next, err := s.agents.GetRecord(tx, agentKey{record.Key.Org, record.Key.Number + 1})
		first, neighbor = record.Value, next.Value
		return err
	}))
	return first, neighbor
}

func (s schema) putNeighbors(t *testing.T, db *ledger.DB, revision int) {
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		s.agents.PutRecord(tx, firstKey, agent{Name: "first", Revision: revision})
		s.agents.PutRecord(tx, agentKey{firstKey.Org, firstKey.Number + 1}, agent{Revision: revision})
	}))(t)
}

func TestLookupAndReadBesideItTakeOneGet(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, instance := newSchema("name"), d.openInstance(fixedLatency)
		s.putNeighbors(t, instance.DB, 0)
		measured := measureCost(instance, func() { s.readBesideLookup(t, instance.DB, func() {}) })
		if expected := (cost{roundTripCount: 1, getCount: 1}); measured != expected {
			t.Errorf("cost=%+v, expected %+v", measured, expected)
		}
	})
}

func TestReadAfterLookupIsOneSnapshot(t *testing.T) {
	// The commit lands before, between or after the reads.
	const slowRoundTrip = 20 * roundTrip
	for step := range 8 {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			s, writer, reader := newSchema("name"), d.database.OpenInstance().DB, d.openInstance(fixedLatency)
			s.putNeighbors(t, writer, 0)
			s.readBesideLookup(t, reader.DB, func() {})
			profile := fixedLatency
			profile.MinLatency, profile.MaxLatency = slowRoundTrip, slowRoundTrip
			reader.SetProfile(profile)
			time.AfterFunc(time.Duration(step)*slowRoundTrip/2, func() { s.putNeighbors(t, writer, 1) })
			if first, neighbor := s.readBesideLookup(t, reader.DB, func() { time.Sleep(4 * slowRoundTrip) }); first.Revision != neighbor.Revision {
				t.Errorf("step=%d: read revisions %d and %d of one transaction's records", step, first.Revision, neighbor.Revision)
			}
		})
	}
}

func TestFirstLookupFetchesInnerNodesBesideCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := deployment{t, ledgertest.NewDatabase(t)}, newSchema("name")
		writer := d.database.OpenInstance(func(c *config.Config) {
			c.FlushSize, c.ResidentSize, c.LeafSize, c.NodeBufferSize, c.MaxFanout, c.MaxRootFanout = 1, 0, 512, 0, 16, 16
		})
		s.insertAgents(t, writer.DB, 200, 4)
		reader := d.openInstance(fixedLatency)
		_, value := getInitialAgent(122, 4)
		measured := measureCost(reader, func() { requireResult(s.byName.LoadRecord(t.Context(), reader.DB, value.Name))(t) })
		// The catalog, the entry and the record are below three inner nodes. One after another, they take 8, with the directory page.
		if measured.roundTripCount > 5 {
			t.Errorf("cost=%+v, expected at most 5 round trips", measured)
		}
	})
}
