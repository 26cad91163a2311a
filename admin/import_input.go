package admin

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// maxFutureTime is how far a timestamp that no export header covers may be ahead of the
// wall clock. It becomes the clock of its partition, which never goes back.
const maxFutureTime = 12 * time.Hour

// historyBounds is the interval of timestamps whose states an input holds completely.
type historyBounds struct {
	floors head.HistoryFloors
	// timestamp is the highest of the export headers.
	timestamp uint64
	// legacyTimestamp is the result of exportLine.getLegacyTimestamp for the last of them.
	legacyTimestamp uint64
	// onlyHeader is set if the input is exactly one export. replaced has the keys that an incremental one holds completely.
	onlyHeader *exportHeader
	replaced   []head.HistoryFloor
	erasedKeys []exportErasedKey
	trimmed    []trimmedValues
	// lineage and state are those of the database of the last export.
	lineage directory.Lineage
	state   inherit.State
	// replacesWideErasures means that replaced has all keys that may have lost a version under a floor with IsWideErasure.
	replacesWideErasures bool
	// continues means that an increment must follow. lineCount counts the lines that are not blank.
	continues bool
	lineCount int64
	budget    transfer.MemoryBudget
}

// section is a part of an input. It ends with the input, or with an export that continues.
type section struct {
	newReader        func() io.Reader
	skippedLineCount int64
}

// inputParser decodes the lines of an input.
type inputParser struct {
	visit       func(tree.Entry) error
	wallTime    uint64
	isIncrement bool

	reader transfer.Reader[exportLine]
	bounds historyBounds
	floors []head.HistoryFloor
	// header is that of the export whose trailer is next, or nil.
	header *exportHeader
	// maxPlainTimestamp is the highest timestamp of the records outside an export.
	maxPlainTimestamp uint64
	// possibleGap is set in an export that may lack the gaps of its streams.
	possibleGap *possibleGap
}

// readRecords passes each record of s to visit.
func (s section) readRecords(wallTime uint64, isIncrement bool, visit func(tree.Entry) error) (historyBounds, error) {
	p := &inputParser{visit: visit, wallTime: wallTime, isIncrement: isIncrement}
	p.reader = transfer.Reader[exportLine]{Format: exportFormat, SkippedLineCount: s.skippedLineCount, ParseLine: p.parseLine}
	if err := p.reader.ReadLines(s.newReader()); err != nil {
		return historyBounds{}, err
	}
	p.bounds.continues, p.bounds.lineCount = p.reader.Continues, p.reader.LineCount
	if err := p.finishFloors(); err != nil {
		return historyBounds{}, err
	}
	p.bounds.floors = p.bounds.floors.AddFloors(p.floors...)
	return p.bounds, nil
}

// finishFloors follows the last line.
func (p *inputParser) finishFloors() error {
	// Only a header declares that no version is missing. A listing, for example, has none.
	p.addFloor(head.HistoryFloor{Timestamp: p.maxPlainTimestamp})
	return checkOverlaps(p.floors)
}

func (p *inputParser) addFloor(floor head.HistoryFloor) {
	p.floors = append(p.floors, floor)
}

func (p *inputParser) parseLine(line *exportLine) error {
	if p.reader.LineCount == 0 {
		p.bounds.onlyHeader = line.Header
	} else if p.header == nil {
		p.bounds.onlyHeader = nil
	}
	switch {
	case line.ParentHeader != nil || line.ParentIndexes != nil:
		return fmt.Errorf(`%w: this is the export of one parent, for Group.ImportParent or "ledger table import-parent"`, ledger.ErrInvalidArgument)
	case line.Header != nil:
		if line.lacksGaps() && line.Header.Version > 1 { // Version 0.1 had no retention.
			p.possibleGap = &possibleGap{}
		}
		p.bounds.legacyTimestamp = line.getLegacyTimestamp()
		return cmp.Or(p.parseHeader(line.Header, line.ValueBase64), p.parseState(line.Value))
	case line.Trailer != nil:
		err := p.markPossibleGap(tree.Entry{})
		p.header, p.possibleGap = nil, nil
		return err
	case line.Floor != nil:
		return p.parseFloor(line)
	case line.Replaced != nil && line.Removal == ledger.RemovalExpired:
		record, err := decodeExpiredAppend(line)
		if err != nil {
			return err
		}
		return p.parseRecord(record, flagDeletesNothing)
	case line.Replaced != nil:
		replaced, err := p.admitFloor(line.Replaced)
		p.bounds.replaced = append(p.bounds.replaced, replaced)
		return err
	case line.ErasedKey != nil:
		return p.parseErasedKey(line.ErasedKey)
	case line.RequiresNewerRelease:
		return p.parseRecord(line, flagDeletesNothing)
	}
	return p.parseRecord(line, 0)
}

