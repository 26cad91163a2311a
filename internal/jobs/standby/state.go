package standby

import (
	"bytes"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// storedState has what the pass object has no room for, because version 0.5 reads that too. A standby of that version has the zero value.
type storedState struct {
	// inherited is the encoded inherit.State of the primary, as it was read for the pass at timestamp or for a later one.
	// It is stored before that pass, and takes effect with the promotion.
	inherited []byte
	timestamp uint64
	// purgeClock is the lowest clock of a purge of the primary that the passes so far may have missed.
	// The first copy is a backup, which lacks an erasure that is running when it ends.
	purgeClock uint64
	// hasNoncurrentVersions means that an erasure has found the standby's bucket to be versioned.
	hasNoncurrentVersions bool
}

// noMissedPurge is the purgeClock once a pass has compared the keys of those purges.
const noMissedPurge = head.MaxTimestamp

func getStateObject(client *storeio.Client, names storeio.Names) storeio.ListObject[storedState] {
	return storeio.ListObject[storedState]{
		Client: client, Name: names.GetStandbyPrefix() + "state", Kind: codec.KindStandby,
		IgnoresDamage: true, // The next pass stores it again, and a forced promotion must not depend on it.
		PutItem: func(e *codec.Encoder, s storedState) {
			e.PutString(string(s.inherited))
			e.PutUint(s.timestamp)
			e.PutUint(s.purgeClock)
			e.PutBool(s.hasNoncurrentVersions)
		},
		GetItem: func(d *codec.Decoder) storedState {
			return storedState{[]byte(d.GetString()), d.GetUint(), d.GetUint(), d.GetBool()}
		},
	}
}

func (r *Replica) loadState(ctx context.Context) (storedState, error) {
	stored, err := getStateObject(r.partitions.Store, r.getNames()).ReadItems(ctx)
	return append(stored, storedState{})[0], err
}

// updateState stores next, as far as that is later than the stored state.
func updateState(ctx context.Context, client *storeio.Client, names storeio.Names, next storedState) error {
	_, err := getStateObject(client, names).UpdateItems(ctx, func(items []storedState) []storedState {
		stored := append(items, storedState{})[0]
		if next.timestamp != 0 && next.timestamp >= stored.timestamp && !bytes.Equal(next.inherited, stored.inherited) {
			stored.inherited, stored.timestamp = next.inherited, next.timestamp
		}
		stored.purgeClock, stored.hasNoncurrentVersions = max(stored.purgeClock, next.purgeClock), stored.hasNoncurrentVersions || next.hasNoncurrentVersions
		return []storedState{stored}
	})
	return err
}

// CheckHasNoncurrentVersions reports whether old object versions of the database of e hold values that it has erased as a standby.
func CheckHasNoncurrentVersions(ctx context.Context, e *engine.Engine) (bool, error) {
	stored, err := (&Replica{partitions: e.GetReader().Partitions}).loadState(ctx)
	return stored.hasNoncurrentVersions, err
}

// loadPurgeClock returns the clock from which the pass after r.pass must follow the purges of the primary.
func (r *Replica) loadPurgeClock(ctx context.Context) (uint64, error) {
	if r.missesNoPurge {
		return r.pass.Timestamp, nil
	}
	stored, err := r.loadState(ctx)
	return min(stored.purgeClock, r.pass.Timestamp), err
}

// recordComparedPurges follows a capture from the result of loadPurgeClock that is staged, or has found nothing.
func (r *Replica) recordComparedPurges(ctx context.Context) (err error) {
	if !r.missesNoPurge {
		err = updateState(ctx, r.partitions.Store, r.getNames(), storedState{purgeClock: noMissedPurge})
		r.missesNoPurge = err == nil
	}
	return err
}

// settings is the part of an inherit.State that the pass object has, which replicators of version 0.5 keep current too.
type settings struct {
	Policies           []registry.Policy
	ClockOffsetVersion uint64
}

func selectSettings(state inherit.State) settings {
	return settings{state.Retention.Policies, state.ClockOffsetVersion}
}

func (s settings) equalsSettings(other settings) bool {
	return s.ClockOffsetVersion == other.ClockOffsetVersion && slices.Equal(s.Policies, other.Policies)
}

// copyState follows the choice of the timestamp of c.next, and precedes its staging.
func (c *capture) copyState(ctx context.Context) (settings, error) {
	state, err := inherit.LoadState(ctx, c.source.Partitions, c.inherited)
	if err != nil {
		return settings{}, err
	}
	c.inherited = &state
	return selectSettings(state), updateState(ctx, c.partitions.Store, c.getNames(), storedState{inherited: state.EncodeState(), timestamp: c.next.Timestamp})
}

// loadInheritedState returns the state of the primary for r.pass.
func (r *Replica) loadInheritedState(ctx context.Context) (inherit.State, error) {
	stored, err := r.loadState(ctx)
	if err != nil {
		return inherit.State{}, err
	}
	state, err := inherit.DecodeState(stored.inherited)
	state.Retention.Policies, state.ClockOffsetVersion = r.pass.Policies, r.pass.ClockOffsetVersion
	return state, err
}

func (r *Replica) applyInheritedState(ctx context.Context) error {
	state, err := r.loadInheritedState(ctx)
	if err != nil {
		return err
	}
	for _, fence := range state.ListFences() {
		if err := r.engine.RaiseFence(ctx, fence); err != nil {
			return err
		}
	}
	return state.StoreObjects(ctx, r.partitions.Store, r.getNames())
}

// LoadSourceState returns what a copy of the database of e inherits. For a standby, that is the state of its primary.
func LoadSourceState(ctx context.Context, e *engine.Engine) (inherit.State, error) {
	r := &Replica{partitions: e.GetReader().Partitions}
	if r.partitions.Directory.Standby == nil {
		return inherit.LoadState(ctx, r.partitions, nil)
	}
	if err := r.loadPass(ctx); err != nil {
		return inherit.State{}, err
	}
	return r.loadInheritedState(ctx)
}
