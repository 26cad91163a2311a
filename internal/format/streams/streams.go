// Package streams defines from which position the appends of one prefix, a stream, are complete. It performs no I/O.
//
// A position is the key of an append. A listing may continue after position P only if:
//  1. the stream has a stored version at or below P. An erasure destroys all of them, and an export that
//     lacks a removal lacks them too, so a lost fact refuses a position and never skips an event; and
//  2. the stream has no gap above P.
//
// A gap is the tombstone of an append that has expired or awaits its erasure, unless a value follows it. So is a marker:
// the tombstone with which an import records a gap of another database. Trimming and exports keep the last gap of each stream.
// A return marker is the marker with which a job records that it has written events below a position that a consumer may have.
//
// An application may choose a key that has the shape of a marker's. A marker's key never has a value, so a tombstone is
// a marker, or the deletion that cancels one, only if no value of its key precedes it.
package streams

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// The key of a marker is its position, with one of markerDigits as the first digit of the sequence
// number. It so follows the events of that transaction, and replaces no version of an event.
const (
	eventDigits  = "0123456789abcdef"
	markerDigits = "ghijklmnopqrstuv"
	sequenceSize = 3
)

// GetMarkerKey returns the key of the marker of position.
func GetMarkerKey(position string) string { return replaceDigit(position, eventDigits, markerDigits) }

// In the position of a return marker, returnTag and the timestamp of the lowest position that it refuses take
// the place of the transaction ID. The marker so follows the events of its own timestamp.
const (
	returnTag = "\xff\xff\xff\xff"
	// returnSuffixSize counts the digits of that timestamp and of the sequence number.
	returnSuffixSize = 16 + sequenceSize
)

// GetReturnMarkerKey returns the key of the marker that refuses the positions from firstPosition on, up to those of timestamp.
func GetReturnMarkerKey(firstPosition string, timestamp uint64) string {
	prefix, firstTimestamp, _ := head.ParseAppendKey(firstPosition)
	return GetMarkerKey(head.GetAppendKey(prefix, timestamp, tree.TransactionID(binary.BigEndian.AppendUint64([]byte(returnTag), firstTimestamp)), 0))
}

// ParseReturnMarkerKey returns the timestamp in the firstPosition of GetReturnMarkerKey. The marker applies to no position before that time.
func ParseReturnMarkerKey(key string) (firstTimestamp uint64, isReturnMarker bool) {
	if !IsMarkerKey(key) || !strings.HasSuffix(key[:len(key)-returnSuffixSize], hex.EncodeToString([]byte(returnTag))) {
		return 0, false
	}
	firstTimestamp, _ = strconv.ParseUint(key[len(key)-returnSuffixSize:len(key)-sequenceSize], 16, 64) // It has 16 digits.
	return firstTimestamp, true
}

// getGapPosition is GetPosition for a gap that is going to stand for all earlier ones. Its marker applies to every lower position.
func getGapPosition(key string) string {
	if _, isReturnMarker := ParseReturnMarkerKey(key); isReturnMarker {
		return key[:len(key)-returnSuffixSize] + strings.Repeat("0", returnSuffixSize)
	}
	return GetPosition(key)
}

// GetPosition returns the position of the event or marker with key, or "" if key is neither.
func GetPosition(key string) string {
	if _, _, isAppend := head.ParseAppendKey(key); !isAppend {
		return ""
	}
	return replaceDigit(key, markerDigits, eventDigits)
}

// IsMarkerKey reports whether key can be a result of GetMarkerKey. It is an ordinary key if it has had a value.
func IsMarkerKey(key string) bool {
	position := GetPosition(key)
	return position != "" && position != key
}

func replaceDigit(key, oldDigits, newDigits string) string {
	offset := len(key) - sequenceSize
	if index := strings.IndexByte(oldDigits, key[offset]); index >= 0 {
		return key[:offset] + newDigits[index:index+1] + key[offset+1:]
	}
	return key
}

// GetPrefix returns the prefix of the stream of key, or "" if key is in none.
func GetPrefix(key string) string {
	prefix, _, _ := head.ParseAppendKey(key)
	return prefix
}

// GetFirstPosition returns the lowest position with timestamp in the stream of prefix. No event has it.
func GetFirstPosition(prefix string, timestamp uint64) string {
	return head.GetAppendKey(prefix, timestamp, tree.TransactionID{}, 0)
}

// IsExpiry reports whether version is a marker or the tombstone of an expired append.
func IsExpiry(version *tree.Entry) bool {
	return version.Flags&head.FlagExpired != 0 && GetPosition(version.Key) != ""
}

// MayBeMarker reports whether version is a marker or cancels one, unless a value of its key precedes it.
func MayBeMarker(version *tree.Entry) bool { return version.IsTombstone() && IsMarkerKey(version.Key) }

// ListDividedStreams returns the keys at or above bound of each stream that may have keys below it too.
func ListDividedStreams(bound string) (ranges []keyrange.Range) {
	for length := range len(bound) {
		if bound[length] != '@' {
			continue
		}
		if keys := GetKeys(bound[:length]); keys.Start < bound && bound < keys.End {
			ranges = append(ranges, keyrange.Range{Start: bound, End: keys.End})
		}
	}
	return ranges
}

// GetEndOfLowerEvents returns a short bound above all events of the stream of prefix that precede key, an ordinary key among them.
func GetEndOfLowerEvents(prefix, key string) string {
	end := len(key) - len(strings.TrimLeft(key[len(prefix)+1:], eventDigits))
	return key[:min(end+1, len(key))]
}

// GetKeys returns the range that has the events and the markers of the stream of prefix.
func GetKeys(prefix string) keyrange.Range {
	return keyrange.Range{Start: GetFirstPosition(prefix, 0), End: GetFirstPosition(prefix, head.MaxTimestamp)}
}
