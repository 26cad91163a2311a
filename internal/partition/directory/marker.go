package directory

import (
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Stage is how far the upgrade to codec.FormatVersion has come. It never decreases.
type Stage byte

// Stages of an upgrade.
const (
	// StagePending means that the previous release can read and write everything, so a rollback is possible.
	StagePending Stage = iota
	// StageMigrating means that no earlier release can open the database. Running ones can use the heads that are not yet rewritten.
	StageMigrating
	// StageActivating means that no earlier release can read or commit. Transactions may use the current format.
	StageActivating
	// StageComplete means that no transaction can commit whose closure ran before its instance knew of StageActivating.
	StageComplete
)

// marker is the content of the creation marker.
type marker struct {
	// version is the last format whose upgrade is complete.
	version         int
	stage           Stage
	hasLegacyValues bool
	role            role
}

// newMarker returns the marker of a database that was created in the format version.
func newMarker(version int) marker {
	if version == codec.FormatVersion {
		return marker{version: version, stage: StageComplete}
	}
	return marker{version: version, hasLegacyValues: version == 1}
}

// mergeMarker returns the later state of each field.
func (m marker) mergeMarker(other marker) marker {
	return marker{max(m.version, other.version), max(m.stage, other.stage), m.hasLegacyValues || other.hasLegacyValues, max(m.role, other.role)}
}

func (m marker) encodeMarker() []byte {
	var e codec.Encoder
	if e.PutBool(m.hasLegacyValues); m.stage == StagePending {
		return codec.SealEnvelope(codec.KindProbe, e.Bytes)
	}
	e.PutUint(uint64(m.version))
	if e.PutByte(byte(m.stage)); m.role != roleOrdinary {
		e.PutByte(byte(m.role))
	}
	return codec.Envelope{Kind: codec.KindProbe, Version: codec.FormatVersion}.SealPayload(e.Bytes)
}

func decodeMarker(body []byte) (m marker, err error) {
	err = codec.DecodeObject(creationMarkerName, codec.KindProbe, body, func(d *codec.Decoder) {
		if m = newMarker(d.GetVersion()); d.GetRemainingSize() > 0 {
			m.hasLegacyValues = d.GetBool()
		}
		if d.GetVersion() >= 3 {
			m.version, m.stage = int(d.GetUint()), Stage(d.GetByte())
			if d.GetRemainingSize() > 0 {
				m.role = role(d.GetByte())
			}
			if m.role > rolePromoted || m.stage == StagePending || m.stage > StageComplete || m.version < 1 || m.version > d.GetVersion() {
				d.RecordError("invalid upgrade stage")
			}
		}
	})
	if err != nil {
		return marker{}, err
	}
	return m, nil
}
