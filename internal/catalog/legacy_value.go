package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// No value has an envelope before format 3, although a user's value may start like one. The commit timestamp tells the two apart.

// EscapeLegacyValue gives record, a stored version of a table's record, the value that format 3 would have stored for it.
func EscapeLegacyValue(ctx context.Context, e *engine.Engine, record *tree.Entry) error {
	if !recordvalue.HasEnvelope(record.Value) || record.Timestamp == 0 { // A transaction's own write has no timestamp.
		return nil
	}
	timestamp, err := LoadLegacyTimestamp(ctx, e)
	if err == nil && record.Timestamp <= timestamp {
		record.Value = recordvalue.AddVersion(record.Value, 0)
	}
	return err
}

// EscapeLegacyValues is EscapeLegacyValue for each of records.
func EscapeLegacyValues(ctx context.Context, e *engine.Engine, records []StoredRecord) (err error) {
	for position := 0; position < len(records) && err == nil; position++ {
		err = EscapeLegacyValue(ctx, e, &records[position].Entry)
	}
	return err
}

// LoadLegacyTimestamp returns Catalog.LegacyTimestamp or, before format 3, head.MaxTimestamp.
func LoadLegacyTimestamp(ctx context.Context, e *engine.Engine) (uint64, error) {
	cache := GetCatalogCache(e)
	if timestamp := cache.legacyTimestamp.Load(); timestamp != nil {
		return *timestamp, nil
	}
	if err := RequireFormat(ctx, e, codec.Format3); errors.Is(err, ledger.ErrUpgradePending) {
		return head.MaxTimestamp, nil
	} else if err != nil {
		return 0, err
	}
	c, err := LoadCatalog(ctx, e)
	if err != nil {
		return 0, err
	}
	cache.legacyTimestamp.Store(new(c.LegacyTimestamp))
	return c.LegacyTimestamp, nil
}

// AddLegacyTimestamp gives version, a version of the catalog, timestamp as its Catalog.LegacyTimestamp, unless it has one.
func AddLegacyTimestamp(version *tree.Entry, timestamp uint64) {
	if c, err := DecodeCatalog(*version); err == nil && timestamp != 0 && c.LegacyTimestamp == 0 && !version.IsTombstone() {
		version.Value = fmt.Sprintf(`%s,"legacy_timestamp":%d}`, strings.TrimSuffix(strings.TrimSpace(version.Value), "}"), timestamp)
	}
}

// StoreLegacyTimestamp is a step of the upgrade to format 3. It follows the last commit of version 0.4.
func StoreLegacyTimestamp(ctx context.Context, e *engine.Engine) error {
	var c *Catalog
	err := RunStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = LoadCatalog(ctx, e)
		return err
	})
	if err != nil || len(c.Tables) == 0 || c.LegacyTimestamp != 0 {
		return err
	}
	snapshot, err := OpenSnapshot(ctx, e, keyrange.ForPrefix(keyrange.TableNamespace))
	if err != nil {
		return err
	}
	return RunStep(ctx, e, func(ctx context.Context) error {
		// If another call has completed the upgrade, the snapshot may have envelopes.
		if err := RequireFormat(ctx, e, codec.Format3); !errors.Is(err, ledger.ErrUpgradePending) {
			return err
		}
		_, err := UpdateCatalog(ctx, e, func(c *Catalog) (bool, error) {
			if c.LegacyTimestamp != 0 {
				return false, nil
			}
			c.LegacyTimestamp, c.MinNextTimestamp = snapshot.Timestamp, snapshot.Timestamp
			return true, nil
		})
		if errors.Is(err, ledger.ErrReadOnly) { // Its upgrade must remain possible.
			return nil
		}
		return err
	})
}
