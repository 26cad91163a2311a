package directory

import (
	"reflect"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The descriptor and the directory pages have one encoding.
func FuzzDecodeListing(f *testing.F) {
	const kind = codec.KindDirectoryPage
	f.Add(fuzztest.GetPayload(f, kind, encodeListing(kind, listing{revision: 3, end: "t", starts: []string{"", "d", "k"}})))
	f.Add([]byte("12345678\x00\x00\xff\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var page listing
		if !fuzztest.CheckDecoder(t, len(payload), failure.ErrCorrupt, func() (err error) {
			page, err = decodeListing(kind, "page", "", objectstore.Object{Body: codec.SealEnvelope(kind, payload)})
			return err
		}) {
			return
		}
		if decoded, err := decodeListing(kind, "page", "", objectstore.Object{Body: encodeListing(kind, page)}); err != nil || !reflect.DeepEqual(decoded, page) {
			t.Fatalf("round trip gave %+v, %v; expected %+v", decoded, err, page)
		}
	})
}
