package oracle

import (
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// newStateObject returns a list of at most one state.
func newStateObject(client *storeio.Client, names storeio.Names) storeio.ListObject[state] {
	return storeio.ListObject[state]{
		Client: client, Name: names.GetOracleName(), Kind: codec.KindOracle,
		PutItem: func(e *codec.Encoder, s state) {
			e.PutUint(s.Floor)
			e.PutUint(s.Ceiling)
			e.PutUint(s.lastVersion)
			codec.PutList(e, s.rounds, putRound)
		},
		GetItem: func(d *codec.Decoder) state {
			return state{Bounds{d.GetUint(), d.GetUint()}, d.GetUint(), codec.GetList(d, getRound)}
		},
	}
}

func putRound(e *codec.Encoder, round Round) {
	e.PutUint(round.Version)
	e.PutUint(round.id)
	e.PutUint(round.expiry)
}

func getRound(d *codec.Decoder) Round { return Round{d.GetUint(), d.GetUint(), d.GetUint()} }
