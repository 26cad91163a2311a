package directory

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Lineage has the Origin of a database, that of its original, and so on.
// Each Timestamp is the one up to which the database has the same changes as that ancestor.
type Lineage []Origin

// FindOrigin returns the element of l for the database id.
func (l Lineage) FindOrigin(id storeio.DatabaseID) (_ Origin, isFound bool) {
	for _, origin := range l {
		if origin.DatabaseID == id {
			return origin, true
		}
	}
	return Origin{}, false
}

// EncodeLineage returns nil for an empty lineage.
func EncodeLineage(lineage Lineage) []byte {
	if len(lineage) == 0 {
		return nil
	}
	var e codec.Encoder
	codec.PutList(&e, lineage, putOrigin)
	return codec.SealEnvelope(codec.KindImport, e.Bytes)
}

// DecodeLineage is the inverse of EncodeLineage.
func DecodeLineage(encoded []byte) (Lineage, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	d, err := codec.OpenEnvelope(codec.KindImport, encoded)
	if err != nil {
		return nil, err
	}
	lineage := codec.GetList(d, getOrigin)
	return lineage, d.FinishDecoding()
}

// StoreAncestors stores the Lineage of the original of a database. It must precede the creation of the database.
func StoreAncestors(ctx context.Context, client *storeio.Client, names storeio.Names, ancestors Lineage) error {
	if len(ancestors) == 0 {
		return nil
	}
	return client.CreateObject(ctx, names.GetAncestorsName(), EncodeLineage(ancestors))
}

// LoadLineage returns the ancestors of a database whose IDs are known. With an error, it returns those that it has read.
func LoadLineage(ctx context.Context, client *storeio.Client, names storeio.Names) (Lineage, error) {
	origin, err := LoadOrigin(ctx, client, names)
	if err != nil || origin == (Origin{}) || origin.DatabaseID == names.ID {
		return nil, err
	}
	return LoadLineageFrom(ctx, client, names, origin)
}

// LoadLineageFrom is LoadLineage for a database with origin. A standby stores that only at its promotion.
func LoadLineageFrom(ctx context.Context, client *storeio.Client, names storeio.Names, origin Origin) (Lineage, error) {
	lineage := Lineage{origin}
	object, err := client.GetObject(ctx, names.GetAncestorsName(), objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return lineage, err
	}
	ancestors, err := DecodeLineage(object.Body)
	if err != nil {
		return lineage, &failure.ObjectError{Name: names.GetAncestorsName(), Err: err}
	}
	for _, ancestor := range ancestors {
		lineage = append(lineage, Origin{ancestor.DatabaseID, min(ancestor.Timestamp, origin.Timestamp)})
	}
	return lineage, nil
}
