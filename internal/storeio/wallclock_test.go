package storeio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

type offsetClockStore struct {
	objectstore.Store
	offset time.Duration
}

func (s offsetClockStore) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	storeTime := time.Now().Add(s.offset)
	return objectstore.TimeBounds{Earliest: storeTime, Latest: storeTime.Add(time.Second)}, true
}

func TestConfirmedTimeIsEarlierOfWallClockAndStoreClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, isKnown := newTestClient(t, memstore.NewStore()).GetConfirmedTime(); isKnown {
			t.Error("isKnown=true for a store that reports no time")
		}
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			confirmedTime, isKnown := newTestClient(t, offsetClockStore{offset: offset}).GetConfirmedTime()
			if lead := time.Until(confirmedTime); !isKnown || lead != min(offset, 0) {
				t.Errorf("offset=%v: lead=%v isKnown=%v, expected %v", offset, lead, isKnown, min(offset, 0))
			}
		}
	})
}
