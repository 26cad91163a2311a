package faultstore

import "github.com/nuvola-fleet/ledger/objectstore"

// GetTimeBounds implements objectstore.Clock with the time of the inner store.
func (s *Store) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	return objectstore.GetTimeBounds(s.inner)
}
