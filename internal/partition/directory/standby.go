package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// role says whether a database was created as a standby. It never decreases.
type role byte

const (
	roleOrdinary role = iota
	roleStandby
	rolePromoted
)

// Errors of an instance that has opened a standby.
var (
	ErrStandby  = error(standbyError{})
	ErrPromoted = fmt.Errorf("%w: the standby has been promoted; open the database again", failure.ErrClosed)
)

// standbyError is a failure.ErrReadOnly, but no failure.ErrRetryable: its instance never accepts the call.
type standbyError struct{}

func (standbyError) Is(target error) bool { return target == failure.ErrReadOnly }

func (standbyError) Error() string {
	return `the database is read-only: it is a standby, which has no writes, waits or feeds; use its primary, or run "ledger promote" and open it again`
}

// Checkpoint is the state that a standby serves.
type Checkpoint struct {
	// Primary is the ID of the copied database, and Location the text by which its operator finds that.
	Primary  storeio.DatabaseID
	Location string
	// Timestamp is that of the state. It has every commit that was acknowledged before the wall time CurrentAt.
	Timestamp, CurrentAt uint64
	// IsPromoted makes the checkpoint final. IsLossless means that the primary had stopped, and has no later commit.
	IsPromoted, IsLossless bool
	// HasPurges means that the standby still stores versions that the primary had removed by CurrentAt.
	HasPurges bool
	// StoppedAncestors is the ListStoppedAncestors of the primary.
	StoppedAncestors []storeio.DatabaseID
}

// ListStoppedAncestors returns the databases that a lossless promotion has stopped, and all of whose commits this one has.
func (c Checkpoint) ListStoppedAncestors() []storeio.DatabaseID {
	if c.IsLossless {
		return append(slices.Clone(c.StoppedAncestors), c.Primary)
	}
	return c.StoppedAncestors
}

// GetCheckpointObject returns the object whose only item is the Checkpoint. A database that never was a standby has none.
func GetCheckpointObject(client *storeio.Client, names storeio.Names) storeio.ListObject[Checkpoint] {
	return storeio.ListObject[Checkpoint]{
		Client: client, Name: names.GetStandbyPrefix() + "checkpoint", Kind: codec.KindStandby,
		PutItem: func(e *codec.Encoder, c Checkpoint) {
			e.PutFixed(c.Primary[:])
			e.PutString(c.Location)
			e.PutUint(c.Timestamp)
			e.PutUint(c.CurrentAt)
			e.PutBool(c.IsPromoted)
			e.PutBool(c.IsLossless)
			e.PutBool(c.HasPurges)
			codec.PutList(e, c.StoppedAncestors, func(e *codec.Encoder, id storeio.DatabaseID) { e.PutFixed(id[:]) })
		},
		GetItem: func(d *codec.Decoder) (c Checkpoint) {
			d.GetFixed(c.Primary[:])
			c.Location, c.Timestamp, c.CurrentAt, c.IsPromoted, c.IsLossless, c.HasPurges = d.GetString(), d.GetUint(), d.GetUint(), d.GetBool(), d.GetBool(), d.GetBool()
			c.StoppedAncestors = codec.GetList(d, func(d *codec.Decoder) (id storeio.DatabaseID) {
				d.GetFixed(id[:])
				return id
			})
			return c
		},
	}
}

// LoadCheckpoint returns the zero value for a database that never was a standby.
func LoadCheckpoint(ctx context.Context, client *storeio.Client, names storeio.Names) (Checkpoint, error) {
	stored, err := GetCheckpointObject(client, names).ReadItems(ctx)
	return append(stored, Checkpoint{})[0], err
}

// Standby is what an instance knows of the standby that it has opened. It stays a reader after a promotion,
// because its cached heads have clocks above versions that they lack.
type Standby struct {
	format *Format
	// knownTimestamp is that of a stored Checkpoint.
	knownTimestamp atomicmax.Uint64
}

// openStandby returns nil if the checkpoint is promoted. That is the commit point of a promotion, whose process may have ended before RecordPromotion.
func openStandby(ctx context.Context, format *Format) *Standby {
	s := &Standby{format: format}
	if checkpoint, _ := s.loadCheckpoint(ctx); !checkpoint.IsPromoted { // Each read reports an error of the checkpoint.
		return s
	}
	_ = s.RecordPromotion(ctx) // The credentials may be read-only. The next instance tries again.
	return nil
}

// RefuseStandby returns ErrStandby if the instance has opened a standby.
func (d *Directory) RefuseStandby() error {
	if d.Standby != nil {
		return ErrStandby
	}
	return nil
}

// LoadTimestamp returns the timestamp of the current state, or ErrPromoted.
func (s *Standby) LoadTimestamp(ctx context.Context) (uint64, error) {
	checkpoint, err := s.loadCheckpoint(ctx)
	if checkpoint.IsPromoted {
		err = ErrPromoted
	}
	return checkpoint.Timestamp, err
}

func (s *Standby) loadCheckpoint(ctx context.Context) (Checkpoint, error) {
	checkpoint, err := LoadCheckpoint(ctx, s.format.client, s.format.names)
	if err == nil && checkpoint.Timestamp == 0 {
		err = storeio.NewMissingObjectError(GetCheckpointObject(s.format.client, s.format.names).Name)
	}
	s.knownTimestamp.RaiseValue(checkpoint.Timestamp)
	return checkpoint, err
}

// RequireTimestamp succeeds if the heads that are read afterwards have all versions up to timestamp.
func (s *Standby) RequireTimestamp(ctx context.Context, timestamp uint64) error {
	if timestamp <= s.knownTimestamp.GetValue() {
		return nil
	}
	switch checkpoint, err := s.loadCheckpoint(ctx); {
	case err != nil || timestamp <= checkpoint.Timestamp:
		return err
	case checkpoint.IsPromoted:
		return ErrPromoted
	default:
		return fmt.Errorf("%w: timestamp %d is after the standby's checkpoint %d", failure.ErrRetryable, timestamp, checkpoint.Timestamp)
	}
}

// RecordPromotion makes the instances that open the database from now on ordinary ones.
func (s *Standby) RecordPromotion(ctx context.Context) error {
	return s.format.updateMarker(ctx, marker{role: rolePromoted})
}

// readInitialRole returns the role of a database without a marker. A standby stores its checkpoint before its descriptor.
func (f *Format) readInitialRole(ctx context.Context) (role, error) {
	_, err := f.client.GetObject(ctx, GetCheckpointObject(f.client, f.names).Name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return roleOrdinary, nil
	}
	return roleStandby, err
}
