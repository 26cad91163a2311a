package transfer

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestOversizedSegmentIsCorrupt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := storeio.NewClient(memstore.NewStore(), config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		stream, writeErr := WriteStream(t.Context(), client, "stream/", func(writer io.Writer) error {
			_, err := writer.Write(make([]byte, maxSegmentSize+1))
			return err
		})
		_, readErr := stream.NewReader(t.Context(), client).Read(make([]byte, 1))
		if err := errors.Join(writeErr, client.Close(t.Context())); err != nil || !errors.Is(readErr, failure.ErrCorrupt) {
			t.Errorf("err=%v readErr=%v, expected only ErrCorrupt from the read", err, readErr)
		}
	})
}
