package bench

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// recentCommitCount is the number of acknowledged commits that a commitLog keeps.
const recentCommitCount = 128

// watermark is the newest timestamp of a key that a client has been told of.
// A read that starts later must not return an older version.
type watermark struct{ atomic.Uint64 }

func (w *watermark) raiseTo(timestamp uint64) {
	for current := w.Load(); current < timestamp && !w.CompareAndSwap(current, timestamp); {
		current = w.Load()
	}
}

// checkFreshness returns an error if a read returned a version below minimum,
// the value of the watermark before that read started.
func checkFreshness(timestamp, minimum uint64) error {
	if timestamp < minimum {
		return fmt.Errorf("read the version at %d, but a client already knew the one at %d", timestamp, minimum)
	}
	return nil
}

// acknowledgedCommit is a commit that appended an event and set a pointer.
type acknowledgedCommit struct {
	timestamp      uint64
	channel        int
	acknowledgedAt time.Time
}

// commitLog holds the most recently acknowledged commits of one org.
type commitLog struct {
	mutex   sync.Mutex
	commits []acknowledgedCommit
}

func (l *commitLog) addCommit(commit acknowledgedCommit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commits = append(l.commits[max(0, len(l.commits)-recentCommitCount):], commit)
}

// getCommits returns the commits so far. Later additions do not change the result.
func (l *commitLog) getCommits() []acknowledgedCommit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.commits
}

// getLastTimestamp returns that of the last remembered commit of channel that was acknowledged before end, or 0.
func (l *commitLog) getLastTimestamp(channel int, end time.Time) (timestamp uint64) {
	for _, commit := range l.getCommits() {
		if commit.channel == channel && commit.acknowledgedAt.Before(end) {
			timestamp = max(timestamp, commit.timestamp)
		}
	}
	return timestamp
}

// allChannels selects the commits of every channel in checkCompleteness.
const allChannels = -1

// checkCompleteness returns an error if a listing omits a commit of channel
// that was acknowledged before it started. timestamps are the listing's, newest
// first. A full listing, of limit entries, may end before older commits.
func checkCompleteness(timestamps []uint64, limit int, commits []acknowledgedCommit, channel int) error {
	for _, commit := range commits {
		isCovered := len(timestamps) < limit || commit.timestamp > timestamps[len(timestamps)-1]
		if isCovered && (channel == allChannels || channel == commit.channel) && !slices.Contains(timestamps, commit.timestamp) {
			return fmt.Errorf("the listing omits the acknowledged commit at %d", commit.timestamp)
		}
	}
	return nil
}
