package main

import (
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/tuple"
)

// parseKey reads one argument for each of types.
func parseKey(arguments, types []string) (tuple.Tuple, error) {
	if len(arguments) != len(types) {
		return nil, newUsageError("found %s, expected one argument for each of %s", formatCount(len(arguments), "element"), formatTypes(types))
	}
	key := make(tuple.Tuple, len(arguments))
	for index, argument := range arguments {
		var err error
		if key[index], err = parseElement(argument, types[index]); err != nil {
			return nil, newUsageError("element %d of %s is %q, expected %s", index+1, formatTypes(types), argument, elementSyntax[types[index]])
		}
	}
	return key, nil
}

// parsePrefix is parseKey for the first of types.
func parsePrefix(arguments, types []string) (tuple.Tuple, error) {
	return parseKey(arguments, types[:min(len(arguments), len(types))])
}

var elementSyntax = map[string]string{
	"string": "a complete Go string literal", "bytes": "hexadecimal bytes", "integer": "a decimal integer",
	"float": "a number", "boolean": "true or false", "time": "a time such as 2026-12-31T09:30:00Z",
}

func parseElement(text, elementType string) (any, error) {
	if strings.HasPrefix(text, `"`) {
		var err error
		if text, err = strconv.Unquote(text); err != nil {
			return nil, err
		}
	}
	return tupletext.ParseElement(text, elementType)
}

func formatTypes(types []string) string { return "(" + strings.Join(types, ", ") + ")" }

// formatKey returns the elements of key, separated by spaces, as parseElement reads them.
func formatKey(key tuple.Tuple) string {
	texts := make([]string, len(key))
	for index, element := range key {
		if text := tupletext.FormatElement(element); strings.Contains(text, " ") {
			texts[index] = strconv.Quote(text)
		} else {
			texts[index] = formatBytes(text)
		}
	}
	return strings.Join(texts, " ")
}

// timeFlag is a bound of a log's commit times. Unlike a timestampFlag it may be in the future, or a duration before now.
type timeFlag time.Time

func (f *timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return time.Time(*f).Format(time.RFC3339Nano)
}

func (f *timeFlag) Set(text string) error {
	var timestamp timestampFlag
	if instant, err := time.Parse(time.RFC3339, strings.ToUpper(text)); err == nil {
		*f = timeFlag(instant)
	} else if age, err := time.ParseDuration(text); err == nil && age > 0 {
		*f = timeFlag(time.Now().Add(-age))
	} else if err := timestamp.Set(text); err == nil {
		*f = timeFlag(time.UnixMicro(int64(timestamp)))
	} else {
		return err
	}
	return nil
}
