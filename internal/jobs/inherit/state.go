// Package inherit states what becomes of each stored kind in a copy of a database: a restored backup, an export that is
// imported into an empty location, or a standby. It also carries the state that is in no version of a key.
package inherit

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// State has the content of the kinds whose rule is Inherited. It must be read after the timestamp of the copy is chosen.
type State struct {
	Retention registry.Retention
	// ClockOffsetVersion is a clock.MaxOffsetVersion.
	ClockOffsetVersion uint64
	ClockLags          []clock.Report
	Loads              []load.FinishedJob
	// CursorKeys verify the feed cursors of the source and of its ancestors.
	CursorKeys []directory.AncestorKey
}

// EncodeState returns nil for an empty state.
func (s State) EncodeState() []byte {
	var e, empty codec.Encoder
	s.putState(&e)
	if (State{}).putState(&empty); len(e.Bytes) == len(empty.Bytes) && s.ClockOffsetVersion == 0 {
		return nil
	}
	return codec.SealEnvelope(codec.KindImport, e.Bytes)
}

func (s State) putState(e *codec.Encoder) {
	codec.PutList(e, s.Retention.Policies, registry.PutPolicy)
	codec.PutList(e, s.Retention.Feeds, registry.PutFeedProtection)
	e.PutUint(s.ClockOffsetVersion)
	codec.PutList(e, s.ClockLags, clock.PutReport)
	codec.PutList(e, s.Loads, load.PutFinishedJob)
	codec.PutList(e, s.CursorKeys, directory.PutAncestorKey)
}

// DecodeState is the inverse of EncodeState.
func DecodeState(encoded []byte) (s State, err error) {
	if len(encoded) == 0 {
		return s, nil
	}
	d, err := codec.OpenEnvelope(codec.KindImport, encoded)
	if err != nil {
		return s, err
	}
	s.Retention = registry.Retention{Policies: codec.GetList(d, registry.GetPolicy), Feeds: codec.GetList(d, registry.GetFeedProtection)}
	s.ClockOffsetVersion, s.ClockLags, s.Loads = d.GetUint(), codec.GetList(d, clock.GetReport), codec.GetList(d, load.GetFinishedJob)
	s.CursorKeys = codec.GetList(d, directory.GetAncestorKey)
	return s, d.FinishDecoding()
}

// carrier moves one field of State.
type carrier struct {
	// isImmutable means that the field cannot change once the source exists.
	isImmutable bool
	// toleratesDamage means that a copy lacks the content of a damaged object. The source runs without that too.
	toleratesDamage bool
	loadField       func(context.Context, *partition.Manager, *State) error
	// storeField must be safe to repeat. It is nil for a field of ListFences.
	storeField func(context.Context, *storeio.Client, storeio.Names, State) error
}

var (
	retentionCarrier = &carrier{
		loadField: func(ctx context.Context, source *partition.Manager, s *State) (err error) {
			s.Retention, err = registry.NewRegistry(source.Store, source.Directory.Names).LoadRetention(ctx)
			return err
		},
		storeField: func(ctx context.Context, client *storeio.Client, names storeio.Names, s State) error {
			return registry.NewRegistry(client, names).InheritRetention(ctx, s.Retention)
		},
	}
	clockOffsetCarrier = &carrier{
		loadField: func(ctx context.Context, source *partition.Manager, s *State) error {
			view, err := source.LoadHead(ctx, keyrange.IdempotencyNamespace, source.RequireFresh())
			if err == nil {
				s.ClockOffsetVersion = view.GetClockOffsetVersion()
			}
			return err
		},
	}
	clockLagCarrier = &carrier{
		toleratesDamage: true,
		loadField: func(ctx context.Context, source *partition.Manager, s *State) error {
			reports, err := source.Store.LoadClockReports(ctx, source.Directory.Names)
			s.ClockLags = reports.ListLags()
			return err
		},
		storeField: func(ctx context.Context, client *storeio.Client, names storeio.Names, s State) error {
			return client.InheritLags(ctx, names, s.ClockLags)
		},
	}
	cursorKeyCarrier = &carrier{
		toleratesDamage: true,
		loadField: func(ctx context.Context, source *partition.Manager, s *State) (err error) {
			if !directory.FindAncestorKey(s.CursorKeys, source.Directory.Names.ID).IsPresent() { // Only an upgrade adds a key.
				s.CursorKeys, err = source.Directory.ListInheritableKeys(ctx)
			}
			return err
		},
		storeField: func(ctx context.Context, client *storeio.Client, names storeio.Names, s State) error {
			return directory.InheritKeys(ctx, client, names, s.CursorKeys)
		},
	}
	loadCarrier = &carrier{
		isImmutable: true, toleratesDamage: true,
		loadField: func(ctx context.Context, source *partition.Manager, s *State) (err error) {
			s.Loads, err = load.ListFinishedJobs(ctx, source.Store, source.Directory.Names)
			return err
		},
		storeField: func(ctx context.Context, client *storeio.Client, names storeio.Names, s State) error {
			return load.InheritJobs(ctx, client, names, s.Loads)
		},
	}
)

func runCarriers(ctx context.Context, run func(context.Context, *carrier) error) error {
	return background.RunParallel(ctx, len(Kinds), func(ctx context.Context, index int) error {
		if Kinds[index].carrier == nil {
			return nil
		}
		return run(ctx, Kinds[index].carrier)
	})
}

// LoadState reads the State of source. If previous, an earlier result, is not nil, it reads only what can change.
func LoadState(ctx context.Context, source *partition.Manager, previous *State) (s State, err error) {
	if previous != nil {
		s = *previous
	}
	err = runCarriers(ctx, func(ctx context.Context, c *carrier) error {
		if c.isImmutable && previous != nil {
			return nil
		}
		err := c.loadField(ctx, source, &s)
		if c.toleratesDamage && errors.Is(err, failure.ErrCorrupt) {
			source.Settings.Logger.WarnContext(ctx, "ledger: an object is damaged, so a copy of the database lacks its content", "error", failure.FormatForLog(err))
			return nil
		}
		return err
	})
	return s, err
}

// ListFences returns those that every head of the copy needs.
func (s State) ListFences() []head.Fence {
	if s.ClockOffsetVersion == 0 {
		return nil
	}
	return []head.Fence{head.NewClockOffsetFence(s.ClockOffsetVersion)}
}

// StoreObjects adds all of s but its fences to the database with names. It must precede the first write there.
func (s State) StoreObjects(ctx context.Context, client *storeio.Client, names storeio.Names) error {
	return runCarriers(ctx, func(ctx context.Context, c *carrier) error {
		if c.storeField == nil {
			return nil
		}
		return c.storeField(ctx, client, names, s)
	})
}

// PrepareLoad passes s on to the database of l. It must precede the partitions.
func (s State) PrepareLoad(ctx context.Context, l *bulk.Load) error {
	l.Fences = s.ListFences()
	return s.StoreObjects(ctx, l.Client, l.GetNames())
}
