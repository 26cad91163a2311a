// Package manifest encodes the sections of a manifest, the value that lists the index entries of one record. It performs no I/O.
package manifest

import (
	"math/big"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Suffix follows a record's key in the key of its manifest. It is not the tag of a tuple element.
const Suffix = "#"

// Kind is the kind of the index of a Section.
type Kind byte

// The values are stored.
const (
	KindIndex Kind = iota
	KindUniqueIndex
	KindAggregate
)

// Section has the encoded values of a record in one index, in order.
type Section struct {
	IndexID uint64
	Kind    Kind
	Values  []string
	// In an aggregate, the record has added the decimal Amount to the subtotal of each value in Stripe.
	Stripe uint64
	Amount string
}

// PutSection appends section.
func PutSection(e *codec.Encoder, section Section) {
	e.PutUint(section.IndexID)
	e.PutByte(byte(section.Kind))
	codec.PutList(e, section.Values, (*codec.Encoder).PutString)
	if section.Kind == KindAggregate {
		e.PutUint(section.Stripe)
		e.PutString(section.Amount)
	}
}

// GetSection reads what PutSection wrote.
func GetSection(d *codec.Decoder) Section {
	section := Section{IndexID: d.GetUint(), Kind: Kind(d.GetByte()), Values: codec.GetList(d, (*codec.Decoder).GetString)}
	if section.Kind >= KindAggregate {
		section.Stripe, section.Amount = d.GetUint(), d.GetString()
		if _, isValid := new(big.Int).SetString(section.Amount, 10); !isValid || section.Kind > KindAggregate {
			d.RecordError("the kind or the amount of a section is invalid")
		}
	}
	return section
}

// Scrub selects the dropped indexes of one table: those up to LastIndexID that are not in IndexIDs. The zero value selects none.
type Scrub struct {
	LastIndexID uint64
	IndexIDs    []uint64
}

// SelectsIndex reports whether the index id has been dropped.
func (s Scrub) SelectsIndex(id uint64) bool {
	return id <= s.LastIndexID && !slices.Contains(s.IndexIDs, id)
}

// ClearSections returns encoded without the values of the selected indexes. Their sections stay, because a stored manifest
// is never empty. It returns a malformed manifest as it is.
func (s Scrub) ClearSections(encoded string) string {
	var e codec.Encoder
	d := codec.NewDecoder(encoded)
	for d.GetRemainingSize() > 0 {
		section := GetSection(d)
		if s.SelectsIndex(section.IndexID) {
			section = Section{IndexID: section.IndexID}
		}
		PutSection(&e, section)
	}
	if d.FinishDecoding() != nil {
		return encoded
	}
	return string(e.Bytes)
}

// PutScrub appends scrub.
func PutScrub(e *codec.Encoder, scrub Scrub) {
	e.PutUint(scrub.LastIndexID)
	codec.PutList(e, scrub.IndexIDs, (*codec.Encoder).PutUint)
}

// GetScrub reads what PutScrub wrote.
func GetScrub(d *codec.Decoder) Scrub {
	return Scrub{d.GetUint(), codec.GetList(d, (*codec.Decoder).GetUint)}
}
