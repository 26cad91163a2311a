package mesh

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestMessageOfVersion04IsRefusedOnceRosterHasFormat3(t *testing.T) {
	checkMessageIsFenced(t, message{kind: kindSuccess, flags: flagFollowsAssignment}, codec.Format3)
}

func TestMessageOfVersion05IsRefusedOnceRosterHasFormat4(t *testing.T) {
	checkMessageIsFenced(t, message{kind: kindSuccess, flags: flagFollowsAssignment | flagReadsFormat3, assignmentVersion: 9}, codec.Format4)
	checkMessageIsFenced(t, message{kind: kindCall, method: 9, flags: flagFollowsAssignment | flagReadsFormat3}, codec.Format4)
}

func checkMessageIsFenced(t *testing.T, sent message, rosterFormat int) {
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		member, old := f.instances[0], encodeMessage(sent)
		if _, err := member.receiveMessage(old); err != nil {
			t.Fatalf("err=%v before the finalization, expected nil", err)
		}
		name := member.names.GetRosterName()
		object, getErr := f.store.GetObject(t.Context(), name, objectstore.NoETag)
		body, upgradeErr := codec.UpgradeEnvelope(codec.KindRoster, object.Body, rosterFormat)
		if _, err := f.store.PutObject(t.Context(), name, body, object.ETag); errors.Join(getErr, upgradeErr, err) != nil {
			t.Fatal(getErr, upgradeErr, err)
		}
		time.Sleep(2 * policy.RosterPollInterval)
		if _, err := member.receiveMessage(old); !errors.Is(err, errFencedMember) {
			t.Errorf("err=%v, expected errFencedMember", err)
		}
		if _, err := member.CallMember(t.Context(), f.instances[1].GetSelf(), methodEcho, nil); err != nil {
			t.Errorf("the call of a current member: %v", err)
		}
	})
}
