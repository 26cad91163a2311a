package filestore

import (
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// GetTimeBounds implements objectstore.Clock. The store's time is that of the machine, which all its instances share.
func (*Store) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	now := time.Now().Round(0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}
