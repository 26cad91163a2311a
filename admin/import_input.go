package admin

import (
	"fmt"
	"io"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// maxFutureTime is how far a timestamp that no export header covers may be ahead of the
// wall clock. It becomes the clock of its partition, which never goes back.
const maxFutureTime = 12 * time.Hour

const truncationRemedy = "to import it as it is, remove the lines that start with {\"ledger_"

var errTrailerMissing = fmt.Errorf("%w: the export is truncated, it has no ledger_export_end line; %s", ledger.ErrInvalidArgument, truncationRemedy)

// historyBounds is the interval of timestamps whose states an input holds completely.
type historyBounds struct {
	floors head.HistoryFloors
	// timestamp is the highest of the export headers.
	timestamp uint64
	// onlyHeader is set if the input is exactly one export. replaced has the keys that an incremental one holds completely.
	onlyHeader *exportHeader
	replaced   []head.HistoryFloor
}

// inputParser checks the sequence of an input's lines.
type inputParser struct {
	visit       func(tree.Entry) error
	wallTime    uint64
	isIncrement bool

	bounds historyBounds
	// header is that of the export whose trailer is next, or nil. recordCount counts from it.
	header      *exportHeader
	recordCount int64
	// maxPlainTimestamp is the highest timestamp of the records outside an export.
	maxPlainTimestamp uint64
	hasLines          bool
}

// readRecords passes each record of input to visit. A header must have a trailer that
// counts the records between them, and the input must have a line, so an export that is
// truncated at any byte is an error.
func readRecords(input io.Reader, wallTime uint64, isIncrement bool, visit func(tree.Entry) error) (historyBounds, error) {
	p := &inputParser{visit: visit, wallTime: wallTime, isIncrement: isIncrement}
	switch err := jsonl.ReadLines(input, p.parseLine); {
	case err != nil:
		return historyBounds{}, err
	case p.header != nil:
		return historyBounds{}, errTrailerMissing
	case !p.hasLines:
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
	if !p.hasLines {
		p.bounds.onlyHeader = line.Header
	} else if p.header == nil {
		p.bounds.onlyHeader = nil
	}
	p.hasLines = true
	kindCount := 0
	for _, isSet := range []bool{line.Header != nil, line.Floor != nil, line.Replaced != nil, line.Trailer != nil, line.Key != nil || line.KeyBase64 != nil} {
		if isSet {
			kindCount++
		}
	}
	switch {
	case line.ParentHeader != nil:
		return fmt.Errorf(`%w: this is the export of one parent, for Group.ImportParent or "ledger table import-parent"`, ledger.ErrInvalidArgument)
	case kindCount > 1:
		return fmt.Errorf("%w: the line has more than one of key, ledger_export, ledger_history_floor, ledger_replaced_keys and ledger_export_end", ledger.ErrInvalidArgument)
	case line.Header != nil:
		return p.parseHeader(line.Header)
	case line.Floor == nil && line.Replaced == nil && line.Trailer == nil:
		return p.parseRecord(line)
	case p.header == nil:
		return fmt.Errorf("%w: the export is truncated, it has no ledger_export line; %s", ledger.ErrInvalidArgument, truncationRemedy)
	case line.Floor != nil:
		return p.parseFloor(line.Floor)
	case line.Replaced != nil:
		p.bounds.replaced = append(p.bounds.replaced, decodeFloor(line.Replaced))
		return nil
	case line.Trailer.RecordCount != p.recordCount:
		return fmt.Errorf("%w: the export has %d records, expected %d; %s", ledger.ErrInvalidArgument, p.recordCount, line.Trailer.RecordCount, truncationRemedy)
	}
	p.header = nil
	return nil
}

func (p *inputParser) parseHeader(header *exportHeader) error {
	switch {
	case header.Version > exportVersion:
		return fmt.Errorf("%w: export version %d, this release reads up to %d", ledger.ErrNewerFormat, header.Version, exportVersion)
	case p.header != nil:
		return errTrailerMissing
	case header.Since != 0 && !p.isIncrement:
		return fmt.Errorf("%w: the export has only the changes since timestamp %d; import a full export together with its increments, each in a file of its own", ledger.ErrInvalidArgument, header.Since)
	case !header.History:
		p.addFloor(head.HistoryFloor{Timestamp: header.Timestamp})
	}
	p.header, p.recordCount, p.bounds.timestamp = header, 0, max(p.bounds.timestamp, header.Timestamp)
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
	p.recordCount++
	return p.visit(entry)
}
