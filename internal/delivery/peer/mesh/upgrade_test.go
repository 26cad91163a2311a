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
	runFleet(t, 2, func(t *testing.T, f *testFleet) {
		member, old := f.instances[0], encodeMessage(message{kind: kindSuccess, flags: flagFollowsAssignment})
		if _, err := member.receiveMessage(old); err != nil {
			t.Fatalf("err=%v before the finalization, expected nil", err)
		}
		name := member.names.GetRosterName()
		object, getErr := f.store.GetObject(t.Context(), name, objectstore.NoETag)
		body, upgradeErr := codec.UpgradeEnvelope(codec.KindRoster, object.Body)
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
