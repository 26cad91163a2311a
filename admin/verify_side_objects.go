package admin

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// checkSideObjects checks the envelopes of the optional objects that no head references, and on which commits, backups, erasures, retention and feeds depend.
func (v *verifier) checkSideObjects(ctx context.Context) error {
	kinds := map[string]codec.Kind{
		v.names.GetRegistryName(): codec.KindRegistry, v.names.GetOriginName(): codec.KindImport, v.names.GetAncestorsName(): codec.KindImport,
		v.names.GetSweepScheduleName(): codec.KindSweepSchedule, v.names.GetClockReportsName(): codec.KindClockReports,
		v.names.GetClockLagsName(): codec.KindClockReports, v.names.GetOracleName(): codec.KindOracle, v.names.GetLastLoadedTimestampName(): codec.KindImport,
		v.names.GetStandbyPrefix() + "checkpoint": codec.KindStandby, v.names.GetStandbyPrefix() + "pass": codec.KindStandby, v.names.GetStandbyPrefix() + "purges": codec.KindStandby,
		v.names.GetStandbyPrefix() + "successor": codec.KindStandby, v.names.GetStandbyPrefix() + "state": codec.KindStandby, v.names.GetInheritedLoadsName(): codec.KindImport,
	}
	if err := v.client.VisitObjects(ctx, bulk.RecordPrefix, func(object objectstore.ObjectInfo) { kinds[object.Name] = codec.KindImport }); err != nil {
		return err
	}
	for name, kind := range kinds {
		object, err := v.client.GetObject(ctx, name, objectstore.NoETag)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		}
		if err == nil {
			_, err = codec.OpenEnvelope(kind, object.Body)
		}
		if err := v.recordFault(name, err); err != nil {
			return err
		}
	}
	return nil
}
