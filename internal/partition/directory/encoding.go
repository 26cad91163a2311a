package directory

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// listing is the content of the descriptor, where starts names the pages, or of
// a page, where starts names the heads below end.
type listing struct {
	databaseID storeio.DatabaseID
	revision   uint64
	end        string
	starts     []string
	// cursorKey is the zero value in a page.
	cursorKey CursorKey
	eTag      objectstore.ETag
}

func encodeListing(kind codec.Kind, content listing) []byte {
	var e codec.Encoder
	e.PutFixed(content.databaseID[:])
	e.PutUint(content.revision)
	e.PutString(content.end)
	codec.PutList(&e, content.starts, (*codec.Encoder).PutString)
	if !content.cursorKey.IsPresent() {
		return codec.SealEnvelope(kind, e.Bytes)
	}
	putCursorKey(&e, content.cursorKey)
	return codec.Envelope{Kind: kind, Version: codec.Format4}.SealPayload(e.Bytes)
}

// decodeListing decodes an object whose first start must be firstStart.
func decodeListing(kind codec.Kind, name, firstStart string, object objectstore.Object) (listing, error) {
	content, err := decodeAnyListing(kind, name, object)
	if err == nil && content.starts[0] != firstStart {
		return listing{}, failure.NewCorruptionError(name, "invalid start keys")
	}
	return content, err
}

func decodeAnyListing(kind codec.Kind, name string, object objectstore.Object) (listing, error) {
	content := listing{eTag: object.ETag}
	err := codec.DecodeObject(name, kind, object.Body, func(d *codec.Decoder) {
		d.GetFixed(content.databaseID[:])
		content.revision, content.end, content.starts = d.GetUint(), d.GetString(), codec.GetList(d, (*codec.Decoder).GetString)
		if kind == codec.KindDescriptor && d.GetVersion() >= codec.Format4 {
			content.cursorKey = getCursorKey(d)
		}
		if len(content.starts) == 0 || !slices.IsSorted(content.starts) {
			d.RecordError("invalid start keys")
		}
	})
	if err != nil {
		return listing{}, err
	}
	return content, nil
}

// mergeStarts returns the union of two ascending lists. It modifies neither.
func mergeStarts(first, second []string) []string {
	merged := make([]string, 0, len(first)+len(second))
	for _, start := range second {
		count, found := slices.BinarySearch(first, start)
		if merged, first = append(merged, first[:count]...), first[count:]; !found {
			merged = append(merged, start)
		}
	}
	return append(merged, first...)
}

// excludeStarts returns the elements of starts that the ascending list excluded lacks.
func excludeStarts(starts, excluded []string) (rest []string) {
	for _, start := range starts {
		if _, found := slices.BinarySearch(excluded, start); !found {
			rest = append(rest, start)
		}
	}
	return rest
}
