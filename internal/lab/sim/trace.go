package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

func (s *simulation) traceEvent(format string, arguments ...any) {
	if s.trace == nil {
		return
	}
	s.traceMutex.Lock()
	defer s.traceMutex.Unlock()
	fmt.Fprintf(s.trace, "%14.9f %s\n", time.Since(s.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// traceHead describes a stored head. Timestamps count from the start of the run.
func (s *simulation) traceHead(h *head.Head) {
	if s.trace == nil {
		return
	}
	getOffset := func(timestamp uint64) int64 { return int64(timestamp) - s.startTime.UnixMicro() }
	var text strings.Builder
	fmt.Fprintf(&text, "    head [%q, %q) phase=%d revision=%d watermark=%d clock=%d tree=%d group=%d claim=%d size=%d", h.Keys.Start, h.Keys.End,
		h.Phase, h.Revision, h.LowWatermark, getOffset(h.Clock), h.TreeVersion, h.Load.Group, h.Load.ClaimRevision, h.GetWriteSize())
	for _, intent := range h.Intents {
		fmt.Fprintf(&text, " intent(%x primary=%q expiry=%dms unlocked=%d", intent.ID[:3], intent.PrimaryKey, intent.Expiry/1000, len(intent.UnlockedReads))
		for _, write := range intent.Writes {
			fmt.Fprintf(&text, " %q=%.12q", write.Key, write.Value)
		}
		for _, lock := range intent.Locks {
			fmt.Fprintf(&text, " lock[%q,%q)", lock.Keys.Start, lock.Keys.End)
		}
		text.WriteString(")")
	}
	for _, status := range h.Statuses {
		state := map[head.State]string{head.StatePending: "hold", head.StateCommitted: "committed", head.StateAborted: "aborted"}[status.State]
		fmt.Fprintf(&text, " %s(%x)", state, status.ID[:3])
	}
	for _, entry := range h.Live {
		if entry.Revision == h.Revision {
			fmt.Fprintf(&text, " new(%x %q=%.12q@%d)", entry.Transaction[:3], entry.Key, entry.Value, getOffset(entry.Timestamp))
		}
	}
	s.traceEvent("%s", text.String())
}
