package faultstore

import "github.com/nuvola-fleet/ledger/objectstore"

// GetTimeBounds implements objectstore.Clock with the time of the inner store.
func (s *Store) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	return objectstore.GetTimeBounds(s.inner)
}

// GetBucketSettings implements objectstore.BucketReporter with the settings of the inner store.
func (s *Store) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.GetBucketSettings(s.inner)
}
