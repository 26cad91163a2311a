package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// exportPass reads the state at the timestamp of its header, or the changes up to it.
//
// A pass is overtaken if a version of that state may have been removed before it was read: the pass finds a stub in
// its position, or a floor above the timestamp. Such a version has ended after the timestamp. The next pass, which is
// an increment, therefore has its successor or replaces all keys of the floor. So a chain of passes is complete if its last is.
// A removal among the versions of a key that the pass has partly written overtakes it too, and the next pass replaces that key.
type exportPass struct {
	reader        read.Reader
	header        exportHeader
	legacyImports read.LegacyImports
	erasedKeys    []exportErasedKey
	progress      *progressCounter
	// encodedLineage and encodedState are set in an export. A backup has them in passStart.
	encodedLineage, encodedState []byte
	// legacyTimestamp is one up to which no value has an envelope. It may be 0 if the exported catalog has that.
	legacyTimestamp uint64
	// budget, if set, has the metadata of the earlier passes that an import holds together with that of this one.
	budget *transfer.MemoryBudget
	// repeatedKeys were incomplete in the previous pass, so this one replaces them.
	repeatedKeys []string
	// isContinuation means that the previous pass of this call was overtaken.
	isContinuation bool
	// isFinal means that the caller has chosen the timestamp, so that no pass can follow.
	isFinal bool
	// deletesNothing encodes tombstones so that no release imports them as deletions. See flagDeletesNothing.
	deletesNothing bool
}

// runPass calls run with the pass that header describes, and protects its timestamp from retention policies meanwhile.
func runPass(ctx context.Context, e *engine.Engine, header exportHeader, run func(*exportPass) error) (err error) {
	protection, err := removal.NewRemover(e).ProtectTimestamp(ctx, keyrange.Set{header.getKeys()}, header.Timestamp)
	if err != nil {
		return err
	}
	defer protection.Release(ctx)
	pass := &exportPass{reader: e.GetReader(), header: header, progress: &progressCounter{}}
	if err := pass.reader.Partitions.Directory.Format.ReloadMarker(ctx); err != nil { // An import may have added values of format 1.
		return err
	}
	if pass.legacyImports, err = pass.reader.LoadLegacyImports(ctx); err != nil {
		return err
	}
	if pass.reader.Partitions.Directory.Format.GetVersion() < codec.Format3 {
		pass.legacyTimestamp = header.Timestamp
	}
	return run(pass)
}

// removals is what a scan has found to be missing.
type removals struct {
	read.VersionScanReport
	erasedKeys  []exportErasedKey
	trimmed     []trimmedValues
	isOvertaken bool
	// maxPurgedTimestamp is the highest of the heads that have the floor of an erasure.
	maxPurgedTimestamp uint64
}

func mergeRemovals(parts []removals) (merged removals) {
	var floors []head.HistoryFloor
	for _, part := range parts {
		merged.maxPurgedTimestamp = max(merged.maxPurgedTimestamp, part.maxPurgedTimestamp)
		floors, merged.Gaps = append(floors, part.Floors...), append(merged.Gaps, part.Gaps...)
		merged.erasedKeys, merged.trimmed = append(merged.erasedKeys, part.erasedKeys...), append(merged.trimmed, part.trimmed...)
		merged.IncompleteKeys, merged.isOvertaken = append(merged.IncompleteKeys, part.IncompleteKeys...), merged.isOvertaken || part.isOvertaken
	}
	merged.Floors = merged.Floors.AddFloors(floors...)
	return merged
}

