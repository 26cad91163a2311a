package indexfield

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/rangetable"
)

// Transform is the name and version of an idempotent function of strings.
type Transform string

// The transforms. See package table for their descriptions.
const (
	LowerCase Transform = "lower@1"
	FoldCase  Transform = "fold@1"
	TrimSpace Transform = "trim@1"
)

var transformFunctions = map[Transform]func(string) string{
	LowerCase: func(text string) string { return mapLetters(text, strings.ToLower) },
	FoldCase: func(text string) string {
		return mapLetters(text, func(letter string) string { return cases.Fold().String(strings.ToUpper(strings.ToLower(letter))) })
	},
	TrimSpace: strings.TrimSpace,
}

// assignedRunes has the characters that version 1 of a transform knows. A later Go version has case mappings for more.
var assignedRunes = rangetable.Assigned("15.0.0")

func isUnassigned(r rune) bool { return !unicode.Is(assignedRunes, r) }

// mapLetters applies mapLetter, which converts ASCII to lower case, to each character of text whose mapping Unicode 15.0 has.
func mapLetters(text string, mapLetter func(string) string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	var result strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		mapped := mapLetter(text[:size])
		if r == utf8.RuneError || isUnassigned(r) || strings.ContainsFunc(mapped, isUnassigned) {
			mapped = text[:size]
		}
		result.WriteString(mapped)
		text = text[size:]
	}
	return result.String()
}

// transformText applies the transforms of f. If text is only the start of a string, its final whitespace is significant.
func (f *Field) transformText(text string, isPrefix bool) string {
	for _, transform := range f.transforms {
		if isPrefix && transform == TrimSpace {
			text = strings.TrimLeftFunc(text, unicode.IsSpace)
		} else {
			text = transformFunctions[transform](text)
		}
	}
	return text
}
