package peer

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The caller of a refused Commit reports that it is not applied, and rolls back its intents.
func TestRelayReportsRefusalOnlyIfOwnerHasNotHandledCall(t *testing.T) {
	const method, start = mesh.Method(100), "start"
	for name, isReplyLost := range map[string]bool{"owner refuses": false, "owner dies before its reply": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, network := memstore.NewStore(), memnet.NewNetwork(1, memnet.Conditions{Delay: time.Millisecond})
				services := map[mesh.MemberID]*Service{}
				var isHandled atomic.Bool
				for range 3 {
					settings, node := config.NewConfig(), network.AddNode()
					settings.Peers, settings.Logger = node, slog.New(slog.DiscardHandler)
					client, err := storeio.NewClient(store, settings)
					if err != nil {
						t.Fatal(err)
					}
					defer client.Close(t.Context())
					s := NewService(client, storeio.NewNames(storeio.DatabaseID{}), nil, nil, nil)
					s.handleHeadMethod(method, "test", func(context.Context, *codec.Decoder, *codec.Encoder) error {
						if isReplyLost && !isHandled.Swap(true) {
							node.KillNode()
							return nil
						}
						return overload.ErrBacklog
					})
					s.Start()
					services[s.Mesh.GetSelf()] = s
				}
				time.Sleep(time.Minute)
				var others []*Service
				for id, s := range services {
					if owner, _ := s.Mesh.FindOwner(HashHead(start)); owner != id {
						others = append(others, s)
					}
				}
				var e codec.Encoder
				e.PutString(start)
				_, err := others[0].CallMember(t.Context(), others[1].Mesh.GetSelf(), method, e.Bytes)
				if isHandled.Load() != isReplyLost || !errors.Is(err, mesh.ErrOverloaded) || errors.Is(err, transport.ErrRefused) == isReplyLost {
					t.Fatalf("isHandled=%t err=%q, expected ErrOverloaded, and ErrRefused exactly if the call is not handled", isHandled.Load(), err)
				}
			})
		})
	}
}
