package checker

import (
	"strings"
	"testing"
)

// feedHistory has versions 1 to 3 of x and y at the timestamps 10, 20 and 30. One request of
// its feed delivers version 1. The feed is then divided, and each part delivers the rest of one key.
type feedHistory struct {
	*historyBuilder
	first, partX, partY *Operation
}

func newFeedHistory() feedHistory {
	b := &historyBuilder{versions: map[string][]Entry{}}
	b.addCommit(0, 1, 10, putKey("x"), putKey("y"))
	b.addCommit(4, 5, 20, putKey("x"), putKey("y"))
	b.addCommit(6, 7, 30, putKey("x"), deleteKey("y"))
	addFeed := func(kind Kind, cursors []FeedCursor, batches ...FeedBatch) *Operation {
		operation := b.addOperation(kind, 2, 8)
		operation.Request.Feed = &FeedRequest{Cursors: cursors}
		operation.Response.Batches, operation.Response.FeedCursors = batches, []string{"cursor"}
		return operation
	}
	h := feedHistory{historyBuilder: b}
	h.first = addFeed(KindFollowFeed, nil, FeedBatch{}, FeedBatch{[]Entry{b.getVersion("x", 1), b.getVersion("y", 1)}, 10})
	division := addFeed(KindDivideFeed, h.first.ListFeedCursors())
	division.Response.FeedCursors = []string{"x", "y"}
	addPart := func(cursor FeedCursor) *Operation {
		return addFeed(KindFollowFeed, []FeedCursor{cursor},
			FeedBatch{[]Entry{b.getVersion(cursor.Text, 2)}, 20}, FeedBatch{[]Entry{b.getVersion(cursor.Text, 3)}, 30})
	}
	h.partX, h.partY = addPart(division.ListFeedCursors()[0]), addPart(division.ListFeedCursors()[1])
	return h
}

func TestCorrectFeedPasses(t *testing.T) {
	if report := newFeedHistory().checkHistory(); len(report.Violations) > 0 || report.Counters[CounterCompleteFeed] != 1 {
		t.Fatalf("report=%+v, expected one complete feed and no violation", report)
	}
}

func TestFeedAnomaliesAreFound(t *testing.T) {
	for expectedMessage, addAnomaly := range map[string]func(feedHistory){
		"without change":     func(h feedHistory) { h.partY.Response.Batches[1].Changes = nil },
		"the next change is": func(h feedHistory) { h.partX.Response.Batches[0].Changes = nil },
		"is a duplicate": func(h feedHistory) {
			h.partY.Response.Batches[1].Changes = []Entry{h.getVersion("x", 3), h.getVersion("y", 3)}
		},
		"Value:altered":         func(h feedHistory) { h.partX.Response.Batches[0].Changes[0].Value = "altered" },
		"follows checkpoint 30": func(h feedHistory) { h.partX.Response.Batches[0].Checkpoint = 30 },
		"checkpoint 9 follows":  func(h feedHistory) { h.partX.Response.Batches[0].Checkpoint = 9 },
		"ended at checkpoint":   func(h feedHistory) { h.partX.Request.Feed.Until = 31 },
		"must be at most 29":    func(h feedHistory) { h.partX.Request.Feed.Until = 29 },
		"the feed's keys":       func(h feedHistory) { h.first.Request.Feed.Query.Prefix = "x" },
		"known to be committed": func(h feedHistory) { h.first.Request.Feed.StartsNow = true },
		"must be at most 19": func(h feedHistory) {
			h.partX.Request.Feed.IsOrdered, h.partX.Response.Batches[0].Checkpoint = true, 19
		},
		"is not sorted": func(h feedHistory) {
			h.partX.Response.Batches = []FeedBatch{{[]Entry{h.getVersion("x", 3), h.getVersion("x", 2)}, 30}}
		},
		"omits the later commit": func(h feedHistory) {
			h.first.Request.Feed.StartsNow, h.first.End, h.first.Response.Batches = true, 3, []FeedBatch{{Checkpoint: 20}}
		},
	} {
		h := newFeedHistory()
		addAnomaly(h)
		if violations := h.checkHistory().Violations; len(violations) == 0 || violations[0].Rule != RuleFeed || !strings.Contains(violations[0].Message, expectedMessage) {
			t.Errorf("violations=%v, expected rule %s with %q", violations, RuleFeed, expectedMessage)
		}
	}
}

func TestSnapshotBelowAcknowledgedCommitIsFound(t *testing.T) {
	for timestamp, isValid := range map[uint64]bool{9: false, 10: true} {
		h := newFeedHistory()
		h.addOperation(KindOpenSnapshot, 2, 5).Response.SnapshotTimestamp = timestamp
		if violations := h.checkHistory().Violations; (len(violations) == 0) != isValid {
			t.Errorf("timestamp=%d: violations=%v, expected validity %t", timestamp, violations, isValid)
		}
	}
}
