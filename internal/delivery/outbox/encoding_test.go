package outbox

import (
	"reflect"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Outboxes and leases have one encoding. An unreadable one is a free object, not an error.
func FuzzDecodeContent(f *testing.F) {
	const kind = codec.KindOutbox
	store, err := storeio.NewClient(memstore.NewStore(), config.NewConfig())
	if err != nil {
		f.Fatal(err)
	}
	service := &Service{Services: store.Services, store: store}
	f.Add(fuzztest.GetPayload(f, kind, encodeContent(service.store, kind, 7, []entry{
		{1, &head.Request{Kind: head.KindCommit, Writes: []head.Write{{Operation: head.OperationAdd, Key: "key", Delta: 1}}}},
		{2, &head.Request{Kind: head.KindCleanUp, Edit: &head.Edit{CreatedLinks: []string{"key"}}}},
	})))
	f.Add([]byte("\x01\x01\x01\xff\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var box content
		fuzztest.CheckDecoder(t, len(payload), nil, func() error {
			box = decodeContent(kind, codec.SealEnvelope(kind, payload))
			return nil
		})
		if decoded := decodeContent(kind, encodeContent(service.store, kind, box.owner, box.entries)); decoded.owner != box.owner || !reflect.DeepEqual(decoded.entries, box.entries) {
			t.Fatalf("round trip gave %+v, expected %+v", decoded, box)
		}
	})
}
