package recordvalue

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
)

var numberPattern = regexp.MustCompile(`^(?:\+|(-))?(\d*)\.?(\d*)(?:[eE]([+-]?\d+))?$`)

// normalizeNumber returns one text for all notations of a decimal number, or "" if text is none.
// It never expands the exponent, so its time is linear in the length of text.
func normalizeNumber(text string) string {
	match := numberPattern.FindStringSubmatch(text)
	if match == nil || match[2]+match[3] == "" {
		return ""
	}
	sign, fraction, digits := match[1], match[3], strings.TrimLeft(match[2]+match[3], "0")
	if digits == "" {
		return "0"
	}
	exponent, err := strconv.ParseInt(cmp.Or(match[4], "0"), 10, 32)
	if err != nil {
		return ""
	}
	significand := strings.TrimRight(digits, "0")
	return sign + significand + "e" + strconv.FormatInt(exponent+int64(len(digits)-len(significand)-len(fraction)), 10)
}
