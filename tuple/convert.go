package tuple

import (
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// encodeConverted returns the key of t, whose elements it converts to the first of targets.
// A bound may have bytes of any length for a byte array.
func encodeConverted(t Tuple, targets []field, isBound bool) (string, error) {
	values, found, err := listValues(t)
	if err != nil {
		return "", err
	}
	for index, value := range values {
		if index >= len(targets) || found[index].kind != targets[index].kind && (!found[index].isNumber() || !targets[index].isNumber()) {
			return "", fmt.Errorf("%w: a tuple of types %v is not a prefix of a key of types %v", failure.ErrInvalidArgument, listKinds(found), listKinds(targets))
		}
		var requirement string
		if values[index], requirement = convertValue(value, targets[index], isBound); requirement != "" {
			return "", fmt.Errorf("%w: element %d of the tuple is the %v %v, and the key needs %s", failure.ErrInvalidArgument, index, value.Type(), value, requirement)
		}
	}
	return encodeValues(t, values, targets), nil
}

func (f field) isNumber() bool { return f.kind == kindInteger || f.kind == kindFloat }

func (f field) hasGoKind(goKind reflect.Kind) bool {
	return f.goType != nil && f.goType.Kind() == goKind
}

// convertValue returns value as an element of target, or describes what target requires instead.
func convertValue(value reflect.Value, target field, isBound bool) (converted reflect.Value, requirement string) {
	switch {
	case target.hasGoKind(reflect.Array) && value.Len() != target.goType.Len() && !isBound:
		return value, fmt.Sprintf("%d bytes", target.goType.Len())
	case target.kind == kindInteger && value.CanFloat():
		switch number := value.Float(); {
		case number != math.Trunc(number) || number < math.MinInt64 || number >= math.MaxUint64:
			return value, "an integer"
		case number < 0:
			return reflect.ValueOf(int64(number)), ""
		default:
			return reflect.ValueOf(uint64(number)), ""
		}
	case target.kind == kindFloat:
		return convertToFloat(value, target)
	}
	return value, ""
}

func convertToFloat(value reflect.Value, target field) (converted reflect.Value, requirement string) {
	var number float64
	accuracy := big.Exact
	switch {
	case value.CanInt():
		number, accuracy = big.NewInt(value.Int()).Float64()
	case value.CanUint():
		number, accuracy = new(big.Int).SetUint64(value.Uint()).Float64()
	default:
		number = value.Float()
	}
	switch rounded := float64(float32(number)); {
	case accuracy != big.Exact:
		return value, "a float, which cannot represent that number"
	case target.hasGoKind(reflect.Float32) && rounded != 0 && !math.IsInf(rounded, 0):
		number = rounded // As in the assignment of an untyped constant.
	case target.hasGoKind(reflect.Float64) && value.Kind() == reflect.Float32 && strconv.FormatFloat(number, 'g', -1, 32) != strconv.FormatFloat(number, 'g', -1, 64):
		return value, fmt.Sprintf("a float64, which could be either %v or %v", value, number)
	}
	return reflect.ValueOf(number), ""
}
