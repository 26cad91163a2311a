package transfer

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// Frame checks the header of an export, and the trailer that counts the records between the two.
// An export that is truncated at any byte therefore gives an error.
type Frame struct {
	// Name is the field of the header. That of the trailer has the suffix "_end".
	Name       string
	MaxVersion int
	// Remedy ends the message of a truncation.
	Remedy string

	isOpen      bool
	recordCount int64
}

func (f *Frame) newTruncationError(missingField string) error {
	return fmt.Errorf("%w: the export is truncated, it has no %s line%s", failure.ErrInvalidArgument, missingField, f.Remedy)
}

// BeginExport checks a header.
func (f *Frame) BeginExport(version int) error {
	if version > f.MaxVersion {
		return fmt.Errorf("%w: %s version %d, this release reads up to %d", failure.ErrNewerFormat, f.Name, version, f.MaxVersion)
	}
	err := f.RequireTrailer()
	f.isOpen, f.recordCount = true, 0
	return err
}

// CountRecord counts a line with a record.
func (f *Frame) CountRecord() { f.recordCount++ }

// EndExport checks a trailer that follows a header.
func (f *Frame) EndExport(recordCount int64) error {
	if f.isOpen = false; recordCount != f.recordCount {
		return fmt.Errorf("%w: the export has %d records, expected %d%s", failure.ErrInvalidArgument, f.recordCount, recordCount, f.Remedy)
	}
	return nil
}

// RequireHeader fails outside an export.
func (f *Frame) RequireHeader() error {
	if !f.isOpen {
		return f.newTruncationError(f.Name)
	}
	return nil
}

// RequireTrailer fails inside an export.
func (f *Frame) RequireTrailer() error {
	if f.isOpen {
		return f.newTruncationError(f.Name + "_end")
	}
	return nil
}
