package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// exportPass reads the state at the timestamp of its header, or the changes up to it.
//
// A pass is overtaken if a version of that state may have been removed before it was read: the pass finds a stub in
// its position, or a floor above the timestamp. Such a version has ended after the timestamp. The next pass, which is
// an increment, therefore has its successor or replaces all keys of the floor. So a chain of passes is complete if its last is.
type exportPass struct {
	reader        read.Reader
	header        exportHeader
	legacyImports read.LegacyImports
	erasedKeys    []exportErasedKey
	progress      *progressCounter
	// isFinal means that the caller has chosen the timestamp, so that no pass can follow.
	isFinal bool
}

// runPass calls run with the pass that header describes, and protects its timestamp from retention policies meanwhile.
func runPass(ctx context.Context, e *engine.Engine, header exportHeader, run func(*exportPass) error) (err error) {
	protection, err := removal.NewRemover(e).ProtectTimestamp(ctx, keyrange.Set{header.getKeys()}, header.Timestamp)
	if err != nil {
		return err
	}
	defer protection.Release(ctx)
	pass := &exportPass{reader: e.GetReader(), header: header, progress: &progressCounter{}}
	if pass.legacyImports, err = pass.reader.LoadLegacyImports(ctx); err != nil {
		return err
	}
	return run(pass)
}

// chunk is consecutive lines of an export.
type chunk struct {
	bytes.Buffer
	recordCount int64
	// removals is set in the last chunk of a partition.
	removals
}

// removals is what a scan has found to be missing.
type removals struct {
	floors head.HistoryFloors
	// gaps has the keys of which an incremental scan has read everything.
	gaps        []head.HistoryFloor
	isOvertaken bool
}

func (r *removals) addRemovals(other removals) {
	*r = removals{r.floors.AddFloors(other.floors...), append(r.gaps, other.gaps...), r.isOvertaken || other.isOvertaken}
}

// writeExport writes the lines of keys, from the header to the trailer.
func (p *exportPass) writeExport(ctx context.Context, keys keyrange.Range, output io.Writer) (trailer exportTrailer, err error) {
	encoder := jsonl.NewEncoder(output)
	if err := encoder.Encode(exportLine{Header: &p.header}); err != nil {
		return trailer, err
	}
	var found removals
	err = p.scanRange(ctx, keys, func(lines *chunk) error {
		if found.addRemovals(lines.removals); found.isOvertaken && p.isFinal {
			return fmt.Errorf("%w: an erasure, a drop or a retention policy has removed a part of the state at timestamp %d", ledger.ErrHistoryUnavailable, p.header.Timestamp)
		}
		trailer.RecordCount += lines.recordCount
		p.progress.addCount(lines.recordCount)
		_, err := lines.WriteTo(output)
		return err
	})
	if err == nil && p.isFinal && p.header.Since == 0 && trailer.RecordCount == 0 {
		err = p.requireEarlierCommit(ctx)
	}
	if err != nil {
		return trailer, err
	}
	trailer.Continues = found.isOvertaken
	for _, line := range append(p.listRemovalLines(found), exportLine{Trailer: &trailer}) {
		if err := encoder.Encode(line); err != nil {
			return trailer, err
		}
	}
	return trailer, nil
}

func (p *exportPass) listRemovalLines(found removals) (lines []exportLine) {
	for _, floor := range found.floors {
		// Without history, an import sets its own floor. The next pass has the floors above the timestamp.
		if floor.Timestamp <= p.header.Timestamp && (p.header.History || p.header.Since != 0 && isErasure(floor)) {
			lines = append(lines, exportLine{Floor: encodeFloor(floor)})
		}
	}
	for _, gap := range found.gaps {
		lines = append(lines, exportLine{Replaced: encodeFloor(gap)})
	}
	for _, key := range p.erasedKeys {
		lines = append(lines, exportLine{ErasedKey: &key})
	}
	return lines
}

// requireEarlierCommit returns ErrHistoryUnavailable unless the database has a version at
// or below the timestamp. An empty backup from before that is a mistake in the time or its unit.
func (p *exportPass) requireEarlierCommit(ctx context.Context) error {
	errVersionFound, timestamp := errors.New("found a version"), p.header.Timestamp
	search := &exportPass{reader: p.reader, header: exportHeader{Timestamp: timestamp, History: true}}
	err := search.scanRange(ctx, allExportedKeys, func(lines *chunk) error {
		if lines.recordCount > 0 {
			return errVersionFound
		}
		return nil
	})
	if errors.Is(err, errVersionFound) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: timestamp %d (%s) is before the first commit; the unit is microseconds",
		ledger.ErrHistoryUnavailable, timestamp, ledger.Timestamp(timestamp).GetTime().UTC().Format(time.RFC3339)))
}

// scanRange passes the lines of keys to write, in order.
func (p *exportPass) scanRange(ctx context.Context, keys keyrange.Range, write func(*chunk) error) error {
	starts, err := p.reader.Partitions.Directory.ListStarts(ctx, keys)
	if err != nil {
		return err
	}
	return transfer.ScanRanges(ctx, transfer.CutRange(keys, starts), p.scanPartition, write)
}
