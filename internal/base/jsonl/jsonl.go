// Package jsonl reads and writes JSON Lines whose strings may be arbitrary bytes.
package jsonl

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// maxLineSize fits the largest value with every byte escaped.
const maxLineSize = 8 << 20

// ReadLines decodes each line of input that is not blank, and passes it to visit.
// It accepts compressed input, a byte order mark and lines that end with LF, CRLF or CR, and refuses unknown and repeated fields. The
// error of a line, that of visit included, names the line.
func ReadLines[Line any](input io.Reader, visit func(*Line) error) error {
	return ReadLinesAfter(input, 0, visit)
}

// ReadLinesAfter is ReadLines that neither decodes nor visits the first skippedCount lines that are not blank.
func ReadLinesAfter[Line any](input io.Reader, skippedCount int64, visit func(*Line) error) error {
	input, err := Decompress(input)
	if err != nil {
		return err
	}
	scanner := bufio.NewScanner(decodeText(input))
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	scanner.Split(cutLine)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		if skippedCount > 0 {
			skippedCount--
			continue
		}
		if scanner.Err() != nil {
			break // The line was cut short by a read error.
		}
		var line Line
		err := decodeLine(text, &line)
		if err == nil {
			err = visit(&line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: %w: the line has more than %d bytes", lineNumber, failure.ErrTooLarge, maxLineSize)
	}
	return scanner.Err()
}

// cutLine is bufio.ScanLines that also ends a line at a CR that no LF follows.
func cutLine(data []byte, isEnd bool) (int, []byte, error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, isEnd)
}

func decodeLine[Line any](text []byte, line *Line) error {
	// encoding/json would replace invalid text with U+FFFD.
	if !IsValidUnicode(text) {
		return fmt.Errorf("%w: the text is not valid UTF-8, or has an unpaired surrogate; use a _base64 field for other bytes", failure.ErrInvalidArgument)
	}
	if text[0] != '{' {
		return fmt.Errorf("%w: expected one JSON object per line, found %.20q", failure.ErrInvalidArgument, text)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(line)
	// Since Go 1.27, an UnmarshalTypeError wraps this error.
	if base64Error, matches := errors.AsType[base64.CorruptInputError](err); matches {
		err = base64Error
	}
	if typeError, matches := errors.AsType[*json.UnmarshalTypeError](err); matches {
		return fmt.Errorf("%w: field %q is a JSON %s, expected %s", failure.ErrInvalidArgument, typeError.Field, typeError.Value, typeError.Type.Kind())
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: the JSON object does not end on its line", failure.ErrInvalidArgument)
	case err != nil:
		return fmt.Errorf("%w: %w", failure.ErrInvalidArgument, err)
	case decoder.InputOffset() < int64(len(text)):
		return fmt.Errorf("%w: expected one JSON object per line, found %.20q after it", failure.ErrInvalidArgument, text[decoder.InputOffset():])
	}
	checker, _ := any(line).(NullChecker)
	return checkFieldsAreDistinct(text, checker)
}

// NullChecker is a line that can refuse a null field, which encoding/json decodes like an absent one.
type NullChecker interface {
	CheckNullField(name string) error
}

// checkFieldsAreDistinct refuses a valid JSON object that has a field twice, in any
// letter case, because encoding/json would keep only the last value. It scans the
// bytes, because json.Decoder.Token doubles the time of an import. It passes null fields to checker, unless that is nil.
func checkFieldsAreDistinct(object []byte, checker NullChecker) error {
	names := make([]string, 0, 8)
	var lastString []byte
	for index, depth := 0, 0; index < len(object); index++ {
		switch character := object[index]; {
		case character == '"':
			start := index
			for index++; object[index] != '"'; index++ {
				if object[index] == '\\' {
					index++
				}
			}
			lastString = object[start : index+1]
		case character == '{':
			depth++
		case character == '}':
			depth--
		case character == ':' && depth == 1:
			// The field is known, so its name has no escape that Go lacks.
			name, _ := strconv.Unquote(string(lastString))
			if slices.ContainsFunc(names, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
				return fmt.Errorf("%w: field %q is given twice", failure.ErrInvalidArgument, name)
			}
			names = append(names, name)
			if checker != nil && bytes.HasPrefix(bytes.TrimSpace(object[index+1:]), []byte("null")) {
				if err := checker.CheckNullField(name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// escapePattern matches a surrogate pair, an unpaired surrogate (captured) or any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f])|.)`)

// IsValidUnicode reports whether encoding/json decodes text without replacing a part of it by U+FFFD.
func IsValidUnicode(text []byte) bool { return utf8.Valid(text) && !hasUnpairedSurrogate(text) }

func hasUnpairedSurrogate(text []byte) bool {
	if !bytes.Contains(text, []byte(`\ud`)) && !bytes.Contains(text, []byte(`\uD`)) {
		return false
	}
	return slices.ContainsFunc(escapePattern.FindAllSubmatchIndex(text, -1), func(match []int) bool { return match[2] >= 0 })
}

// NewEncoder returns an encoder of one line per value that leaves <, > and & as they are.
// It escapes every character that is not graphic, so that a terminal interprets none.
func NewEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(escapingWriter{output})
	encoder.SetEscapeHTML(false)
	return encoder
}

// escapingWriter escapes what encoding/json does not, such as DEL and the C1 and
// bidirectional controls. Each Write receives one whole line.
type escapingWriter struct{ output io.Writer }

func isHiddenCharacter(character rune) bool {
	return character != '\n' && !strconv.IsGraphic(character)
}

func (w escapingWriter) Write(line []byte) (int, error) {
	if !bytes.ContainsFunc(line, isHiddenCharacter) {
		return w.output.Write(line)
	}
	var escaped []byte
	for _, character := range string(line) {
		if !isHiddenCharacter(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(line), nil
}

// EncodeBytes returns the fields NAME and NAME_base64 for content. It sets the first
// if content is UTF-8, and the second otherwise.
func EncodeBytes(content string) (text *string, binary []byte) {
	if utf8.ValidString(content) {
		return &content, nil
	}
	return nil, []byte(content)
}

// DecodeBytes returns the content of the fields name and name_base64, of which a
// line must have exactly one.
func DecodeBytes(name string, text *string, binary []byte) (string, error) {
	switch {
	case text != nil && binary != nil:
		return "", fmt.Errorf("%w: both %q and %q are set", failure.ErrInvalidArgument, name, name+"_base64")
	case text != nil:
		return *text, nil
	case binary != nil:
		return string(binary), nil
	}
	return "", fmt.Errorf("%w: field %q is missing or null", failure.ErrInvalidArgument, name)
}
