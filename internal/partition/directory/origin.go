package directory

import (
	"cmp"
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Origin says that a database began as a copy of the database DatabaseID at Timestamp. Any other has the zero Origin.
// If the ID of the original is unknown, the stored DatabaseID is that of the copy.
type Origin struct {
	DatabaseID storeio.DatabaseID
	Timestamp  uint64
}

func putOrigin(e *codec.Encoder, origin Origin) {
	e.PutFixed(origin.DatabaseID[:])
	e.PutUint(origin.Timestamp)
}

func getOrigin(d *codec.Decoder) (origin Origin) {
	d.GetFixed(origin.DatabaseID[:])
	origin.Timestamp = d.GetUint()
	return origin
}

// StoreOrigin must precede the creation of the database.
func StoreOrigin(ctx context.Context, client *storeio.Client, names storeio.Names, origin Origin) error {
	if origin == (Origin{}) {
		return nil
	}
	var e codec.Encoder
	origin.DatabaseID = cmp.Or(origin.DatabaseID, names.ID)
	putOrigin(&e, origin)
	return client.CreateObject(ctx, names.GetOriginName(), codec.SealEnvelope(codec.KindImport, e.Bytes))
}

// LoadOrigin returns what StoreOrigin has stored.
func LoadOrigin(ctx context.Context, client *storeio.Client, names storeio.Names) (origin Origin, err error) {
	object, err := client.GetObject(ctx, names.GetOriginName(), objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return origin, nil
	}
	if err == nil {
		err = codec.DecodeObject(names.GetOriginName(), codec.KindImport, object.Body, func(d *codec.Decoder) { origin = getOrigin(d) })
	}
	return origin, err
}
