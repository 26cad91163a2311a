package admin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// checkSideObjects checks the envelopes of the objects that no head references, except those of which each instance or partition may have one.
func (v *verifier) checkSideObjects(ctx context.Context, isStandby bool) error {
	kinds := inherit.ListFixedNames(v.names)
	if err := v.client.VisitObjects(ctx, bulk.RecordPrefix, func(object objectstore.ObjectInfo) { kinds[object.Name] = codec.KindImport }); err != nil {
		return err
	}
	names := slices.Collect(maps.Keys(kinds))
	return background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error {
		object, err := v.client.GetObject(ctx, names[index], objectstore.NoETag)
		if isMissing := errors.Is(err, objectstore.ErrNotFound); isMissing && isStandby && slices.Contains(standby.ListRequiredObjects(v.names), names[index]) {
			err = storeio.NewMissingObjectError(names[index])
		} else if isMissing {
			return nil
		} else if err == nil {
			_, err = codec.OpenEnvelope(kinds[names[index]], object.Body)
		}
		return v.recordFault(names[index], err)
	})
}
