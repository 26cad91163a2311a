package tuple

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"time"
)

// An encoded element starts with a tag. An integer's tag is tagZero plus or minus
// the byte count of its magnitude. No tag is '@', which follows the prefix of an append.
const (
	tagBytes  = 0x01
	tagString = 0x02
	tagZero   = 0x14
	tagFloat  = 0x21
	tagFalse  = 0x26
	tagTrue   = 0x27
	tagTime   = 0x30

	// A string ends with terminator, and has escapedZero in place of each zero byte.
	terminator  = "\x00\x01"
	escapedZero = "\x00\xff"

	signBit = 1 << 63
	// nanBits is the only NaN that is encoded.
	nanBits = 0x7ff8 << 48
)

// kind is the type of an element. Its text is part of stored schemas.
type kind string

const (
	kindBytes   kind = "bytes"
	kindString  kind = "string"
	kindInteger kind = "integer"
	kindFloat   kind = "float"
	kindBoolean kind = "boolean"
	kindTime    kind = "time"
)

// element is a decoded element. kind selects the fields that are set.
type element struct {
	kind       kind
	text       string
	magnitude  uint64
	isNegative bool
	float      float64
	boolean    bool
	time       time.Time
}

// getInt64 returns an integer element, and whether it fits.
func (e element) getInt64() (int64, bool) {
	if e.isNegative {
		return int64(-e.magnitude), true
	}
	return int64(e.magnitude), e.magnitude < signBit
}

func (e element) getValue() any {
	switch e.kind {
	case kindBytes:
		return []byte(e.text)
	case kindString:
		return strings.Clone(e.text)
	case kindInteger:
		if number, fits := e.getInt64(); fits {
			return number
		}
		return e.magnitude
	case kindFloat:
		return e.float
	case kindBoolean:
		return e.boolean
	default:
		return e.time
	}
}

func appendEscaped(key []byte, text string) []byte {
	return append(key, strings.ReplaceAll(text, "\x00", escapedZero)...)
}

func appendText(key []byte, tag byte, text string) []byte {
	return append(appendEscaped(append(key, tag), text), terminator...)
}

func appendInteger(key []byte, magnitude uint64, isNegative bool) []byte {
	size := (bits.Len64(magnitude) + 7) / 8
	tag := tagZero + size
	if isNegative {
		tag, magnitude = tagZero-size, ^magnitude
	}
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], magnitude)
	return append(append(key, byte(tag)), digits[8-size:]...)
}

func getOrderedBits(number float64) uint64 {
	switch {
	case math.IsNaN(number):
		return nanBits | signBit
	case number < 0:
		return ^math.Float64bits(number)
	}
	return math.Float64bits(number) | signBit
}

func appendTime(key []byte, instant time.Time) []byte {
	key = binary.BigEndian.AppendUint64(append(key, tagTime), uint64(instant.Unix())^signBit)
	return binary.BigEndian.AppendUint32(key, uint32(instant.Nanosecond()))
}

// decodeElement decodes the first element of key. It accepts only the bytes that encoding would produce.
func decodeElement(key string) (decoded element, rest string, isValid bool) {
	if key == "" {
		return element{}, "", false
	}
	switch tag, rest := key[0], key[1:]; {
	case tag == tagBytes:
		return decodeText(kindBytes, rest)
	case tag == tagString:
		return decodeText(kindString, rest)
	case tag >= tagZero-8 && tag <= tagZero+8:
		return decodeInteger(int(tag)-tagZero, rest)
	case tag == tagFalse || tag == tagTrue:
		return element{kind: kindBoolean, boolean: tag == tagTrue}, rest, true
	case tag == tagFloat && len(rest) >= 8:
		ordered := decodeDigits(rest[:8])
		number := math.Float64frombits(ordered ^ signBit)
		if ordered < signBit {
			number = math.Float64frombits(^ordered)
		}
		return element{kind: kindFloat, float: number}, rest[8:], getOrderedBits(number) == ordered
	case tag == tagTime && len(rest) >= 12:
		seconds, nanoseconds := int64(decodeDigits(rest[:8])^signBit), int64(decodeDigits(rest[8:12]))
		return element{kind: kindTime, time: time.Unix(seconds, nanoseconds).UTC()}, rest[12:], nanoseconds < int64(time.Second)
	}
	return element{}, "", false
}

func decodeDigits(digits string) (number uint64) {
	for index := range len(digits) {
		number = number<<8 | uint64(digits[index])
	}
	return number
}

func decodeText(textKind kind, key string) (element, string, bool) {
	if end := strings.IndexByte(key, 0); end >= 0 && strings.HasPrefix(key[end:], terminator) { // Most texts have no zero byte.
		return element{kind: textKind, text: key[:end]}, key[end+len(terminator):], true
	}
	escaped, rest, found := strings.Cut(key, terminator)
	isValid := found && strings.Count(escaped, "\x00") == strings.Count(escaped, escapedZero)
	return element{kind: textKind, text: strings.ReplaceAll(escaped, escapedZero, "\x00")}, rest, isValid
}

// decodeInteger takes the byte count of the magnitude, with the integer's sign.
func decodeInteger(signedSize int, key string) (element, string, bool) {
	size, isNegative := max(signedSize, -signedSize), signedSize < 0
	if len(key) < size {
		return element{}, "", false
	}
	magnitude := decodeDigits(key[:size])
	if isNegative {
		magnitude ^= math.MaxUint64 >> (64 - 8*size)
	}
	isValid := (bits.Len64(magnitude)+7)/8 == size && (!isNegative || magnitude <= signBit)
	return element{kind: kindInteger, magnitude: magnitude, isNegative: isNegative}, key[size:], isValid
}