func (p *inputParser) parseErasedKey(line *exportErasedKey) error {
	if expectedSize := len(removal.KeyDigest{}); len(line.Digest) != expectedSize {
		return fmt.Errorf("%w: the digest of an erased key has %d bytes, expected %d", ledger.ErrInvalidArgument, len(line.Digest), expectedSize)
	}
	p.bounds.erasedKeys = append(p.bounds.erasedKeys, *line)
	return p.bounds.budget.ReserveMemory(erasedKeyMemorySize)
}

func (p *inputParser) parseHeader(header *exportHeader, encodedLineage []byte) (err error) {
	if err := cmp.Or(p.admitEnvelope(encodedLineage), p.bounds.budget.ReserveMemory(floorMemorySize+8*len(header.Predecessors)+len(header.Prefix))); err != nil {
		return err
	}
	switch p.bounds.lineage, err = directory.DecodeLineage(encodedLineage); {
	case err != nil:
		return fmt.Errorf("%w: value_base64 beside ledger_export is not a list of ancestors: %s", ledger.ErrInvalidArgument, err.Error())
	case header.Since != 0 && !p.isIncrement:
		return fmt.Errorf("%w: the export has only the changes since timestamp %d; import a full export together with its increments, each in a file of its own", ledger.ErrInvalidArgument, header.Since)
	case !header.History:
		p.addFloor(head.HistoryFloor{Timestamp: header.Timestamp})
	}
	p.header, p.bounds.timestamp = header, max(p.bounds.timestamp, header.Timestamp)
	return checkExportTimestamp(header.Timestamp)
}

func (p *inputParser) parseState(text *string) error {
	if text == nil {
		return nil
	}
	encoded, err := base64.StdEncoding.DecodeString(*text)
	if err == nil {
		if err := p.admitEnvelope(encoded); err != nil {
			return err
		}
		p.bounds.state, err = inherit.DecodeState(encoded)
	}
	if err != nil {
		return fmt.Errorf("%w: value beside ledger_export is not the settings of a database: %s", ledger.ErrInvalidArgument, err.Error())
	}
	return nil
}

// checkExportTimestamp is the only limit on the timestamps of an export. Export and import both apply it.
func checkExportTimestamp(timestamp uint64) error {
	if timestamp > bulk.MaxTimestamp {
		return fmt.Errorf("%w: timestamp %d is above the limit of %d; the unit is microseconds", ledger.ErrInvalidArgument, timestamp, uint64(bulk.MaxTimestamp))
	}
	return nil
}

func (p *inputParser) parseFloor(line *exportLine) error {
	floor, err := p.admitFloor(line.Floor)
	if err != nil {
		return err
	}
	if floor.Keys.IsEmpty() || floor.Timestamp > p.header.Timestamp {
		return fmt.Errorf("%w: the history floor has no keys, or is above the export's timestamp %d", ledger.ErrInvalidArgument, p.header.Timestamp)
	}
	if line.Removal == ledger.RemovalErased {
		p.bounds.replacesWideErasures = true
	}
	if line.Timestamp != 0 {
		p.bounds.trimmed = append(p.bounds.trimmed, trimmedValues{floor, line.Timestamp})
	}
	p.addFloor(floor)
	return nil
}

func (p *inputParser) parseRecord(line *exportLine, tombstoneFlags tree.Flags) error {
	// Version 1 does not say which keys are idempotency records.
	line.Legacy = line.Legacy || p.header != nil && p.header.Version == 1 && !line.Deleted
	entry, err := decodeRecord(line)
	if err != nil {
		return err
	}
	if entry.IsTombstone() {
		entry.Flags |= tombstoneFlags
	}
	if p.header == nil || entry.Timestamp > p.header.Timestamp {
		if entry.Timestamp > p.wallTime+uint64(maxFutureTime.Microseconds()) {
			return fmt.Errorf("%w: timestamp %d is more than %v in the future; the unit is microseconds", ledger.ErrInvalidArgument, entry.Timestamp, maxFutureTime)
		}
		if p.header == nil || !p.header.History {
			p.maxPlainTimestamp = max(p.maxPlainTimestamp, entry.Timestamp)
		}
	}
	if err := p.markPossibleGap(entry); err != nil {
		return err
	}
	return p.visit(entry)
}

// markPossibleGap visits the marker that precedes next, if there is one.
func (p *inputParser) markPossibleGap(next tree.Entry) error {
	if p.possibleGap == nil {
		return nil
	}
	if key := p.possibleGap.addRecord(next); key != "" {
		return p.visit(tree.Entry{Key: key, Timestamp: p.header.Timestamp, Flags: tree.FlagTombstone | head.FlagExpired | flagDeletesNothing})
	}
	return nil
}
