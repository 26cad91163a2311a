package read

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// GetLimitedRange calls getRange with limit. If that is 0 it returns the whole range, or
// ErrTooLarge above maxCount results: the caller could not tell that some are missing.
func GetLimitedRange[T any](limit, maxCount int, getRange func(limit int) ([]T, error)) ([]T, error) {
	if limit != 0 {
		return getRange(limit)
	}
	results, err := getRange(maxCount + 1)
	if len(results) > maxCount {
		return nil, fmt.Errorf("%w: the range has more than %d entries; set Query.Limit and continue with Query.After, or use a scan", failure.ErrTooLarge, maxCount)
	}
	return results, err
}
