package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestLateCallIsNotHedgedWhileStoreRefusesRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := storeio.NewClient(memstore.NewStore(), config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		requireAnswer := func(expected string) {
			t.Helper()
			answer, err := runHedged(t.Context(), client.Services, time.Millisecond,
				func(ctx context.Context) (*string, error) { return new("call"), background.SleepFor(ctx, time.Second) },
				func(context.Context) (*string, error) { return new("hedge"), nil })
			if err != nil || *answer != expected {
				t.Fatalf("answer=%q err=%v, expected %q", *answer, err, expected)
			}
		}
		client.Overload.RecordStoreAnswer(true)
		requireAnswer("hedge")
		for range 10 {
			client.Overload.RecordStoreAnswer(true)
		}
		requireAnswer("call")
		time.Sleep(10 * time.Second)
		requireAnswer("hedge")
	})
}
