package tree

import "github.com/nuvola-fleet/ledger/internal/format/codec"

// HeadID identifies a head. It is a hash of the head's start key.
type HeadID [8]byte

// ObjectID identifies an immutable node or external value.
type ObjectID struct {
	// Head and BaseRevision are those of the request that installs the object.
	Head         HeadID
	BaseRevision uint64
	Nonce        [8]byte
	// ReusedSlot is set for a node that was written over a replaced node of the same Head.
	ReusedSlot Slot
	// IsLegacy marks an object that was written in format 1, whose name has no stripe.
	IsLegacy bool
}

// Slot names an object among those of one head, after the first node or value that it held.
type Slot struct {
	BaseRevision uint64
	Nonce        [8]byte
}

// GetSlot returns the Slot in which id is stored.
func (id ObjectID) GetSlot() Slot {
	if id.IsReusing() {
		return id.ReusedSlot
	}
	return Slot{id.BaseRevision, id.Nonce}
}

// IsReusing reports whether id is stored in the slot of another node.
func (id ObjectID) IsReusing() bool { return id.ReusedSlot != Slot{} }

// PutObjectID appends id without ReusedSlot and IsLegacy.
func PutObjectID(e *codec.Encoder, id ObjectID) {
	e.PutFixed(id.Head[:])
	e.PutUint(id.BaseRevision)
	e.PutFixed(id.Nonce[:])
}

// GetObjectID reads what PutObjectID wrote.
func GetObjectID(d *codec.Decoder) (id ObjectID) {
	d.GetFixed(id.Head[:])
	id.BaseRevision = d.GetUint()
	d.GetFixed(id.Nonce[:])
	return id
}

// The kinds of name that a node can have.
const (
	nameOwn byte = iota
	nameReused
	nameLegacy
)

// PutNodeID appends all of id. No node reuses a legacy name.
func PutNodeID(e *codec.Encoder, id ObjectID) {
	switch PutObjectID(e, id); {
	case id.IsReusing():
		e.PutByte(nameReused)
		e.PutUint(id.ReusedSlot.BaseRevision)
		e.PutFixed(id.ReusedSlot.Nonce[:])
	case id.IsLegacy:
		e.PutByte(nameLegacy)
	default:
		e.PutByte(nameOwn)
	}
}

// GetNodeID reads what PutNodeID wrote.
func GetNodeID(d *codec.Decoder) ObjectID {
	id, kind := GetObjectID(d), nameLegacy
	if d.GetVersion() >= 2 {
		kind = d.GetByte()
	}
	if id.IsLegacy = kind == nameLegacy; kind == nameReused {
		id.ReusedSlot.BaseRevision = d.GetUint()
		d.GetFixed(id.ReusedSlot.Nonce[:])
	} else if kind > nameLegacy {
		d.RecordError("unknown kind of node name")
	}
	return id
}
