// Package tupletext converts tuples to and from the text that people read and type.
package tupletext

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ParseElement is the inverse of FormatElement. elementType is as in tuple.Codec.GetElementTypes.
func ParseElement(text, elementType string) (any, error) {
	switch elementType {
	case "bytes":
		return hex.DecodeString(strings.ReplaceAll(text, "-", "")) // A UUID has hyphens.
	case "integer":
		if number, err := strconv.ParseInt(text, 10, 64); err == nil {
			return number, nil
		}
		return strconv.ParseUint(text, 10, 64)
	case "float":
		return strconv.ParseFloat(text, 64)
	case "boolean":
		return strconv.ParseBool(text)
	case "time":
		return parseTime(strings.Replace(strings.ToUpper(text), " ", "T", 1))
	}
	return text, nil
}

var (
	yearPattern = regexp.MustCompile(`^-?[0-9]{4,}`)
	// compactOffsetPattern matches a zone offset without a colon, as the %z of strftime writes it.
	compactOffsetPattern = regexp.MustCompile(`([+-][0-9]{2})([0-9]{2})$`)
)

// parseTime reads RFC 3339 with any year, as time.Time.Format writes it.
func parseTime(text string) (time.Time, error) {
	const leapCycle = 400
	text = compactOffsetPattern.ReplaceAllString(text, "$1:$2")
	digits := yearPattern.FindString(text)
	year, yearErr := strconv.Atoi(digits)
	parsed, err := time.Parse(time.RFC3339, strconv.Itoa(5*leapCycle+year%leapCycle)+text[len(digits):])
	return parsed.UTC().AddDate(year-parsed.Year(), 0, 0), cmp.Or(yearErr, err)
}

// FormatElement returns the text of an element of tuple.DecodeTuple.
func FormatElement(element any) string {
	switch value := element.(type) {
	case []byte:
		return hex.EncodeToString(value)
	case time.Time:
		return value.Format(time.RFC3339Nano)
	}
	return fmt.Sprint(element)
}

// ConvertToJSON replaces the elements of key that JSON cannot represent exactly.
func ConvertToJSON(key tuple.Tuple) tuple.Tuple {
	converted := append(tuple.Tuple{}, key...)
	for index, element := range key {
		switch value := element.(type) {
		case []byte, time.Time:
			converted[index] = FormatElement(value)
		case float64:
			if math.IsNaN(value) || math.IsInf(value, 0) {
				converted[index] = FormatElement(value)
			}
		case string:
			if !utf8.ValidString(value) {
				converted[index] = map[string][]byte{"base64": []byte(value)}
			}
		}
	}
	return converted
}

// ParseJSON is the inverse of ConvertToJSON and json.Marshal. It returns the key of the tuple.
func ParseJSON(text json.RawMessage, types []string) (string, error) {
	var fields []json.RawMessage
	if json.Unmarshal(text, &fields) != nil || len(fields) != len(types) {
		return "", fmt.Errorf("%w: found %.60q, expected an array with elements of the types %v", failure.ErrInvalidArgument, text, types)
	}
	key := make(tuple.Tuple, len(fields))
	for index, field := range fields {
		var err error
		if key[index], err = parseJSONElement(field, types[index]); err != nil {
			return "", fmt.Errorf("%w: element %d is %.60q, expected type %s", failure.ErrInvalidArgument, index+1, field, types[index])
		}
	}
	return tuple.EncodePrefix(key, types)
}

func parseJSONElement(field json.RawMessage, elementType string) (any, error) {
	text := string(field)
	if field[0] == '"' {
		if err := json.Unmarshal(field, &text); err != nil {
			return nil, err
		}
	} else if elementType == "string" {
		var binary struct{ Base64 []byte }
		if err := json.Unmarshal(field, &binary); err != nil || binary.Base64 == nil {
			return nil, cmp.Or(err, failure.ErrInvalidArgument)
		}
		text = string(binary.Base64)
	}
	return ParseElement(text, elementType)
}
