package mesh

import (
	"net"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/tlsnet"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestMembersCallEachOtherOverTLS(t *testing.T) {
	f := &testFleet{t: t, store: memstore.NewStore()}
	for _, database := range []storeio.DatabaseID{{}, {}, {}, {1}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers, err := tlsnet.NewTransport(listener, "")
		if err != nil {
			t.Fatal(err)
		}
		member := f.createInstanceOn(peers, database)
		member.Start()
		defer member.store.Close(t.Context())
	}
	members, foreign := f.instances[:3], f.instances[3]
	f.waitForRoster(members, time.Minute)
	for _, caller := range members {
		for _, target := range members {
			f.waitUntil("a call returns its payload", time.Minute, func() bool {
				reply, _ := caller.CallMember(t.Context(), target.GetSelf(), methodEcho, []byte("payload"))
				return string(reply) == "payload"
			})
		}
	}
	if _, err := foreign.Settings.Peers.SendRequest(t.Context(), members[0].self.Endpoint, encodeMessage(message{kind: kindCall})); err == nil {
		t.Error("an instance of another database received a reply")
	}
	if err := members[0].store.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.waitForRoster(members[1:], time.Minute)
}
