package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var allExportedKeys = keyrange.Range{Start: keyrange.IdempotencyNamespace}

func (h *exportHeader) getKeys() keyrange.Range {
	if len(h.Prefix) == 0 {
		return allExportedKeys
	}
	return keyrange.ForPrefix(keyrange.UserNamespace + string(h.Prefix))
}

// getOrigin returns the zero value unless h, which may be nil, is that of an export of a whole database with a known ID.
func (h *exportHeader) getOrigin() (origin directory.Origin) {
	if h == nil || len(h.Prefix) > 0 {
		return origin
	}
	if id, err := hex.DecodeString(h.DatabaseID); err == nil && len(id) == len(origin.DatabaseID) {
		origin = directory.Origin{DatabaseID: storeio.DatabaseID(id), Timestamp: h.Timestamp}
	}
	return origin
}

// loadEncodedLineage logs a damaged object and omits the ancestors that depend on it. The copy then refuses their feed cursors.
func loadEncodedLineage(ctx context.Context, e *engine.Engine) ([]byte, error) {
	partitions := e.GetReader().Partitions
	lineage, err := directory.LoadLineage(ctx, partitions.Store, partitions.Directory.Names)
	if err == nil && partitions.Directory.Standby != nil {
		var checkpoint directory.Checkpoint
		if checkpoint, err = directory.LoadCheckpoint(ctx, partitions.Store, partitions.Directory.Names); err == nil {
			lineage, err = directory.LoadLineageFrom(ctx, partitions.Store, partitions.Directory.Names, directory.Origin{DatabaseID: checkpoint.Primary, Timestamp: checkpoint.Timestamp})
		}
	}
	if errors.Is(err, ledger.ErrCorrupt) {
		partitions.Settings.Logger.WarnContext(ctx, "ledger: the list of this database's ancestors is damaged; a database restored from this export or backup will refuse feed cursors of the omitted ancestors", "error", err)
		err = nil
	}
	return directory.EncodeLineage(lineage), err
}

// loadEncodedState must follow the choice of the copy's timestamp.
func loadEncodedState(ctx context.Context, e *engine.Engine) ([]byte, error) {
	state, err := standby.LoadSourceState(ctx, e)
	return state.EncodeState(), err
}

// createHeader chooses the timestamp of a pass, and records it in the database.
func (s exportSource) createHeader(ctx context.Context, options ExportOptions) (header exportHeader, err error) {
	partitions := s.engine.GetReader().Partitions
	header = exportHeader{
		Version: exportVersion, Timestamp: uint64(options.AsOf), History: options.History, Since: uint64(options.Since),
		Prefix: []byte(options.Prefix), DatabaseID: s.databaseID,
	}
	if header.Since != 0 {
		if header.Predecessors, err = listExports(ctx, partitions, header.Since, cmp.Or(header.Timestamp, math.MaxUint64)); err != nil {
			return header, err
		}
	}
	if options.AsOf == 0 {
		minTimestamp := max(header.Since, 1) // As the Since of the next export, 0 would mean a full one.
		// A predecessor can be above the last commit. One that is still in the future was refused.
		for _, predecessor := range header.Predecessors {
			if err := partitions.WaitUntilReached(ctx, predecessor); errors.Is(err, ledger.ErrInvalidArgument) {
				break
			} else if err != nil {
				return header, err
			}
			minTimestamp = predecessor
		}
		keys := keyrange.NewSet(keyrange.ForPrefix(keyrange.ErasureNamespace), header.getKeys())
		if header.Timestamp, err = s.engine.GetReader().SelectPresent(ctx, keys, minTimestamp); err != nil {
			return header, err
		}
		header.Predecessors = slices.DeleteFunc(header.Predecessors, func(predecessor uint64) bool { return predecessor > header.Timestamp })
	}
	if err := checkExportTimestamp(header.Timestamp); err != nil {
		return header, err
	}
	return header, recordExport(ctx, partitions, header.Timestamp)
}

func recordExport(ctx context.Context, partitions *partition.Manager, timestamp uint64) error {
	return partitions.Store.CreateObject(ctx, fmt.Sprintf("%s%020d", partitions.Directory.Names.GetExportPrefix(), timestamp), nil)
}

// listExports returns, in order, the timestamps in [minTimestamp, maxTimestamp] at which the database was exported. A copy
// of the bucket has the ID of the original, but not the exports that were taken from that afterwards.
func listExports(ctx context.Context, partitions *partition.Manager, minTimestamp, maxTimestamp uint64) (timestamps []uint64, err error) {
	err = partitions.Store.VisitObjects(ctx, partitions.Directory.Names.GetExportPrefix(), func(object objectstore.ObjectInfo) {
		if timestamp, err := strconv.ParseUint(path.Base(object.Name), 10, 64); err == nil && object.Size == 0 && timestamp >= minTimestamp && timestamp <= maxTimestamp {
			timestamps = append(timestamps, timestamp)
		}
	})
	slices.Sort(timestamps)
	return timestamps, err
}

// listErasedKeys returns the erasures that an increment passes on to the exports before it. It must precede the scan
// of a full export too: it raises the clock of the log, so that the next increment has every erasure that the scan misses.
func listErasedKeys(ctx context.Context, e *engine.Engine, header exportHeader) (lines []exportErasedKey, err error) {
	after := header.Since
	if after == 0 {
		after = header.Timestamp
	}
	erased, err := removal.NewRemover(e).ListErasedKeys(ctx, after, header.Timestamp)
	for _, key := range erased {
		lines = append(lines, exportErasedKey{key.Digest[:], key.Timestamp})
	}
	return lines, err
}
