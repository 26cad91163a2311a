package directory

import (
	"cmp"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Stage is how far an upgrade has come.
type Stage byte

// Stages of an upgrade.
const (
	// StagePending means that the previous release can read and write everything, so a rollback is possible.
	StagePending Stage = iota
	// StageMigrating means that no earlier release can open the database. Running ones can use the heads that are not yet rewritten.
	StageMigrating
	// StageActivating means that no earlier release can read or commit. Transactions may use the new format.
	StageActivating
	// StageComplete means that no transaction can commit whose closure ran before its instance knew of StageActivating.
	StageComplete
)

// Upgrade is the progress towards the storage format Target. It never decreases, in the order of IsBefore.
type Upgrade struct {
	Target int
	Stage  Stage
}

// IsBefore orders by Target, and then by Stage.
func (u Upgrade) IsBefore(other Upgrade) bool {
	return cmp.Or(cmp.Compare(u.Target, other.Target), cmp.Compare(u.Stage, other.Stage)) < 0
}

// marker is the content of the creation marker.
type marker struct {
	// version is the last format whose upgrade is complete.
	version int
	// upgrade is the last one that has left StagePending, or zero. Its Target is the version of the envelope.
	upgrade         Upgrade
	hasLegacyValues bool
	role            role
}

// newMarker returns the marker of a database that was created in the format version.
func newMarker(version int) marker {
	if version >= codec.Format3 {
		return marker{version: version, upgrade: Upgrade{version, StageComplete}}
	}
	return marker{version: version, hasLegacyValues: version == 1}
}

// mergeMarker returns the later state of each field.
func (m marker) mergeMarker(other marker) marker {
	if m.upgrade.IsBefore(other.upgrade) {
		m.upgrade = other.upgrade
	}
	return marker{max(m.version, other.version), m.upgrade, m.hasLegacyValues || other.hasLegacyValues, max(m.role, other.role)}
}

func (m marker) encodeMarker() []byte {
	var e codec.Encoder
	if e.PutBool(m.hasLegacyValues); m.upgrade.Stage == StagePending {
		return codec.SealEnvelope(codec.KindProbe, e.Bytes)
	}
	e.PutUint(uint64(m.version))
	if e.PutByte(byte(m.upgrade.Stage)); m.role != roleOrdinary {
		e.PutByte(byte(m.role))
	}
	return codec.Envelope{Kind: codec.KindProbe, Version: m.upgrade.Target}.SealPayload(e.Bytes)
}

func decodeMarker(body []byte) (m marker, err error) {
	err = codec.DecodeObject(creationMarkerName, codec.KindProbe, body, func(d *codec.Decoder) {
		if m = newMarker(d.GetVersion()); d.GetRemainingSize() > 0 {
			m.hasLegacyValues = d.GetBool()
		}
		if d.GetVersion() >= codec.Format3 {
			m.version, m.upgrade.Stage = int(d.GetUint()), Stage(d.GetByte())
			if d.GetRemainingSize() > 0 {
				m.role = role(d.GetByte())
			}
			if m.role > rolePromoted || m.upgrade.Stage == StagePending || m.upgrade.Stage > StageComplete || m.version < 1 || m.version > d.GetVersion() {
				d.RecordError("invalid upgrade stage")
			}
		}
	})
	if err != nil {
		return marker{}, err
	}
	return m, nil
}
