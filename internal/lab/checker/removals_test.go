package checker

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// removalScript builds calls that follow each other. A call starts at 10 times its ID, and a commit has the timestamp 5 later.
type removalScript []*RemovalCall

var scriptKeys = keyrange.Range{Start: "a", End: "z"}

func (s *removalScript) addCall(call RemovalCall) *RemovalCall {
	call.ID = len(*s) + 1
	call.StartTime, call.EndTime, call.Status = time.UnixMicro(int64(10*call.ID)), time.UnixMicro(int64(10*call.ID+9)), cmp.Or(call.Status, StatusOK)
	if len(call.Steps) > 0 && call.Status != StatusRefused {
		call.CommitTimestamps = []uint64{uint64(10*call.ID + 5)}
	}
	*s = append(*s, &call)
	return &call
}

func (s *removalScript) putValue(key, value string) {
	s.addCall(RemovalCall{Kind: RemovalWrite, Steps: []RemovalStep{{Keys: keyrange.ForKey(key), Value: value}}})
}

// readValues takes values whose first byte is their key.
func (s *removalScript) readValues(values ...string) {
	call := s.addCall(RemovalCall{Kind: RemovalRead, Keys: scriptKeys})
	for _, value := range values {
		call.Entries = append(call.Entries, ledger.Entry{Key: value[:1], Value: []byte(value), Exists: true})
	}
}

// Each script follows the commits a1 at 15, a2 at 25 and b1 at 35.
func TestCheckRemovalsFindsEachAnomaly(t *testing.T) {
	history := []ledger.Entry{{Timestamp: 15, Value: []byte("a1")}, {Timestamp: 25, Value: []byte("a2")}}
	for expected, addCalls := range map[string]func(*removalScript){
		`read "b"="b1", expected ""`: func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalWrite, Status: StatusLost, Steps: []RemovalStep{{Keys: scriptKeys, IsRange: true}}})
			s.readValues("a2", "b1")
			s.readValues("b1")
			s.readValues()
		},
		`read "b"="b2", expected "b1"`: func(s *removalScript) {
			s.readValues("a2", "b2")
			s.putValue("b", "b2")
		},
		"twice": func(s *removalScript) { s.readValues("a2", "a2", "b1") },
		"none of its inserted keys": func(s *removalScript) {
			s.putValue("a", "")
			s.addCall(RemovalCall{Kind: RemovalWrite, Status: StatusRefused, HasExistingKey: true, Steps: []RemovalStep{{Keys: scriptKeys, Value: "a3", IsInsert: true}}})
		},
		`returned while object "node" held "a1"`: func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalErase, Keys: scriptKeys, Timestamp: 35, StoredValues: map[string]string{"a1": "node", "a2": "node"}})
		},
		`did not expire the version 25 of "a"`: func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalTrim, Keys: scriptKeys, Timestamp: 35, ExpiryTimestamp: 30})
		},
		"lacks version 15": func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalTrim, Keys: scriptKeys, Timestamp: 35, MaxValueTimestamp: 10})
			s.addCall(RemovalCall{Kind: RemovalHistory, Keys: keyrange.ForKey("a"), Entries: []ledger.Entry{{Timestamp: 24, Removal: ledger.RemovalGap}, history[1]}})
		},
		`has value "a1"`: func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalTrim, Keys: scriptKeys, Timestamp: 35, MaxValueTimestamp: 20})
			s.addCall(RemovalCall{Kind: RemovalHistory, Status: StatusRefused, Keys: keyrange.ForKey("a"), Entries: history[:1]})
		},
		"without a removal of a version that it needs": func(s *removalScript) {
			s.addCall(RemovalCall{Kind: RemovalStub, Keys: keyrange.ForKey("a"), Timestamp: 35})
			for _, timestamp := range []uint64{15, 25} {
				s.addCall(RemovalCall{Kind: RemovalRead, Status: StatusRefused, IsUnavailable: true, Keys: scriptKeys, Timestamp: timestamp})
			}
		},
	} {
		var script removalScript
		script.putValue("a", "a1")
		script.putValue("a", "a2")
		script.putValue("b", "b1")
		addCalls(&script)
		if violations := CheckRemovals(script, nil); len(violations) != 1 || !strings.Contains(violations[0].Message, expected) {
			t.Errorf("violations=%v, expected one with %q", violations, expected)
		}
	}
}
