package registry

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// state is the content of the object.
type state struct {
	// nonce keeps a body from repeating.
	nonce       uint64
	policies    []storedPolicy
	trims       []Trim
	protections []protection
}

func (s *state) encodeState() []byte {
	var e codec.Encoder
	e.PutUint(s.nonce)
	codec.PutList(&e, s.policies, func(e *codec.Encoder, p storedPolicy) {
		putScope(e, p.Scope)
		e.PutInt(int64(p.ValueAge))
		e.PutInt(int64(p.VersionAge))
		e.PutInt(int64(p.EndAge))
	})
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
	s := &state{nonce: d.GetUint()}
	s.policies = codec.GetList(d, func(d *codec.Decoder) storedPolicy {
		return storedPolicy{getScope(d), Ages{time.Duration(d.GetInt()), time.Duration(d.GetInt()), time.Duration(d.GetInt())}}
	})
	s.trims = codec.GetList(d, func(d *codec.Decoder) Trim { return Trim{getScope(d), d.GetUint(), d.GetUint()} })
	s.protections = codec.GetList(d, func(d *codec.Decoder) protection {
		return protection{d.GetUint(), d.GetRange(), d.GetUint(), d.GetInt(), d.GetBool()}
	})
	return s, d.FinishDecoding()
}

func putScope(e *codec.Encoder, scope Scope) {
	e.PutRange(scope.Keys)
	head.PutPattern(e, scope.Pattern)
}

func getScope(d *codec.Decoder) Scope { return Scope{d.GetRange(), head.GetPattern(d)} }
