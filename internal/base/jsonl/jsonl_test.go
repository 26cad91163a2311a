package jsonl

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

func readKeys(input io.Reader) (keys []string, err error) {
	type line struct{ Key string }
	err = ReadLines(input, func(decoded *line) error {
		keys = append(keys, decoded.Key)
		return nil
	})
	return keys, err
}

func TestReadLinesAcceptsOrdinaryFiles(t *testing.T) {
	const clean = `{"key":"é"}` + "\n" + `{"key":"\ud83d\ude00\\ud800"}` + "\n"
	wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for name, input := range map[string]string{
		"clean": clean, "BOM": "\ufeff" + clean, "UTF-16": wideText, "no final newline": strings.TrimSpace(clean),
		"CR":                   strings.ReplaceAll(clean, "\n", "\r"),
		"CRLF and blank lines": "\r\n" + strings.ReplaceAll(clean, "\n", " \r\n\t\r\n"), "upper case": strings.ReplaceAll(clean, "key", "KEY"),
	} {
		if keys, err := readKeys(strings.NewReader(input)); err != nil || !slices.Equal(keys, []string{"é", `😀\ud800`}) {
			t.Errorf("%s: keys=%q err=%v", name, keys, err)
		}
	}
}

func TestReadLinesNamesBadLine(t *testing.T) {
	for _, text := range []string{
		`{"key":"a"`, `{"key":"a"},`, `{"key":"a"}{"key":"b"}`, `{"key":1}`, `{"kye":"a"}`, `null`, `[{"key":"a"}]`,
		"{\"key\":\"\xe9\"}", `{"key":"\ud800"}`, `{"key":"\uDC00\uD800"}`,
		`{"key":"a","key":"b"}`, `{"key":null, "KEY":"b"}`, `{"key":"a","k\u0065y":"a"}`,
	} {
		if _, err := readKeys(strings.NewReader("{}\n\n" + text)); !errors.Is(err, failure.ErrInvalidArgument) || !strings.HasPrefix(err.Error(), "line 3: ") {
			t.Errorf("text=%q: err=%v, expected ErrInvalidArgument in line 3", text, err)
		}
	}
	if _, err := readKeys(strings.NewReader("{}\n" + strings.Repeat("x", maxLineSize+1))); !errors.Is(err, failure.ErrTooLarge) || !strings.HasPrefix(err.Error(), "line 2: ") {
		t.Errorf("err=%v, expected ErrTooLarge in line 2", err)
	}
}

func TestReadLinesRefusesOnlyUnpairedSurrogatesOfUTF16(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		readUnits := func(units ...uint16) ([]string, error) {
			var input []byte
			for _, unit := range slices.Concat(utf16.Encode([]rune("\ufeff\n"+`{"key":"`)), units, []uint16{'"', '}'}) {
				input = order.AppendUint16(input, unit)
			}
			return readKeys(iotest.OneByteReader(bytes.NewReader(input)))
		}
		expected := strings.Repeat("a😀\ufffd", 3000)
		if keys, err := readUnits(utf16.Encode([]rune(expected))...); err != nil || !slices.Equal(keys, []string{expected}) {
			t.Errorf("order=%v: keys=%.40q err=%v, expected the text", order, keys, err)
		}
		for _, units := range [][]uint16{{0xd800}, {0xdc00}, {0xdc00, 0xd800}, {0xd800, 0xd800, 0xdc00}} {
			if keys, err := readUnits(units...); !errors.Is(err, failure.ErrInvalidArgument) || !strings.HasPrefix(err.Error(), "line 2: ") {
				t.Errorf("order=%v units=%x: keys=%q err=%v, expected ErrInvalidArgument in line 2", order, units, keys, err)
			}
		}
	}
}

func TestReadLinesReportsReadErrorInsteadOfPartialLine(t *testing.T) {
	if _, err := readKeys(io.MultiReader(strings.NewReader(`{"key":"a`), iotest.ErrReader(io.ErrClosedPipe))); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("err=%v, expected the read error", err)
	}
}

func TestReadLinesFindsNoRepeatedFieldInsideValues(t *testing.T) {
	type line struct {
		Key    string
		Nested struct{ Key string }
	}
	const text = `{"key":"\"key\":}\\", "nested" : {"key":"{"}}`
	if err := ReadLines(strings.NewReader(text), func(*line) error { return nil }); err != nil {
		t.Fatalf("text=%s: %v", text, err)
	}
}
