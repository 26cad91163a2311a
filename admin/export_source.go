package admin

import (
	"context"
	"encoding/hex"
	"errors"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/migration"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// exportSource is the database that an export or a backup reads.
type exportSource struct {
	engine *engine.Engine
	// databaseID is the hexadecimal ID that the output has.
	databaseID string
	// isPrivateCopy means that engine is from migration.ReadUpgradedCopy.
	isPrivateCopy bool
}

// readSource calls read with the database of e, or with a private copy if that has format 1. A copy cannot continue an export, which isIncrement asks for.
func readSource(ctx context.Context, e *engine.Engine, isIncrement bool, read func(exportSource) error) error {
	partitions := e.GetReader().Partitions
	switch err := partitions.Directory.Format.RequireWritableFormat(ctx); {
	case err == nil:
		return read(exportSource{engine: e, databaseID: hex.EncodeToString(partitions.Directory.Names.ID[:])})
	case isIncrement || !errors.Is(err, ledger.ErrUpgradePending):
		return err
	}
	return migration.ReadUpgradedCopy(ctx, e, func(privateCopy *engine.Engine, stateID storeio.DatabaseID) error {
		return read(exportSource{privateCopy, hex.EncodeToString(stateID[:]), true})
	})
}
