package mesh

import (
	"math"
	"slices"
	"time"
)

// watchdog is the one timer of all calls. The end of a call does not stop it: nearly all calls end
// before their check, and a timer that each of them set would wake a second thread. peerTable.mutex guards it.
type watchdog struct {
	// calledPeers has the peers with calls.
	calledPeers []*peer
	// timer fires at dueAt, which is no later than the checkAt of any of calledPeers. dueAt is zero while it is not set.
	timer *time.Timer
	dueAt time.Time
}

// watchCallLocked precedes the addition of a call to p.calls, whose first check is due at checkAt.
func (t *peerTable) watchCallLocked(p *peer, checkAt time.Time) {
	if w := &t.watchdog; len(p.calls) == 0 {
		p.calledIndex, p.checkAt, w.calledPeers = len(w.calledPeers), checkAt, append(w.calledPeers, p)
	} else if checkAt.Before(p.checkAt) {
		p.checkAt = checkAt
	}
	t.scheduleWatchdogLocked(checkAt)
}

// removePeer follows the end of the last call to p.
func (w *watchdog) removePeer(p *peer) {
	lastIndex := len(w.calledPeers) - 1
	last := w.calledPeers[lastIndex]
	w.calledPeers[p.calledIndex], last.calledIndex = last, p.calledIndex
	w.calledPeers = slices.Delete(w.calledPeers, lastIndex, lastIndex+1)
}

// scheduleWatchdogLocked makes runWatchdog run at dueAt, or earlier.
func (t *peerTable) scheduleWatchdogLocked(dueAt time.Time) {
	w := &t.watchdog
	if !w.dueAt.IsZero() && !dueAt.Before(w.dueAt) {
		return
	}
	if w.dueAt = dueAt; w.timer == nil {
		w.timer = time.AfterFunc(time.Until(dueAt), t.runWatchdog)
	} else {
		w.timer.Reset(time.Until(dueAt))
	}
}

func (t *peerTable) runWatchdog() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.watchdog.dueAt = time.Time{}
	for _, p := range t.watchdog.calledPeers {
		if !now.Before(p.checkAt) {
			t.checkCallsLocked(p)
		}
		t.scheduleWatchdogLocked(p.checkAt)
	}
}

// checkCallsLocked pings a member that has sent no reply during the ping delay of one of its calls.
func (t *peerTable) checkCallsLocked(p *peer) {
	delay, isLate := time.Duration(math.MaxInt64), false
	for _, call := range p.calls {
		call.scope.ResumeWaits()
		remaining := call.pingDelay - min(time.Since(call.startedAt), time.Since(p.repliedAt))
		if remaining <= 0 {
			remaining, isLate = call.pingDelay, true
		}
		delay = min(delay, remaining)
	}
	if isLate {
		if cancel := p.cancelFailedPing.Swap(nil); cancel != nil {
			(*cancel)() // That failure has been forgotten, and the next ping would wait for it.
		}
		p.hasLateCall = true
		t.pings.requestCheckLocked(p)
	}
	p.checkAt = time.Now().Add(delay)
}
