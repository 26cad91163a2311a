package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

func TestLookupOfMovedUniqueValueFindsOwnWrite(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openInstance(faultstore.Profile{}).DB
		s.insertAgents(t, db, 1, 1)
		oldKey, value := getInitialAgent(0, 1)
		newKey, _ := getInitialAgent(1, 1)
		_, err := commitWrites(t, db, func(tx *ledger.Tx) {
			s.agents.PutRecord(tx, newKey, value)
			if found, err := s.byName.GetRecord(tx, value.Name); err != nil || found.Key != newKey {
				t.Errorf("key=%v err=%v, expected %v", found.Key, err, newKey)
			}
			s.agents.DeleteRecord(tx, oldKey)
		})
		requireSuccess(t, err)
	})
}
