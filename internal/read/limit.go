package read

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

const (
	// MaxPageSize is the most entries that one call returns.
	MaxPageSize = 10000
	// DefaultPageSize is the size of a page without a limit.
	DefaultPageSize = 100
)

// CheckLimit refuses a negative limit.
func CheckLimit(limit int) error {
	if limit < 0 {
		return fmt.Errorf("%w: limit %d is negative", failure.ErrInvalidArgument, limit)
	}
	return nil
}

func checkPageLimit(limit int) error {
	if limit > MaxPageSize {
		return fmt.Errorf("%w: limit %d is above the page size limit of %d", failure.ErrTooLarge, limit, MaxPageSize)
	}
	return CheckLimit(limit)
}

// GetLimitedRange calls getRange with limit. If that is 0 it returns the whole range, or
// ErrTooLarge above MaxPageSize results: the caller could not tell that some are missing.
func GetLimitedRange[T any](limit int, getRange func(limit int) ([]T, error)) ([]T, error) {
	if err := checkPageLimit(limit); err != nil {
		return nil, err
	}
	if limit != 0 {
		return getRange(limit)
	}
	results, err := getRange(MaxPageSize + 1)
	if len(results) > MaxPageSize {
		return nil, fmt.Errorf("%w: the range has more than %d entries; set Query.Limit and continue with Query.After, or use a scan", failure.ErrTooLarge, MaxPageSize)
	}
	return results, err
}
