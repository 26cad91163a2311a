package admin

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// maxFutureTime is how far a timestamp that no export header covers may be ahead of the
// wall clock. It becomes the clock of its partition, which never goes back.
const maxFutureTime = 12 * time.Hour

var exportFrame = transfer.Frame{Name: "ledger_export", MaxVersion: exportVersion, Remedy: `; to import it as it is, remove the lines that start with {"ledger_`}

// historyBounds is the interval of timestamps whose states an input holds completely.
type historyBounds struct {
	floors head.HistoryFloors
	// timestamp is the highest of the export headers.
	timestamp uint64
	// onlyHeader is set if the input is exactly one export. replaced has the keys that an incremental one holds completely.
	onlyHeader *exportHeader
	replaced   []head.HistoryFloor
	erasedKeys []exportErasedKey
	// continues means that an increment must follow. lineCount counts the lines that are not blank.
	continues bool
	lineCount int64
}

// section is a part of an input. It ends with the input, or with an export that continues.
type section struct {
	newReader        func() io.Reader
	skippedLineCount int64
}

var errSectionEnd = errors.New("the section has ended")

// inputParser checks the sequence of an input's lines.
type inputParser struct {
	visit       func(tree.Entry) error
	wallTime    uint64
	isIncrement bool

	bounds historyBounds
	// header is that of the export whose trailer is next, or nil.
	header *exportHeader
	frame  transfer.Frame
	// maxPlainTimestamp is the highest timestamp of the records outside an export.
	maxPlainTimestamp uint64
}

// readRecords passes each record of s to visit. A header must have a trailer that
// counts the records between them, and the input must have a line, so an export that is
// truncated at any byte is an error.
func (s section) readRecords(wallTime uint64, isIncrement bool, visit func(tree.Entry) error) (historyBounds, error) {
	p := &inputParser{visit: visit, wallTime: wallTime, isIncrement: isIncrement, frame: exportFrame}
	switch err := jsonl.ReadLinesAfter(s.newReader(), s.skippedLineCount, p.parseLine); {
	case errors.Is(err, errSectionEnd):
	case err != nil:
		return historyBounds{}, err
	case p.header != nil:
		return historyBounds{}, p.frame.RequireTrailer()
	case p.bounds.lineCount == 0 && s.skippedLineCount > 0:
		return historyBounds{}, fmt.Errorf("%w: the export is truncated, its last line says that it continues", ledger.ErrInvalidArgument)
	case p.bounds.lineCount == 0:
		return historyBounds{}, fmt.Errorf("%w: the input is empty; even an export of no records has two lines", ledger.ErrInvalidArgument)
	}
	// Only a header declares that no version is missing. A listing, for example, has none.
	p.addFloor(head.HistoryFloor{Timestamp: p.maxPlainTimestamp})
	return p.bounds, nil
}

func (p *inputParser) addFloor(floor head.HistoryFloor) {
	p.bounds.floors = p.bounds.floors.AddFloors(floor)
}

func (p *inputParser) parseLine(line *exportLine) error {
	if p.bounds.lineCount == 0 {
		p.bounds.onlyHeader = line.Header
	} else if p.header == nil {
		p.bounds.onlyHeader = nil
	}
	p.bounds.lineCount++
	kindCount := 0
	for _, isSet := range []bool{line.Header != nil, line.Floor != nil, line.Replaced != nil, line.ErasedKey != nil, line.Trailer != nil, line.Key != nil || line.KeyBase64 != nil} {
		if isSet {
			kindCount++
		}
	}
	switch {
	case line.ParentHeader != nil:
		return fmt.Errorf(`%w: this is the export of one parent, for Group.ImportParent or "ledger table import-parent"`, ledger.ErrInvalidArgument)
	case kindCount > 1:
		return fmt.Errorf("%w: the line has more than one of key, ledger_export, ledger_history_floor, ledger_replaced_keys, ledger_erased_key and ledger_export_end", ledger.ErrInvalidArgument)
	case line.Header != nil:
		return p.parseHeader(line.Header)
	case line.Floor == nil && line.Replaced == nil && line.ErasedKey == nil && line.Trailer == nil:
		return p.parseRecord(line)
	case p.header == nil:
		return p.frame.RequireHeader()
	case line.Floor != nil:
		return p.parseFloor(line.Floor)
	case line.Replaced != nil:
		p.bounds.replaced = append(p.bounds.replaced, decodeFloor(line.Replaced))
		return nil
	case line.ErasedKey != nil:
		return p.parseErasedKey(line.ErasedKey)
	}
	if err := p.frame.EndExport(line.Trailer.RecordCount); err != nil {
		return err
	}
	if p.header, p.bounds.continues = nil, line.Trailer.Continues; p.bounds.continues {
		return errSectionEnd
	}
	return nil
}

func (p *inputParser) parseErasedKey(line *exportErasedKey) error {
	if expectedSize := len(removal.KeyDigest{}); len(line.Digest) != expectedSize {
		return fmt.Errorf("%w: the digest of an erased key has %d bytes, expected %d", ledger.ErrInvalidArgument, len(line.Digest), expectedSize)
	}
	p.bounds.erasedKeys = append(p.bounds.erasedKeys, *line)
	return nil
}

func (p *inputParser) parseHeader(header *exportHeader) error {
	switch err := p.frame.BeginExport(header.Version); {
	case err != nil:
		return err
	case header.Since != 0 && !p.isIncrement:
		return fmt.Errorf("%w: the export has only the changes since timestamp %d; import a full export together with its increments, each in a file of its own", ledger.ErrInvalidArgument, header.Since)
	case !header.History:
		p.addFloor(head.HistoryFloor{Timestamp: header.Timestamp})
	}
	p.header, p.bounds.timestamp = header, max(p.bounds.timestamp, header.Timestamp)
	return checkExportTimestamp(header.Timestamp)
}

// checkExportTimestamp is the only limit on the timestamps of an export. Export and import both apply it.
func checkExportTimestamp(timestamp uint64) error {
	if timestamp > bulk.MaxTimestamp {
		return fmt.Errorf("%w: timestamp %d is above the limit of %d; the unit is microseconds", ledger.ErrInvalidArgument, timestamp, uint64(bulk.MaxTimestamp))
	}
	return nil
}

func (p *inputParser) parseFloor(line *exportFloor) error {
	floor := decodeFloor(line)
	if floor.Keys.IsEmpty() || floor.Timestamp > p.header.Timestamp {
		return fmt.Errorf("%w: the history floor has no keys, or is above the export's timestamp %d", ledger.ErrInvalidArgument, p.header.Timestamp)
	}
	p.addFloor(floor)
	return nil
}

func (p *inputParser) parseRecord(line *exportLine) error {
	// Version 1 does not say which keys are idempotency records.
	line.Legacy = line.Legacy || p.header != nil && p.header.Version == 1
	entry, err := decodeRecord(line)
	if err != nil {
		return err
	}
	if p.header == nil || entry.Timestamp > p.header.Timestamp {
		if entry.Timestamp > p.wallTime+uint64(maxFutureTime.Microseconds()) {
			return fmt.Errorf("%w: timestamp %d is more than %v in the future; the unit is microseconds", ledger.ErrInvalidArgument, entry.Timestamp, maxFutureTime)
		}
		if p.header == nil || !p.header.History {
			p.maxPlainTimestamp = max(p.maxPlainTimestamp, entry.Timestamp)
		}
	}
	p.frame.CountRecord()
	return p.visit(entry)
}