// writeExport writes the lines of keys, from the header to the trailer. The IncompleteKeys of found are the repeatedKeys of the next pass.
func (p *exportPass) writeExport(ctx context.Context, keys keyrange.Range, output io.Writer) (_ transfer.Trailer, found removals, _ error) {
	starts, err := p.reader.Partitions.Directory.ListStarts(ctx, keys)
	if err != nil {
		return transfer.Trailer{}, removals{}, err
	}
	ranges, foundByRange := transfer.CutRange(keys, starts), make([]removals, len(starts))
	firstLine := &exportLine{Header: &p.header, ValueBase64: p.encodedLineage, Timestamp: min(p.legacyTimestamp, p.header.Timestamp)}
	if p.encodedState != nil {
		firstLine.Value = new(base64.StdEncoding.EncodeToString(p.encodedState))
	}
	if !p.header.History && p.header.Since == 0 {
		firstLine.Removal = ledger.RemovalGap
	}
	trailer, err := transfer.Export[exportLine]{
		Header: firstLine, RangeCount: len(ranges), OnRecords: p.progress.addCount,
		EncodeRange: func(ctx context.Context, index int, encoder *transfer.Encoder[exportLine]) (err error) {
			foundByRange[index], err = p.scanPartition(ctx, ranges[index], encoder)
			return err
		},
		ListLastLines: func(trailer *transfer.Trailer) (lines []exportLine, err error) {
			found = mergeRemovals(foundByRange)
			if trailer.Continues = found.isOvertaken; p.isFinal && p.header.Since == 0 && trailer.RecordCount == 0 {
				err = p.requireEarlierCommit(ctx)
			}
			lines = p.listRemovalLines(found)
			return append(lines, exportLine{Trailer: trailer}), cmp.Or(err, p.checkImportLimits(firstLine, lines))
		},
	}.WriteLines(ctx, output)
	return trailer, found, err
}

// includesFloor reports whether the output has floor. Without history, an import sets its own floor on all
// keys. It still needs those of erasures: an increment passes them on, and they are the only evidence of some erased events.
func (p *exportPass) includesFloor(floor head.HistoryFloor) bool {
	isOutsideIndexes := !strings.HasPrefix(floor.Keys.Start, head.IndexEntryPrefix)
	return p.header.History || floor.IsErasure() && isOutsideIndexes || p.header.Since != 0 && floor.Removal == head.RemovalErased
}

func (p *exportPass) listRemovalLines(found removals) (lines []exportLine) {
	for _, floor := range found.Floors {
		// The next pass has the floors above the timestamp.
		if floor.Timestamp <= p.header.Timestamp && p.includesFloor(floor) {
			line := exportLine{Floor: encodeFloor(floor)}
			// Without history, a joined floor must not remove the gaps of other streams.
			if p.header.Since != 0 && floor.IsWideErasure() && (p.header.History || floor.Removal == head.RemovalJoined) {
				line.Removal = ledger.RemovalErased
			}
			lines = append(lines, line)
		}
	}
	for _, values := range found.trimmed {
		lines = append(lines, exportLine{Floor: encodeFloor(values.floor), Timestamp: values.maxTimestamp})
	}
	for _, gap := range found.Gaps {
		lines = append(lines, exportLine{Replaced: encodeFloor(gap)})
	}
	for _, key := range slices.Concat(p.erasedKeys, found.erasedKeys) {
		lines = append(lines, exportLine{ErasedKey: &key})
	}
	return lines
}

// requireEarlierCommit returns ErrHistoryUnavailable unless the database has a version at
// or below the timestamp. An empty backup from before that is a mistake in the time or its unit.
func (p *exportPass) requireEarlierCommit(ctx context.Context) error {
	ctx, stopSearch := context.WithCancel(ctx)
	defer stopSearch()
	timestamp := p.header.Timestamp
	search := &exportPass{reader: p.reader, header: exportHeader{Timestamp: timestamp, History: true}, progress: &progressCounter{report: func(progress Progress) {
		if progress.Count > 0 {
			stopSearch()
		}
	}}}
	trailer, _, err := search.writeExport(ctx, allExportedKeys, io.Discard)
	if trailer.RecordCount > 0 {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: timestamp %d (%s) is before the first commit; the unit is microseconds",
		ledger.ErrHistoryUnavailable, timestamp, ledger.Timestamp(timestamp).GetTime().UTC().Format(time.RFC3339)))
}
