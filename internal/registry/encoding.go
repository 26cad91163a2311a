package registry

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// state is the content of the object.
type state struct {
	// formatVersion is that of the envelope, or 0 if the object is absent. No instance of an earlier format can change it.
	formatVersion int
	// nonce keeps a body from repeating.
	nonce       uint64
	policies    []Policy
	trims       []Trim
	protections []protection
}

// EncodeEmptyRegistry returns an object of the current format that is equivalent to an absent one.
func EncodeEmptyRegistry(formatVersion int) []byte {
	return (&state{formatVersion: formatVersion}).sealState()
}

func (s *state) sealState() []byte {
	return codec.Envelope{Kind: codec.KindRegistry, Version: s.formatVersion}.SealPayload(s.encodeState())
}

func (s *state) encodeState() []byte {
	var e codec.Encoder
	e.PutUint(s.nonce)
	codec.PutList(&e, s.policies, PutPolicy)
	codec.PutList(&e, s.trims, func(e *codec.Encoder, trim Trim) {
		putScope(e, trim.Scope)
		e.PutUint(trim.MaxTimestamp)
		e.PutUint(trim.MaxEndTimestamp)
	})
	codec.PutList(&e, s.protections, func(e *codec.Encoder, p protection) {
		e.PutUint(p.id)
		e.PutRange(p.keys)
		e.PutUint(p.timestamp)
		e.PutInt(p.expiryTime)
		e.PutBool(p.isFeed)
	})
	return e.Bytes
}

func decodeState(body []byte) (*state, error) {
	d, err := codec.OpenEnvelope(codec.KindRegistry, body)
	if err != nil {
		return nil, err
	}
	s := &state{formatVersion: d.GetVersion(), nonce: d.GetUint()}
	s.policies = codec.GetList(d, GetPolicy)
	s.trims = codec.GetList(d, func(d *codec.Decoder) Trim { return Trim{getScope(d), d.GetUint(), d.GetUint()} })
	s.protections = codec.GetList(d, func(d *codec.Decoder) protection {
		return protection{d.GetUint(), d.GetRange(), d.GetUint(), d.GetInt(), d.GetBool()}
	})
	return s, d.FinishDecoding()
}

// PutPolicy appends p.
func PutPolicy(e *codec.Encoder, p Policy) {
	putScope(e, p.Scope)
	e.PutInt(int64(p.ValueAge))
	e.PutInt(int64(p.VersionAge))
	e.PutInt(int64(p.EndAge))
}

// GetPolicy reads what PutPolicy wrote.
func GetPolicy(d *codec.Decoder) Policy {
	return Policy{getScope(d), Ages{time.Duration(d.GetInt()), time.Duration(d.GetInt()), time.Duration(d.GetInt())}}
}

func putScope(e *codec.Encoder, scope Scope) {
	e.PutRange(scope.Keys)
	head.PutPattern(e, scope.Pattern)
}

func getScope(d *codec.Decoder) Scope { return Scope{d.GetRange(), head.GetPattern(d)} }
