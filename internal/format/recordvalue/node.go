package recordvalue

import (
	"encoding/json"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

// node is a parsed JSON value. A nil node is an absent member.
type node struct {
	text     string
	members  map[string]*node
	elements []*node
	// isExempt means that the new value replaces this one without any comparison.
	isExempt bool
	// hasLostMember means that members lacks a part of the object: a name that is not valid Unicode, or the earlier value of a repeated one.
	hasLostMember bool
}

// parseNode takes valid JSON.
func parseNode(text string) *node {
	n := &node{text: strings.TrimSpace(text)}
	switch {
	case n.isObject():
		n.members = map[string]*node{}
		for name, member := range gjson.Parse(n.text).ForEach {
			unquoted, value := jsontype.UnquoteScalar(name.Raw), parseNode(member.Raw)
			// Every decoder replaces an earlier scalar, unless the later value is null.
			earlier := n.members[unquoted]
			isCombined := earlier != nil && earlier.text != value.text && (earlier.isContainer() || value.isAbsentOrNull())
			n.members[unquoted], n.hasLostMember = value, n.hasLostMember || isCombined || !jsonl.IsValidUnicode([]byte(name.Raw))
		}
	case n.isArray():
		for _, element := range gjson.Parse(n.text).ForEach {
			n.elements = append(n.elements, parseNode(element.Raw))
		}
	}
	return n
}

func (n *node) getText() string {
	if n == nil {
		return ""
	}
	return n.text
}

func (n *node) getMembers() map[string]*node {
	if n == nil {
		return nil
	}
	return n.members
}

func (n *node) getElements() []*node {
	if n == nil {
		return nil
	}
	return n.elements
}

func (n *node) isObject() bool       { return n != nil && n.text[0] == '{' }
func (n *node) isArray() bool        { return n != nil && n.text[0] == '[' }
func (n *node) isContainer() bool    { return n.isObject() || n.isArray() }
func (n *node) isAbsentOrNull() bool { return n == nil || n.text == "null" }

// visitScalars calls visit for each scalar in n, at any depth.
func (n *node) visitScalars(visit func(*node)) {
	if n != nil && !n.isContainer() {
		visit(n)
	}
	for _, member := range n.getMembers() {
		member.visitScalars(visit)
	}
	for _, element := range n.getElements() {
		element.visitScalars(visit)
	}
}

var zeroScalars = []string{"null", `""`, "false", "0", `"0001-01-01T00:00:00Z"`}

// isZero reports whether every scalar in n is the encoding of a zero value.
func (n *node) isZero() bool {
	isZero := true
	n.visitScalars(func(scalar *node) {
		isZero = isZero && (slices.Contains(zeroScalars, scalar.text) ||
			slices.ContainsFunc(zeroScalars[1:], func(zero string) bool { return compareScalars(scalar.text, zero) >= equivalentScalars }))
	})
	return isZero
}

// isZeroOf is isZero that also knows the zero values in valueType that encode themselves, such as a UUID.
func (n *node) isZeroOf(valueType jsontype.Type) bool {
	if n == nil || n.text == encodeOwnZero(valueType) {
		return true
	}
	if !n.isContainer() {
		return n.isZero()
	}
	for name, member := range n.members {
		if !member.isZeroOf(valueType.GetMemberType(name)) {
			return false
		}
	}
	return !slices.ContainsFunc(n.elements, func(element *node) bool { return !element.isZeroOf(valueType.GetElementType()) })
}

// encodeOwnZero returns the JSON of the zero value of a type with its own encoder, or "" if there is none.
func encodeOwnZero(valueType jsontype.Type) string {
	if valueType.IsPointer || !valueType.HasOwnEncoder() {
		return ""
	}
	defer func() { _ = recover() }() // The encoder need not accept the zero value.
	encoded, _ := json.Marshal(reflect.New(valueType.Go).Interface())
	return string(encoded)
}

// similarity orders the results of compareScalars.
type similarity int

const (
	differentScalars similarity = iota
	// roundedScalars are a number and the nearest float32 or float64.
	roundedScalars
	// equivalentScalars are one string, number, instant or duration to Go, in notations that another type may distinguish, such as "1.10" and "1.1".
	equivalentScalars
	// equalScalars differ at most in escapes, or in the notation of an unquoted number or of a time's fraction.
	equalScalars
)

// subNanosecondPattern matches a fraction of a second with digits that time.Parse drops.
var subNanosecondPattern = regexp.MustCompile(`[.,]\d{9}0*[1-9]`)

// compareScalars compares a stored JSON scalar with its round trip.
func compareScalars(stored, known string) similarity {
	storedContent, knownContent := jsontype.UnquoteScalar(stored), jsontype.UnquoteScalar(known)
	classifyMatch := func(isEqual bool) similarity {
		if isEqual {
			return equalScalars
		}
		return equivalentScalars
	}
	if storedContent == knownContent {
		return classifyMatch(stored == known || stored[0] == known[0] && jsonl.IsValidUnicode([]byte(stored)))
	}
	if storedNumber, knownNumber := normalizeNumber(storedContent), normalizeNumber(knownContent); storedNumber != "" && knownNumber != "" {
		if storedNumber == knownNumber {
			return classifyMatch(stored[0] != '"' && known[0] != '"')
		}
		for _, bitSize := range []int{32, 64} {
			rounded, err := strconv.ParseFloat(storedContent, bitSize)
			if err == nil && normalizeNumber(strconv.FormatFloat(rounded, 'g', -1, bitSize)) == knownNumber {
				return roundedScalars
			}
		}
	}
	if storedTime, isTime := parseTime(storedContent); isTime {
		if knownTime, isTime := parseTime(knownContent); isTime && storedTime.Equal(knownTime) {
			return classifyMatch(len(storedContent) > len(time.DateOnly) && storedTime.Format(time.RFC3339Nano) == knownContent && !subNanosecondPattern.MatchString(storedContent))
		}
	}
	if storedDuration, err := time.ParseDuration(storedContent); err == nil {
		if knownDuration, err := time.ParseDuration(knownContent); err == nil && storedDuration == knownDuration {
			return equivalentScalars
		}
	}
	return differentScalars
}

func parseTime(text string) (time.Time, bool) {
	layout := time.RFC3339
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	instant, err := time.Parse(layout, text)
	return instant, err == nil
}

// formatObject returns the JSON object of members, sorted by name.
func formatObject(members map[string]string) string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(members)) {
		var quoted strings.Builder
		encoder := json.NewEncoder(&quoted)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(name) // Every string has an encoding.
		texts = append(texts, strings.TrimSuffix(quoted.String(), "\n")+":"+members[name])
	}
	return "{" + strings.Join(texts, ",") + "}"
}
