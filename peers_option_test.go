package ledger_test

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestWithPeersValidatesItsArguments(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, address := range []string{":7400", "0.0.0.0:7400", "[::]:7400", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:70000", "http://127.0.0.1:7400", " 127.0.0.1:7400"} {
		_, err := ledger.OpenDatabase(t.Context(), memstore.NewStore(), ledger.WithPeers(listener, address))
		if !errors.Is(err, ledger.ErrInvalidArgument) || !strings.Contains(err.Error(), address) {
			t.Errorf("address %q: err=%v, expected ErrInvalidArgument with the address", address, err)
		}
	}
	if _, err := ledger.OpenDatabase(t.Context(), memstore.NewStore(), ledger.WithPeers(nil, "")); !errors.Is(err, ledger.ErrInvalidArgument) {
		t.Errorf("nil listener: err=%v, expected ErrInvalidArgument", err)
	}
	db, err := ledger.OpenDatabase(t.Context(), memstore.NewStore(), ledger.WithPeers(listener, ""))
	if err != nil {
		t.Fatal(err)
	}
	if err := db.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := listener.Close(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("closing the listener after the database: err=%v, expected net.ErrClosed", err)
	}
}

func TestWithReadLeasesValidatesItsDuration(t *testing.T) {
	const minDuration, maxDuration = 50 * time.Millisecond, 5 * time.Second
	for duration, isValid := range map[time.Duration]bool{-1: false, 0: true, minDuration - 1: false, minDuration: true, maxDuration: true, maxDuration + 1: false} {
		db, err := ledger.OpenDatabase(t.Context(), memstore.NewStore(), ledger.WithReadLeases(duration))
		if err == nil {
			err = db.Close(t.Context())
		}
		if isRefused := errors.Is(err, ledger.ErrInvalidArgument) && strings.Contains(err.Error(), duration.String()); isValid && err != nil || !isValid && !isRefused {
			t.Errorf("duration=%v: err=%v, expected isValid=%t", duration, err, isValid)
		}
	}
}
