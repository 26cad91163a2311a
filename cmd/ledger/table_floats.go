package main

import (
	"math"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// parseStoredKey is parseKey and resolveFloats for a key of collection.
func parseStoredKey(command *cobra.Command, db *ledger.DB, collection *table.UntypedCollection, arguments []string) (tuple.Tuple, error) {
	key, err := parseKey(arguments, collection.Info.KeyTypes)
	if err != nil {
		return nil, err
	}
	return key, resolveFloats(command, db, collection, key)
}

// resolveFloats replaces each number in key by the nearest float32 if source has a record with that value, and none with the
// number itself. The stored type "float" does not say whether the argument 0.1 is a float32 or a float64, which are different keys.
// That applies only to a number that the float32 is written as, and to no element that the table's writers declare as float64.
func resolveFloats(command *cobra.Command, db *ledger.DB, source recordSource, key tuple.Tuple, options ...ledger.ReadOption) error {
	hasRecord := func(prefix tuple.Tuple) (bool, error) {
		if collection, isCollection := source.(*table.UntypedCollection); isCollection && collection.Info.Kind != table.KindLog && len(prefix) == len(collection.Info.KeyTypes) {
			for version, err := range collection.ScanHistory(command.Context(), db, prefix, ledger.HistoryQuery{Reverse: true, Limit: 1}) {
				return version.Removal != ledger.RemovalGap, err // The record may have been deleted.
			}
			return false, nil
		}
		records, err := source.LoadRange(command.Context(), db, table.Query{Prefix: prefix, Limit: 1}, options...)
		return len(records) > 0, err
	}
	candidates := []tuple.Tuple{key}
	for position, element := range key {
		if number, isFloat := element.(float64); isFloat && mayBeFloat32(number) && !isDeclaredFloat64(db, source, position) {
			for _, candidate := range candidates {
				candidates = append(candidates, slices.Replace(slices.Clone(candidate), position, position+1, any(float64(float32(number)))))
			}
		}
	}
	if len(candidates) == 1 {
		return nil
	}
	for _, candidate := range candidates {
		if isFound, err := hasRecord(candidate); err != nil || isFound {
			copy(key, candidate)
			return err
		}
	}
	command.PrintErrf("No record has %s, which is read as float64. As float32 it is %s.\n", formatKey(key), formatKey(candidates[len(candidates)-1]))
	return nil
}

// mayBeFloat32 reports whether number is the shortest notation of a float32 with another value.
// From 2^24 on, that value is an integer, which may well be another record's float64.
func mayBeFloat32(number float64) bool {
	shortest, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'g', -1, 32), 64) // An overflow gives an infinity, which differs.
	return shortest == number && float64(float32(number)) != number && math.Abs(number) < 1<<24
}

// isDeclaredFloat64 uses the catalog with which source was opened.
func isDeclaredFloat64(db *ledger.DB, source recordSource, position int) bool {
	collection, isCollection := source.(*table.UntypedCollection)
	if !isCollection || collection.Info.Kind != table.KindTable {
		return false
	}
	stored := catalog.GetCatalogCache(engine.UnwrapHandle(db)).Newest.Load().Tables[collection.Info.Name]
	return stored != nil && slices.Contains(stored.Float64Positions, position)
}
