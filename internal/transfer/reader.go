package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

// Trailer is the content of the last line of an export.
type Trailer struct {
	RecordCount int64 `json:"record_count"`
	// Continues means that the export is complete only with the incremental one that follows it.
	Continues bool `json:"continues,omitempty"`
}

// LineKind is the role of a line in an export.
type LineKind int

// A line that has none of the Fields of its Format is a record.
const (
	KindRecord LineKind = iota
	KindHeader
	KindMetadata
	KindTrailer
)

// Field is a field whose presence determines the kind of a line.
type Field[Line any] struct {
	Name  string
	Kind  LineKind
	IsSet func(*Line) bool
}

// Format describes the lines of one kind of export.
type Format[Line any] struct {
	// Description names the format in errors.
	Description string
	// Name is the field of the header. That of the trailer has the suffix "_end".
	Name       string
	MaxVersion int
	Fields     []Field[Line]
	GetVersion func(header *Line) int
	GetTrailer func(trailer *Line) *Trailer
	// IsSequence allows several exports in one input, and records outside them.
	IsSequence bool
}

// Reader checks that each header has a trailer that counts the records between the two, and that the
// input has a line. An export that is truncated at any byte therefore gives an error. A Reader is used once.
type Reader[Line any] struct {
	*Format[Line]
	// SkippedLineCount is the LineCount of the earlier Readers of an export that continues.
	SkippedLineCount int64
	// ParseLine receives each line whose position is valid.
	ParseLine func(*Line) error

	// LineCount counts the lines that have been parsed. Continues reports that the last was a trailer with that field.
	LineCount int64
	Continues bool

	isInExport  bool
	recordCount int64
}

var errContinues = errors.New("the export continues")

// ReadLines ends with input, or with an export that continues. The error of a line names that line.
func (r *Reader[Line]) ReadLines(input io.Reader) error {
	switch err := jsonl.ReadLinesAfter(input, r.SkippedLineCount, r.readLine); {
	case errors.Is(err, errContinues):
		return nil
	case !r.IsSequence && !r.isInExport && r.LineCount == 0 && errors.Is(err, failure.ErrInvalidArgument):
		return fmt.Errorf("the input does not start as %s does: %w", r.Description, err)
	case err != nil:
		return err
	case r.isInExport:
		return r.newTruncationError(r.Name + "_end")
	case r.LineCount == 0 && r.SkippedLineCount > 0:
		return fmt.Errorf("%w: the export is truncated, its last line says that it continues", failure.ErrInvalidArgument)
	case r.LineCount == 0:
		return fmt.Errorf("%w: the input is empty; even an export of no records has two lines", failure.ErrInvalidArgument)
	}
	return nil
}

func (r *Reader[Line]) readLine(line *Line) error {
	kind, err := r.findKind(line)
	if err = cmp.Or(err, r.checkPosition(line, kind)); err != nil {
		return err
	}
	if err := r.ParseLine(line); err != nil {
		return err
	}
	if r.LineCount++; r.Continues {
		return errContinues
	}
	return nil
}

func (f *Format[Line]) findKind(line *Line) (LineKind, error) {
	var found Field[Line]
	for _, field := range f.Fields {
		if !field.IsSet(line) {
			continue
		}
		if found.Name != "" {
			return found.Kind, fmt.Errorf("%w: the line has both %s and %s", failure.ErrInvalidArgument, found.Name, field.Name)
		}
		found = field
	}
	return found.Kind, nil
}

func (r *Reader[Line]) checkPosition(line *Line, kind LineKind) error {
	r.Continues = kind == KindTrailer && r.GetTrailer(line).Continues
	switch {
	case !r.IsSequence && (r.Continues || !r.isInExport && (kind != KindHeader || r.LineCount > 0)):
		return fmt.Errorf("%w: expected one export, with %s in its first line and %[2]s_end in its last", failure.ErrInvalidArgument, r.Name)
	case kind == KindRecord:
		r.recordCount++
	case kind == KindHeader:
		return r.beginExport(r.GetVersion(line))
	case !r.isInExport:
		return r.newTruncationError(r.Name)
	case kind == KindTrailer:
		return r.endExport(r.GetTrailer(line).RecordCount)
	}
	return nil
}

func (r *Reader[Line]) beginExport(version int) error {
	switch {
	case version > r.MaxVersion:
		return fmt.Errorf("%w: %s version %d, this release reads up to %d", failure.ErrNewerFormat, r.Name, version, r.MaxVersion)
	case r.isInExport:
		return r.newTruncationError(r.Name + "_end")
	}
	r.isInExport, r.recordCount = true, 0
	return nil
}

func (r *Reader[Line]) endExport(recordCount int64) error {
	if r.isInExport = false; recordCount != r.recordCount {
		return fmt.Errorf("%w: the export has %d records, expected %d%s", failure.ErrInvalidArgument, r.recordCount, recordCount, r.getRemedy())
	}
	return nil
}

func (f *Format[Line]) newTruncationError(missingField string) error {
	return fmt.Errorf("%w: the export is truncated, it has no %s line%s", failure.ErrInvalidArgument, missingField, f.getRemedy())
}

func (f *Format[Line]) getRemedy() string {
	if !f.IsSequence {
		return ""
	}
	return `; to import it as it is, remove the lines that start with {"ledger_`
}
