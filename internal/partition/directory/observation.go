package directory

import (
	"context"
	"fmt"
	"maps"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// An Observation lets one operation read at a timestamp that the heads have not stored. Its reads show one
// state if ConfirmUnchanged succeeds after them. Commits can still fall below that timestamp, so no
// cursor, feed or increment may continue from it.
type Observation struct {
	format *Format
	// eTags has the ETag of each head by object name.
	eTags map[string]objectstore.ETag
}

type observationKey struct{}

// StartObservation returns the context for the reads of the Observation.
func (f *Format) StartObservation(ctx context.Context) (context.Context, *Observation, error) {
	eTags, err := f.listHeads(ctx)
	return context.WithValue(ctx, observationKey{}, true), &Observation{f, eTags}, err
}

// HasObservation reports whether ctx is from StartObservation.
func HasObservation(ctx context.Context) bool { return ctx.Value(observationKey{}) != nil }

// ConfirmUnchanged returns ErrUpgradePending if a head has changed since StartObservation.
func (o *Observation) ConfirmUnchanged(ctx context.Context) error {
	eTags, err := o.format.listHeads(ctx)
	if err == nil && !maps.Equal(eTags, o.eTags) {
		err = fmt.Errorf("the database was written during the read: %w", errUpgradePending)
	}
	return err
}
