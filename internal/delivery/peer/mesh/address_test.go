package mesh

import (
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/tlsnet"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// addressWarning is the output of a logger.
type addressWarning struct{ isLogged atomic.Bool }

func (w *addressWarning) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "cannot reach this one") {
		w.isLogged.Store(true)
	}
	return len(line), nil
}

func TestMemberWarnsIfItsAdvertisedAddressReachesAnother(t *testing.T) {
	f, advertisedAddress := &testFleet{t: t, store: memstore.NewStore()}, ""
	var warnings [2]addressWarning
	for index := range warnings {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers, err := tlsnet.NewTransport(listener, advertisedAddress)
		if err != nil {
			t.Fatal(err)
		}
		// Each has its own database, so that no suspicion causes the warning.
		member := f.createInstanceOn(peers, storeio.DatabaseID{byte(index)})
		member.Settings.Logger, advertisedAddress = slog.New(slog.NewTextHandler(&warnings[index], nil)), listener.Addr().String()
		member.Start()
		defer member.store.Close(t.Context())
	}
	f.waitUntil("the second member has logged the warning", 20*time.Second, warnings[1].isLogged.Load)
	if warnings[0].isLogged.Load() {
		t.Error("the first member logged the warning, expected none")
	}
}
