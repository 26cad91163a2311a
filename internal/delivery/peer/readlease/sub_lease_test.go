package readlease

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func (l *SubLease) deliverInvalidation(t *testing.T, change Invalidation, isEnd bool) {
	var e codec.Encoder
	e.PutBool(isEnd)
	putInvalidation(&e, change)
	if err := l.ReceiveInvalidation(codec.TakeBytes(e.Bytes)); err != nil {
		t.Fatal(err)
	}
}

func TestGrantIsIgnoredAfterEndHasOvertakenIt(t *testing.T) {
	var l SubLease
	renewal := l.BeginRenewal()
	l.deliverInvalidation(t, Invalidation{}, true)
	if l.EndRenewal(renewal, Grant{duration: time.Hour}); l.duration != 0 {
		t.Fatalf("duration=%v, expected 0", l.duration)
	}
}

func TestReorderedMessagesNeverLowerRequiredRevision(t *testing.T) {
	var l SubLease
	earlier, later := l.BeginRenewal(), l.BeginRenewal()
	l.deliverInvalidation(t, Invalidation{7, keyrange.NewKeySet("changed")}, false)
	l.EndRenewal(later, Grant{time.Minute, Invalidation{7, keyrange.NewKeySet("pending")}})
	l.EndRenewal(earlier, Grant{time.Hour, Invalidation{BaseRevision: 5}})
	for key, expected := range map[string]uint64{"changed": 8, "pending": 8, "other": 7} {
		if permit := newPermit(l.minRevision, l.invalidations, keyrange.ForKey(key)); permit.MinRevision != expected {
			t.Errorf("key=%q: MinRevision=%d, expected %d", key, permit.MinRevision, expected)
		}
	}
}
